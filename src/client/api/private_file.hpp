#pragma once
#include <cstdio>
#include <filesystem>
#include <memory>

namespace strake::api {

struct CloseFile {
  // NOLINTNEXTLINE(cppcoreguidelines-owning-memory)
  void operator()(std::FILE* file) const { std::ignore = std::fclose(file); }
};
using OpenFile = std::unique_ptr<std::FILE, CloseFile>;

// Makes a file to write, which no other program inherits. On Linux only the user can ever open it.
// Null if it cannot.
[[nodiscard]] OpenFile create_private_file(const std::filesystem::path& path);

}  // namespace strake::api
