// What a cluster must come through unaided.
#include "rules/cluster_stage.hpp"

namespace strake::sim {
namespace {

constexpr Duration longest_failover = 1500ms;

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
  EXPECT_THAT(c.status().waiting_for, testing::HasSubstr("a (it does not answer)"));
  // The one stall that is excused: `b` could be on an old disk.
  b.start();
  EXPECT_FALSE(soon([&] { return cluster.primary() != nullptr; }, 10s));
  expect_recovery();
  EXPECT_EQ(truth(p), "1");
}

TEST_F(H21, ForcingItStartsANewHistoryThatTheOthersJoinOnlyEmpty) {
  cluster.force(c);
  c.start();
  EXPECT_EQ(truth(p), "0");
  const CommitNumber kept = c.store()->newest().commit() + 1;
  write(q, "1");
  a.start();
  pass(5s);
  EXPECT_EQ(trouble(c, a), Trouble::other_history);
  EXPECT_EQ(in_sync(), Names{"c"});
  EXPECT_EQ(notes(a, "taking a copy"), 0);
  EXPECT_LE(a.store()->newest().commit(), kept);

  a.stop(Crash::kill);
  a.empty_disk();
  b.empty_disk();
  expect_recovery();
}

class H22 : public ClusterStage, public testing::WithParamInterface<bool> {};

TEST_P(H22, WhatARestartedPrimaryAnswersStaysTrueAfterAFailover) {
  Actor& writer = client();
  Transaction txn = writer.db.begin();
  set(txn, p, "1");
  const TransactionId id = txn.id();
  cut_register(b);
  cut_register(c);
  cut(a, c);
  if (GetParam()) cut(a, b);
  auto commit = writer.start_commit(txn);
  restart(a);
  for (const char* standby : {"b", "c"}) wires.set("a", standby, Fate::pass);

  const std::string read = truth(p);
  const Outcome outcome = client().db.outcome(id).outcome;
  EXPECT_EQ(read, outcome == Outcome::committed ? "1" : "0");
  ASSERT_TRUE(serves(a));
  a.stop(Crash::power_loss);
  heal();
  EXPECT_EQ(truth(p), read);
  EXPECT_EQ(client().db.outcome(id).outcome, outcome);
  EXPECT_TRUE(commit.done_within(60s));
}

TEST_P(H22, ARestartedPrimaryAnswersNothingWhileItsStandbysGetNoLog) {
  Actor& writer = client();
  Actor& reader = client();
  cut_register(b);
  cut_register(c);
  const auto only_heartbeats = [](const cluster::Append& append) {
    return append.groups.empty() ? Fate::pass : Fate::lose;
  };
  intercept<cluster::Append>(a, c, only_heartbeats);
  if (GetParam()) intercept<cluster::Append>(a, b, only_heartbeats);
  auto commit = writer.start_write(p, "1");
  intercept<cluster::Append>(a, b, only_heartbeats);
  restart(a);
  pass(500ms);
  auto read = reader.start_read(p);
  EXPECT_FALSE(read.done_within(3s));
  EXPECT_EQ(a.role(), cluster::Role::opening);
  a.stop(Crash::power_loss);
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
    restart_on(node, GetParam() ? std::move(old) : DiskImage{std::make_unique<SimDisk>(1)});
  }
};

TEST_P(H23, AStandbyOnABadDiskNeverLeads) {
  cut_register(b);
  commit_and_spoil(c, [&] { isolate(a); });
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
  EXPECT_EQ(notes(b, "taking a copy") + notes(c, "taking a copy"), 2) << "only when they joined";
}

TEST_P(H23, TheOnlyOtherMemberInSyncIsRefilledThoughAllHaveRestarted) {
  drop(c);
  commit_and_spoil(b, [&] { restart(a); });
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
  for (Node& node : cluster.nodes) {
    node.stop(Crash::power_loss);
    node.start();
    pass(45ms);
  }
  expect_recovery();
  EXPECT_EQ(truth(p), "0");
  EXPECT_EQ(truth(q), "0");
}

// A client edits many pages without rest, and notes its longest wait.
class UnderLoad : public ClusterStage {
 public:
  // NOLINTNEXTLINE(bugprone-exception-escape): a load that failed should end the run.
  ~UnderLoad() override {
    stop_load();
    EXPECT_EQ(refusals, 0U);
  }

 protected:
  static constexpr std::uint64_t held_log = 256 * limits::kib;

  UnderLoad() : ClusterStage(options()) {
    writer_.db.update([&](Transaction& txn) {
      objects_.clear();
      const FileId file = txn.create_file("load");
      while (objects_.size() < 200) objects_.push_back(txn.create(file, bytes_of(text())));
    });
    load_.emplace(writer_.start([this] {
      for (Duration last = scheduler.now(); !stopping_; pass(5ms)) {
        try {
          writer_.write({scheduler.dice().pick(objects_)}, text());
        } catch (const StorageFull&) {
          ++refusals;
          continue;
        }
        ++commits;
        longest_gap = std::max(longest_gap, scheduler.now() - std::exchange(last, scheduler.now()));
      }
    }));
    pass(2s);
    longest_gap = {};
  }

