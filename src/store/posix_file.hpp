#pragma once
#include "store/directory.hpp"

namespace strake {

// A real file of the store, read and written past the operating system's cache where the file
// system allows that. `path` is for messages.
[[nodiscard]] std::unique_ptr<File> posix_file(Descriptor file, std::filesystem::path path);

}  // namespace strake
