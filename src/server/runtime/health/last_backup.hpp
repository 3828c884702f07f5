#pragma once
#include <atomic>
#include <chrono>
#include <optional>

#include "base/mutex.hpp"
#include "store/disk/directory.hpp"

namespace strake::server {

// When a whole backup was last taken from this server. A file in its folder keeps that through
// restarts. It is only for monitoring, so a file that is lost or damaged means never. Thread-safe.
class LastBackup {
 public:
  using WallTime = std::chrono::system_clock::time_point;

  explicit LastBackup(const Directory& folder);

  void note(WallTime time);
  // It never waits for the disk.
  [[nodiscard]] std::optional<WallTime> time() const;

 private:
  const Directory& folder_;
  std::atomic<std::uint32_t> seconds_ = 0;  // Since 1970, or zero.
  Mutex writing_;
};

}  // namespace strake::server
