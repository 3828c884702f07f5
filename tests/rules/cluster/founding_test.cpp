// Old disks and the register: the rules F15-F18 in docs/internals/replication.md, and doubts.
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

class Foundings : public ClusterStage {
 protected:
  void vouch_for(std::initializer_list<Node*> nodes) {
    pass(100ms);
    for (Node* node : nodes) EXPECT_EQ(node->vouch(), std::nullopt);
  }
  [[nodiscard]] bool stays_down() {
    return !soon([&] { return anyone_serves(); }, 30s);
  }
  void lose_proposals(const Node& from, const Node& to, cluster::Proposal::Step step) {
    intercept<cluster::Report>(from, to, [step](const cluster::Report& report) {
      return report.proposal && report.proposal->step >= step ? Fate::lose : Fate::pass;
    });
  }
};

class F15 : public Foundings {};

TEST_F(F15, AllThreeGoOnUnaidedAfterAPowerCut) {
  write(p, "1");
  stop_all();
  for (Node& node : members()) node.start();
  EXPECT_TRUE(soon([&] { return anyone_serves(); }, 1500ms));
  EXPECT_EQ(truth(p), "1");
  EXPECT_EQ(founding(), 2U);
}

TEST_F(F15, AnOldDiskAndAMemberThatWasOffDoNotServe) {
  DiskImage old = a.image();
  drop(c);
  write(p, "1");
  stop_all();
  restart_on(a, std::move(old));
  c.start();
  EXPECT_TRUE(stays_down());
  EXPECT_THAT(a.status().waiting_for, HasSubstr("b to return, or `strake cluster vouch DIR`"));
  expect_recovery();
  EXPECT_EQ(truth(p), "1");
}

TEST_F(F15, AnOldDiskAndOneThatDoesNotOpenWaitForTheThird) {
  DiskImage old = a.image();
  write(p, "1");
  stop_all();
  std::ranges::fill(b.disk().contents("state/root"), std::byte{});
  b.sound = false;
  restart_on(a, std::move(old));
  b.start();
  EXPECT_TRUE(stays_down());
  expect_recovery();
  EXPECT_EQ(truth(p), "1");
  EXPECT_EQ(copies(c), 0);
}

TEST_F(F15, TwoGoOnOnlyOnceBothAreVouchedFor) {
  drop(c);
  write(p, "1");
  stop_all();
  b.start();
  c.start();
  vouch_for({&c});
  EXPECT_TRUE(stays_down());
  vouch_for({&b});
  EXPECT_EQ(truth(p), "1");
  expect_recovery();
}

TEST_F(F15, AnOperatorsWordEndsWithTheProcess) {
  stop_all();
  b.start();
  c.start();
  vouch_for({&c});
  restart(c);
  vouch_for({&b});
  EXPECT_TRUE(stays_down());
}

TEST_F(F15, OneSurvivorIsNeverEnough) {
  stop_all();
  b.start();
  c.start();
  vouch_for({&c});
  b.stop(Crash::kill);
  EXPECT_TRUE(stays_down());
  EXPECT_THAT(c.vouch(), Optional(HasSubstr("never enough")));
}

TEST_F(F15, AMemberRefusesAFounderWhoseLogIsWorse) {
  drop(c);
  write(p, "1");
  stop_all();
  // All take `c` for the one to found, and only its proposal tells the truth.
  for (Node* better : {&a, &b}) {
    intercept<cluster::Report>(c, *better, [better](cluster::Report report) {
      report.rank.length += limits::mib;
      better->process().post([=](auto& member, Time now) { member.on_message("c", report, now); });
      return Fate::lose;
    });
    intercept<cluster::Report>(*better, c, [this, better](cluster::Report report) {
      report.rank = {};
      c.process().post(
          [=](auto& member, Time now) { member.on_message(better->name, report, now); });
      return Fate::lose;
    });
  }
  for (Node& node : members()) node.start();
  EXPECT_TRUE(stays_down());
  EXPECT_GT(notes(c, "led by c"), 0);
  expect_recovery();
}

