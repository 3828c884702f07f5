#pragma once
#include <atomic>

#include <strake/errors.hpp>

#include "serving/service.hpp"

namespace strake::serving {

// The images that all replies together keep while they wait for the disk. No cache counts them.
struct ImageRoom {
  const std::size_t capacity = 0;
  std::atomic<std::size_t> taken = 0;
};

// Reports a read that failed or met damage, unless `host_services` is null.
void report_failed_read(core::HostServices* host_services, const Error& error);

// The disk reads for one reply. Each waits for its turn, and its result is reported to the server's
// health.
class DiskAccess {
 public:
  DiskAccess(Host& host, core::HostServices* host_services, ImageRoom& room, const Job::Turn& turn)
      : host_(host), host_services_(host_services), room_(room), turn_(turn), began_(host.now()) {}
  DiskAccess(const DiskAccess&) = delete;
  DiskAccess& operator=(const DiskAccess&) = delete;
  ~DiskAccess() { room_.taken -= taken_; }

  // Calls `read`, which reads those pages or throws.
  void wait_for(const std::function<void()>& read, std::span<const PageId> pages);
  // Whether a reply that keeps `kept` bytes of images may wait for pages that it can do without.
  [[nodiscard]] bool affords_extras(std::size_t kept);

 private:
  Host& host_;
  core::HostServices* const host_services_;
  ImageRoom& room_;
  const Job::Turn& turn_;
  const Time began_;
  std::size_t taken_ = 0;
};

}  // namespace strake::serving
