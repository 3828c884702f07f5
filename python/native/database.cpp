#include "native/database.hpp"

#include "api/connect/connect.hpp"
#include "native/errors.hpp"
#include "native/transactions.hpp"

namespace strake::python {
namespace {

using namespace py::literals;
using namespace std::chrono_literals;

using PyDatabase = Handle<Database>;
using PyClaim = Handle<Claim>;
using PyWatch = Handle<Watch>;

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
    const auto wrapper = std::make_shared<Wrapper>(std::shared_ptr<Lent>(&lent, [](Lent*) {}));
    const py::object argument = py::cast(wrapper);
    PyObject* result =
        or_hang([&] { return PyObject_CallOneArg(function_.ptr(), argument.ptr()); });
    outcome_ = result != nullptr ? steal(result) : take_exception();
    const bool abandoned = wrapper->closed();
    wrapper->close(true);  // No other thread may be using it when the library goes on.
    // No rerun may swallow an exception that is meant to end the program.
    if (result == nullptr && PyErr_GivenExceptionMatches(outcome_.ptr(), PyExc_Exception) == 0) {
      call.interrupt(outcome_);
    }
    if (result == nullptr || call.interrupted()) throw Raised();
    if (PyCoro_CheckExact(result) || PyGen_Check(result)) {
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
                                    const Text& label) {
  Options options{.label = label.text};
  if (!cache_bytes.is_none()) options.cache_bytes = to_number(cache_bytes, SIZE_MAX, "cache_bytes");
  if (!timeout.is_none()) options.timeout = to_duration(timeout);
  const std::string text = to_text(url);
  return call(
      [&] { return handle(Database(api::connect(text, options, for_python)), "connection"); });
}

std::shared_ptr<PyView> begin_view(PyDatabase& self, const std::optional<Text>& token) {
  return self.share([&](Database& database) {
    return std::make_shared<PyView>(
        std::make_shared<View>(token ? database.begin_view(token->text) : database.begin_view()));
  });
}

py::object view(PyDatabase& self, py::handle function, const std::optional<Text>& token) {
  if (function.is_none()) return py::cast(begin_view(self, token));
  return Body<PyView, View>(self, function).run([&](Database& database, auto& body) {
    return token ? database.view(body, token->text) : database.view(body);
  });
}

py::object update(PyDatabase& self, py::handle function, std::optional<TransactionId> id,
                  const Text& label) {
  return Body<PyTransaction, Transaction>(self, function).run([&](Database& database, auto& body) {
    database.update(body, {.id = id, .label = label.text});
  });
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
  const auto ids = to_ids<ObjectId>(objects);
  return self.share(
      [&](Database& database) { return handle(database.claim(ids, label.text), "claim"); });
}

std::shared_ptr<PyWatch> watch(PyDatabase& self, py::handle objects, py::handle files) {
  const auto object_ids = to_ids<ObjectId>(objects);
  const auto file_ids = to_ids<FileId>(files);
  return self.share(
      [&](Database& database) { return handle(database.watch(object_ids, file_ids), "watch"); });
}

py::object counters(PyDatabase& self) {
  const Counters now = self.share(std::mem_fn(&Database::counters));
  return invoke(value_class("Counters"), now.page_hits, now.page_misses, now.messages_sent,
                now.messages_received, now.bytes_received, now.callbacks, now.sessions,
                now.cached_bytes, now.restores);
}

// It waits in short turns, so that another thread can close the watch.
py::object next_news(PyWatch& self, std::chrono::milliseconds wait) {
  const auto until = std::chrono::steady_clock::now() + wait;
  News news;
  do {
    news = self.use([&](Watch& watch) { return watch.next(std::min(wait, 100ms)); });
    wait = std::chrono::ceil<std::chrono::milliseconds>(until - std::chrono::steady_clock::now());
    if (!news && PyErr_CheckSignals() != 0) throw py::error_already_set();
  } while (!news && wait > 0ms && !self.closed());
  const py::object type = value_class("Change");
  py::list changes;
  for (const auto [commit, object] : news.changes) {
    changes.append(to_pair(type, py::int_(commit), py::cast(object)));
  }
  return invoke(value_class("News"), news.reread, changes);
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
      .def("__iter__", [](py::object self) { return self; })
      .def("__next__", [](PyWatch& self) {
        while (!self.closed()) {
          if (py::object news = next_news(self, 1h); py::bool_(news)) return news;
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
  closable<PyDatabase>(module, "Database")
      .def("view", view, "function"_a = py::none(), py::kw_only(), "token"_a = py::none())
      .def("update", update, "function"_a, py::kw_only(), "id"_a = py::none(), "label"_a = "")
      .def("begin_view", begin_view, "token"_a = py::none())
      .def("begin", begin)
      .def("new_transaction_id",
           [](PyDatabase& self) { return self.share(std::mem_fn(&Database::new_transaction_id)); })
      .def("outcome", outcome, "id"_a)
      .def("claim", claim, "objects"_a, "label"_a = "")
      .def("watch", watch, "objects"_a = py::tuple(), "files"_a = py::tuple())
      .def("upload",
           [](PyDatabase& self) {
             return self.share(
                 [](Database& database) { return handle(database.upload(), "upload"); });
           })
      .def("counters", counters)
      .def("status_json",
           [](PyDatabase& self) { return self.share(std::mem_fn(&Database::status_json)); });
  module.def("connect", connect);
  module.def("parse_transaction_id", [](TransactionId id) { return id; });
}

}  // namespace strake::python
