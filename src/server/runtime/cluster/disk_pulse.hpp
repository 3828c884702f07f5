#pragma once
#include <atomic>

#include "cluster/status.hpp"
#include "runtime/threads/job_pool.hpp"
#include "store/disk/directory.hpp"

namespace strake::server {

// Changes each disk of a store about once a second, and leaves no trace. So one that takes no
// writes is found even while the store has nothing to write there. For one thread.
class DiskPulse {
 public:
  explicit DiskPulse(Directory database) : database_(std::move(database)) {}

  // Call it often. It never waits.
  [[nodiscard]] cluster::Trouble take(Time now);

 private:
  const Directory database_;
  Time due_;
  // These count turns and not time, since a pause of the whole process is no fault of a disk's.
  std::atomic<int> turns_waited_ = 0;
  std::atomic<int> failures_ = 0;  // In a row.
  JobPool jobs_{{"strake-pulse"}};
};

}  // namespace strake::server
