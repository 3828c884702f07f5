#pragma once
#include <sstream>

#include "operations/fixture.hpp"

namespace strake::test {

// The names of a database's accounts, as "admin ann".
inline std::string accounts_in(const fs::path& folder) {
  const Ran listed = run_strake({"user", "list", folder});
  EXPECT_THAT(listed, succeeds());
  std::istringstream lines(listed.out);
  std::string names;
  for (std::string line; std::getline(lines, line);) {
    if (!names.empty()) names += ' ';
    names += line.substr(0, line.find(' '));
  }
  return names;
}

inline Ran add(const fs::path& folder, const std::string& name) {
  return run_strake({"user", "add", folder, name, "--role", "read-write"});
}
inline Ran revoke(const fs::path& folder, const std::string& name) {
  return run_strake({"user", "revoke", folder, name});
}

// It succeeds, and has these words on standard error.
inline testing::Matcher<Ran> warns(const std::string& words) {
  return testing::AllOf(testing::Field(&Ran::code, 0), testing::Field(&Ran::err, HasSubstr(words)));
}
// For a restore that a later history's commits have left behind.
inline testing::Matcher<Ran> ends_short(const std::string& words) {
  return fails(incomplete, words);
}
inline testing::Matcher<Ran> is_silent() {
  return testing::AllOf(testing::Field(&Ran::code, 0), testing::Field(&Ran::err, ""));
}

}  // namespace strake::test
