#include <gmock/gmock.h>

#include "base/probe.hpp"
#include "sim/seeds/run.hpp"

namespace strake::sim {
namespace {

constexpr std::uint64_t seeds_per_batch = STRAKE_SEEDS_PER_BATCH;

class FixedSeeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(FixedSeeds, KeepEveryPromise) {
  for (std::uint64_t i = 0; i < seeds_per_batch; ++i) {
    const std::uint64_t seed = GetParam() * seeds_per_batch + i;
    const history::Report report = run_seed(seed);
    EXPECT_THAT(report.breaches, testing::IsEmpty()) << "replay: strake-sim --trace " << seed;
    EXPECT_GT(report.commits, 1U);
  }
}

TEST_P(FixedSeeds, KeepEveryPromiseWithAnArchive) {
  for (std::uint64_t i = 0; i < seeds_per_batch / 4; ++i) {
    const std::uint64_t seed = GetParam() * seeds_per_batch + i;
    EXPECT_THAT(run_seed(seed, {}, /*archiving=*/true).breaches, testing::IsEmpty())
        << "replay: strake-sim --trace --archive " << seed;
  }
}

TEST_P(FixedSeeds, KeepEveryPromiseOfACluster) {
  for (std::uint64_t i = 0; i <= seeds_per_batch / 4; ++i) {
    const std::uint64_t seed = GetParam() * seeds_per_batch + i;
    EXPECT_THAT(run_cluster_seed(seed).breaches, testing::IsEmpty())
        << "replay: strake-sim --cluster --trace " << seed;
  }
}

TEST_P(FixedSeeds, KeepEveryPromiseOfAClusterWithAnArchive) {
  for (std::uint64_t i = 0; i <= seeds_per_batch / 10; ++i) {
    const std::uint64_t seed = GetParam() * seeds_per_batch + i;
    EXPECT_THAT(run_cluster_seed(seed, {}, /*archiving=*/true).breaches, testing::IsEmpty())
        << "replay: strake-sim --cluster --archive --trace " << seed;
  }
}
INSTANTIATE_TEST_SUITE_P(Batch, FixedSeeds, testing::Range<std::uint64_t>(0, 10));

TEST(Seeds, ThatHandOutExtentsFastKeepEveryOwner) {
  for (std::uint64_t i = 0; i < seeds_per_batch / 2; ++i) {
    const std::uint64_t seed = 1005 + 32 * i;
    EXPECT_THAT(run_seed(seed).breaches, testing::IsEmpty())
        << "replay: strake-sim --trace " << seed;
  }
}

TEST(Seeds, WithMirrorsKeepThemExactThroughFaultsAndARestore) {
  for (std::uint64_t i = 0; i < seeds_per_batch / 2; ++i) {
    const std::uint64_t seed = 1002 + 5 * i;
    EXPECT_THAT(run_seed(seed).breaches, testing::IsEmpty())
        << "replay: strake-sim --trace " << seed;
    if (i % 4 != 0) continue;
    EXPECT_THAT(run_cluster_seed(seed).breaches, testing::IsEmpty())
        << "replay: strake-sim --cluster --trace " << seed;
  }
}

// In a cluster, every third of these also reads from standbys.
TEST(Seeds, WithLimitedAccountsKeepEveryPromiseAsTheirRightsChange) {
  for (std::uint64_t i = 0; i < seeds_per_batch / 2; ++i) {
    const std::uint64_t seed = 1018 + 7 * i;
    EXPECT_THAT(run_seed(seed).breaches, testing::IsEmpty())
        << "replay: strake-sim --trace " << seed;
    if (i % 3 != 0) continue;
    EXPECT_THAT(run_cluster_seed(seed).breaches, testing::IsEmpty())
        << "replay: strake-sim --cluster --trace " << seed;
  }
}

TEST(Seeds, WithASurveyorKeepItsViewsAndScansExact) {
  for (std::uint64_t i = 0; i < seeds_per_batch / 2; ++i) {
    const std::uint64_t seed = 2004 + 5 * i;
    EXPECT_THAT(run_seed(seed).breaches, testing::IsEmpty())
        << "replay: strake-sim --trace " << seed;
    if (i % 4 != 0) continue;
    EXPECT_THAT(run_cluster_seed(seed).breaches, testing::IsEmpty())
        << "replay: strake-sim --cluster --trace " << seed;
  }
}

TEST(Seeds, ReplayExactly) {
  for (std::uint64_t seed = 0; seed < 15; ++seed) {
    const bool archiving = seed >= 10;
    std::array<std::vector<std::string>, 2> traces;
    std::size_t traced_reads = 0;
    for (auto& trace : traces) {
      traced_reads =
          run_seed(seed, [&](const std::string& line) { trace.push_back(line); }, archiving).reads;
    }
    const auto [one, other] = std::ranges::mismatch(traces[0], traces[1]);
    ASSERT_TRUE(one == traces[0].end()) << "seed " << seed << " diverges at " << *one;
    EXPECT_EQ(run_seed(seed, {}, archiving).reads, traced_reads);
  }
}

std::vector<std::string_view> unreached() {
  std::vector<std::string_view> names;
  for (const auto& [name, runs] : probes()) {
    if (runs == 0) names.push_back(name);
  }
  return names;
}

TEST(Seeds, ReachEveryProbe) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the release build runs the same seeds, in a tenth of the time";
#endif
  ASSERT_FALSE(probes().empty());
  for (std::uint64_t seed = 0; seed < 2000 && !unreached().empty(); ++seed) (void)run_seed(seed);
  EXPECT_THAT(unreached(), testing::IsEmpty());
}

}  // namespace
}  // namespace strake::sim
