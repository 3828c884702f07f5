#include "faults/site.hpp"

#include <algorithm>
#include <csignal>

#include "history/text.hpp"

namespace strake::faults {
namespace {

void require_exit(const test::Process& process, int expected) {
  if (const int code = process.wait(5 * test::hang_time); code != expected) {
    throw std::runtime_error("a client ended with " + std::to_string(code) + ": " + process.err());
  }
}

// Whether `record`, past its first `offset` bytes, has an update that began there and committed.
bool has_commit(const std::filesystem::path& record, std::uintmax_t offset) {
  std::ifstream file(record);
  std::string line;
  std::getline(file.seekg(static_cast<std::streamoff>(offset)), line);
  std::vector<TransactionId> offered;
  while (std::getline(file, line) && !file.eof()) {
    const history::Event event = history::parse_line(line);
    if (const auto* attempt = std::get_if<history::Attempt>(&event); attempt && attempt->id) {
      offered.push_back(*attempt->id);
    } else if (const auto* answer = std::get_if<history::Answer>(&event)) {
      const auto& [outcome, commit] = answer->verdict;
      if (commit && std::ranges::count(offered, answer->id) > 0) return true;
    }
  }
  return false;
}

}  // namespace

test::Command client_command(const std::string& url, const test::Command& arguments) {
  test::Command command{STRAKE_FAULT_CLIENT, "--url", url};
  command.insert(command.end(), arguments.begin(), arguments.end());
  return command;
}

Site::Site(unsigned workstations, std::uint64_t seed, test::Command flags)
    : flags_(std::move(flags)), seed_(seed), dice_(seed) {
  run_client({"populate"});
  for (unsigned i = 0; i < workstations; ++i) restart(workstations_.emplace_back(server_));
  await_commits();
}

test::Command Site::client(const std::string& url, const test::Command& arguments) {
  const std::string process = std::to_string(records_.size());
  const std::filesystem::path& record = records_.emplace_back(folder_.path() / process);
  test::Command command = client_command(url, arguments);
  command.insert(command.end(),
                 {"--process", process, "--record", record, "--seed", std::to_string(seed_)});
  command.insert(command.end(), flags_.begin(), flags_.end());
  return command;
}

void Site::run_client(const test::Command& arguments) {
  require_exit(test::Process(client(server_.url(), arguments)), 0);
}

void Site::restart(Workstation& station) {
  if (station.process) {
    station.process->signal(SIGKILL);
    require_exit(*station.process, 128 + SIGKILL);
  }
  test::Command arguments{"work", "--threads", std::to_string(dice_.between(1, 3))};
  if (dice_.percent(40)) arguments.insert(arguments.end(), {"--cache-bytes", "50000"});
  if (dice_.percent(40)) arguments.insert(arguments.end(), {"--timeout-ms", "2000"});
  station.process.emplace(client(station.relay.divert(server_.url()), arguments));
  station.record = records_.back();
  if (!test::eventually([&] { return exists(station.record); })) require_exit(*station.process, 0);
}

void Site::await_commits() {
  std::vector<std::uintmax_t> sizes;
  sizes.reserve(workstations_.size());
  for (const Workstation& station : workstations_) sizes.push_back(file_size(station.record));
  for (auto size = sizes.begin(); const Workstation& station : workstations_) {
    if (!test::eventually([&] { return has_commit(station.record, *size); })) {
      throw std::runtime_error("a client makes no progress: " + station.process->err());
    }
    ++size;
  }
}

history::Report Site::finish() {
  for (Workstation& station : workstations_) {
    station.relay.cut(Cut::none);
    station.process->signal(SIGCONT);
    station.process->signal(SIGTERM);
  }
  for (const Workstation& station : workstations_) require_exit(*station.process, 0);

  server_.restart();
  test::Command audit{"audit"};
  audit.insert(audit.end(), records_.begin(), records_.end());
  run_client(audit);

  history::History history;
  for (const auto& record : records_) history::read_file(record, history);
  return history::check_history(history);
}

}  // namespace strake::faults
