#pragma once
#include <deque>

#include <strake/strake.hpp>

#include "faults/relay.hpp"
#include "history/checker.hpp"
#include "history/workload/surroundings.hpp"
#include "support/server_process.hpp"

namespace strake::faults {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// A machine that runs one client process at a time, behind a network link of its own.
struct Workstation {
  explicit Workstation(const test::ServerProcess& server) : relay(server.port().number()) {}

  Relay relay;
  std::optional<test::Process> process;
  std::filesystem::path record;
};

// A real server, with so little memory that it checkpoints all the time, under the load of real
// client processes that record their histories. Calls throw if a process fails unprovoked.
class Site {
 public:
  // Every client is given the `flags`.
  explicit Site(unsigned workstations, std::uint64_t seed = 1, test::Command flags = {});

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
  [[nodiscard]] test::Command client(const std::string& url, const test::Command& arguments);
  void run_client(const test::Command& arguments);

  test::Command flags_;
  std::uint64_t seed_;
  history::Dice dice_;
  test::TempFolder folder_;
  std::vector<std::filesystem::path> records_;
  test::ServerProcess server_{{.memory = "16MiB"}};
  std::deque<Workstation> workstations_;
};

[[nodiscard]] test::Command client_command(const std::string& url, const test::Command& arguments);

}  // namespace strake::faults
