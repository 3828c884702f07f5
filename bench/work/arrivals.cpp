#include "bench/work/arrivals.hpp"

#include <algorithm>
#include <cmath>

namespace strake::bench {

using namespace std::chrono_literals;

Duration connection_time(const Workload& workload, ClientNumber client) {
  if (workload.profile != Profile::morning) return {};
  return from_seconds(10 * Random{workload.seed, client, 'c'}.unit());
}

Arrivals::Arrivals(const Workload& workload, ClientNumber client)
    : random_{workload.seed, client, 'a'}, client_(client), at_(connection_time(workload, client)) {
  advance(workload);
}

void Arrivals::advance(const Workload& workload) {
  switch (workload.role(client_)) {
    case Role::engineer: advance_engineer(workload); break;
    case Role::thinker:
      job_ = Job::thought;
      // The end of the run cuts the last thought short, so that it is saved too.
      if (at_ < workload.end() - 1ns) {
        at_ = std::min(at_ + from_seconds(1 + 29 * random_.unit()), workload.end() - 1ns);
      } else {
        at_ = workload.end();
      }
      break;
    case Role::librarian:
      job_ = Job::quiet_write;
      at_ += 1s;
      break;
    case Role::importer:
      job_ = Job::large_save;
      at_ += from_seconds(workload.large_save_seconds);
      break;
  }
  if (at_ >= workload.end()) at_ = Duration::max();
}

void Arrivals::advance_engineer(const Workload& workload) {
  // A Poisson process at the rate of a burst, thinned between bursts.
  const double burst = std::max(workload.burst, 1.0);
  const double rate = burst * workload.load * (peak_views + peak_edits) / workload.engineers;
  for (bool kept = false; !kept;) {
    at_ += from_seconds(-std::log1p(-random_.unit()) / rate);
    kept = at_ / 1s % 10 == 9 || random_.chance(1 / burst);
  }
  if (random_.chance(peak_views / (peak_views + peak_edits))) {
    job_ = Job::view;
  } else {
    job_ = random_.chance(workload.hot_share(client_, hot_edit_share)) ? Job::hot_edit : Job::edit;
  }
}

}  // namespace strake::bench
