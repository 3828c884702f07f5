#pragma once
#include "bench/model/random.hpp"
#include "bench/work/workload.hpp"

namespace strake::bench {

enum class Job : std::uint8_t {
  view,
  edit,
  hot_edit,
  quiet_write,
  thought,
  large_save,
  route_view,
  route_edit,
  opening
};

[[nodiscard]] inline bool is_view(Job job) {
  return job == Job::view || job == Job::route_view || job == Job::opening;
}

inline constexpr double hot_edit_share = 0.025;
// In `tangle`, these edits are a Job::route_edit.
inline constexpr double chain_edit_share = 0.25;

// One client's schedule. It does not depend on how the store responds, so whatever a stalled
// client has not reached can still be counted.
class Arrivals {
 public:
  Arrivals() = default;
  Arrivals(const Workload& workload, ClientNumber client);

  [[nodiscard]] bool over() const { return at_ == Duration::max(); }
  // When the next transaction is due. A thought begins at once, and is due to be saved then.
  [[nodiscard]] Duration at() const { return at_; }
  [[nodiscard]] Job job() const { return job_; }
  void advance(const Workload& workload);

 private:
  void advance_engineer(const Workload& workload);
  void skip_naps(const Workload& workload, Duration last);
  [[nodiscard]] Job draw_job(const Workload& workload);

  Random random_;
  ClientNumber client_ = 0;
  Job job_ = Job::view;
  Duration at_{};
};

// When a client of the morning profile connects.
[[nodiscard]] Duration connection_time(const Workload& workload, ClientNumber client);

}  // namespace strake::bench
