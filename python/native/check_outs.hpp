#pragma once
#include <strake/database.hpp>

#include "native/handle.hpp"

namespace strake::python {

void define_check_outs(py::class_<Handle<Database>, std::shared_ptr<Handle<Database>>>& type);

}  // namespace strake::python
