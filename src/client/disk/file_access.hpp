#pragma once
#include <atomic>
#include <functional>
#include <mutex>

#include "base/time.hpp"
#include "disk/page_tables.hpp"
#include "disk/private_folder.hpp"

namespace strake::disk {

// A way into the cache's file that survives whatever happens to it. It opens the file when needed,
// and starts a new one if that is damaged or deleted. SQLite's connections must not cross a fork,
// so it closes before each. Thread-safe.
class FileAccess {
 public:
  // Each call that fails adds one to `failures`. After waiting for a lock in vain, it does not try
  // again for `rest`.
  FileAccess(const PrivateFolder& folder, std::atomic<std::uint64_t>& failures, Duration rest);
  FileAccess(const FileAccess&) = delete;
  FileAccess& operator=(const FileAccess&) = delete;
  ~FileAccess();

  // Registers its handlers with pthread_atfork(), if they are not yet. Throws LimitExceeded.
  static void prepare_for_forks();

  // Says whether `body` ran to its end. It may be run again after it has thrown.
  bool use(const std::function<void(PageTables&)>& body);

 private:
  class All;

  const PrivateFolder& folder_;
  const std::filesystem::path file_;
  std::atomic<std::uint64_t>& failures_;
  const Duration rest_;
  std::mutex mutex_;  // Guards the rest, and is held during a fork.
  std::optional<PageTables> tables_;
  Time resting_until_;
};

}  // namespace strake::disk
