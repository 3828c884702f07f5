#pragma once
#include <atomic>

#include <strake/errors.hpp>

#include "serving/service.hpp"

namespace strake::serving {

// The images that all replies together keep while they are made. No cache counts them.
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
  DiskAccess(Host& host, core::HostServices* host_services, const Job::Turn& turn)
      : host_(host), host_services_(host_services), turn_(turn), began_(host.now()) {}

  // Calls `read`, which reads those pages or throws.
  void wait_for(const std::function<void()>& read, std::span<const PageId> pages);
  // Whether the reply may still wait for pages that it can do without.
  [[nodiscard]] bool has_time_for_extras() const;

 private:
  Host& host_;
  core::HostServices* const host_services_;
  const Job::Turn& turn_;
  const Time began_;
};

}  // namespace strake::serving
