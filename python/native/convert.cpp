#include "native/convert.hpp"

#include <cmath>

#include <fmt/format.h>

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

std::chrono::milliseconds to_duration(py::handle seconds) {
  constexpr double as_good_as_for_ever = 1e9;
  const double value = PyFloat_AsDouble(seconds.ptr());
  if (PyErr_Occurred() != nullptr) throw py::error_already_set();
  if (std::isnan(value) || value < 0) throw py::value_error("a time must be 0 seconds or more");
  return std::chrono::ceil<std::chrono::milliseconds>(
      std::chrono::duration<double>(std::min(value, as_good_as_for_ever)));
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
  py::object pair = steal(tuple_type->tp_alloc(tuple_type, 2));
  PyTuple_SET_ITEM(pair.ptr(), 0, first.release().ptr());
  PyTuple_SET_ITEM(pair.ptr(), 1, second.release().ptr());
  return pair;
}

}  // namespace strake::python
