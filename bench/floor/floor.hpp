#pragma once
#include <filesystem>

#include "bench/work/target.hpp"

// The floor is a server that does no database work and no encryption. It only exchanges the
// messages and forces the bytes that any design would need, so nothing real can beat it.
namespace strake::bench {

inline constexpr std::string_view floor_scheme = "floor://";

// Prints a line with `ready` and its URL, and serves until it is killed.
void serve_floor(const std::filesystem::path& folder, const std::string& listen, Shape shape);

// Its clients make one exchange for each transaction that touches the hot page or misses their
// cache, receive the missed pages' bytes, and force 20 KB for each edit.
[[nodiscard]] std::unique_ptr<Target> open_floor(const std::string& url);

}  // namespace strake::bench
