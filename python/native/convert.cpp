#include "native/convert.hpp"

#include <cmath>

#include <fmt/format.h>

namespace strake::python {

py::handle package_names() {
  static py::handle names;  // Guarded by the interpreter's lock, and never freed.
  if (!names) names = py::module_::import("strake").attr("__dict__").attr("copy")().release();
  return names;
}

py::object value_class(const char* name) { return package_names()[name]; }

void check_kind(py::handle id, const char* wanted) {
  for (const char* kind : {id_class<FileId>, id_class<IndexId>}) {
    if (!py::isinstance(id, value_class(kind))) continue;
    if (wanted != nullptr && std::string_view(kind) == wanted) return;
    throw py::type_error(
        fmt::format("expected {}, not {}", wanted != nullptr ? wanted : "another id", kind));
  }
}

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

std::int64_t to_amount(py::handle value) {
  const py::object integer = steal(or_hang([&] { return PyNumber_Index(value.ptr()); }));
  int overflow = 0;
  const std::int64_t amount = PyLong_AsLongAndOverflow(integer.ptr(), &overflow);
  if (overflow != 0) throw py::value_error("an amount must fit in a signed 64-bit integer");
  return amount;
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
