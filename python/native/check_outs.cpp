#include "native/check_outs.hpp"

#include "native/convert.hpp"

namespace strake::python {
namespace {

using PyDatabase = Handle<Database>;

CheckOutNumber check_out(PyDatabase& self, py::handle objects, const Text& label,
                         py::handle files) {
  const auto object_ids = to_ids<ObjectId>(objects);
  const auto file_ids = to_ids<FileId>(files);
  CheckOutNumber number = 0;
  self.commit_with(
      [&](Database& database) { number = database.check_out(object_ids, file_ids, label.text); });
  return number;
}

py::list check_outs(PyDatabase& self) {
  const py::object type = value_class("CheckOut");
  py::list all;
  for (const CheckOut& it : self.share(std::mem_fn(&Database::check_outs))) {
    py::dict files;
    for (const auto& [id, name] : it.files) files[py::cast(id)] = to_str(name, "surrogateescape");
    all.append(invoke(type, it.number, to_str(it.account, "replace"), to_str(it.label, "replace"),
                      std::chrono::duration<double>(it.since.time_since_epoch()).count(),
                      it.objects, files, it.broken_by));
  }
  return all;
}

template <void (Database::*end)(std::uint64_t)>
void end_check_out(PyDatabase& self, py::handle number) {
  const std::uint64_t which = to_number(number, UINT64_MAX, "a check-out's number");
  self.commit_with([&](Database& database) { (database.*end)(which); });
}

}  // namespace

void define_check_outs(py::class_<PyDatabase, std::shared_ptr<PyDatabase>>& type) {
  using namespace py::literals;
  type.def("check_out", check_out, "objects"_a = py::tuple(), "label"_a = "", py::kw_only(),
           "files"_a = py::tuple())
      .def("check_in", end_check_out<&Database::check_in>, "number"_a)
      .def("check_outs", check_outs)
      .def("break_check_out", end_check_out<&Database::break_check_out>, "number"_a)
      .def("forget_check_out", end_check_out<&Database::forget_check_out>, "number"_a);
}

}  // namespace strake::python
