#pragma once
#include <gmock/gmock.h>

#include "support/server_process.hpp"

namespace strake::test {

// The exit codes that docs/commands.md promises.
enum Exit {
  misuse = 2,
  not_found = 3,
  unavailable = 4,
  denied = 5,
  already_exists = 9,
  limit_exceeded = 10,
  storage_full = 11,
  corrupt = 12,
  history_discarded = 13,
  wrong_folder = 15,
  folder_in_use = 16,
  cannot_listen = 17,
  disk_error = 18,
  halted = 19,
  stream_error = 20,
  bad_dump = 21,
  copied_folder = 22,
  incomplete = 23,
  trail_gap = 24,
};

inline void PrintTo(const Ran& ran, std::ostream* to) {
  *to << "exit code " << ran.code << ", output \"" << ran.out.substr(0, 2000) << "\", errors \""
      << ran.err << '"';
}

[[nodiscard]] inline testing::Matcher<Ran> prints(const testing::Matcher<std::string>& out) {
  return testing::AllOf(testing::Field(&Ran::code, 0), testing::Field(&Ran::out, out));
}

[[nodiscard]] inline testing::Matcher<Ran> succeeds() { return prints(testing::_); }

[[nodiscard]] inline testing::Matcher<Ran> fails(Exit code, const std::string& words) {
  return testing::AllOf(testing::Field(&Ran::code, code),
                        testing::Field(&Ran::err, testing::HasSubstr(words)));
}

[[nodiscard]] inline Ran run_at(const std::string& url, Command arguments,
                                std::string_view input = {}) {
  arguments.insert(arguments.end(), {"--url", url});
  return run_strake(arguments, input);
}

// On a free port, for a test that expects the server not to start.
[[nodiscard]] inline Ran run_serve(const std::filesystem::path& folder) {
  return run_strake({"serve", folder, "--listen", "127.0.0.1:0", "--memory", "64MiB"});
}

}  // namespace strake::test
