#include <gtest/gtest.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

// A commit of several times the backlog's limit has been logged, and the cleaner has not run since.
class AfterALargeCommit : public testing::Test {
 protected:
  static constexpr std::size_t parts = 10;
  static constexpr std::size_t part_bytes = 60'000;

  static StoreOptions options() {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 8 << 20;
    options.segment_bytes = 4 << 20;
    options.min_tail_bytes = options.max_tail_bytes = 128 << 10;
    return options;
  }

  static Rig::Transaction large(Serial serial) {
    Rig::Transaction whole;
    for (std::uint32_t n = 0; n < parts; ++n) {
      auto one = Rig::put(object_id(Rig::nth_page(n), serial), std::string(part_bytes, 'x'));
      whole.parts.push_back(one.parts.front());
      whole.writes.merge(one.writes);
    }
    return whole;
  }

  void SetUp() override {
    ASSERT_EQ(rig.append(large(1)), Admission::granted);
    rig.flush_all();
  }

  Rig rig{1, options()};
};

TEST_F(AfterALargeCommit, U4AllOfItCountsAndHoldsBackTheNext) {
  EXPECT_GE(rig.store->status().backlog_bytes, parts * part_bytes);
  EXPECT_EQ(rig.try_append(large(2)), Admission::later);
}

TEST_F(AfterALargeCommit, U2SmallOnesPassButNotForEver) {
  int passed = 0;
  while (rig.try_append(Rig::put(object_id(Rig::nth_page(20), 1), "small")) == Admission::granted) {
    rig.flush_all();
    ASSERT_LT(++passed, 100);
  }
  EXPECT_GE(passed, 3);
}

}  // namespace
}  // namespace strake::test
