// Faults after which every member still runs and is heard, and service must come back all the same.
#include "rules/cluster/under_load.hpp"

namespace strake::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

class DeadDisk : public ClusterStage {
 protected:
  static void fail_reads_of_pages(Node& node) {
    node.before_disk = [](const SimDisk::Operation& operation) {
      return operation.kind == SimDisk::Operation::Kind::read && operation.name == "pages/images";
    };
  }
};

TEST_F(DeadDisk, ThatHoldsUpNoCommitIsLeftOnlyWithThreeInSync) {
  drop(c);
  a.call(
      [](cluster::Member& member, Time now) { member.on_disk_trouble(Trouble::disk_frozen, now); });
  const std::uint64_t before = term();
  pass(3s);
  write(p, "1");
  EXPECT_EQ(term(), before);
  c.start();
  EXPECT_TRUE(soon([&] { return serves(b) || serves(c); }));
}

TEST_F(DeadDisk, APrimaryHandsOver) {
  fail_reads_of_pages(a);
  EXPECT_TRUE(soon([&] { return serves(b); }));
}

TEST_F(DeadDisk, AStandbyIsNoSuccessorUntilItReadsAgain) {
  fail_reads_of_pages(c);
  EXPECT_TRUE(soon([&] { return in_sync() == Names{"a", "b"}; }));
  EXPECT_FALSE(a.status().can_lose_one);
  expect_recovery();
  EXPECT_EQ(copies(c), 0);
}

TEST_F(DeadDisk, PassingErrorsMoveNoPrimary) {
  for (int i = 0; i < 5; ++i) {
    fail_reads_of_pages(a);
    pass(700ms);
    resume_disk(a);
    pass(500ms);
  }
  EXPECT_EQ(term(), 1U);
}

class WrongMtu : public UnderLoad {
 protected:
  // The log stalls each link that it enters, which is then made afresh a second later.
  void lose_log_to(std::initializer_list<Node*> standbys, int seconds) {
    for (const Node* standby : standbys) {
      intercept<cluster::Append>(a, *standby, [](const cluster::Append& append) {
        return append.groups.empty() ? Fate::pass : Fate::lose;
      });
    }
    while (seconds-- > 0) {
      pass(1s);
      for (Node* standby : standbys) {
        standby->call([](cluster::Member& member, Time now) {
          member.on_link_lost("a", cluster::Lane::bulk, now);
        });
      }
    }
  }
};

TEST_F(WrongMtu, APrimaryWhoseLogReachesNobodyIsReplaced) {
  lose_log_to({&b, &c}, 6);
  EXPECT_TRUE(commits_go_on());
  EXPECT_EQ(term(), 2U);
}

TEST_F(WrongMtu, OfOneStandbyMovesNoPrimary) {
  lose_log_to({&c}, 6);
  EXPECT_TRUE(commits_go_on());
  EXPECT_EQ(in_sync(), (Names{"a", "b"}));
  EXPECT_EQ(term(), 1U);
  heal();
  EXPECT_TRUE(soon([&] { return cluster.whole(); }));
}

class BadSector : public ClusterStage {};

TEST_F(BadSector, InTheJournalCostsACopy) {
  for (int i = 0; i < 60; ++i) write(q, std::string(1500, 'q'));
  pass(10s);
  c.stop(Crash::kill);
  for (const std::string& name : c.disk().list("state")) {
    if (name.starts_with("state/journal")) c.disk().make_unreadable(name, 0);
  }
  c.sound = false;
  expect_recovery();
  EXPECT_EQ(copies(c), 1);
}

class PassingReadErrors : public ClusterStage {
 protected:
  void checkpoint() {
    for (int i = 0; i < 60; ++i) write(q, std::string(1500, 'q'));
    pass(10s);
  }
  static void start_failing_to_read_the_journal(Node& node, int failures) {
    node.before_disk = [left = std::make_shared<int>(failures)](const SimDisk::Operation& it) {
      return it.kind == SimDisk::Operation::Kind::read && it.name.starts_with("state/journal") &&
             (*left)-- > 0;
    };
    node.start();
  }
};

TEST_F(PassingReadErrors, TwoAtAStartCostNoCopy) {
  checkpoint();
  c.stop(Crash::kill);
  start_failing_to_read_the_journal(c, 2);
  pass(5s);
  expect_recovery();
  EXPECT_EQ(notes(c, "in doubt"), 1);
  EXPECT_EQ(copies(c), 0);
}

