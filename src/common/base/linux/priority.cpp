#include "base/priority.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace strake {
namespace {

// Linux's sched_attr, which the C library lacks.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t niceness = 0;
  std::uint32_t real_time_priority = 0;
  std::uint64_t slice_nanoseconds = 0;  // A thread that wakes preempts one with a longer slice.
  std::uint64_t deadline = 0;
  std::uint64_t period = 0;
};

constexpr std::uint64_t urgent_slice = 100'000;  // The shortest allowed. The default is about 3 ms.
constexpr std::uint64_t background_slice = 10'000'000;
constexpr int background_niceness = 8;
constexpr int most_niceness = 19;

}  // namespace

void set_priority(Priority priority) {
  SchedulingAttributes own;
  if (priority == Priority::normal || syscall(SYS_sched_getattr, 0, &own, sizeof own, 0) != 0 ||
      own.policy != SCHED_OTHER) {
    return;
  }
  own.slice_nanoseconds = priority == Priority::urgent ? urgent_slice : background_slice;
  if (priority == Priority::background) {
    own.policy = SCHED_BATCH;
    own.niceness = std::min(own.niceness + background_niceness, most_niceness);
  }
  syscall(SYS_sched_setattr, 0, &own, 0);
}

}  // namespace strake