TEST_F(F15, AMemberAcceptsOnlyOnceTheNumberIsOnItsDisk) {
  stop_all();
  stall_disk(a, [](const SimDisk::Operation& operation) { return operation.name == "member"; });
  for (Node& node : members()) node.start();
  EXPECT_TRUE(stays_down());
  expect_recovery();
}

// `c` has two acceptances, but by then `a` and `b` have gone on without it.
TEST_F(F15, AnAcceptanceCountsOnlyIfItIsConfirmed) {
  stop_all();
  const auto is_accepted = [](const cluster::Report& report) {
    return report.proposal && report.proposal->step == cluster::Proposal::Step::accepted;
  };
  std::vector<cluster::Report> acceptances;
  for (const Node* other : {&a, &b}) {
    intercept<cluster::Report>(*other, c, [&](const cluster::Report& report) {
      if (is_accepted(report) && report.proposal->founder == "c") acceptances.push_back(report);
      return report.founding.number == 0 ? Fate::pass : Fate::lose;
    });
  }
  for (Node& node : members()) node.start();
  pass(150ms);
  ASSERT_GE(acceptances.size(), 2U);
  silence(c);
  pass(300ms);
  vouch_for({&a, &b});
  write(p, "1");
  etcd.set_path("c", Path::holds_swaps);
  for (const cluster::Report& report : acceptances) {
    c.call([&](auto& member, Time now) { member.on_message(report.membership.name, report, now); });
  }
  pass(1s);
  EXPECT_EQ(etcd.held(), 0U) << "it has not tried to create a register";
  expect_recovery();
  EXPECT_EQ(truth(p), "1");
}

// Only `reader` gets to read the new register. The founder gives up, and joins as anyone might.
TEST_F(F15, NobodyWaitsForAFounderThatHasGivenUpAndJoinedAgain) {
  stop_all();
  for (Node& node : members()) node.start();
  const auto proposal = [](Node& node) { return node.process().report().proposal; };
  ASSERT_TRUE(soon([&] { return proposal(a) && proposal(b) && proposal(c); }));
  Node& founder = cluster.node(proposal(a).value().founder);
  Node& reader = &founder == &a ? b : a;
  Node& waiter = &founder == &c ? b : c;
  for (const Node* node : {&founder, &waiter}) {
    etcd.set_path(node->name, Path::loses_answers);
    intercept<cluster::SwapSettled>(reader, *node,
                                    [](const auto& /*answer*/) { return Fate::lose; });
  }
  ASSERT_TRUE(soon([&] { return reader.process().report().revision != 0; }));
  cut(waiter, founder);  // Or it would see that nobody can lead, and stay out.
  cut_register(founder);
  ASSERT_TRUE(soon([&] { return !proposal(founder); }, 1min));
  const auto founding_of = [](Node& node) { return node.process().report().founding; };
  ASSERT_TRUE(soon([&] { return founding_of(founder) == founding_of(waiter); }));
  reader.stop(Crash::kill);  // Before the founder has a seat again, so the quorum is gone.
  reader.empty_disk();
  ASSERT_EQ(notes(founder, "its founding has failed"), 1);
  ASSERT_TRUE(proposal(waiter));
  expect_recovery();
}

TEST_F(F15, AMemberOfAnotherHistoryIsIgnoredThoughItHasTheBetterLog) {
  drop(c);
  for (int i = 0; i < 20; ++i) write(p, "1");
  stop_all();
  DiskImage discarded = a.image();
  cluster.force(c);
  cluster.join(a);
  cluster.join(b);
  ASSERT_TRUE(soon([&] { return cluster.whole(); }));
  stop_all();
  restart_on(a, std::move(discarded));
  b.start();
  c.start();
  EXPECT_TRUE(stays_down());
  EXPECT_EQ(trouble(c, a), Trouble::other_history);
  vouch_for({&b, &c});
  EXPECT_EQ(truth(p), "0");
}

// `a` has just begun a cluster by itself.
class F16 : public Foundings {
 protected:
  F16() {
    stop_all();
    cluster.force(a);
  }
};

TEST_F(F16, AFirstMemberThatStartsAgainNeedsAnOperator) {
  restart(a);
  EXPECT_TRUE(stays_down());
  EXPECT_THAT(a.status().waiting_for, HasSubstr("vouch"));
  vouch_for({&a});
  EXPECT_EQ(truth(p), "0");
}

