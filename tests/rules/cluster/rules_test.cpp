// The rules of a cluster, F1-F14 in docs/internals/replication.md.
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

using cluster::Ack;
using cluster::Append;
using cluster::Report;

class F1 : public ClusterStage {};

TEST_F(F1, ACommitWaitsForEveryStandbyInSync) {
  cut_register(a);
  cut(a, c);
  auto commit = client().start_write(p, "1");
  EXPECT_FALSE(commit.done_within(1s));
  EXPECT_EQ(log_of(b).forced, log_of(a).appended);
  heal();
  EXPECT_TRUE(commit.done_within(1s));
}

TEST_F(F1, ACommitIsSentAtOnceButWaitsForThePrimarysOwnForce) {
  Actor& writer = client();
  stall_disk(a);
  auto commit = writer.start_write(p, "1");
  EXPECT_FALSE(commit.done_within(500ms));
  EXPECT_GT(log_of(b).forced.address, log_of(a).forced.address);
  resume_disk(a);
  EXPECT_TRUE(commit.done_within(1s));
}

class F2 : public ClusterStage {};

TEST_F(F2, AStandbyAnswersNoEarlierTerm) {
  isolate(a);
  intercept<Append>(c, b, [](const Append&) { return Fate::lose; });
  ASSERT_TRUE(soon([&] { return b.status().term.number == 2; }));
  int answers = 0;
  intercept<Ack>(b, a, [&](const Ack&) { return ++answers, Fate::lose; });
  intercept<Report>(b, a, [](const Report&) { return Fate::lose; });
  wires.set("a", "b", Fate::pass);
  wires.set("b", "a", Fate::pass);
  pass(300ms);
  EXPECT_EQ(answers, 0);
}

TEST_F(F2, ARestartedStandbyAnswersNothingUntilItHasReadTheRegister) {
  cut(a, c);
  auto& writer = client();
  ASSERT_TRUE(soon([&] { return in_sync().size() == 2; }));
  cut_register(b);
  restart(b);
  auto commit = writer.start_write(p, "1");
  EXPECT_FALSE(commit.done_within(2s));
  mend_register(b);
  EXPECT_TRUE(commit.done_within(5s));
}

class F3 : public ClusterStage {};

TEST_F(F3, ARestartedPrimaryNeverResumesItsTerm) {
  for (const char* standby : {"b", "c"}) etcd.set_path(standby, Path::holds_swaps);
  restart(a);
  EXPECT_FALSE(soon([&] { return serves(a); }, 2s));
  EXPECT_EQ(term(), 1U);
  expect_recovery();
  EXPECT_EQ(term(), 2U);
}

TEST_F(F3, TheLateSwapOfAnEarlierProcessWinsNothing) {
  lose_swaps(b);
  etcd.set_path("c", Path::holds_swaps);
  restart(a);
  pass(1s);
  ASSERT_GT(etcd.held(), 0U);
  c.stop(Crash::kill);
  etcd.release();
  pass(100ms);
  ASSERT_EQ(etcd.configuration().primary, "c");
  mend_register(c);
  c.start();
  pass(1s);
  EXPECT_EQ(notes(c, "taking over in term 2"), 0);
  expect_recovery();
}

class F4 : public ClusterStage {};

TEST_F(F4, AMemberThatWasDroppedDoesNotTakeOver) {
  cut(a, c);
  write(p, "1");
  ASSERT_EQ(in_sync(), (Names{"a", "b"}));
  lose_swaps(b);
  a.stop(Crash::power_loss);
  pass(5s);
  EXPECT_EQ(term(), 1U);
  mend_register(b);
  EXPECT_EQ(truth(p), "1");
}

class F5 : public ClusterStage {};

TEST_F(F5, AMemberStartsUntrusted) {
  DiskImage old = c.image();
  write(p, "1");
  silence(a);
  lose_swaps(b);
  restart_on(c, std::move(old));
  EXPECT_FALSE(soon([&] { return serves(c); }));
  mend_register(b);
  EXPECT_EQ(truth(p), "1");
}