TEST_F(PassingReadErrors, OnTwoMembersAtAColdStartNeedNoOperator) {
  checkpoint();
  for (Node* node : {&a, &b, &c}) node->stop(Crash::power_loss);
  a.start();
  for (Node* node : {&b, &c}) start_failing_to_read_the_journal(*node, 6);
  pass(20s);
  EXPECT_TRUE(cluster.whole());
  EXPECT_EQ(copies(b) + copies(c), 0);
}

TEST_F(BadSector, InTheLogIsMended) {
  const std::uint64_t address = log_of(c).forced.address;
  write(p, "1");
  c.stop(Crash::kill);
  const std::uint64_t size = cluster.options.store.segment_bytes;
  for (const std::uint64_t at : {address, address + block_size}) {
    c.disk().make_unreadable(fmt::format("log/segment-{:016x}", at / size), at % size);
  }
  c.sound = false;
  expect_recovery();
  EXPECT_EQ(copies(c), 0);
}

TEST_F(BadSector, InTheLogCostsACopyIfWritingDoesNotHelp) {
  const std::uint64_t size = cluster.options.store.segment_bytes;
  while (log_of(c).forced.address % size + 2 * block_size > size) write(q, "1");
  const std::uint64_t address = log_of(c).forced.address;
  write(p, "1");
  c.stop(Crash::kill);
  const std::string segment = fmt::format("log/segment-{:016x}", address / size);
  c.before_disk = [&](const SimDisk::Operation& operation) {
    const auto is_bad = [&](const File::Read& read) {
      return read.offset < address % size + 2 * block_size &&
             address % size < read.offset + read.into.size();
    };
    return copies(c) == 0 && operation.name == segment &&
           std::ranges::any_of(operation.reads, is_bad);
  };
  c.sound = false;
  c.start();
  EXPECT_TRUE(soon([&] { return copies(c) == 1; }));
  expect_recovery();
}

class BadStretch : public ClusterStage {
 protected:
  BadStretch() : ClusterStage(large_slabs()) { cluster.settings.piece_bytes = limits::mib; }

 private:
  static ServerOptions large_slabs() {
    ServerOptions options;
    options.store.slab_bytes = limits::mib;
    return options;
  }
};

