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

// A run offers its load for a set time, which a stall can use up. This lengthens it until an edit
// has ended in that time, well or badly. No run may give a wrong answer.
inline nlohmann::json result_with_edits(const test::Command& run) {
  for (int seconds = 2;; seconds *= 2) {
    test::Command command = run;
    command.insert(command.end(), {"--seconds", std::to_string(seconds)});
    nlohmann::json result = sound_result(test::run(command));
    const nlohmann::json& edits = result.at("edit");
    const bool ended = edits.at("done_per_s") > 0 || edits.at("failed") > edits.at("unfinished");
    if (ended || seconds >= 16) return result;
  }
}

}  // namespace strake::bench
