#pragma once
#include <optional>
#include <vector>

#include "bench/model/shape.hpp"
#include "bench/work/workload.hpp"

namespace strake::bench {

struct Change {
  enum class Extent : std::uint8_t {
    assembly,  // Only the assembly.
    one_part,  // The assembly and the part beside it.
    whole,     // The assembly and 17 parts; one more part is erased, and one created.
  };
  std::uint32_t index = 0;  // Into Plan::runs.
  Extent extent = Extent::whole;
};

// One transaction, whatever the store.
struct Plan {
  std::vector<RunNumber> runs;  // To read, in order. Only the first may be a top assembly.
  std::vector<Change> changes;  // Each to a different run. A view has none.
  std::uint64_t seed = 0;       // For the new payloads.
  // The first attempt pauses until then, after reading the first run.
  std::optional<Clock::time_point> think_until;
};

}  // namespace strake::bench
