// What a cluster must come through unaided.
#include "rules/cluster/under_load.hpp"

namespace strake::sim {
namespace {

class H21 : public ClusterStage {
 protected:
  H21() {
    drop(c);
    write(p, "1");
    a.stop(Crash::power_loss);
    b.stop(Crash::power_loss);
  }
};

TEST_F(H21, AMemberThatMissedCommitsDoesNotServeByItself) {
  c.start();
  EXPECT_FALSE(soon([&] { return serves(c); }, 10s));
  EXPECT_THAT(c.status().waiting_for, testing::HasSubstr("a and b to return"));
  // The one stall that is excused: `b` could be on an old disk.
  b.start();
  EXPECT_FALSE(soon([&] { return cluster.primary() != nullptr; }, 10s));
  expect_recovery();
  EXPECT_EQ(truth(p), "1");
}

TEST_F(H21, ForcingItStartsANewHistoryThatTheOthersJoinOnlyEmpty) {
  cluster.force(c);
  EXPECT_EQ(truth(p), "0");
  const CommitNumber kept = c.store()->newest().commit() + 1;
  write(q, "1");
  a.start();
  pass(5s);
  EXPECT_FALSE(serves(a));
  EXPECT_EQ(in_sync(), Names{"c"});
  EXPECT_EQ(notes(a, "taking a copy"), 0);
  EXPECT_LE(a.store()->newest().commit(), kept);

  a.stop(Crash::kill);
  cluster.join(a);
  cluster.join(b);
  expect_recovery();
}

class H22 : public ClusterStage, public testing::WithParamInterface<bool> {};

TEST_P(H22, WhatARestartedPrimaryAnswersStaysTrueAfterAFailover) {
  Actor& writer = client();
  Transaction txn = writer.db.begin();
  set(txn, p, "1");
  const TransactionId id = txn.id();
  cut(a, c);
  if (GetParam()) cut(a, b);
  auto commit = writer.start_commit(txn);
  for (Node& node : members()) restart(node);
  for (const char* standby : {"b", "c"}) wires.set("a", standby, Fate::pass);

  const std::string read = truth(p);
  const Outcome outcome = client().db.outcome(id).outcome;
  EXPECT_EQ(read, outcome == Outcome::committed ? "1" : "0");
  ASSERT_TRUE(soon([&] { return cluster.whole(); }));
  cluster.primary()->stop(Crash::power_loss);
  heal();
  EXPECT_EQ(truth(p), read);
  EXPECT_EQ(client().db.outcome(id).outcome, outcome);
  EXPECT_TRUE(commit.done_within(60s));
}

TEST_P(H22, ARestartedPrimaryAnswersNothingWhileItsStandbysGetNoLog) {
  Actor& writer = client();
  Actor& reader = client();
  const auto only_heartbeats = [](const cluster::Append& append) {
    return append.groups.empty() ? Fate::pass : Fate::lose;
  };
  intercept<cluster::Append>(a, c, only_heartbeats);
  if (GetParam()) intercept<cluster::Append>(a, b, only_heartbeats);
  auto commit = writer.start_write(p, "1");
  Node& founder = GetParam() ? a : b;
  for (const Node& node : members()) intercept<cluster::Append>(founder, node, only_heartbeats);
  for (Node& node : members()) restart(node);
  pass(500ms);
  auto read = reader.start_read(p);
  EXPECT_FALSE(read.done_within(3s));
  EXPECT_EQ(founder.role(), cluster::Role::opening);
  heal();
  commit.get();
  EXPECT_EQ(truth(p), "1");
}
INSTANTIATE_TEST_SUITE_P(ReachingOneOrNone, H22, testing::Bool());

// With an old disk, or else an empty one.
class H23 : public ClusterStage, public testing::WithParamInterface<bool> {
 protected:
  void commit_and_spoil(Node& node, const Action& meanwhile) {
    DiskImage old = node.image();
    write(p, "1");
    meanwhile();
    node.stop(Crash::kill);
    GetParam() ? node.replace_disk(std::move(old)) : node.empty_disk();
    node.start();
  }
};

TEST_P(H23, AStandbyOnABadDiskNeverLeads) {
  lose_swaps(b);
  commit_and_spoil(c, [&] { silence(a); });
  EXPECT_FALSE(soon([&] { return serves(c); }));
  mend_register(b);
  ASSERT_TRUE(soon([&] { return serves(b); }));
  EXPECT_EQ(client(&b).read(p), "1");
  expect_recovery();
}

TEST_P(H23, NobodyFollowsAPrimaryThatIsBackOnABadDiskBeforeItIsMissed) {
  commit_and_spoil(a, [] {});
  EXPECT_EQ(truth(p), "1");
  expect_recovery();
  EXPECT_EQ(copies(b) + copies(c), 0);
}

TEST_P(H23, TheOnlyOtherMemberInSyncIsRefilledThoughAllHaveRestarted) {
  drop(c);
  commit_and_spoil(b, [&] { restart(a); });
  c.start();
  EXPECT_EQ(truth(p), "1");
}
INSTANTIATE_TEST_SUITE_P(OldOrEmpty, H23, testing::Bool());

class H24 : public ClusterStage {
 protected:
  void log_for_nobody(Node& primary, ObjectId id) {
    Actor& writer = client(&primary);
    isolate(primary);
    const std::uint64_t before = log_of(primary).forced.address;
    std::ignore = writer.start_write(id, std::string(1500, 'x'));
    world.kill(writer.station, true);
    ASSERT_GT(log_of(primary).forced.address, before);
  }
};

TEST_F(H24, DivergedTailsGoUnaidedThoughEachMemberIsKilledDuringTheRepair) {
  log_for_nobody(a, p);
  ASSERT_TRUE(soon([&] { return serves(c); }));
  log_for_nobody(c, q);
  wires.set("a", "b", Fate::pass);
  wires.set("b", "a", Fate::pass);
  mend_register(a);
  ASSERT_TRUE(soon([&] { return serves(b); }));
  heal();
  for (Node& node : members()) {
    node.stop(Crash::power_loss);
    node.start();
    pass(45ms);
  }
  expect_recovery();
  EXPECT_EQ(truth(p), "0");
  EXPECT_EQ(truth(q), "0");
}

class H25 : public UnderLoad {};

TEST_F(H25, AStandbyThatWasAwayBrieflyCatchesUpFromTheLog) {
  const std::uint64_t left_at = log_of(c).forced.address;
  c.machine.pause();
  const auto checkpoint = [&] { return log_of(a).forced.address - a.store()->status().log_bytes; };
  ASSERT_TRUE(soon([&] { return checkpoint() > left_at + held_log / 2; }));
  pass(20ms);
  ASSERT_EQ(in_sync(), (Names{"a", "b"}));
  c.machine.resume();
  EXPECT_TRUE(soon([&] { return cluster.whole(); }));
  EXPECT_EQ(copies(c), 0);
}

// It knows less of its log to be durable after a restart than it did before.
TEST_F(H25, AStandbyThatLostPowerJustPastASegmentsEndCatchesUpFromTheLog) {
  stop_load();
  const auto segment = [&] {
    return log_of(a).forced.address / cluster.options.store.segment_bytes;
  };
  const auto write_into_next_segment = [&] {
    for (const auto before = segment(); segment() == before;) write(p, std::string(3000, 'x'));
  };
  write_into_next_segment();
  ASSERT_TRUE(soon([&] { return log_of(c).durable == log_of(a).durable; }));
  pass(45ms);
  c.stop(Crash::power_loss);
  write_into_next_segment();
  pass(1s);
  c.start();
  EXPECT_TRUE(soon([&] { return cluster.whole(); }));
  EXPECT_EQ(copies(c), 0);
}

TEST_F(H25, TheLogKeptHasALimitAndTheStandbyThenTakesOneCopy) {
  c.stop(Crash::power_loss);
  const auto log_bytes = [&] {
    return a.disk().list("log").size() * cluster.options.store.segment_bytes;
  };
  const std::uint64_t usual = log_bytes();
  pass(20s);
  EXPECT_GT(a.status().members[2].lag_bytes, 20 * held_log);
  EXPECT_LT(log_bytes(), usual + 2 * held_log);
  c.start();
  ASSERT_TRUE(soon([&] { return cluster.whole(); }));
  EXPECT_EQ(copies(c), 1);
  EXPECT_LT(longest_gap, 300ms);
  stop_load();
  expect_recovery();
}

TEST_F(H25, ACopyThatOutlastsTheLogKeptDoesNotStartOver) {
  c.stop(Crash::power_loss);
  c.empty_disk();
  // The link carries nothing for a while, several times, as the page file is copied.
  int outages = 0;
  Duration down_until{};
  intercept<cluster::Copy>(b, c, [&](const cluster::Copy& copy) {
    if (copy.piece && copy.number == 20U * (outages + 1) && outages < 3) {
      ++outages;
      down_until = scheduler.now() + 2s;
    }
    return scheduler.now() < down_until ? Fate::lose : Fate::pass;
  });
  c.start();
  ASSERT_TRUE(soon([&] { return cluster.whole(); }, 20s));
  EXPECT_EQ(outages, 3);
  EXPECT_EQ(copies(c), 1);
  stop_load();
  expect_recovery();
}

class H25ShortOfRoom : public H25 {
 protected:
  // An emptied standby's copy stalls for two and a half seconds, of which two have passed on
  // return.
  void stall_a_copy(std::uint64_t spare_room) {
    c.stop(Crash::power_loss);
    c.empty_disk();
    intercept<cluster::Copy>(b, c, [this, spare_room](const cluster::Copy& copy) {
      if (down_until_ == Duration{} && copy.piece && copy.piece->file.starts_with("state/")) {
        down_until_ = scheduler.now() + 2500ms;
        a.disk().set_capacity(a.disk().used_bytes() + spare_room);
        b.disk().set_capacity(b.disk().used_bytes() + spare_room);
      }
      return scheduler.now() < down_until_ ? Fate::lose : Fate::pass;
    });
    c.start();
    ASSERT_TRUE(soon([&] { return down_until_ != Duration{}; }));
    checkpoints_ = b.store()->status().checkpoints;
    pass(2s);
  }

