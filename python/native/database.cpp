#include "native/database.hpp"

#include <algorithm>
#include <array>

#include <strake/waits.hpp>

#include "api/connect/connect.hpp"
#include "api/rerun.hpp"
#include "model/address.hpp"
#include "native/check_outs.hpp"
#include "native/errors.hpp"
#include "native/plain_method.hpp"
#include "native/revisions.hpp"
#include "native/trail.hpp"
#include "native/transactions.hpp"
#include "native/watch.hpp"

namespace strake::python {
namespace {

using namespace py::literals;

using PyDatabase = Handle<Database>;

// Closing it releases the claim. Garbage collection only destroys that, as an assignment would.
struct ScriptClaim {
  explicit ScriptClaim(Claim made, std::shared_ptr<bool> flag)
      : claim(std::move(made)), closed(std::move(flag)) {}
  ScriptClaim(ScriptClaim&&) = default;
  ~ScriptClaim() {
    if (closed && *closed) claim.release();
  }

  Claim claim;
  std::shared_ptr<bool> closed;
};
using PyClaim = Handle<ScriptClaim>;

template <class T>
std::shared_ptr<Handle<T>> handle(T value, const char* noun) {
  return std::make_shared<Handle<T>>(std::move(value), noun);
}

// The exception, or api::doubt_within() in its place if it is an OutcomeUnknown. As an
// interruption's cause it stays one, since that is how a script learns that a commit was sent. No
// id is true of both transactions, so outcome() refuses the one that it has.
py::object as_doubt_within(const py::object& exception, bool as_cause) {
  if (!py::isinstance(exception, value_class("OutcomeUnknown")) || !py::hasattr(exception, "id")) {
    return exception;
  }
  constexpr std::string_view prefix = "around ";
  const std::string text = to_text(exception.attr("id"));
  const auto inner =
      TransactionId::parse(text.substr(text.starts_with(prefix) ? prefix.size() : 0));
  const Misuse misuse = api::doubt_within(inner);
  py::object doubt =
      as_cause ? to_exception(OutcomeUnknown(misuse.what(), inner)) : to_exception(misuse);
  if (as_cause) doubt.attr("id") = std::string(prefix) + inner.to_string();
  PyException_SetCause(doubt.ptr(), exception.inc_ref().ptr());
  return doubt;
}

// Whether it is an awaitable or either kind of generator, of any class.
bool runs_later(PyObject* result) {
  const PyAsyncMethods* async = Py_TYPE(result)->tp_as_async;
  const py::handle type = py::type::handle_of(result);
  if (async != nullptr && async->am_await != nullptr) return true;
  if (async != nullptr && async->am_anext != nullptr && py::hasattr(type, "athrow")) return true;
  return PyIter_Check(result) != 0 && py::hasattr(type, "throw");
}

bool is_a(const char* name, const py::object& exception) {
  return PyErr_GivenExceptionMatches(exception.ptr(), value_class(name).ptr()) != 0;
}

// Whether it is an error that tells the script to run its transaction again.
bool asks_for_a_rerun(const py::object& exception) {
  return std::ranges::any_of(std::array{"Conflict", "Unavailable", "SnapshotExpired"},
                             [&](const char* name) { return is_a(name, exception); });
}

// A script's function, as the library runs and reruns it.
template <class Wrapper, class Lent>
class Body {
 public:
  Body(PyDatabase& database, py::handle function) : database_(database), function_(function) {}

  // Calls `loop(Database&, Body&)`, and returns or raises what the function last did.
  template <class Loop>
  py::object run(Loop loop) {
    try {
      database_.share([&](Database& database) {
        Call::current().end_if(&database_.closed());
        loop(database, *this);
        if (id_) Call::current().note_commit(*id_);
      });
    } catch (const Raised&) {
      throw_exception(outcome_);
    } catch (const RaisedNotFound&) {
      throw_exception(outcome_);
    }
    return outcome_;
  }

