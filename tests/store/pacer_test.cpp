#include "store/maintenance/pacer.hpp"

#include <gtest/gtest.h>

#include "model/limits.hpp"

namespace strake::storage {
namespace {

using limits::mib;

// A backlog that gains a megabyte at each step, and a cleaner that folds as much as it is allowed.
class PacedBacklog : public testing::Test {
 protected:
  static constexpr std::uint64_t target = 1000 * mib;

  void add(int steps, std::uint64_t dirtied) {
    for (; steps > 0; --steps) {
      costs.push_back(dirtied);
      backlog.add({.changes = {{1, 1}}, .weight = mib, .dirtied = dirtied});
      while (pacer.allows(target, folded)) {
        const auto batch = backlog.take(1);
        if (!batch) break;
        folded += costs.at(batch->first);
        backlog.hand_back(*batch, /*cleaned=*/true);
      }
      folded_by_step.push_back(folded);
    }
  }

  [[nodiscard]] std::uint64_t most_folded_in(std::size_t steps) const {
    std::uint64_t most = 0;
    for (std::size_t end = steps; end < folded_by_step.size(); ++end) {
      most = std::max(most, folded_by_step[end] - folded_by_step[end - steps]);
    }
    return most;
  }

  Reclaimer reclaimer{0};
  Backlog backlog{{}, reclaimer};
  Pacer pacer{StoreOptions(), backlog};
  std::vector<std::uint64_t> costs;
  std::vector<std::uint64_t> folded_by_step;
  std::uint64_t folded = 0;
};

TEST_F(PacedBacklog, SpreadsOutAWaveOfFirstChangesToPages) {
  add(2000, mib);
  add(100, 10 * mib);
  add(2000, mib / 10);
  EXPECT_GE(folded, 3000 * mib);
  EXPECT_LE(most_folded_in(50), 150 * mib);
}

TEST_F(PacedBacklog, StillLetsEvenlyCostlyRedoWait) {
  add(8000, 3 * mib);
  EXPECT_GE(backlog.weight(), target * 85 / 100);
  EXPECT_LE(backlog.weight(), target * 95 / 100);
}

}  // namespace
}  // namespace strake::storage
