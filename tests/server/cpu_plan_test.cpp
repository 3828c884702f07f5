#include "runtime/cpu_plan.hpp"

#include <numeric>

#include <gmock/gmock.h>

namespace strake::test {
namespace {

using testing::Each;
using testing::IsEmpty;

TEST(CpuPlans, GiveEachCpuToOneKindOfThread) {
  for (std::size_t count = 4; count <= 200; ++count) {
    net::Cpus usable(count);
    std::iota(usable.begin(), usable.end(), 7);
    const server::CpuPlan plan(usable);
    EXPECT_THAT(plan.core, testing::SizeIs(1));
    EXPECT_THAT(plan.network, Each(testing::SizeIs(1)));
    EXPECT_FALSE(plan.store.empty());

    net::Cpus given = plan.core;
    for (const net::Cpus& cpus : plan.network) given.push_back(cpus.front());
    given.insert(given.end(), plan.store.begin(), plan.store.end());
    EXPECT_THAT(given, testing::UnorderedElementsAreArray(usable));
  }
}

TEST(CpuPlans, LetThreadsShareAFewCpus) {
  for (const net::Cpus& usable : {net::Cpus{}, {5}, {0, 1}, {9, 2, 4}}) {
    const server::CpuPlan plan(usable);
    EXPECT_EQ(plan.network.size(), usable.size() == 1 ? 1U : 2U);
    EXPECT_THAT(plan.network, Each(IsEmpty()));
    EXPECT_THAT(plan.core, IsEmpty());
    EXPECT_THAT(plan.store, IsEmpty());
  }
}

TEST(CpuPlans, AreKeptByTheThreads) {
  const net::Cpus one{net::usable_cpus().back()};
  net::Cpus seen;
  net::start_thread("kept", [&] { seen = net::usable_cpus(); }, one).join();
  EXPECT_EQ(seen, one);
}

}  // namespace
}  // namespace strake::test
