#include "native/database.hpp"

#include <deque>

#include <fmt/format.h>
#include <strake/waits.hpp>

#include "api/connect/connect.hpp"
#include "native/check_outs.hpp"
#include "native/errors.hpp"
#include "native/plain_methods.hpp"
#include "native/revisions.hpp"
#include "native/transactions.hpp"

namespace strake::python {
namespace {

using namespace py::literals;
using namespace std::chrono_literals;

using PyDatabase = Handle<Database>;
using PyClaim = Handle<Claim>;

struct PyWatch : Handle<Watch> {
  explicit PyWatch(Watch watch) : Handle(std::move(watch), "watch") {}

  // News that an exception kept from the script. Guarded by the interpreter's lock.
  std::deque<News> undelivered;
};

template <class T>
std::shared_ptr<Handle<T>> handle(T value, const char* noun) {
  return std::make_shared<Handle<T>>(std::move(value), noun);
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
      database_.share([&](Database& database) { loop(database, *this); });
    } catch (const Raised&) {
      throw_exception(outcome_);
    }
    return outcome_;
  }

  void operator()(Lent& lent) {
    Call& call = Call::current();
    call.rejoin();
    const auto wrapper = std::make_shared<Wrapper>(std::make_shared<Lent>(std::move(lent)));
    const py::object argument = py::cast(wrapper);
    PyObject* result = call.run_script(function_, argument);
    outcome_ = result != nullptr ? steal(result) : take_exception();
    const bool abandoned = wrapper->closed();
    wrapper->close(true);  // No other thread may be using it when the library goes on.
    // No rerun may swallow an exception that is meant to end the program.
    if (result == nullptr && PyErr_GivenExceptionMatches(outcome_.ptr(), PyExc_Exception) == 0) {
      call.interrupt(outcome_);
    }
    if (result == nullptr || call.interrupted()) throw Raised();
    if (PyCoro_CheckExact(result) || PyGen_Check(result) || PyAsyncGen_CheckExact(result)) {
      throw Misuse(
          "a generator or coroutine would run after its transaction: pass a plain function");
    }
    if (abandoned && std::is_same_v<Lent, Transaction>) {
      throw Misuse("the function closed its transaction: to abort an update, raise an exception");
    }
    if (born_ != forks()) database_.check();
  }

 private:
  // Stands for `outcome_` where the interpreter's lock may not be held.
  struct Raised : std::exception {};

  PyDatabase& database_;
  py::handle function_;
  py::object outcome_;
  unsigned born_ = forks();
};

std::shared_ptr<PyDatabase> connect(py::handle url, py::handle cache_bytes, py::handle timeout,
                                    const Text& label, py::handle cache_folder,
                                    py::handle cache_folder_bytes, bool compression) {
  Options options{
      .label = label.text, .cache_folder = to_text(cache_folder), .compression = compression};
  if (!cache_folder_bytes.is_none()) {
    options.cache_folder_bytes = to_number(cache_folder_bytes, UINT64_MAX, "cache_folder_bytes");
  }
  if (!cache_bytes.is_none()) options.cache_bytes = to_number(cache_bytes, SIZE_MAX, "cache_bytes");
  if (!timeout.is_none()) options.timeout = to_duration(timeout);
  const std::string text = to_text(url);
  return call(
      [&] { return handle(Database(api::connect(text, options, for_python)), "connection"); });
}

// Which state a view reads: a shared view's, a revision, or else the present.
struct ViewedState {
  ViewedState(py::handle given_token, py::handle given_revision) {
    if (!given_token.is_none()) token = to_text(given_token);
    if (!given_revision.is_none()) revision = to_revision(given_revision);
    if (token && revision) throw py::type_error("a view takes a token or a revision, not both");
  }

  // Calls `f` with the argument that names it, if any.
  template <class F>
  auto pass_to(F f) const {
    if (revision) return f(*revision);
    return token ? f(*token) : f();
  }

  std::optional<std::string> token;
  std::optional<Revision> revision;
};

std::shared_ptr<PyView> begin_view(PyDatabase& self, py::handle token, py::handle revision) {
  const ViewedState state(token, revision);
  return self.share([&](Database& database) {
    return std::make_shared<PyView>(std::make_shared<View>(
        state.pass_to([&](const auto&... name) { return database.begin_view(name...); })));
  });
}

