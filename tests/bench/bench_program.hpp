#pragma once
#include <sstream>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "support/server_process.hpp"

namespace strake::bench {

// `words` are separated by spaces.
inline test::Command bench_command(const std::string& words) {
  test::Command command{STRAKE_BENCH};
  std::istringstream stream(words);
  command.insert(command.end(), std::istream_iterator<std::string>(stream), {});
  return command;
}

inline nlohmann::json sound_result(const test::Ran& ran) {
  EXPECT_EQ(ran.code, 0) << ran.err;
  nlohmann::json result = nlohmann::json::parse(ran.out);
  EXPECT_EQ(result["wrong_answers"], 0);
  return result;
}

}  // namespace strake::bench
