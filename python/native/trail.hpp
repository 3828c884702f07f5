#pragma once
#include "native/handle.hpp"

namespace strake::python {

// Adds position(), commits() and history() to Database.
void define_trail(py::class_<Handle<Database>, std::shared_ptr<Handle<Database>>>& type);

}  // namespace strake::python
