#include "native/revisions.hpp"

namespace strake::python {
namespace {

using namespace py::literals;

using PyDifferences = Handle<Scan<Difference>>;

py::object from_revision(const Revision& revision) {
  const std::chrono::duration<double> created = revision.created.time_since_epoch();
  return invoke(value_class("Revision"), to_str(revision.name), revision.id, revision.commit,
                created.count(), to_str(revision.account, "replace"), revision.bytes,
                revision.own_bytes);
}

py::object next_difference(PyDifferences& self) {
  const auto next = self.use([](Scan<Difference>& scan) {
    const Difference* found = scan.next();
    return found != nullptr ? std::optional(*found) : std::nullopt;
  });
  if (!next) throw py::stop_iteration();
  constexpr std::array<const char*, 3> kinds{"created", "changed", "erased"};
  return invoke(value_class("Difference"), next->object, next->file,
                kinds.at(static_cast<std::size_t>(next->kind)));
}

py::object create_revision(Handle<Database>& self, const Text& name) {
  return from_revision(self.share([&](Database& db) { return db.create_revision(name.text); }));
}

void drop_revision(Handle<Database>& self, py::handle which) {
  const Revision revision = to_revision(which);
  self.share([&](Database& db) { db.drop_revision(revision); });
}

py::list list_revisions(Handle<Database>& self) {
  py::list list;
  for (const Revision& revision : self.share(std::mem_fn(&Database::revisions))) {
    list.append(from_revision(revision));
  }
  return list;
}

py::object find_revision(Handle<Database>& self, const Text& name) {
  return from_revision(self.share([&](Database& db) { return db.revision(name.text); }));
}

std::shared_ptr<PyDifferences> list_changes(Handle<Database>& self, py::handle old,
                                            py::handle fresh) {
  const Revision from = to_revision(old);
  const Revision to = to_revision(fresh);
  return self.share([&](Database& db) {
    return std::make_shared<PyDifferences>(db.changes(from, to), "list of changes");
  });
}

}  // namespace

Revision to_revision(py::handle value) {
  const py::object type = value_class("Revision");
  if (PyObject_TypeCheck(value.ptr(), reinterpret_cast<PyTypeObject*>(type.ptr())) == 0) {
    return {to_text(value)};
  }
  const auto fields = to_items(value);
  return {to_text(fields[0]),
          static_cast<std::uint32_t>(to_number(fields[1], UINT32_MAX, "a revision's id"))};
}

void define_revisions(py::module_& module, DatabaseClass& database) {
  closable<PyDifferences>(module, "Differences")
      .def("__iter__", [](py::object self) { return self; })
      .def("__next__", next_difference);
  database.def("create_revision", create_revision, "name"_a)
      .def("drop_revision", drop_revision, "revision"_a)
      .def("revisions", list_revisions)
      .def("revision", find_revision, "name"_a)
      .def("changes", list_changes, "old"_a, "new"_a);
}

}  // namespace strake::python
