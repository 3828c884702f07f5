#pragma once
#include <filesystem>
#include <memory>

#include "engine/cache_store.hpp"

namespace strake::disk {

inline constexpr std::uint64_t least_folder_bytes = std::uint64_t{4} << 20;

// A CacheStore in `folder`, whose files take at most `bytes`. A thread of its own writes, and ends
// once the store is destroyed and it has written what was waiting. Throws Misuse if the folder
// could never serve or `bytes` is too few, and LimitExceeded if the process can have no more
// threads.
[[nodiscard]] std::shared_ptr<client::CacheStore> open_store(const std::filesystem::path& folder,
                                                             std::uint64_t bytes);

}  // namespace strake::disk
