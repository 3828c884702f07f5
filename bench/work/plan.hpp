#pragma once
#include <optional>
#include <vector>

#include "bench/model/random.hpp"
#include "bench/model/shape.hpp"
#include "bench/work/workload.hpp"

namespace strake::bench {

inline constexpr std::uint32_t runs_per_edit = 5;

struct Change {
  enum class Extent : std::uint8_t {
    assembly,  // Only the assembly.
    one_part,  // The assembly and the part beside it.
    new_part,  // Likewise, but that part is erased, and another created.
    whole,     // The assembly and 17 parts; one more part is erased, and one created.
  };
  std::uint32_t index = 0;  // Into Plan::runs.
  Extent extent = Extent::whole;
};

// A transaction of `roam`. It begins at an area's header.
struct Trip {
  bool edits = false;
  bool follows_route = false;  // Otherwise it browses.
  std::uint32_t area = 0;
  // A browse reads these assemblies of the area, and the parts of the first `opened`. An edit
  // changes the first five.
  std::array<std::uint8_t, 12> assemblies{};
  std::uint32_t opened = 0;
  bool changes_header = false;  // If it browses and edits.
};

// One transaction, whatever the store.
struct Plan {
  std::vector<RunNumber> runs;  // To read, in order. Only the first may be a top assembly.
  std::vector<Change> changes;  // Each to a different run. A view has none.
  std::uint64_t seed = 0;       // For the new payloads.
  // The first attempt pauses until then, after reading the first run.
  std::optional<Clock::time_point> think_until;
  Trip trip;  // In `roam`, in place of runs and changes.

  std::uint32_t levels_rewritten = 0;  // In `spatial`, from the leaf up.
  std::uint32_t lookups = 0;           // In `keys`, and in those that fill a cache.
  bool reads_newest = false;           // Likewise: the newest entries of the index of edits.
  std::optional<std::uint32_t> chain;  // In `tangle`, one to follow and rewrite.
  // Likewise: of this many runs at the end, only the assembly and the part beside it are read.
  std::uint32_t glances = 0;
  std::optional<std::uint32_t> spool;  // In `refit`, one to read. An edit reroutes it.

  [[nodiscard]] bool edits() const { return !changes.empty() || chain; }
  // The part that a change to the whole of a run replaces. It rewrites the 17 that follow.
  [[nodiscard]] std::uint32_t replaced_slot(RunNumber run) const {
    return Random{seed, run, 'r'}.below(run_parts);
  }
};

}  // namespace strake::bench