TEST_F(F5, AnEarlierProcesssLateAnswerCommitsNothingThatATrustedMemberLacks) {
  Actor& one = client();
  Actor& other = client();
  lose_swaps(a);
  lose_swaps(b);
  DiskImage old = c.image();
  wires.set("c", "a", Fate::hold);
  auto first = one.start_write(p, "1");
  const std::uint64_t between = log_of(a).appended.address;
  auto second = other.start_write(q, "1");
  pass(moment);

  // The new process has all that is durable, and the first of the two that are not.
  intercept<Append>(a, c, [&](const Append& append) {
    return !append.groups.empty() && append.from >= between ? Fate::lose : Fate::pass;
  });
  restart_on(c, std::move(old));
  wires.set("c", "a", Fate::pass);
  pass(200ms);
  ASSERT_EQ(log_of(c).forced.address, between);
  cut(c, a);
  wires.release("c", "a");
  ASSERT_TRUE(second.done_within(100ms));

  a.stop(Crash::power_loss);
  EXPECT_FALSE(soon([&] { return serves(c); }));
  mend_register(b);
  EXPECT_EQ(truth(q), "1");
}

TEST_F(F5, ATrustedMemberLeadsWithoutAskingAnyoneInSync) {
  drop(c);
  write(p, "1");
  silence(a);
  c.start();
  ASSERT_TRUE(soon([&] { return serves(b); }));
  EXPECT_EQ(truth(p), "1");
  EXPECT_EQ(in_sync(), (Names{"b", "c"}));
}

class F7 : public ClusterStage {};

TEST_F(F7, ANewPrimaryCountsAndAnswersNothingUntilItsOpeningIsDurable) {
  Actor& writer = client();
  const CommitNumber before = a.store()->newest().commit();
  cut(b, a);
  auto commit = writer.start_write(p, "1");
  const std::uint64_t opening = log_of(a).appended.address;
  for (const Node* standby : {&a, &b}) {
    intercept<Append>(c, *standby, [&](const Append& append) {
      return !append.groups.empty() && append.from >= opening ? Fate::lose : Fate::pass;
    });
  }
  restart(a);
  wires.set("b", "a", Fate::pass);
  pass(3s);
  EXPECT_EQ(c.role(), cluster::Role::opening);
  EXPECT_EQ(c.store()->newest().commit(), before);
  heal();
  EXPECT_EQ(truth(p), "1");
}

// `c` keeps up, and is out of the set only because `a` hears that its disk is slow.
class Joining : public ClusterStage {
 protected:
  Joining() {
    intercept<Report>(c, a, [this](const Report& report) {
      Report sick = report;
      sick.trouble = Trouble::disk_slow;
      if (admitted_) return Fate::pass;
      a.process().post([sick](auto& member, Time now) { member.on_message("c", sick, now); });
      return Fate::lose;
    });
    pass(500ms);
    EXPECT_EQ(in_sync().size(), 2U);
  }

  void admit() { admitted_ = true; }
  void admit_with_the_swap_held() {
    lose_swaps(b);
    etcd.set_path("a", Path::holds_swaps);
    admit();
    ASSERT_TRUE(soon([&] { return etcd.held() > 0; }));
  }

  Actor& writer = client();

 private:
  bool admitted_ = false;
};

class F8 : public Joining {};

TEST_F(F8, AJoinerIsRegisteredOnlyOnceItHasTheWholeLog) {
  stall_disk(c);
  writer.write({p}, "1");
  admit();
  EXPECT_FALSE(soon([&] { return in_sync().size() == 3; }, 500ms));
  resume_disk(c);
  EXPECT_TRUE(soon([&] { return in_sync().size() == 3; }));
}

TEST_F(F8, AJoinerIsRegisteredOnlyOnceItHasAnsweredALaterHeartbeat) {
  cut(a, c);
  admit();
  EXPECT_FALSE(soon([&] { return in_sync().size() == 3; }, 500ms));
}

TEST_F(F8, CommitsAndTheLeaseNeedBothSetsDuringAChange) {
  admit_with_the_swap_held();
  cut(a, c);
  EXPECT_FALSE(writer.start_write(p, "1").done_within(100ms));
  pass(400ms);
  EXPECT_FALSE(a.process().may_serve());
}

class F9 : public Joining {};

TEST_F(F9, NeitherSilenceNorTheOldValueEndsAChange) {
  admit_with_the_swap_held();
  isolate(c);
  auto commit = writer.start_write(p, "1");
  EXPECT_FALSE(commit.done_within(5s));
  etcd.release();
  ASSERT_TRUE(soon([&] { return in_sync().size() == 3; }));
  EXPECT_FALSE(commit.done_within(1s));
  mend_register(a);
  EXPECT_TRUE(commit.done_within(1s));
  EXPECT_EQ(in_sync(), (Names{"a", "b"}));
}

