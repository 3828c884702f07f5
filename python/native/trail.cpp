#include "native/trail.hpp"

#include "native/convert.hpp"

namespace strake::python {
namespace {

py::object from_trail_page(const TrailPage& page) {
  const py::object type = value_class("TrailEntry");
  py::list entries;
  for (const TrailEntry& it : page.entries) {
    entries.append(invoke(type, it.position, it.position.commit,
                          std::chrono::duration<double>(it.time.time_since_epoch()).count(),
                          to_str(it.account, "replace"), to_str(it.label, "replace"),
                          to_str(it.event, "replace"), it.objects, it.emptied_files,
                          it.dropped_files, it.indexes, it.dropped_indexes, it.catalogue));
  }
  return invoke(value_class("TrailPage"), entries, page.next, page.more, page.begins);
}

py::object list_commits(Handle<Database>& self, const TrailPosition& after, py::handle files,
                        py::handle most) {
  const auto file_ids = to_ids<FileId>(files);
  const std::size_t count = to_size(most);
  return from_trail_page(
      self.share([&](Database& database) { return database.commits(after, file_ids, count); }));
}

py::object list_history(Handle<Database>& self, ObjectId id, const TrailPosition& before,
                        py::handle most) {
  const std::size_t count = to_size(most);
  return from_trail_page(
      self.share([&](Database& database) { return database.history(id, before, count); }));
}

}  // namespace

void define_trail(py::class_<Handle<Database>, std::shared_ptr<Handle<Database>>>& type) {
  using namespace py::literals;
  type.def("position",
           [](Handle<Database>& self) { return self.share(std::mem_fn(&Database::position)); })
      .def("commits", list_commits, "after"_a = py::none(), "files"_a = py::tuple(),
           "most"_a = TrailPage::usual_commits)
      .def("history", list_history, "id"_a, "before"_a = py::none(),
           "most"_a = TrailPage::usual_changes);
}

}  // namespace strake::python
