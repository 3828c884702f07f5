#pragma once
#include "history/checker.hpp"
#include "support/process.hpp"

namespace strake::faults {

[[nodiscard]] test::Command client_command(const std::string& url, const test::Command& arguments);
// Throws unless the client ends with that code.
void require_exit(const test::Process& client, int expected);

// A client process, and the file in which it records its history.
struct Recorder {
  std::optional<test::Process> process;
  std::filesystem::path record;
};

// Returns once each has been told of another commit of its own, or throws.
void await_commits(const std::vector<const Recorder*>& recorders);

// The histories of all the client processes of one test. Calls throw if one fails.
class Records {
 public:
  explicit Records(std::uint64_t seed) : seed_(seed) {}

  void populate(const std::string& url) { run(url, {"populate"}); }
  // Returns once the new process is recording.
  void start(Recorder& recorder, const std::string& url, const test::Command& arguments);
  // Asks about every transaction, reads everything and checks the whole history.
  [[nodiscard]] history::Report audit(const std::string& url);

 private:
  [[nodiscard]] test::Command client(const std::string& url, const test::Command& arguments);
  void run(const std::string& url, const test::Command& arguments);

  std::uint64_t seed_;
  test::TempFolder folder_;
  std::vector<std::filesystem::path> records_;
};

}  // namespace strake::faults
