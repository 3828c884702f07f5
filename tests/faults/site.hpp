#pragma once
#include <deque>

#include <strake/strake.hpp>

#include "faults/records/records.hpp"
#include "faults/relay.hpp"
#include "history/workload/surroundings.hpp"
#include "support/server_process.hpp"

namespace strake::faults {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A machine that runs one client process at a time, behind a network link of its own.
struct Workstation : Recorder {
  explicit Workstation(const test::ServerProcess& server) : relay(server.port().number()) {}

  Relay relay;
};

// A real server, with so little memory that it checkpoints all the time, under the load of real
// client processes that record their histories. Calls throw if a process fails unprovoked.
class Site {
 public:
  explicit Site(unsigned workstations, std::uint64_t seed = 1);

  [[nodiscard]] test::ServerProcess& server() { return server_; }
  [[nodiscard]] std::deque<Workstation>& workstations() { return workstations_; }
  // A connection that passes no relay. It must leave the workload's files alone.
  [[nodiscard]] Database connect() const { return Database::connect(server_.url()); }

  // Kills the workstation's process, if it has one, and starts another.
  void restart(Workstation& station);
  // Returns once each workstation has been told of another commit of its own.
  void await_commits();

  // Ends every fault on a workstation and has each client commit once more. Then crashes the
  // server, asks it about every transaction, reads everything and checks the whole history.
  [[nodiscard]] history::Report finish();

 private:
  history::Dice dice_;
  Records records_;
  test::ServerProcess server_{{.memory = "16MiB"}};
  std::deque<Workstation> workstations_;
};

}  // namespace strake::faults