  void expect_a_good_copy() {
    EXPECT_TRUE(commits_go_on(500ms));
    EXPECT_GT(b.store()->status().checkpoints, checkpoints_ + 1);
    stop_load();
    expect_recovery();
    EXPECT_EQ(notes(c, "is in doubt"), 0) << "the copy opened";
  }

 private:
  Duration down_until_{};
  std::uint64_t checkpoints_ = 0;
};

TEST_F(H25ShortOfRoom, ACopyIsGoodThoughCheckpointsCouldNotPauseForIt) {
  stall_a_copy(4 * held_log);
  expect_a_good_copy();
}

TEST_F(H25ShortOfRoom, ACopyIsGoodThoughTheDisksWereFullForAWhile) {
  stall_a_copy(2 * held_log);
  refusals = 0;
  expect_a_good_copy();
}

class SickDisk : public UnderLoad, public testing::WithParamInterface<cluster::Trouble> {
 protected:
  void sicken(Node& node) {
    if (GetParam() == Trouble::disk_frozen) return stall_disk(node);
    if (GetParam() == Trouble::disk_full) {  // Even once it has given up the log kept for others.
      growing = true;
      return node.disk().set_capacity(node.disk().used_bytes() - held_log);
    }
    node.quickest_disk_operation = node.slowest_disk_operation = 25ms;
  }
  void expect_service_without(Node& sick) {
    pass(3s);
    if (GetParam() == Trouble::disk_full && &sick == &a) refusals = 0;
    EXPECT_TRUE(commits_go_on());
    EXPECT_THAT(in_sync(), testing::Not(testing::Contains(sick.name)));
    EXPECT_EQ(trouble(*cluster.primary(), sick), GetParam());
    const std::uint64_t settled = term();
    longest_gap = {};
    pass(10s);
    EXPECT_EQ(term(), settled);
    EXPECT_LT(longest_gap, 100ms);
    stop_load();
    expect_recovery();
  }
};

TEST_P(SickDisk, ASickPrimaryHandsOver) {
  sicken(a);
  expect_service_without(a);
}

TEST_P(SickDisk, ASickStandbyIsDropped) {
  sicken(c);
  expect_service_without(c);
  EXPECT_EQ(term(), 1U);
}
INSTANTIATE_TEST_SUITE_P(H26, SickDisk,
                         testing::Values(cluster::Trouble::disk_frozen, cluster::Trouble::disk_full,
                                         cluster::Trouble::disk_slow));

class H26 : public UnderLoad {
 protected:
  void freeze_pages(SimDisk::Operation::Kind kind) {
    stall_disk(a, [kind](const SimDisk::Operation& operation) {
      return operation.kind == kind && operation.name == "pages/images";
    });
  }
};

TEST_F(H26, APrimaryThatCannotReadItsPagesHandsOverThoughNobodyCommits) {
  stop_load();
  freeze_pages(SimDisk::Operation::Kind::read);
  EXPECT_TRUE(soon([&] { return serves(b); }));
}

TEST_F(H26, APrimaryThatCannotWriteItsPagesHandsOver) {
  freeze_pages(SimDisk::Operation::Kind::write);
  ASSERT_TRUE(soon([&] { return serves(b); }));
  EXPECT_TRUE(commits_go_on());
}

// The parameter is the size of each object.
class FullStandbys : public UnderLoad, public testing::WithParamInterface<int> {};

TEST_P(FullStandbys, MakeThePrimaryRefuseGrowthButNotErases) {
  stop_load();
  Actor& writer = client();
  std::vector<ObjectId> stored;
  const auto store_some = [&] {
    ObjectId id{};
    writer.db.update([&](Transaction& txn) {
      id = txn.create(txn.create_file(fmt::format("f{}", stored.size())),
                      bytes_of(std::string(GetParam(), 'x')));
    });
    stored.push_back(id);
  };
  c.disk().set_capacity(c.disk().used_bytes());
  while (in_sync().size() == 3) store_some();
  store_some();
  EXPECT_EQ(trouble(a, c), Trouble::disk_full);

  b.disk().set_capacity(b.disk().used_bytes());
  EXPECT_THROW(while (stored.size() < 1000) store_some(), StorageFull) << cluster.describe();
  for (const ObjectId id : stored) writer.db.update([&](Transaction& txn) { txn.erase(id); });
  EXPECT_EQ(term(), 1U);
  expect_recovery();
  store_some();
}
INSTANTIATE_TEST_SUITE_P(H26, FullStandbys, testing::Range(2'000, 42'000, 2'000));

TEST_F(H26, ACommitThatFitsOnNoMemberMovesNoPrimary) {
  stop_load();
  for (Node& node : members()) node.disk().set_capacity(node.disk().used_bytes() + limits::mib);
  pass(1s);
  const auto store_too_much = [](Transaction& txn) {
    txn.create(txn.create_file("large"), bytes_of(std::string(2 * limits::mib, 'x')));
  };
  EXPECT_THROW(client().db.update(store_too_much), StorageFull);
  pass(2s);
  EXPECT_EQ(term(), 1U);
  EXPECT_EQ(in_sync().size(), 3U);
}

}  // namespace
}  // namespace strake::sim
