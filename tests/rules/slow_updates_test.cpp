// An update that takes seconds, against a stream of quick ones.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class U6 : public Stage {
 protected:
  // Reads p, works for `length` in `steps` that each use the transaction, and then writes p.
  Pending<void> start_slow(Duration length, int steps = 1) {
    return a.start([this, length, steps] {
      const auto body = [&](Transaction& txn) {
        ++runs;
        const int seen = std::stoi(get(txn, p));
        for (int step = 0; step < steps; ++step) {
          set(txn, q, "busy");
          pass(length / steps);
        }
        set(txn, p, std::to_string(seen + 1000));
      };
      a.db.update(body, {.label = "reweighing"});
    });
  }

  // Increments p five times a second until `slow` has ended, and says how often.
  int compete_with(const Pending<void>& slow) {
    int count = 0;
    for (; !slow.done_within(200ms); ++count) {
      longest_wait = std::max(longest_wait, timed([&] { b.increment(p); }));
    }
    return count;
  }

  int runs = 0;
  Duration longest_wait{};
};

TEST_F(U6, ASlowUpdateCommitsInItsThirdRun) {
  int total = 0;
  for (const Duration length : {1s, 7s}) {
    runs = 0;
    auto slow = start_slow(length);
    total += 1000 + compete_with(slow);
    slow.get();
    EXPECT_EQ(runs, 3);
    EXPECT_LE(longest_wait, length);
    EXPECT_EQ(truth(p), std::to_string(total));
  }
}

TEST_F(U6, OneThatHearsOfEachLossAtOnceTakesAFewMore) {
  auto slow = start_slow(1s, 100);
  compete_with(slow);
  slow.get();
  EXPECT_LE(runs, 5);
}

TEST_F(U6, NobodyIsHeldUpPastTheLimit) {
  auto slow = start_slow(12s);
  compete_with(slow);
  EXPECT_TRUE(slow.conflicts());
  EXPECT_LT(longest_wait, 8100ms);
}

TEST_F(U6, TheStatusSaysWhoHoldsAWriterUpAndForHowLong) {
  auto slow = start_slow(1s);
  auto quick = b.start([&] { compete_with(slow); });
  pass(2500ms);
  const nlohmann::json waits = status().at("lock_waits");
  quick.get();
  ASSERT_EQ(waits.size(), 1U);
  EXPECT_THAT(waits[0].at("holder"), testing::HasSubstr("reweighing"));
  EXPECT_EQ(waits[0].at("holder_reruns"), 2);
  EXPECT_NEAR(waits[0].at("overruled_in_seconds"), 1.5, 0.1);
}

}  // namespace
}  // namespace strake::sim
