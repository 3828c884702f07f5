#pragma once
#include <pybind11/pybind11.h>

namespace strake::python {

// Database, and the claims, watches and uploads that it gives.
void define_database(pybind11::module_& module);

}  // namespace strake::python