py::object view(PyDatabase& self, py::handle function, py::handle token, py::handle revision) {
  if (function.is_none()) return py::cast(begin_view(self, token, revision));
  const ViewedState state(token, revision);
  return Body<PyView, View>(self, function).run([&](Database& database, auto& body) {
    state.pass_to([&](const auto&... name) { database.view(body, name...); });
  });
}

py::object update(PyDatabase& self, py::handle function, std::optional<TransactionId> id,
                  const Text& label, CommitNumber& commit) {
  std::optional<TransactionId> finished;  // The run that has come as far as its commit.
  return committing(finished, [&] {
    return Body<PyTransaction, Transaction>(self, function)
        .run([&](Database& database, auto& body) {
          const auto run = [&](Transaction& tx) {
            finished.reset();
            const TransactionId running = tx.id();
            body(tx);
            finished = running;
          };
          commit = database.update_numbered(run, {.id = id, .label = label.text}).commit;
        });
  });
}

// These two are plain methods because pybind11's dispatch links its frames into a list for the
// thread, which a script's function breaks if it switches greenlets.
template <std::size_t count, class... Into>
void parse(PyObject* arguments, PyObject* keywords, const char* format,
           std::array<const char*, count> names, Into&... into) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): older Pythons leave out the const.
  char** list = const_cast<char**>(names.data());
  if (PyArg_ParseTupleAndKeywords(arguments, keywords, format, list, &into.ptr()...) == 0) {
    throw py::error_already_set();
  }
}

PyObject* view_method(PyObject* self, PyObject* arguments, PyObject* keywords) {
  return plainly<PyDatabase>(self, [&](PyDatabase& database) {
    py::handle function = Py_None;
    py::handle token = Py_None;
    py::handle revision = Py_None;
    parse<4>(arguments, keywords, "|OO$O:view", {"function", "revision", "token"}, function,
             revision, token);
    return view(database, function, token, revision);
  });
}

template <bool numbered>
PyObject* update_method(PyObject* self, PyObject* arguments, PyObject* keywords) {
  return plainly<PyDatabase>(self, [&](PyDatabase& database) {
    py::handle function;
    py::handle id = Py_None;
    py::handle label;
    parse<4>(arguments, keywords, numbered ? "O|$OO:update_numbered" : "O|$OO:update",
             {"function", "id", "label"}, function, id, label);
    CommitNumber commit = 0;
    py::object result = update(database, function, id.cast<std::optional<TransactionId>>(),
                               label ? label.cast<Text>() : Text{}, commit);
    // No script runs from here on, so a signal handler cannot lose the result.
    return numbered ? to_pair(value_class("Numbered"), result, py::int_(commit)) : result;
  });
}

template <PyCFunctionWithKeywords function>
void define_plainly(py::handle type, const char* name) {
  static PyMethodDef method{name,
                            reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(function)),
                            METH_VARARGS | METH_KEYWORDS, nullptr};
  add_method(type, method);
}

std::shared_ptr<PyTransaction> begin(PyDatabase& self) {
  return self.share([](Database& database) {
    return std::make_shared<PyTransaction>(std::make_shared<Transaction>(database.begin()));
  });
}

py::object outcome(PyDatabase& self, TransactionId id) {
  const Verdict verdict = self.share([&](Database& database) { return database.outcome(id); });
  return invoke(value_class("Verdict"),
                invoke(value_class("Outcome"), static_cast<int>(verdict.outcome)), verdict.commit);
}

std::shared_ptr<PyClaim> claim(PyDatabase& self, py::handle objects, const Text& label) {
  const auto ids = to_object_ids(objects);
  return self.share(
      [&](Database& database) { return handle(database.claim(ids, label.text), "claim"); });
}

std::shared_ptr<PyWatch> watch(PyDatabase& self, py::handle objects, py::handle files,
                               py::handle within) {
  const WatchOptions options =
      within.is_none() ? WatchOptions() : WatchOptions{to_duration(within)};
  const auto object_ids = to_object_ids(objects);
  const auto file_ids = to_ids<FileId>(files);
  return self.share([&](Database& database) {
    return std::make_shared<PyWatch>(database.watch(object_ids, file_ids, options));
  });
}

