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

TEST_F(SickLink, NoStandbyIsDroppedWhileAllDisksStallAlike) {
  for (Node& node : members()) {
    node.before_disk = [&](const SimDisk::Operation& operation) {
      if (operation.kind == SimDisk::Operation::Kind::force && operation.name.starts_with("log/") &&
          scheduler.dice().percent(25)) {
        scheduler.sleep(25ms);
      }
      return false;
    };
  }
  pass(30s);
  EXPECT_EQ(notes(a, "dropping"), 0);
  EXPECT_EQ(term(), 1U);
}

TEST_F(SickLink, ABusyStandbyThatStallsNowAndThenIsKept) {
  for (Node& node : members()) {
    node.before_disk = [&](const SimDisk::Operation& operation) {
      if (operation.kind == SimDisk::Operation::Kind::force && operation.name.starts_with("log/")) {
        scheduler.sleep(10ms);
      }
      return false;
    };
  }
  stutter(60ms, 200ms, 30s);
  EXPECT_EQ(notes(a, "dropping"), 0);
}

// The parameter says how much later the primary dies.
class SlowStandbys : public UnderLoad, public testing::WithParamInterface<int> {
 protected:
  void stall(const Node& standby) {
    wires.set(standby.name, "a", Fate::hold);
    pass(30ms);
    wires.set(standby.name, "a", Fate::pass);
    wires.release(standby.name, "a");
    pass(1us);
  }
  void stall_until_slow(const Node& standby) {
    for (int i = 0; i < 1000 && trouble(a, standby) != Trouble::slow; ++i) stall(standby);
    ASSERT_EQ(trouble(a, standby), Trouble::slow);
  }
  void expect_takeover() {
    a.stop(Crash::power_loss);
    ASSERT_TRUE(commits_go_on(3s));
    EXPECT_EQ(in_sync(), (Names{"b", "c"}));
    EXPECT_EQ(founding(), 1U);
  }
};

TEST_P(SlowStandbys, OneThatIsBeingDroppedStopsNoTakeover) {
  stall_until_slow(c);
  pass(GetParam() * GetParam() * 1ms);
  expect_takeover();
}

TEST_P(SlowStandbys, TwoThatAreDroppedInTurnStopNoTakeover) {
  for (int turn = 0; turn <= GetParam(); ++turn) stall_until_slow(turn % 2 == 0 ? b : c);
  pass(100ms);
  ASSERT_EQ(in_sync().size(), 2U);
  expect_takeover();
}

INSTANTIATE_TEST_SUITE_P(Steps, SlowStandbys, testing::Values(0, 1, 2, 4));

class HandingOver : public ClusterStage {};

TEST_F(HandingOver, LetsNoMachineBeLostUntilSomebodyServes) {
  silence(a);
  ASSERT_TRUE(soon([&] { return term() == 2; }));
  heal();
  for (int step = 0; step < 200; ++step, pass(10ms)) {
    for (Node& node : members()) {
      const cluster::Status status = node.status();
      ASSERT_TRUE(!status.can_lose_one || status.waiting_for.empty()) << status.waiting_for;
    }
  }
  EXPECT_TRUE(soon([&] { return serves(c) && c.status().can_lose_one; }));
}

}  // namespace
}  // namespace strake::sim
