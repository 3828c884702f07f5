#pragma once
#include "folder/folder.hpp"
#include "runtime/serve.hpp"

namespace strake::server {

// serve(), for a folder that is a cluster member's. `turn` is the folder's.
void serve_member(const ServeOptions& options, const Folder& folder, Descriptor turn,
                  std::size_t file_limit);

}  // namespace strake::server