py::object counters(PyDatabase& self) {
  const Counters now = self.share(std::mem_fn(&Database::counters));
  return invoke(value_class("Counters"), now.page_hits, now.page_misses, now.messages_sent,
                now.messages_received, now.bytes_received, now.callbacks, now.sessions,
                now.cached_bytes, now.restores, now.round_trips, now.pages_from_disk,
                now.disk_failures, now.bytes_saved);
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

py::object to_news(const News& news) {
  const py::object type = value_class("Change");
  py::list changes;
  for (const auto [commit, object] : news.changes) {
    changes.append(to_pair(type, py::int_(commit), py::cast(object)));
  }
  const py::object author_type = value_class("Author");
  const py::dict authors;
  for (const Author& author : news.authors) {
    authors[py::int_(author.commit)] =
        invoke(author_type, author.commit, to_str(author.account, "replace"),
               to_str(author.label, "replace"), author.own);
  }
  return invoke(value_class("News"), news.reread, changes, authors);
}

// It waits in short turns, so that another thread can close the watch. It fills `news` even if it
// then throws.
void await_news(PyWatch& self, std::chrono::milliseconds wait, News& news) {
  const auto until = std::chrono::steady_clock::now() + wait;
  do {
    self.check();
    if (!self.undelivered.empty()) {
      news = std::move(self.undelivered.front());
      return self.undelivered.pop_front();
    }
    self.use([&](Watch& watch) { news = watch.next(std::min(wait, 100ms)); });
    wait = std::chrono::ceil<std::chrono::milliseconds>(until - std::chrono::steady_clock::now());
    run_signal_handlers();
  } while (!news && wait > 0ms && !self.closed());
}

// With `or_none`, gives None rather than no news.
py::object next_news(PyWatch& self, std::chrono::milliseconds wait, bool or_none = false) {
  News news;
  try {
    await_news(self, wait, news);
    py::object result = news || !or_none ? to_news(news) : py::none();
    run_signal_handlers();
    return result;
  } catch (const std::exception&) {
    if (news) self.undelivered.push_front(std::move(news));
    throw;
  }
}

void define_holdings(py::module_& module) {
  closable<PyClaim>(module, "Claim")
      .def("held",
           [](PyClaim& self) { return !self.closed() && self.use(std::mem_fn(&Claim::held)); })
      .def("release", [](PyClaim& self) { self.close(); });

  closable<PyWatch>(module, "Watch")
      .def(
          "next", [](PyWatch& self, py::handle wait) { return next_news(self, to_duration(wait)); },
          "wait"_a = 0.0)
      .def("fileno", [](PyWatch& self) { return self.use(std::mem_fn(&Watch::descriptor)); })
      .def("closed", [](PyWatch& self) { return self.closed(); })
      .def("__aiter__", [](py::object self) { return self; })
      .def("__anext__",
           [](const py::object& self) {
             return invoke(py::module_::import("strake._asyncio").attr("next_news"), self);
           })
      .def("__iter__", [](py::object self) { return self; })
      .def("__next__", [](PyWatch& self) {
        while (!self.closed()) {
          if (py::object news = next_news(self, 1h, true); !news.is_none()) return news;
        }
        throw py::stop_iteration();
      });

  closable<PyUpload>(module, "Upload")
      .def(
          "append",
          [](PyUpload& self, py::handle data) {
            const Borrowed borrowed(data);
            self.use([&](Upload& upload) { upload.append(borrowed.bytes()); });
          },
          "data"_a)
      .def("size", [](PyUpload& self) { return self.use(std::mem_fn(&Upload::size)); });
}

}  // namespace

void define_database(py::module_& module) {
  define_holdings(module);
  auto type = closable<PyDatabase>(module, "Database");
  define_check_outs(type);
  define_plainly<view_method>(type, "view");
  define_plainly<update_method<false>>(type, "update");
  define_plainly<update_method<true>>(type, "update_numbered");
  type.def("begin_view", begin_view, "token"_a = py::none(), py::kw_only(),
           "revision"_a = py::none())
      .def("begin", begin)
      .def("new_transaction_id",
           [](PyDatabase& self) { return self.share(std::mem_fn(&Database::new_transaction_id)); })
      .def("outcome", outcome, "id"_a)
      .def("claim", claim, "objects"_a, "label"_a = "")
      .def("watch", watch, "objects"_a = py::tuple(), "files"_a = py::tuple(), py::kw_only(),
           "within"_a = py::none())
      .def("upload",
           [](PyDatabase& self) {
             return self.share(
                 [](Database& database) { return handle(database.upload(), "upload"); });
           })
      .def("counters", counters)
      .def("status_json",
           [](PyDatabase& self) { return self.share(std::mem_fn(&Database::status_json)); });
  define_revisions(module, type);
  module.def("connect", connect);
  module.def("last_waits", waits_of_last);
  module.def("parse_transaction_id", [](TransactionId id) { return id; });
}

}  // namespace strake::python