TEST_F(F16, ItsFolderFromWhenItWasAloneDoesNotServeBesideThePrimary) {
  DiskImage alone = a.image();
  cluster.join(b);
  cluster.join(c);
  ASSERT_TRUE(soon([&] { return cluster.whole(); }));
  isolate(a);
  restart_on(a, std::move(alone));
  write(p, "1");
  EXPECT_FALSE(soon([&] { return serves(a); }, 30s));

  expect_recovery();
  stop_all();
  a.start();
  EXPECT_THAT(a.vouch(), Optional(HasSubstr("never enough"))) << "it has met the others again";
}

TEST_F(F16, TheSetDoesNotGrowWhileEtcdHasOneSeat) {
  cut_register(b);
  cluster.join(b);
  pass(5s);
  EXPECT_EQ(in_sync(), Names{"a"});
  mend_register(b);
  EXPECT_TRUE(soon([&] { return in_sync().size() == 2; }));
  EXPECT_FALSE(a.status().can_lose_one);
  cluster.join(c);
  pass(2s);
  EXPECT_TRUE(a.status().can_lose_one);
}

TEST_F(F16, ThreeThatAreNotYetFormedNeedAnOperatorAndTheFirstMember) {
  for (Node* joiner : {&b, &c}) {
    intercept<cluster::Ack>(*joiner, a, [](const auto& /*ack*/) { return Fate::lose; });
    cluster.join(*joiner);
  }
  pass(2s);
  write(p, "1");
  stop_all();
  heal();
  for (Node& node : members()) node.start();
  vouch_for({&b, &c});
  EXPECT_TRUE(stays_down());
  vouch_for({&a});
  EXPECT_EQ(truth(p), "1");
}

class F18 : public Foundings {};

TEST_F(F18, AMemberKeepsItsVoterThoughALinkBreaks) {
  cut(a, c);
  cut(c, a);
  pass(60s);
  EXPECT_EQ(notes(c, "leaving founding") + notes(a, "leaving founding"), 0);
  a.stop(Crash::power_loss);
  write(p, "1");
  EXPECT_EQ(founding(), 1U);
}

TEST_F(F18, AVoterThatDiesJoinsAgainThroughTheOthers) {
  etcd.slowest_voter = 1s;
  a.process().crash_voter();
  pass(100ms);
  EXPECT_FALSE(b.status().can_lose_one);
  pass(5s);
  EXPECT_TRUE(b.status().can_lose_one);
  EXPECT_EQ(etcd.configuration().term, (Term{1, 1}));
}

TEST_F(F18, AnEtcdWithoutAQuorumIsReportedAndThenFoundedAnew) {
  b.process().crash_voter();
  c.process().crash_voter();
  pass(5s);
  write(p, "1");
  EXPECT_FALSE(a.status().can_lose_one);
  EXPECT_EQ(founding(), 1U);
  expect_recovery();
  EXPECT_EQ(founding(), 2U);
  EXPECT_EQ(truth(p), "1");
}

TEST_F(F18, SoIsOneThatAnswersReadsAndTakesNoWrites) {
  etcd.raise_alarm(false);
  restart(a);
  write(p, "1");
  EXPECT_EQ(founding(), 2U);
}

class Doubts : public Foundings {
 protected:
  // So that nobody has time to fold the last commit into its pages.
  void stop_all_at_once() {
    for (Node& node : members()) node.crash(Crash::power_loss);
    stop_all();
  }
  // Zeroes its log from that address on.
  void lose_end(Node& node, std::uint64_t address) {
    const std::uint64_t size = cluster.options.store.segment_bytes;
    for (std::uint64_t at = address; at < address + size; at = (at / size + 1) * size) {
      auto& segment = node.disk().contents(fmt::format("log/segment-{:016x}", at / size));
      std::ranges::fill(std::span(segment).subspan(at % size), std::byte{});
    }
    node.sound = false;
  }
  // Of the marks that the members rename for some commits.
  int marks_for_commits(int commits) {
    int renames = 0;
    Actor& writer = client();
    for (Node& node : members()) {
      node.before_disk = [&](const SimDisk::Operation& operation) {
        if (operation.kind == SimDisk::Operation::Kind::rename &&
            operation.name.starts_with("state/state-owner"))
          ++renames;
        return false;
      };
    }
    for (int i = 0; i < commits; ++i) writer.write({p}, std::to_string(i));
    heal();
    return renames;
  }
};

