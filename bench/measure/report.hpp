#pragma once
#include <string>

#include "bench/measure/histogram.hpp"

// A run yields counts, which add up across machines. Rates and percentiles are worked out last.
namespace strake::bench {

// Adds another machine's counts. Throws std::runtime_error if they are from another run.
void add_counts(Json& sum, const Json& counts);

[[nodiscard]] Json summarize(const Json& counts);
// A summary as a table for people.
[[nodiscard]] std::string describe(const Json& summary);

}  // namespace strake::bench
