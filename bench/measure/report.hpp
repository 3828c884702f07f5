#pragma once
#include <string>

#include "bench/measure/histogram.hpp"

// A run yields counts, which add up across machines. Rates and percentiles are worked out last.
namespace strake::bench {

// Adds each number to the one in the same place, except that of two "max" it keeps the greater.
void add_up(Json& sum, const Json& more);
// Adds another machine's counts. Throws std::runtime_error if they are from another run.
void add_counts(Json& sum, const Json& counts);

[[nodiscard]] Json summarize(const Json& counts);
// A summary as a table for people.
[[nodiscard]] std::string describe(const Json& summary);

}  // namespace strake::bench
