#include "native/watch.hpp"

#include "engine/watcher.hpp"
#include "native/convert.hpp"

namespace strake::python {
namespace {

using namespace py::literals;
using namespace std::chrono_literals;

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
  return invoke(value_class("News"), news.reread, changes, authors, news.position);
}

// Takes one turn, which is short so that other threads can use or close the watch. It fills `news`
// even if it then throws.
void await_news(PyWatch& self, std::chrono::milliseconds wait, News& news) {
  const auto watch = self.try_hold();
  if (watch.value != nullptr) call([&] { news = watch->next(std::min(wait, 20ms)); });
}

// With no `wait`, it waits for news, and ends an iteration if the watch is closed first.
py::object next_news(PyWatch& self, std::optional<std::chrono::milliseconds> wait) {
  using Clock = std::chrono::steady_clock;
  const auto until = wait ? Clock::now() + *wait : Clock::time_point::max();
  if (wait) self.check();
  News news;
  try {
    for (bool first = true; !news && !self.closed() && (first || Clock::now() < until);
         first = false) {
      await_news(self,
                 std::max(std::chrono::ceil<std::chrono::milliseconds>(until - Clock::now()), 0ms),
                 news);
      run_signal_handlers();
    }
    if (!news && !wait) throw py::stop_iteration();
    py::object result = to_news(news);
    run_signal_handlers();
    return result;
  } catch (const std::exception&) {
    if (news) self.put_back(std::move(news));
    throw;
  }
}

}  // namespace

void PyWatch::put_back(News news) {
  if (!closed()) client::Watcher::put_back(*static_cast<Watch*>(value().get()), std::move(news));
}

void define_watch(py::module_& module) {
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
      .def("__next__", [](PyWatch& self) { return next_news(self, std::nullopt); });
}

}  // namespace strake::python
