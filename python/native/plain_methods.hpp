#pragma once
#include "native/call.hpp"
#include "native/errors.hpp"

// Methods that Python calls without pybind11's dispatch.
namespace strake::python {

// Calls `body(Self&)`. Python has checked the type of `self`.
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

// `method` must last for ever.
inline void add_method(py::handle type, PyMethodDef& method) {
  type.attr(method.ml_name) =
      steal(PyDescr_NewMethod(reinterpret_cast<PyTypeObject*>(type.ptr()), &method));
}

}  // namespace strake::python
