#pragma once
#include "core/rights/access.hpp"

namespace strake::core {

// Other accounts' libraries read, overwrite and erase whatever chunks a large object lists. So a
// limited account's commit must keep these rules, which the library's always do.
//
// 1. A stub, an upload's record and a list of chunks each list only their own object's pages.
// 2. Stubs and records are written whole and lists by whole entries, each on its own kind of page.
//    So the redo alone shows all that they will list.
// 3. A chunk or a list changes only along with its stub or record.
// 4. An upload is published once, by the commit that erases its record for good.
//
// Call it while the commit holds its locks, since until then another may publish the same upload.
[[nodiscard]] std::optional<protocol::Failure> denial_of_large_objects(const Rights& rights,
                                                                       std::span<const Redo> parts);

}  // namespace strake::core