  void stop_load() {
    heal();
    stopping_ = true;
    if (load_) load_->get();
    load_.reset();
  }
  bool commits_go_on(Duration limit = 100ms) {
    return soon([&, before = commits] { return commits > before + 5; }, limit);
  }

  std::uint64_t commits = 0;
  std::uint64_t refusals = 0;  // For want of room. A test that fills a disk clears the count.
  Duration longest_gap{};

 private:
  static ServerOptions options() {
    ServerOptions options;
    options.store.held_log_bytes = held_log;
    options.maintenance_interval = 5ms;
    return options;
  }
  [[nodiscard]] std::string text() const { return fmt::format("{:1500}", commits); }

  Actor& writer_ = client();
  std::vector<ObjectId> objects_;
  std::optional<Pending<void>> load_;
  bool stopping_ = false;
};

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
  EXPECT_EQ(notes(c, "taking a copy"), 1) << "only when it joined";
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
  EXPECT_EQ(notes(c, "taking a copy"), 1) << "only when it joined";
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
  EXPECT_EQ(notes(c, "taking a copy"), 2);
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
  intercept<cluster::Copy>(a, c, [&](const cluster::Copy& copy) {
    if (copy.piece && copy.number == 20U * (outages + 1) && outages < 3) {
      ++outages;
      down_until = scheduler.now() + 2s;
    }
    return scheduler.now() < down_until ? Fate::lose : Fate::pass;
  });
  c.start();
  ASSERT_TRUE(soon([&] { return cluster.whole(); }, 20s));
  EXPECT_EQ(outages, 3);
  EXPECT_EQ(notes(c, "taking a copy"), 2);
  stop_load();
  expect_recovery();
}

class H25ShortOfRoom : public H25 {
 protected:
  // An emptied standby's copy stalls for five seconds, of which four have passed on return.
  void stall_a_copy(std::uint64_t spare_room) {
    c.stop(Crash::power_loss);
    c.empty_disk();
    intercept<cluster::Copy>(a, c, [this, spare_room](const cluster::Copy& copy) {
      if (down_until_ == Duration{} && copy.piece && copy.piece->file.starts_with("state/")) {
        down_until_ = scheduler.now() + 5s;
        a.disk().set_capacity(a.disk().used_bytes() + spare_room);
        b.disk().set_capacity(b.disk().used_bytes() + spare_room);
      }
      return scheduler.now() < down_until_ ? Fate::lose : Fate::pass;
    });
    c.start();
    ASSERT_TRUE(soon([&] { return down_until_ != Duration{}; }));
    checkpoints_ = a.store()->status().checkpoints;
    pass(4s);
  }