TEST_F(F9, ASwapThatWasLostIsSentAgain) {
  cut_register(a);
  admit();
  pass(500ms);
  mend_register(a);
  EXPECT_TRUE(soon([&] { return in_sync().size() == 3; }, 100ms));
}

class F10 : public ClusterStage {};

TEST_F(F10, ANewPrimaryDropsTheDeadOneBeforeItServes) {
  a.stop(Crash::power_loss);
  ASSERT_TRUE(soon([&] { return serves(c); }));
  EXPECT_EQ(in_sync(), (Names{"b", "c"}));
}

TEST_F(F10, APrimaryNeverGoesOnAlone) {
  Actor& writer = client();
  silence(b);
  silence(c);
  auto commit = writer.start_write(p, "1");
  EXPECT_FALSE(commit.done_within(5s));
  EXPECT_GE(in_sync().size(), 2U);
  EXPECT_THAT(a.status().waiting_for, testing::HasSubstr("does not answer"));
  wires.set("a", "c", Fate::pass);
  wires.set("c", "a", Fate::pass);
  EXPECT_TRUE(commit.done_within(5s));
}

class F11 : public ClusterStage {};

TEST_F(F11, APrimaryThatIsCutOffLeavesNoStaleCache) {
  Actor& reader = client(&a);
  pass(15s);
  reader.retain({p});
  keep_reading_from(a);
  isolate(a);
  ASSERT_TRUE(soon([&] { return serves(c); }));
  client(&c).write({p}, "1");
  EXPECT_FALSE(reader.start_read(p).done_within(1s));
}

TEST_F(F11, TheLeaseNeedsEveryMemberInSync) {
  Actor& reader = client();
  cut_register(a);
  cut(a, c);
  pass(400ms);
  auto read = reader.start_read(p);
  EXPECT_FALSE(read.done_within(500ms));
  wires.set("a", "c", Fate::pass);
  EXPECT_TRUE(read.done_within(100ms));
}

TEST_F(F11, TheLeaseCountsFromTheSendingOfAHeartbeat) {
  Actor& reader = client();
  for (const Node& node : members()) cut_register(node);
  for (const Node* standby : {&b, &c}) wires.set(standby->name, "a", Fate::hold);
  pass(100ms);
  for (const Node* standby : {&b, &c}) cut(a, *standby);
  pass(400ms);
  for (const Node* standby : {&b, &c}) wires.release(standby->name, "a");
  EXPECT_FALSE(reader.start_read(p).done_within(200ms));
}

// The referee sees a primary that serves too soon.
class F12 : public ClusterStage {
 protected:
  F12() { keep_reading_from(a); }
};

TEST_F(F12, ANewPrimaryOutwaitsTheLastHeartbeatThatItAnswered) {
  isolate(a);
  EXPECT_TRUE(soon([&] { return serves(c); }));
}

TEST_F(F12, ANewPrimaryOutwaitsItsOwnStart) {
  isolate(a);
  restart(b);
  restart(c);
  pass(100ms);
  EXPECT_EQ(b.vouch(), std::nullopt);
  EXPECT_EQ(c.vouch(), std::nullopt);
  EXPECT_TRUE(soon([&] { return serves(c); }));
}

TEST_F(F12, ANewPrimaryOutwaitsItsOwnLastReign) {
  lose_swaps(a);
  lose_swaps(c);
  etcd.set_path("b", Path::holds_swaps);
  cut(a, b);
  cut(a, c);
  ASSERT_TRUE(soon([&] { return etcd.held() > 0; }));
  wires.set("a", "b", Fate::pass);
  wires.set("a", "c", Fate::pass);
  pass(1s);
  ASSERT_TRUE(a.process().may_serve());

  b.stop(Crash::kill);
  etcd.release();
  pass(moment);
  mend_register(a);
  EXPECT_TRUE(soon([&] { return serves(a) && term() == 3; }));
}

class F13 : public ClusterStage {};