  void operator()(Lent& lent) {
    Call& call = Call::current();
    call.rejoin();
    call.end_if(&database_.closed());
    if (id_) call.handle_signals();          // One may be meant to prevent this rerun.
    if (call.interrupted()) throw Raised();  // As it paused between runs, or reconnected.
    if (updating && *closed_) refuse(Misuse("this update was closed: begin another"));
    const auto wrapper =
        database_.adopt(std::make_shared<Wrapper>(std::make_shared<Lent>(std::move(lent))));
    if constexpr (updating) {
      id_ = wrapper->id;
      wrapper->report_close_to(closed_);
    }
    const py::object argument = py::cast(wrapper);
    PyObject* result = call.run_script(function_, argument);
    outcome_ = result != nullptr ? steal(result) : take_exception();
    // No rerun may swallow an exception that is meant to end the program.
    if (result == nullptr && PyErr_GivenExceptionMatches(outcome_.ptr(), PyExc_Exception) == 0) {
      call.end_with(outcome_);
    }
    // A view's function may close it when it has finished.
    const bool view_closed = !updating && wrapper->closed_beneath_a_call();
    try {
      // No other thread may be using it when the library goes on.
      wrapper->end(call.interrupted());
    } catch (const py::error_already_set& interruption) {
      call.end_with(interruption.value());
    }
    // The library would rerun one that has also failed, unless the call is ended.
    const bool cancelled = database_.closed() || (updating ? *closed_ : view_closed);
    const bool raised = result == nullptr && !(cancelled && asks_for_a_rerun(outcome_));
    if (raised || call.interrupted()) {
      if (id_) hide_inner_ids(call.interruption());
      if (cancelled && !call.interrupted()) call.end_with(outcome_);
      pass_on(call);
    }
    if (result != nullptr && runs_later(result)) {
      throw Misuse(
          "a generator or awaitable would run after its transaction: pass a plain function");
    }
    refuse_if_closed(cancelled);
    if (updating) call.end_if(nullptr);  // From here on, Misuse would say that nothing was saved.
  }

 private:
  static constexpr bool updating = std::is_same_v<Lent, Transaction>;

  // Stands for `outcome_` where the interpreter's lock may not be held.
  struct Raised : std::exception {};
  // The library may rerun a function that has lost its upload.
  struct RaisedNotFound : NotFound {
    RaisedNotFound() : NotFound("", {}) {}
  };

  // Ends the call too, or the library would rerun a transaction that has also failed.
  [[noreturn]] static void refuse(const Misuse& refusal) {
    Call::current().end_with(to_exception(refusal));
    throw refusal;
  }

  [[noreturn]] void pass_on(Call& call) const {
    if (!call.interrupted() && is_a("NotFound", outcome_)) throw RaisedNotFound();
    throw Raised();
  }

  void refuse_if_closed(bool cancelled) const {
    try {
      database_.check();
      if (cancelled) {
        throw Misuse(
            updating ? "the function closed its transaction: to abort an update, raise an exception"
                     : "this view was closed while it waited: begin another");
      }
    } catch (const Misuse& refusal) {
      refuse(refusal);
    }
  }

  void hide_inner_ids(const py::object& interruption) {
    outcome_ = as_doubt_within(outcome_, /*as_cause=*/false);
    if (PyObject* cause = interruption ? PyException_GetCause(interruption.ptr()) : nullptr) {
      PyException_SetCause(interruption.ptr(),
                           as_doubt_within(steal(cause), /*as_cause=*/true).release().ptr());
    }
  }

