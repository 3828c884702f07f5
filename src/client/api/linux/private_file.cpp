#include "api/private_file.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace strake::api {

OpenFile create_private_file(const std::filesystem::path& path) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-vararg)
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (descriptor < 0) return nullptr;
  OpenFile file(fdopen(descriptor, "wb"));
  if (!file) close(descriptor);
  return file;
}

}  // namespace strake::api
