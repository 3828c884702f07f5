#pragma once
#include "store/disk/ballast.hpp"

namespace strake {

// A real file of the store, read and written past the operating system's cache where the file
// system allows that. `path` is for messages.
[[nodiscard]] std::unique_ptr<File> posix_file(Descriptor file, std::filesystem::path path,
                                               std::shared_ptr<Ballast> ballast = nullptr);
// Has the next reads come from the disk, even if the file system reads through the cache. That
// keeps what a failed write never stored, as if it were there.
void forget_cached(const Descriptor& file, const std::filesystem::path& path);

}  // namespace strake
