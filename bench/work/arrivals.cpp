#include "bench/work/arrivals.hpp"

#include <algorithm>
#include <cmath>

#include "bench/work/naps.hpp"

namespace strake::bench {
namespace {

using namespace std::chrono_literals;

// Those of `roam` fill seconds 5 to 8 of each 30. A shorter run scales that down.
bool in_burst(const Workload& workload, Duration at) {
  if (workload.profile == Profile::refit) return at / 400ms % 10 == 7;
  if (workload.profile != Profile::roam) return at / 1s % 10 == 9;
  const double periods = seconds_in(at - workload.start()) / std::min(workload.seconds, 30U);
  const double second = 30 * (periods - std::floor(periods));
  return second >= 5 && second < 8;
}

}  // namespace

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
    case Role::latecomer:
      at_ = job_ == Job::opening ? at_ + 30s : workload.start() + from_seconds(random_.unit());
      job_ = Job::opening;
      break;
  }
  if (at_ >= workload.end()) at_ = Duration::max();
}

void Arrivals::advance_engineer(const Workload& workload) {
  // A Poisson process at the rate of a burst, thinned between bursts. The bursts of `roam` and
  // `refit` take a tenth of the time, and count in their load.
  const bool own_bursts = workload.profile == Profile::roam || workload.profile == Profile::refit;
  const double burst = own_bursts ? 2 : std::max(workload.burst, 1.0);
  const double load = own_bursts ? workload.load / 1.1 : workload.load;
  const double rate =
      burst * load * (workload.view_share * peak_views + peak_edits) / workload.engineers_at_work();
  const Duration last = at_;
  for (bool kept = false; !kept;) {
    at_ += from_seconds(-std::log1p(-random_.unit()) / rate);
    kept = in_burst(workload, at_) || random_.chance(1 / burst);
  }
  job_ = draw_job(workload);
  skip_naps(workload, last);
}

// A lid closes on an edit that has just begun, and nothing more is asked until it opens.
void Arrivals::skip_naps(const Workload& workload, Duration last) {
  for (const Nap& nap : naps_of(workload, client_)) {
    const Duration closing = nap.from - 1ms;
    if (last < closing && at_ >= closing) {
      at_ = closing;
      job_ = Job::edit;
    } else if (last < nap.until && at_ >= closing) {
      at_ += nap.until - closing;
    }
  }
}

Job Arrivals::draw_job(const Workload& workload) {
  const double view_rate = workload.view_share * peak_views;
  const bool views = random_.chance(view_rate / (view_rate + peak_edits));
  if (workload.profile == Profile::roam) {
    if (views) return random_.chance(1.0 / 6) ? Job::route_view : Job::view;
    return random_.chance(1.0 / 12) ? Job::route_edit : Job::edit;
  }
  if (views) return Job::view;
  if (workload.works_in_zones()) {
    return workload.profile == Profile::review && random_.chance(0.25) ? Job::hot_edit : Job::edit;
  }
  const double kind = random_.unit();
  if (kind < workload.hot_share(client_, hot_edit_share)) return Job::hot_edit;
  return workload.profile == Profile::tangle && kind >= 1 - chain_edit_share ? Job::route_edit
                                                                             : Job::edit;
}

}  // namespace strake::bench
