#pragma once
#include <functional>
#include <string>
#include <vector>

#include "bench/measure/histogram.hpp"

// Small edits that contest a few objects, from clients near and far. Each case makes its own data.
namespace strake::bench {

struct HotOptions {
  std::string url;
  std::vector<std::string> cases;  // Empty is all.
  double load = 1;                 // A multiple of each case's rate.
  std::uint32_t seconds = 5;
  std::uint32_t warmup_seconds = 1;
  std::uint32_t clients = 0;  // Zero is each case's own number.
  std::uint64_t seed = 0;
};

[[nodiscard]] std::vector<std::string> hot_cases();

// Reports each case once it has been audited. Throws WrongAnswer.
void run_hot_cases(const HotOptions& options, const std::function<void(const Json&)>& report);

// Lines of a table.
[[nodiscard]] std::string hot_heading();
[[nodiscard]] std::string describe_hot(const Json& result);

}  // namespace strake::bench
