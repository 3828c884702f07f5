#pragma once
#include "native/convert.hpp"
#include "native/handle.hpp"

namespace strake::python {

using DatabaseClass = py::class_<Handle<Database>, std::shared_ptr<Handle<Database>>>;

// Takes a strake.Revision, or a name.
[[nodiscard]] Revision to_revision(py::handle value);
// Database's methods for revisions, but for its views.
void define_revisions(py::module_& module, DatabaseClass& database);

}  // namespace strake::python
