#include "files/uncached.hpp"

#include <fcntl.h>
#include <sys/stat.h>

namespace strake {

void drop_cached(const Directory& folder, const std::string& name, std::uint64_t bytes) {
  const Descriptor file = folder.try_open(name, O_RDONLY | O_NONBLOCK);
  struct stat status{};
  if (bytes == 0 || !file || fstat(file.get(), &status) != 0 || !S_ISREG(status.st_mode)) return;
  // Zero means all, with a last piece of the cache that reaches past the file's end.
  const off_t length = std::cmp_less(bytes, status.st_size) ? static_cast<off_t>(bytes) : 0;
  sync_file_range(file.get(), 0, length,
                  SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  posix_fadvise(file.get(), 0, length, POSIX_FADV_DONTNEED);
}

void drop_cached(const Directory& folder) {
  for (const std::string& name : folder.list()) drop_cached(folder, name);
}

}  // namespace strake
