#include "native/revisions.hpp"

#include "native/convert.hpp"

namespace strake::python {
namespace {

// It runs no Python code, in which a signal's handler would hide the commit.
py::object from_revision(const Revision& revision) {
  return to_pair(value_class("Revision"), to_str(revision.name), py::int_(revision.id));
}

py::object create_revision(Handle<Database>& self, const Text& name, py::handle expires_after) {
  const auto span =
      expires_after.is_none() ? std::nullopt : std::optional(to_duration(expires_after));
  Revision made;
  self.commit_with([&](Database& database) {
    made = span ? database.create_revision(name.text, *span) : database.create_revision(name.text);
  });
  return from_revision(made);
}

void drop_revision(Handle<Database>& self, py::handle which) {
  const Revision revision = to_revision(which);
  self.commit_with([&](Database& database) { database.drop_revision(revision); });
}

py::list list_revisions(Handle<Database>& self) {
  const py::object type = value_class("RevisionInfo");
  py::list all;
  for (const RevisionInfo& it : self.share(std::mem_fn(&Database::revisions))) {
    all.append(invoke(type, from_revision(it.revision), it.commit,
                      std::chrono::duration<double>(it.created.time_since_epoch()).count(),
                      to_str(it.account, "replace"), it.bytes, it.own_bytes));
  }
  return all;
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

void define_revisions(py::class_<Handle<Database>, std::shared_ptr<Handle<Database>>>& type) {
  using namespace py::literals;
  type.def("create_revision", create_revision, "name"_a, py::kw_only(),
           "expires_after"_a = py::none())
      .def("drop_revision", drop_revision, "revision"_a)
      .def("revisions", list_revisions);
}

}  // namespace strake::python