TEST_F(BadStretch, StopsNoCopyOnceItsPagesAreMended) {
  write(p, std::string(500'000, 'p'));
  for (int i = 0; i < 60; ++i) write(q, std::string(1500, 'q'));
  restart(b);
  pass(10s);
  for (std::uint64_t block = 70; block < 100; ++block) {
    b.disk().make_unreadable("pages/images", block * block_size);
  }
  c.stop(Crash::kill);
  c.empty_disk();
  expect_recovery();
  EXPECT_EQ(notes(b, "cannot send"), 0);
}

class HungDisk : public ClusterStage {};

TEST_F(HungDisk, OfACopysSourceMovesTheCopyToThePrimary) {
  c.stop(Crash::kill);
  c.empty_disk();
  intercept<cluster::Copy>(b, c, [&](const cluster::Copy& copy) {
    if (copy.piece && !b.before_disk) stall_disk(b);
    return Fate::pass;
  });
  c.start();
  EXPECT_TRUE(soon([&] { return in_sync() == Names{"a", "c"}; }, 20s));
  EXPECT_GT(notes(c, "database from b"), 0);
}

TEST_F(HungDisk, InRecoveryLeavesTheOtherTwoToBeVouchedFor) {
  write(p, "1");
  stop_all();
  stall_disk(a);
  for (Node& node : members()) node.start();
  pass(5s);
  EXPECT_FALSE(anyone_serves());
  EXPECT_THAT(b.status().waiting_for, HasSubstr("a to recover, or `strake cluster vouch DIR`"));
  for (Node& node : members()) {
    EXPECT_EQ(node.vouch(), std::nullopt);
    pass(100ms);
  }
  ASSERT_TRUE(soon([&] { return anyone_serves(); }));
  expect_recovery();
  EXPECT_EQ(truth(p), "1");
}

class Stalling : public ClusterStage {
 protected:
  void stall(const Node& node, Duration span) {
    for (const Node& other : members()) wires.set(node.name, other.name, Fate::hold);
    pass(span);
    heal();
    pass(1s);
  }
  // Each member then has seen four stalls of the others.
  void stall_each(Duration span) {
    for (const Node* node : {&a, &b, &c, &a, &b, &c}) stall(*node, span);
  }
  Node& primary() { return *std::ranges::find_if(cluster.nodes, serves); }
};

TEST_F(Stalling, MembersSettleOnAPrimaryAndDropNobody) {
  stall_each(500ms);
  ASSERT_TRUE(soon([&] { return anyone_serves() && in_sync().size() == 3; }));
  const std::uint64_t settled = term();
  const auto drops = notes(primary(), "dropping");
  for (int round = 0; round < 8; ++round) {
    stall_each(200ms + round % 4 * 100ms);
    write(p, "1");
  }
  EXPECT_EQ(term(), settled);
  EXPECT_EQ(notes(primary(), "dropping"), drops);

  primary().stop(Crash::power_loss);
  ASSERT_TRUE(soon([&] { return anyone_serves(); }, 2s));
  EXPECT_EQ(truth(p), "1");
  expect_recovery();
}

TEST_F(Stalling, ThatHasEndedSlowsNoTakeover) {
  stall_each(300ms);
  pass(30s);
  primary().stop(Crash::power_loss);
  EXPECT_TRUE(soon([&] { return anyone_serves(); }, 1100ms));
}

TEST_F(Stalling, AStandbyThatIsKeptOutStillHelpsTheNextPrimary) {
  while (trouble(a, b) != Trouble::unsteady) stall(b, 1500ms);
  write(p, "1");
  ASSERT_EQ(in_sync(), (Names{"a", "c"}));
  a.stop(Crash::power_loss);
  ASSERT_TRUE(soon([&] { return serves(c); }, 2s));
  EXPECT_EQ(truth(p), "1");
  expect_recovery();
}

class BlockedEtcd : public ClusterStage {};

TEST_F(BlockedEtcd, OfTheFounderLetsAnotherFound) {
  write(p, "1");
  stop_all();
  cut_register(c);
  for (Node& node : members()) node.start();
  ASSERT_TRUE(soon([&] { return anyone_serves(); }, 15s));
  EXPECT_EQ(truth(p), "1");
  expect_recovery();
}

TEST_F(BlockedEtcd, OfTheOnlyOneThatMayFoundLetsItFoundThroughTheOthers) {
  write(p, "1");
  Actor& writer = client();
  Transaction txn = writer.db.begin();
  set(txn, q, "in one log");
  cut(a, b);
  cut(a, c);
  const auto commit = writer.start_commit(txn);
  ASSERT_TRUE(soon([&] { return log_of(a).forced.address > log_of(b).forced.address; }));
  stop_all();
  heal();
  etcd.set_path("a", Path::blocked);
  for (Node& node : members()) node.start();
  ASSERT_TRUE(soon([&] { return serves(a); }));
  EXPECT_EQ(truth(p), "1");
  pass(30s);
  write(p, "2");
  expect_recovery();
}

TEST_F(BlockedEtcd, OfThePrimaryHardlyDelaysTheDropOfAStandby) {
  etcd.set_path("a", Path::blocked);
  cut(a, b);
  cut(b, a);
  ASSERT_TRUE(soon([&] { return notes(a, "in sync: a, c") > 0; }, 500ms));
  write(p, "1");
  EXPECT_TRUE(serves(a));
  expect_recovery();
}

// `a` has begun a cluster by itself, and `b` is stuck in the middle of its first copy.
class FirstCopy : public ClusterStage {
 protected:
  FirstCopy() {
    stop_all();
    cluster.force(a);
    write(p, "1");
    intercept<cluster::Copy>(
        a, b, [](const cluster::Copy& copy) { return copy.number < 2 ? Fate::pass : Fate::lose; });
    cluster.join(b);
    EXPECT_TRUE(soon([&] { return b.role() == cluster::Role::copying; }));
    pass(1s);
  }
  void expect_the_cluster_to_form() {
    heal();
    ASSERT_TRUE(soon([&] { return in_sync().size() == 2; }, 20s));
    cluster.join(c);
    expect_recovery();
    EXPECT_EQ(truth(p), "1");
  }
};

TEST_F(FirstCopy, OutlastsARestartOfTheJoiner) {
  restart(b);
  expect_the_cluster_to_form();
}

TEST_F(FirstCopy, LeavesTheFirstMemberAloneIfItNeverEnds) {
  b.stop(Crash::power_loss);
  restart(a);
  ASSERT_EQ(a.vouch(), std::nullopt);
  EXPECT_EQ(truth(p), "1");
}

TEST_F(FirstCopy, LD8LeavesTheFirstMemberAloneUntilItsJoinerIsInSync) {
  heal();
  intercept<cluster::Ack>(b, a, [](const auto& /*ack*/) { return Fate::lose; });
  ASSERT_TRUE(soon([&] { return b.process().report().register_works; }, 20s));
  pass(1s);
  b.stop(Crash::power_loss);
  restart(a);
  ASSERT_EQ(a.vouch(), std::nullopt);
  EXPECT_EQ(truth(p), "1");
  b.start();
  expect_the_cluster_to_form();
}

TEST_F(FirstCopy, IsFollowedUnaidedByANewEtcdIfOneOfTheFirstTwoVotersDies) {
  heal();
  cluster.etcd.set_path("b", Etcd::Path::loses_answers);  // So it cannot follow yet.
  ASSERT_TRUE(soon([&] { return b.process().report().seated; }, 20s));
  a.process().crash_voter();
  cluster.etcd.set_path("b", Etcd::Path::open);
  write(q, "2");
  ASSERT_EQ(in_sync().size(), 1U);
  const std::uint64_t first = founding();
  expect_the_cluster_to_form();
  EXPECT_EQ(founding(), first + 1);
  EXPECT_EQ(truth(q), "2");
}

TEST_F(FirstCopy, NeedsVouchesIfEtcdDiesWhileTheJoinerIsBeingAdded) {
  heal();
  for (const char* name : {"a", "b"}) cluster.etcd.set_path(name, Etcd::Path::loses_swaps);
  ASSERT_TRUE(soon([&] { return a.membership.stage == cluster::Stage::first; }, 20s));
  a.process().crash_voter();
  for (const char* name : {"a", "b"}) cluster.etcd.set_path(name, Etcd::Path::open);
  pass(15s);
  write(q, "2");
  ASSERT_EQ(in_sync().size(), 1U);
  for (Node* node : {&a, &b}) EXPECT_EQ(node->vouch(), std::nullopt);
  expect_the_cluster_to_form();
  EXPECT_EQ(truth(q), "2");
}

TEST_F(FirstCopy, IsNotWaitedForByAFirstMemberThatRestarts) {
  restart(a);
  pass(1s);
  EXPECT_THAT(a.status().waiting_for, HasSubstr("vouch"));
  for (Node* node : {&b, &a}) {
    EXPECT_EQ(node->vouch(), std::nullopt);
    pass(100ms);
  }
  ASSERT_TRUE(soon([&] { return serves(a); }));
  expect_the_cluster_to_form();
}

// All have lost power, and `b` and `c` have started once without their logs.
class LateVolume : public ClusterStage {
 protected:
  LateVolume() {
    write(p, "1");
    stop_all();
    for (Node* node : {&b, &c}) {
      node->replace_disk(node->image());
      whole_[node] = node->disk().clone();
      for (const std::string& name : node->disk().list("log")) node->disk().remove(name);
      node->sound = false;
      node->start();
    }
    pass(2s);
    EXPECT_THAT(b.vouch(), Optional(HasSubstr("in doubt")));
  }
  void mount(Node& node) {
    node.stop(Crash::kill);
    node.disk().roll_back("log", *whole_.at(&node));
    node.start();
  }

 private:
  std::map<const Node*, std::unique_ptr<SimDisk>> whole_;
};

TEST_F(LateVolume, LeavesNoDoubtOnceItIsThere) {
  mount(b);
  mount(c);
  ASSERT_NO_FATAL_FAILURE(expect_recovery());
  EXPECT_EQ(truth(p), "1");
  EXPECT_EQ(copies(b) + copies(c), 0);
}

class LostStore : public ClusterStage {};

TEST_F(LostStore, StaysInDoubtThoughItsCopyOpens) {
  c.stop(Crash::kill);
  std::ranges::fill(c.disk().contents("state/root"), std::byte{});
  c.sound = false;
  intercept<cluster::Append>(a, c, [](const auto& /*append*/) { return Fate::lose; });
  c.start();
  ASSERT_TRUE(soon([&] { return copies(c) == 1 && c.role() == cluster::Role::standby; }));
  restart(c);
  pass(1s);
  EXPECT_THAT(c.vouch(), Optional(HasSubstr("in doubt")));
}

}  // namespace
}  // namespace strake::sim