  void expect_a_good_copy() {
    EXPECT_TRUE(commits_go_on(500ms));
    EXPECT_GT(a.store()->status().checkpoints, checkpoints_ + 1);
    stop_load();
    expect_recovery();
    EXPECT_EQ(notes(c, "waiting for a copy"), 2) << "the copy opened";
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

TEST_F(H26, ACommitThatFitsOnNoMemberMovesNoPrimary) {
  stop_load();
  for (Node& node : cluster.nodes) node.disk().set_capacity(node.disk().used_bytes() + limits::mib);
  pass(1s);
  const auto store_too_much = [](Transaction& txn) {
    txn.create(txn.create_file("large"), bytes_of(std::string(2 * limits::mib, 'x')));
  };
  EXPECT_THROW(client().db.update(store_too_much), StorageFull);
  pass(2s);
  EXPECT_EQ(term(), 1U);
  EXPECT_EQ(in_sync().size(), 3U);
}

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

TEST_F(Failover, OnRequestTakesAMoment) {
  EXPECT_EQ(a.switch_over(""), std::nullopt);
  pass(3s);
  EXPECT_TRUE(commits_go_on() && !serves(a));
  EXPECT_LT(longest_gap, 200ms);
}

TEST_F(Failover, IsNotBlamedOnTheDiskOfAPrimaryThatWasPaused) {
  cut_register(b);
  cut_register(c);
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
  c.stop(Crash::power_loss);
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
  for (const Node& node : cluster.nodes) cut_register(node);
  pass(10s);
  EXPECT_FALSE(a.status().register_answers);
  EXPECT_LT(longest_gap, 100ms);
}

class P7 : public ClusterStage {};

TEST_F(P7, AMemberWhoseStoreIsDamagedTakesACopy) {
  write(p, "1");
  c.stop(Crash::kill);
  std::ranges::fill(c.disk().contents("state/root"), std::byte{});
  c.has_database = false;
  expect_recovery();
  EXPECT_EQ(notes(c, "taking a copy"), 2);
}

TEST_F(P7, APrimaryMendsItsRottedPagesFromTheOthers) {
  write(p, "1");
  for (int i = 0; i < 60; ++i) write(q, std::string(1500, 'q'));
  pass(10s);
  a.stop(Crash::kill);
  std::ranges::fill(a.disk().contents("pages/images"), std::byte{1});
  for (const Node* other : {&b, &c}) {
    intercept<cluster::PageCopies>(*other, a, [](const auto& /*copies*/) { return Fate::hold; });
  }
  a.start();
  ASSERT_TRUE(soon([&] { return cluster.whole(); }));
  ASSERT_EQ(cluster.primary()->switch_over("a"), std::nullopt);
  ASSERT_TRUE(soon([&] { return serves(a); }));

  EXPECT_THROW(std::ignore = truth(p), Corrupt);
  heal();
  EXPECT_TRUE(soon([&] { return a.store()->damaged_pages().empty(); }, 300ms));
  EXPECT_EQ(truth(p), "1");
  EXPECT_TRUE(serves(a));
}

TEST_F(P7, TwoMembersThatAreSlowToRecoverDoNotUnseatEachOtherForEver) {
  drop(c);
  for (Node* node : {&a, &b}) {
    node->before_disk = [this](const SimDisk::Operation& operation) {
      if (operation.name == "state/root") pass(100ms);
      return false;
    };
  }
  ASSERT_EQ(a.switch_over("b"), std::nullopt);
  EXPECT_TRUE(soon([&] { return serves(b); }));
  EXPECT_EQ(term(), 2U);
}

TEST_F(P7, ALateOfferOfACopyThatAnEarlierProcessBeganStallsNothing) {
  c.stop(Crash::kill);
  c.empty_disk();
  std::optional<cluster::Copy> offer;
  intercept<cluster::Copy>(a, c, [&](const cluster::Copy& copy) {
    if (!offer) offer = copy;
    return copy.number < 2 ? Fate::pass : Fate::lose;
  });
  c.start();
  pass(500ms);
  restart(c);
  pass(500ms);
  wires.send("a", "c", offer.value());
  pass(moment);
  ASSERT_EQ(c.role(), cluster::Role::copying);
  expect_recovery();
}

TEST_F(P7, ACopyThatOpensOutlastsAPowerCutThoughItsWriterWasKilled) {
  c.stop(Crash::kill);
  c.empty_disk();
  bool has_root = false;
  c.before_disk = [&](const SimDisk::Operation& operation) {
    using Kind = SimDisk::Operation::Kind;
    has_root |= operation.kind == Kind::rename && operation.name == "state/root-new";
    if (has_root && operation.kind == Kind::force_folder) c.crash(Crash::kill);
    return false;
  };
  c.start();
  ASSERT_TRUE(soon([&] { return !c.running(); }));
  expect_recovery();
  for (int cut = 0; cut < 8; ++cut) {
    c.disk().random();
    EXPECT_NE(c.image().disk->open("state/root"), nullptr);
  }
}

// Two disks go back at once, which is beyond the promise.
TEST_F(P7, AMemberKeepsCommitsThatThePrimaryLacks) {
  DiskImage old_b = b.image();
  DiskImage old_c = c.image();
  write(p, "1");
  pass(1s);
  const CommitNumber newest = a.store()->newest().commit();
  a.stop(Crash::kill);
  cluster.referee.forget_commits();
  restart_on(b, std::move(old_b));
  restart_on(c, std::move(old_c));
  write(q, "1");
  a.start();
  pass(5s);
  EXPECT_EQ(trouble(*cluster.primary(), a), Trouble::diverged);
  EXPECT_EQ(a.store()->newest().commit(), newest);
  EXPECT_EQ(in_sync(), (Names{"b", "c"}));
}

TEST_F(P7, AMemberThatHasTheDurableLogRefusesACopy) {
  std::uint64_t stream = 0;
  intercept<cluster::Ack>(c, a, [&](const auto& ack) { return stream = ack.stream, Fate::pass; });
  write(p, "1");
  wires.send("a", "c",
             cluster::Copy{.term = 1, .copy = 1, .stream = stream, .durable = log_of(a).durable});
  pass(1s);
  EXPECT_EQ(notes(c, "taking a copy"), 1) << "only when it joined";
}

TEST_F(P7, APrimaryThatIsRemovedHandsOverAndStaysOut) {
  cluster::Configuration without_a = the_register.configuration();
  without_a.members.erase(without_a.members.begin());
  the_register.write(without_a);
  ASSERT_TRUE(soon([&] { return !serves(a) && cluster.primary() != nullptr; }));
  pass(2s);
  EXPECT_EQ(in_sync(), (Names{"b", "c"}));
  write(p, "1");
}

}  // namespace
}  // namespace strake::sim