  PyDatabase& database_;
  py::handle function_;
  py::object outcome_;
  std::optional<TransactionId> id_;  // Of an update's latest attempt.
  // Whether the script has closed any of an update's attempts.
  std::shared_ptr<bool> closed_ = updating ? std::make_shared<bool>() : nullptr;
};

std::shared_ptr<PyDatabase> connect(py::handle url, py::handle cache_bytes, py::handle timeout,
                                    const Text& label, bool prefer_standby,
                                    const Text& cache_folder) {
  std::ignore = package_names();
  Options options{
      .label = label.text, .prefer_standby = prefer_standby, .cache_folder = cache_folder.text};
  if (!cache_bytes.is_none()) options.cache_bytes = to_number(cache_bytes, SIZE_MAX, "cache_bytes");
  if (!timeout.is_none()) options.timeout = to_duration(timeout);
  const std::string text = to_text(url);
  return call(
      [&] { return handle(Database(api::connect(text, options, for_python)), "connection"); });
}

std::optional<Revision> revision_to_view(const std::optional<Text>& token, py::handle revision) {
  if (revision.is_none()) return std::nullopt;
  if (token) throw py::type_error("a view takes a token or a revision, not both");
  return to_revision(revision);
}

std::shared_ptr<PyView> begin_view(PyDatabase& self, const std::optional<Text>& token,
                                   py::handle of) {
  const auto revision = revision_to_view(token, of);
  return self.adopt(self.share([&](Database& database) {
    const auto begin = [&] {
      if (revision) return database.begin_view(*revision);
      return token ? database.begin_view(token->text) : database.begin_view();
    };
    return std::make_shared<PyView>(std::make_shared<View>(begin()));
  }));
}

PyObject* view(PyObject* object, PyObject* arguments, PyObject* keywords) {
  return plainly<PyDatabase>(object, [&](PyDatabase& self) {
    py::handle function = Py_None;
    py::handle given = Py_None;
    py::handle of = Py_None;
    parse_arguments<4>(arguments, keywords, "|O$OO:view", {"function", "token", "revision"},
                       function, given, of);
    const auto token = given.cast<std::optional<Text>>();
    if (function.is_none()) return py::cast(begin_view(self, token, of));
    const auto revision = revision_to_view(token, of);
    return Body<PyView, View>(self, function).run([&](Database& database, auto& body) {
      if (revision) return database.view(body, *revision);
      return token ? database.view(body, token->text) : database.view(body);
    });
  });
}

PyObject* update(PyObject* object, PyObject* arguments, PyObject* keywords) {
  return plainly<PyDatabase>(object, [&](PyDatabase& self) {
    py::handle function;
    py::handle id = Py_None;
    py::handle label;
    parse_arguments<4>(arguments, keywords, "O|$OO:update", {"function", "id", "label"}, function,
                       id, label);
    const UpdateOptions options{.id = id.cast<std::optional<TransactionId>>(),
                                .label = label ? to_text(label) : ""};
    return Body<PyTransaction, Transaction>(self, function)
        .run([&](Database& database, auto& body) { database.update(body, options); });
  });
}

std::shared_ptr<PyTransaction> begin(PyDatabase& self) {
  return self.adopt(self.share([](Database& database) {
    return std::make_shared<PyTransaction>(std::make_shared<Transaction>(database.begin()));
  }));
}

py::object outcome(PyDatabase& self, TransactionId id) {
  const Verdict verdict = self.share([&](Database& database) { return database.outcome(id); });
  return invoke(value_class("Verdict"),
                invoke(value_class("Outcome"), static_cast<int>(verdict.outcome)), verdict.commit);
}

std::shared_ptr<PyClaim> claim(PyDatabase& self, py::handle objects, const Text& label) {
  const auto ids = to_ids<ObjectId>(objects);
  const auto closed = std::make_shared<bool>();
  const auto made = self.share([&](Database& database) {
    return handle(ScriptClaim(database.claim(ids, label.text), closed), "claim");
  });
  made->report_close_to(closed);
  return self.adopt(made);
}

std::shared_ptr<PyWatch> watch(PyDatabase& self, py::handle objects, py::handle files,
                               py::handle within, const TrailPosition& after) {
  WatchOptions options{.after = after};
  if (!within.is_none()) options.within = to_duration(within);
  const auto object_ids = to_ids<ObjectId>(objects);
  const auto file_ids = to_ids<FileId>(files);
  // Objects need not exist yet, so nothing else would notice a file's number among them.
  if (std::ranges::any_of(object_ids,
                          [](ObjectId id) { return id != ObjectId{} && page_of(id) == 0; })) {
    throw py::value_error("that cannot be an object's id: to watch a file, pass it as `files`");
  }
  return self.adopt(self.share([&](Database& database) {
    return std::make_shared<PyWatch>(database.watch(object_ids, file_ids, options));
  }));
}

py::object counters(PyDatabase& self) {
  const Counters now = self.share(std::mem_fn(&Database::counters));
  return invoke(value_class("Counters"), now.page_hits, now.page_misses, now.messages_sent,
                now.messages_received, now.bytes_received, now.callbacks, now.sessions,
                now.cached_bytes, now.restores, now.round_trips);
}

py::object waits_of_last() {
  const Waits waits = last_waits();
  const auto seconds = [](Waits::Duration wait) {
    return std::chrono::duration<double>(wait).count();
  };
  return invoke(value_class("Waits"), waits.reruns, seconds(waits.reading),
                seconds(waits.committing), seconds(waits.locks), seconds(waits.callbacks),
                seconds(waits.room), seconds(waits.log),
                invoke(py::bytes(waits.waited_for).attr("decode"), "utf-8", "replace"));
}

void append(PyUpload& self, py::handle data) {
  const Borrowed borrowed(data);
  try {
    self.use([&](Upload& upload) { upload.append(borrowed.bytes()); });
    run_signal_handlers();
  } catch (const py::error_already_set&) {
    self.close(true);  // The script cannot tell how much was added, and might add it again.
    throw;
  }
}

bool held(PyClaim& self) {
  if (self.closed()) return false;
  const auto claim = self.try_hold();
  return claim.value != nullptr && call([&] { return claim->claim.held(); });
}

void define_holdings(py::module_& module) {
  closable<PyClaim>(module, "Claim").def("held", held).def("release", [](PyClaim& self) {
    self.close();
  });

  closable<PyUpload>(module, "Upload")
      .def("append", append, "data"_a)
      .def("size", [](PyUpload& self) { return self.use(std::mem_fn(&Upload::size)); });
}

}  // namespace

void define_database(py::module_& module) {
  define_holdings(module);
  define_watch(module);
  auto type = closable<PyDatabase>(module, "Database");
  define_plainly<view>(type, "view", METH_VARARGS | METH_KEYWORDS);
  define_plainly<update>(type, "update", METH_VARARGS | METH_KEYWORDS);
  type.def("begin_view", begin_view, "token"_a = py::none(), py::kw_only(),
           "revision"_a = py::none())
      .def("begin", begin)
      .def("new_transaction_id",
           [](PyDatabase& self) { return self.share(std::mem_fn(&Database::new_transaction_id)); })
      .def("outcome", outcome, "id"_a)
      .def("claim", claim, "objects"_a, "label"_a = "")
      .def("watch", watch, "objects"_a = py::tuple(), "files"_a = py::tuple(), py::kw_only(),
           "within"_a = py::none(), "after"_a = py::none())
      .def("upload",
           [](PyDatabase& self) {
             return self.adopt(self.share(
                 [](Database& database) { return handle(database.upload(), "upload"); }));
           })
      .def("counters", counters)
      .def("status_json",
           [](PyDatabase& self) { return self.share(std::mem_fn(&Database::status_json)); });
  define_check_outs(type);
  define_revisions(type);
  define_trail(type);
  module.def("connect", connect);
  module.def("last_waits", waits_of_last);
  module.def("parse_transaction_id", [](TransactionId id) { return id; });
}

}  // namespace strake::python
