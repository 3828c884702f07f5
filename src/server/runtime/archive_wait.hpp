#pragma once
#include "folder/folder.hpp"
#include "runtime/serve.hpp"

namespace strake::server {

// For a single server that has yet to serve. If its folder has an archive, waits until it has read
// where that ends, whether or not `options` name it, or until an operator removes the folder's
// link. Meanwhile the log and health say why. Says whether to serve, as it may be told to stop.
// Throws Halted if the archive shows the folder to be old, and CopiedFolder if it is another's.
[[nodiscard]] bool await_archives_end(const ServeOptions& options, const Folder& folder,
                                      const Store& store);

}  // namespace strake::server
