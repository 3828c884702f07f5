#include "faults/site.hpp"

#include <csignal>

namespace strake::faults {

Site::Site(unsigned workstations, std::uint64_t seed) : dice_(seed), records_(seed) {
  records_.populate(server_.url());
  for (unsigned i = 0; i < workstations; ++i) restart(workstations_.emplace_back(server_));
  await_commits();
}

void Site::restart(Workstation& station) {
  if (station.process) {
    station.process->signal(SIGKILL);
    require_exit(*station.process, 128 + SIGKILL);
  }
  test::Command arguments{"work", "--threads", std::to_string(dice_.between(1, 3))};
  if (dice_.percent(40)) arguments.insert(arguments.end(), {"--cache-bytes", "50000"});
  if (dice_.percent(40)) arguments.insert(arguments.end(), {"--timeout-ms", "2000"});
  records_.start(station, station.relay.divert(server_.url()), arguments);
}

void Site::await_commits() {
  std::vector<const Recorder*> all;
  all.reserve(workstations_.size());
  for (const Workstation& station : workstations_) all.push_back(&station);
  faults::await_commits(all);
}

history::Report Site::finish() {
  for (Workstation& station : workstations_) {
    station.relay.cut(Cut::none);
    station.process->signal(SIGCONT);
    station.process->signal(SIGTERM);
  }
  for (const Workstation& station : workstations_) require_exit(*station.process, 0);

  server_.restart();
  return records_.audit(server_.url());
}

}  // namespace strake::faults