TEST_F(Doubts, ACopiedFolderCatchesUpUnaided) {
  DiskImage old = c.image();
  old.disk = old.disk->copy();
  write(p, "1");
  restart_on(c, std::move(old));
  expect_recovery();
  EXPECT_EQ(notes(c, "its folder is a copy"), 1);
  EXPECT_EQ(copies(c), 0);
}

TEST_F(Doubts, ACopiedFolderCannotBeVouchedForEvenAfterARestart) {
  DiskImage old = c.image();
  old.disk = old.disk->copy();
  stop_all();
  b.start();
  restart_on(c, std::move(old));
  pass(1s);
  restart(c);
  pass(1s);
  EXPECT_THAT(c.vouch(), Optional(HasSubstr("is a copy")));
  EXPECT_THAT(b.status().waiting_for, HasSubstr("a to return, or `strake cluster force`"));
}

TEST_F(Doubts, TwoDisksInDoubtFoundNothing) {
  stop_all();
  a.empty_disk();
  b.empty_disk();
  for (Node& node : members()) node.start();
  EXPECT_TRUE(stays_down());
  EXPECT_THAT(c.status().waiting_for, HasSubstr("force"));
}

TEST_F(Doubts, WithTwoInSyncALostEndIsNoticed) {
  drop(c);
  Actor& writer = client();
  const std::uint64_t address = log_of(b).forced.address;
  writer.write({p}, "1");
  stop_all_at_once();
  lose_end(b, address);
  b.start();
  c.start();
  pass(1s);
  EXPECT_THAT(b.vouch(), Optional(HasSubstr("known to have gone further")));
}

TEST_F(Doubts, WithThreeInSyncTheOthersMakeUpForALostEnd) {
  Actor& writer = client();
  const std::uint64_t address = log_of(c).forced.address;
  writer.write({p}, "1");
  stop_all_at_once();
  lose_end(c, address);
  expect_recovery();
  EXPECT_EQ(truth(p), "1");
}

TEST_F(Doubts, ACommitTakesOneRoundOfForcesWithThreeInSyncAndTwoWithTwo) {
  EXPECT_LE(marks_for_commits(50), 3);
  drop(c);
  EXPECT_GE(marks_for_commits(50), 100);
}

// The operator has vouched for an old disk, and `a` alone has the last commit.
class FalseVouch : public Foundings {
 public:
  ~FalseVouch() override { cluster.referee.breaches.clear(); }

 protected:
  FalseVouch() {
    DiskImage old = b.image();
    drop(c);
    witness.write({p}, "1");
    pass(2s);
    for (const char* name : {"b", "c"}) witness.station.routes[name]->hold(to_server);
    stop_all();
    restart_on(b, std::move(old));
    c.start();
    vouch_for({&b, &c});
    EXPECT_EQ(truth(p), "0");
  }
  void expect_a_halt_that_outlasts_restarts() {
    pass(5s);
    EXPECT_FALSE(anyone_serves());
    for (Node& node : members()) restart(node);
    EXPECT_TRUE(stays_down());
    EXPECT_THAT(b.status().waiting_for, HasSubstr("Commits have been lost"));
  }

  Actor& witness = client();
};

TEST_F(FalseVouch, TheMemberThatHasTheCommitStopsTheClusterAndKeepsItsStore) {
  a.start();
  expect_a_halt_that_outlasts_restarts();
  stop_all();
  cluster.force(a);
  EXPECT_EQ(truth(p), "1");
}

TEST_F(FalseVouch, SoDoesAClientThatHasSeenIt) {
  for (const char* name : {"b", "c"}) witness.station.routes[name]->release(to_server);
  auto read = witness.start_read(p);
  expect_a_halt_that_outlasts_restarts();
  EXPECT_THROW(read.get(), Error);
}

}  // namespace
}  // namespace strake::sim
