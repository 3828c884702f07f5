#include "native/database.hpp"
#include "native/errors.hpp"
#include "native/transactions.hpp"

namespace strake::python {
namespace {

PyObject* refuse_new(PyTypeObject* type, PyObject* /*arguments*/, PyObject* /*keywords*/) {
  return PyErr_Format(PyExc_TypeError, "only the library makes a %s: start at strake.connect()",
                      type->tp_name);
}

// Otherwise a script could make an object with no C++ part, or change an object's class. The
// base class and the metaclass are this module's own (see CMakeLists.txt).
void seal(PyTypeObject* type) {
  if ((type->tp_flags & Py_TPFLAGS_HEAPTYPE) == 0) return;
  type->tp_new = refuse_new;
  type->tp_flags |= Py_TPFLAGS_IMMUTABLETYPE;
  type->tp_flags &= ~Py_TPFLAGS_BASETYPE;
  seal(type->tp_base);
  seal(Py_TYPE(type));
}

void define(py::module_& module) {
  py::register_local_exception_translator(set_error);
  define_view(module);
  define_transaction(module);
  define_database(module);
  module.attr("version") = STRAKE_VERSION;
  module.attr("max_object") = max_object;
  module.attr("max_bytes") = max_bytes;
  module.attr("max_key") = max_key;
  for (const auto [name, value] : py::dict(module.attr("__dict__"))) {
    if (PyType_Check(value.ptr())) seal(reinterpret_cast<PyTypeObject*>(value.ptr()));
  }
}

}  // namespace
}  // namespace strake::python

PYBIND11_MODULE(_native, module) { strake::python::define(module); }