TEST_F(F13, RecoveryAppliesNoTailThatMayBeCut) {
  Actor& writer = client(&a);
  const CommitNumber before = a.store()->newest().commit();
  isolate(a);
  auto commit = writer.start_write(p, "lost");
  world.kill(writer.station, true);
  restart(a);
  pass(3s);
  EXPECT_GT(log_of(a).forced.address, log_of(a).visible.address);
  EXPECT_EQ(a.store()->newest().commit(), before);
  write(q, "1");
  expect_recovery();
  EXPECT_EQ(truth(p), "0");
}

class F14 : public ClusterStage {};

TEST_F(F14, ASwitchoverWaitsForReadLeasesAndNoLonger) {
  Actor& deaf = client();
  deaf.exchange();
  deaf.station.routes["a"]->hold(to_client);
  EXPECT_EQ(a.switch_over("b"), std::nullopt);
  EXPECT_TRUE(soon([&] { return serves(b); }, 600ms));
  expect_recovery();
}

TEST_F(F14, ASwitchoverWaitsForAClientThatLeftWithoutGoodbye) {
  world.kill(client().station, true);
  pass(moment);
  EXPECT_EQ(a.switch_over("b"), std::nullopt);
  EXPECT_TRUE(soon([&] { return serves(b); }, 600ms));
}

TEST_F(F14, ASwitchoverIsImmediateOnceLeasesHaveComeBack) {
  keep_reading_from(a);
  EXPECT_EQ(a.switch_over("b"), std::nullopt);
  EXPECT_TRUE(soon([&] { return serves(b); }, 50ms));
}

TEST_F(F14, OnlyTheVeryNextTermSkipsTheWait) {
  EXPECT_EQ(a.switch_over("b"), std::nullopt);
  ASSERT_TRUE(soon([&] { return serves(b) && cluster.whole(); }));
  keep_reading_from(b);
  isolate(b);
  EXPECT_TRUE(soon([&] { return serves(c); }));
}

TEST_F(F14, APrimaryThatHasNotServedVouchesForNothing) {
  keep_reading_from(a);
  isolate(a);
  lose_swaps(b);
  ASSERT_TRUE(soon([&] { return c.role() == cluster::Role::opening; }));
  mend_register(b);
  c.call([](cluster::Member& member, Time now) { member.on_unreachable(true, now); });
  ASSERT_TRUE(soon([&] { return notes(c, "handing over to b") > 0; }, 300ms));
  EXPECT_TRUE(soon([&] { return serves(b); }));
}

TEST_F(F14, ASwitchoverIsCalledOffIfTheHeirFallsIllWhileClientsAreWarned) {
  drop(c);
  EXPECT_EQ(a.switch_over("b"), std::nullopt);
  EXPECT_THAT(a.switch_over("b"), testing::Optional(testing::HasSubstr("under way")));
  cluster::Report ill = b.process().report();
  ill.role = cluster::Role::recovering;
  intercept<cluster::Report>(b, a, [](const auto& report) {
    return report.role == cluster::Role::recovering ? Fate::pass : Fate::lose;
  });
  wires.send("b", "a", ill);
  pass(100ms);
  EXPECT_EQ(notes(a, "not handing over"), 1);
  EXPECT_TRUE(serves(a));
  expect_recovery();
}

TEST_F(F14, ASwitchoverToAMemberThatCannotLeadIsRefused) {
  drop(c);
  EXPECT_THAT(a.switch_over("c"), testing::Optional(testing::HasSubstr("not healthy")));
  EXPECT_THAT(a.switch_over("d"), testing::Optional(testing::HasSubstr("not a member")));
  EXPECT_THAT(b.switch_over(""), testing::Optional(testing::HasSubstr("not the primary")));
  EXPECT_TRUE(serves(a));
}

class OnlyStandby : public ClusterStage {};

// Its anchor takes only what is visible, and the primary may die before the next heartbeat.
TEST_F(OnlyStandby, SeesTheLastCommitWithoutAHeartbeat) {
  drop(c);
  intercept<Append>(a, b, [](const Append& sent) { return sent.beat ? Fate::lose : Fate::pass; });
  for (const char* text : {"1", "2", "3"}) {
    write(p, text);
    const CommitNumber confirmed = a.store()->newest().commit();
    EXPECT_TRUE(soon([&] { return b.store()->newest().commit() == confirmed; }, 10ms));
  }
  expect_recovery();
}

}  // namespace
}  // namespace strake::sim
