#include "faults/records/records.hpp"

#include <algorithm>

#include "history/text.hpp"

namespace strake::faults {
namespace {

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

void require_exit(const test::Process& client, int expected) {
  if (const int code = client.wait(5 * test::hang_time); code != expected) {
    throw std::runtime_error("a client ended with " + std::to_string(code) + ": " + client.err());
  }
}

void await_commits(const std::vector<const Recorder*>& recorders) {
  std::vector<std::uintmax_t> sizes;
  sizes.reserve(recorders.size());
  for (const Recorder* recorder : recorders) sizes.push_back(file_size(recorder->record));
  for (auto size = sizes.begin(); const Recorder* recorder : recorders) {
    if (!test::eventually([&] { return has_commit(recorder->record, *size); })) {
      throw std::runtime_error("a client makes no progress: " + recorder->process->err());
    }
    ++size;
  }
}

void Records::start(Recorder& recorder, const std::string& url, const test::Command& arguments) {
  recorder.process.emplace(client(url, arguments));
  recorder.record = records_.back();
  if (!test::eventually([&] { return exists(recorder.record); }))
    require_exit(*recorder.process, 0);
}

history::Report Records::audit(const std::string& url) {
  test::Command arguments{"audit"};
  arguments.insert(arguments.end(), records_.begin(), records_.end());
  run(url, arguments);

  history::History history;
  for (const auto& record : records_) history::read_file(record, history);
  return history::check_history(history);
}

test::Command Records::client(const std::string& url, const test::Command& arguments) {
  const std::string process = std::to_string(records_.size());
  const std::filesystem::path& record = records_.emplace_back(folder_.path() / process);
  test::Command command = client_command(url, arguments);
  command.insert(command.end(),
                 {"--process", process, "--record", record, "--seed", std::to_string(seed_)});
  return command;
}

void Records::run(const std::string& url, const test::Command& arguments) {
  require_exit(test::Process(client(url, arguments)), 0);
}

}  // namespace strake::faults
