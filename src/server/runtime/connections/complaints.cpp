#include "runtime/connections/complaints.hpp"

#include <spdlog/spdlog.h>

#include "base/mutex.hpp"
#include "base/time.hpp"

namespace strake::server {
namespace {

constexpr Duration period = std::chrono::seconds(10);
constexpr unsigned lines_per_period = 20;

}  // namespace

void complain(std::string_view address, std::string_view reason) {
  static Mutex mutex;
  static Time period_end;
  static unsigned lines = 0;

  const MutexLock lock(mutex);
  if (const Time now = LeaseClock::now(); now >= period_end) {
    period_end = now + period;
    lines = 0;
  }
  if (lines == lines_per_period) return;
  ++lines;
  spdlog::warn("turned away {}: {}{}", address, reason,
               lines == lines_per_period ? " (more of these will go unlogged for a while)" : "");
}

}  // namespace strake::server
