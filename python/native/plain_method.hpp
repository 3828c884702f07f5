#pragma once
#include <array>

#include "native/call.hpp"
#include "native/errors.hpp"

// Methods that bypass pybind11's dispatch. That takes longer than a cached read, and links its
// frames into a list for the thread, which a script's function breaks if it switches greenlets.
namespace strake::python {

// The body of such a method. Python has checked the type of `self`.
template <class Self, class Body>
PyObject* plainly(PyObject* self, Body body) {
  try {
    auto* instance = reinterpret_cast<py::detail::instance*>(self);
    return body(*instance->get_value_and_holder().value_ptr<Self>()).release().ptr();
  } catch (const std::exception&) {
    set_error(std::current_exception());
    return nullptr;
  }
}

// `flags` say what arguments `function` takes, as in a PyMethodDef.
template <auto function>
void define_plainly(py::handle type, const char* name, int flags) {
  static PyMethodDef method{
      name, reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(function)), flags, nullptr};
  type.attr(name) = steal(PyDescr_NewMethod(reinterpret_cast<PyTypeObject*>(type.ptr()), &method));
}

// As PyArg_ParseTupleAndKeywords, into handles. `names` ends with a null.
template <std::size_t count, class... Into>
void parse_arguments(PyObject* arguments, PyObject* keywords, const char* format,
                     std::array<const char*, count> names, Into&... into) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): older Pythons leave out the const.
  char** list = const_cast<char**>(names.data());
  if (PyArg_ParseTupleAndKeywords(arguments, keywords, format, list, &into.ptr()...) == 0) {
    throw py::error_already_set();
  }
}

}  // namespace strake::python
