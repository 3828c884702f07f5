#pragma once
#include <strake/database.hpp>

#include "native/handle.hpp"

namespace strake::python {

// From a strake.Revision, or a name.
[[nodiscard]] Revision to_revision(py::handle value);

void define_revisions(py::class_<Handle<Database>, std::shared_ptr<Handle<Database>>>& type);

}  // namespace strake::python
