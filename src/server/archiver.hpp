#pragma once
#include <semaphore>
#include <thread>

#include "folder/archive.hpp"
#include "server/vitals.hpp"
#include "store/store.hpp"

namespace strake::server {

// Copies the forced log to an archive, on a thread of its own. No commit waits for it, and no
// failure of it stops the server: it tells `vitals`, and keeps trying.
class Archiver {
 public:
  Archiver(std::filesystem::path archive, Store& store, Vitals& vitals);
  Archiver(const Archiver&) = delete;
  Archiver& operator=(const Archiver&) = delete;
  // Makes one last attempt to copy all that has been forced.
  ~Archiver();

 private:
  void run();
  [[nodiscard]] bool try_to_catch_up();
  void write(const LogExcerpt& excerpt);

  const std::filesystem::path archive_;
  Store& store_;
  Vitals& vitals_;
  std::optional<ArchiveWriter> writer_;
  std::optional<LogExcerpt> unwritten_;
  bool has_written_ = false;
  std::binary_semaphore stop_{0};
  std::jthread thread_;
};

}  // namespace strake::server
