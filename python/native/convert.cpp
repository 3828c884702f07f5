#include "native/convert.hpp"

#include <cmath>

#include <fmt/format.h>

#include "model/address.hpp"

namespace strake::python {

py::object value_class(const char* name) { return py::module_::import("strake.values").attr(name); }

std::uint64_t to_number(py::handle value, std::uint64_t most, const char* noun) {
  if (PyIndex_Check(value.ptr()) == 0) {
    throw py::type_error(
        fmt::format("{} must be an int, not {}", noun, Py_TYPE(value.ptr())->tp_name));
  }
  const py::object integer = PyLong_Check(value.ptr())
                                 ? py::reinterpret_borrow<py::object>(value)
                                 : steal(or_hang([&] { return PyNumber_Index(value.ptr()); }));
  const std::uint64_t number = PyLong_AsUnsignedLong(integer.ptr());
  if (PyErr_Occurred() == nullptr && number <= most) return number;
  PyErr_Clear();
  throw py::value_error(fmt::format("{} must be from 0 to {}", noun, most));
}

std::vector<ObjectId> to_object_ids(py::handle objects) {
  auto ids = to_ids<ObjectId>(objects);
  for (const ObjectId id : ids) {
    if (id == ObjectId{} || page_of(id) != 0) continue;
    throw py::value_error(fmt::format("{} cannot be an object's id: is it a file's or an index's?",
                                      fmt::underlying(id)));
  }
  return ids;
}

void check_kind(py::handle id, const char* kind) {
  const py::object marked = value_class("_Id");
  if (!py::isinstance(id, marked)) return;
  // ObjectId is int itself, which every kind would pass for.
  if (const py::object wanted = value_class(kind);
      !wanted.is(py::type::of(py::int_())) && py::isinstance(id, wanted)) {
    return;
  }
  throw py::type_error(fmt::format("expected {}, not {}", kind, Py_TYPE(id.ptr())->tp_name));
}

std::chrono::milliseconds to_duration(py::handle seconds) {
  constexpr double as_good_as_for_ever = 1e9;
  const double value = PyFloat_AsDouble(seconds.ptr());
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  if (std::isnan(value) || value < 0) throw py::value_error("a time must be 0 seconds or more");
  return std::chrono::ceil<std::chrono::milliseconds>(
      std::chrono::duration<double>(std::min(value, as_good_as_for_ever)));
}

py::tuple to_items(py::handle iterable) {
  if (PyUnicode_Check(iterable.ptr()) || PyBytes_Check(iterable.ptr())) {
    throw py::type_error("expected several items, not one str or bytes");
  }
  return steal(or_hang([&] { return PySequence_Tuple(iterable.ptr()); }));
}

std::string to_text(py::handle value) {
  if (PyUnicode_Check(value.ptr())) {
    if (PyUnicode_IS_COMPACT_ASCII(value.ptr())) {
      return {static_cast<const char*>(PyUnicode_DATA(value.ptr())),
              static_cast<std::size_t>(PyUnicode_GET_LENGTH(value.ptr()))};
    }
    return py::bytes(steal(PyUnicode_AsEncodedString(value.ptr(), "utf-8", "surrogateescape")));
  }
  if (PyObject_CheckBuffer(value.ptr()) != 0) return std::string(text_of(Borrowed(value).bytes()));
  throw py::type_error(fmt::format("expected str or bytes, not {}", Py_TYPE(value.ptr())->tp_name));
}

py::object to_str(std::string_view text, const char* errors) {
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the size goes with it.
  return steal(PyUnicode_DecodeUTF8(text.data(), std::ssize(text), errors));
}

py::object to_pair(py::handle type, py::object first, py::object second) {
  auto* tuple_type = reinterpret_cast<PyTypeObject*>(type.ptr());
  if (!PyType_Check(type.ptr()) || PyType_IsSubtype(tuple_type, &PyTuple_Type) == 0) {
    throw py::type_error("a class of strake.values has been replaced");
  }
  // Only tuple's own constructor knows all that a tuple holds, such as its cached hash.
  const py::tuple arguments = py::make_tuple(py::make_tuple(std::move(first), std::move(second)));
  return steal(PyTuple_Type.tp_new(tuple_type, arguments.ptr(), nullptr));
}

}  // namespace strake::python
