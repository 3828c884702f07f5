#pragma once
#include "store/ballast.hpp"

namespace strake {

// A real file of the store, read and written past the operating system's cache where the file
// system allows that. `path` is for messages.
[[nodiscard]] std::unique_ptr<File> posix_file(Descriptor file, std::filesystem::path path,
                                               std::shared_ptr<Ballast> ballast = nullptr);
// Where the cache cannot be bypassed, has the next reads come from the disk. The cache keeps what a
// failed write never stored, as if it were there.
void forget_cached(const Descriptor& file, const std::filesystem::path& path);

}  // namespace strake
