#pragma once
#include <filesystem>

#include "bench/work/target.hpp"

// The floor is an ideal server with ideal clients. They do only what no design avoids: TCP,
// AES-GCM, finding and gathering objects, checksums, a forced log, applying redo and writing pages.
// They have no transactions, versions or recovery, and their key is no secret. It is a model of
// costs.
namespace strake::bench {

inline constexpr std::string_view floor_scheme = "floor://";

// Prints a line with `ready` and its URL, and serves until it is killed. It has a worker for each
// core that it may use, and as much memory as the model takes. A commit also waits for each of
// `standbys`, the URLs of floors with the same model. There is no failover: their loss ends it.
void serve_floor(const std::filesystem::path& folder, const std::string& listen, Shape shape,
                 const std::vector<std::string>& standbys);

// Its clients ask for only what they lack, in as few exchanges as is known to be possible.
[[nodiscard]] std::unique_ptr<Target> open_floor(const std::string& url, Model model);

}  // namespace strake::bench
