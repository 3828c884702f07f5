// What moves the primary, what does not, and how long that takes.
#include "rules/cluster/under_load.hpp"

namespace strake::sim {
namespace {

constexpr Duration longest_failover = 1500ms;

class Failover : public UnderLoad {};

TEST_F(Failover, FromADeadPrimaryTakesASecond) {
  a.stop(Crash::power_loss);
  pass(3s);
  EXPECT_TRUE(commits_go_on());
  EXPECT_LT(longest_gap, 1100ms);
}

TEST_F(Failover, FromAPrimaryThatIsCutOffFromAllButItsClients) {
  isolate(a);
  pass(3s);
  EXPECT_TRUE(commits_go_on());
  EXPECT_LT(longest_gap, 1100ms);
}

TEST_F(Failover, ManyDoNotEndALongView) {
  Database db = world.connect(world.add_workstation("checker"), {.cache_bytes = 0, .timeout = 3s});
  unsigned runs = 0;
  db.view([&](View& view) {
    EXPECT_FALSE(get(view, p).empty());
    if (++runs <= 4) {
      pass(1s);  // Together they outlast the timeout, and none does alone.
      Node& successor = serves(a) ? b : a;
      EXPECT_EQ((serves(a) ? a : b).switch_over(successor.name), std::nullopt);
      EXPECT_TRUE(soon([&] { return serves(successor) && cluster.whole(); }));
    }
    EXPECT_EQ(view.lookup(std::to_string(runs)), std::nullopt);
  });
  EXPECT_EQ(runs, 5U);
}

TEST_F(Failover, OnRequestTakesAMoment) {
  EXPECT_EQ(a.switch_over(""), std::nullopt);
  pass(3s);
  EXPECT_TRUE(commits_go_on() && !serves(a));
  EXPECT_LT(longest_gap, 200ms);
}

TEST_F(Failover, IsNotBlamedOnTheDiskOfAPrimaryThatWasPaused) {
  lose_swaps(b);
  lose_swaps(c);
  stall_disk(a);
  pass(50ms);
  a.machine.pause();
  pass(3s);
  a.machine.resume();
  pass(50ms);
  EXPECT_EQ(notes(a, "its disk is frozen"), 0);
  EXPECT_EQ(trouble(a, a), Trouble::none);
}

TEST_F(Failover, FromAPrimaryThatCanSendButNotReceive) {
  cut(b, a);
  cut(c, a);
  EXPECT_TRUE(soon([&] { return serves(b) || serves(c); }, longest_failover));
}

TEST_F(Failover, FromAPrimaryThatNeedsTheRegisterAndCannotReachIt) {
  cut_register(a);
  silence(c);
  ASSERT_TRUE(soon([&] { return serves(b); }));
  EXPECT_TRUE(commits_go_on(longest_failover));
}

TEST_F(Failover, IsNotCausedByAStandbyThatIsCutOffFromThePrimary) {
  cut_register(a);
  cut(a, c);
  pass(1s);
  heal();
  EXPECT_TRUE(commits_go_on());
  EXPECT_EQ(term(), 1U);
}

TEST_F(Failover, IsNotCausedByTheLossOfTheRegister) {
  for (const Node& node : members()) cut_register(node);
  pass(10s);
  EXPECT_FALSE(a.status().register_answers);
  EXPECT_LT(longest_gap, 100ms);
}

TEST_F(Failover, FromAPrimaryThatClientsCannotReach) {
  a.call([](cluster::Member& member, Time now) { member.on_unreachable(true, now); });
  ASSERT_TRUE(soon([&] { return serves(b) && cluster.whole(); }));
  b.stop(Crash::power_loss);
  EXPECT_TRUE(soon([&] { return serves(c); }));
}

class SickLink : public UnderLoad {
 protected:
  // All that `c` sends to the primary is held up for `held`, and then flows for `flowing`.
  void stutter(Duration held, Duration flowing, Duration span) {
    for (const Duration end = scheduler.now() + span; scheduler.now() < end;) {
      wires.set("c", "a", Fate::hold);
      pass(held);
      wires.set("c", "a", Fate::pass);
      wires.release("c", "a");
      pass(flowing);
    }
  }
};

TEST_F(SickLink, AStandbyThatDelaysEveryCommitByTwoHeartbeatsIsDroppedAndNamed) {
  stutter(80ms, 1us, 3s);
  longest_gap = {};
  stutter(80ms, 1us, 10s);
  EXPECT_EQ(trouble(a, c), Trouble::slow);
  EXPECT_LT(longest_gap, 50ms);
  EXPECT_TRUE(soon([&] { return cluster.whole(); }));
}

TEST_F(SickLink, AStandbyThatDelaysEveryCommitIsDroppedAndNamed) {
  stutter(30ms, 1us, 3s);
  longest_gap = {};
  stutter(30ms, 1us, 10s);
  EXPECT_EQ(trouble(a, c), Trouble::slow);
  EXPECT_LT(longest_gap, 25ms);
  EXPECT_TRUE(soon([&] { return cluster.whole(); }));
}

TEST_F(SickLink, AStandbyThatFallsSilentEachSecondIsNotReadmittedEachSecond) {
  stutter(300ms, 700ms, 60s);
  EXPECT_LE(notes(a, "dropping c"), 7);
  EXPECT_TRUE(soon([&] { return cluster.whole(); }, 40s));
}

}  // namespace
}  // namespace strake::sim
