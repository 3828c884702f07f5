// Copies of the store, and damage that the other members mend.
#include "rules/cluster/under_load.hpp"
#include "store/state/root.hpp"

namespace strake::sim {
namespace {

class P7 : public ClusterStage {};

TEST_F(P7, AMemberWhoseStoreIsDamagedTakesACopy) {
  write(p, "1");
  c.stop(Crash::kill);
  std::ranges::fill(c.disk().contents("state/root"), std::byte{});
  c.sound = false;
  expect_recovery();
  EXPECT_EQ(copies(c), 1);
}

// The primary's pages have all rotted, and it has none in memory.
class RottedPages : public ClusterStage {
 protected:
  RottedPages() {
    write(p, "1");
    for (int i = 0; i < 60; ++i) write(q, std::string(1500, 'q'));
    pass(10s);
    rot(a);
    EXPECT_EQ(cluster.primary()->switch_over("a"), std::nullopt);
    EXPECT_TRUE(soon([&] { return serves(a) && cluster.whole(); }));
  }
  void rot(Node& node) {
    node.stop(Crash::kill);
    std::ranges::fill(node.disk().contents("pages/images"), std::byte{1});
    node.start();
    EXPECT_TRUE(soon([&] { return cluster.whole(); }));
  }
};

TEST_F(RottedPages, AreMendedBeforeTheirReaderIsAnswered) {
  EXPECT_EQ(truth(p), "1");
  EXPECT_EQ(a.store()->status().damage, "");
  EXPECT_GT(notes(a, "pages mended"), 0);
  EXPECT_TRUE(serves(a));
  expect_recovery();
}

TEST_F(RottedPages, AreMendedFromTheOneStandbyThatHasThem) {
  rot(b);
  EXPECT_EQ(truth(p), "1");
}

TEST_F(RottedPages, ThatCannotBeRewrittenDoNotStopThePrimary) {
  bool failed = false;
  intercept<cluster::PageCopies>(b, a, [&](const auto& /*copies*/) {
    a.before_disk = [&](const SimDisk::Operation& operation) {
      return operation.kind == SimDisk::Operation::Kind::write &&
             operation.name == "pages/images" && !std::exchange(failed, true);
    };
    return Fate::pass;
  });
  intercept<cluster::PageCopies>(c, a, [](const auto& /*copies*/) { return Fate::lose; });
  EXPECT_EQ(truth(p), "1");
  EXPECT_TRUE(failed);
  EXPECT_TRUE(serves(a));
  expect_recovery();
}

TEST_F(RottedPages, AreOnlyUnavailableWhileNoOtherMemberAnswers) {
  for (const Node* from : {&b, &c}) {
    intercept<cluster::PageCopies>(*from, a, [](const auto& /*copies*/) { return Fate::lose; });
  }
  auto read = client().start_read(p);
  pass(3s);
  heal();
  EXPECT_EQ(read.get(), "1");
}

// Nobody reads what has rotted on `b`, which is then the source of both other members' copies.
class UnnoticedRot : public ClusterStage {
 protected:
  UnnoticedRot() : ClusterStage(holding_little_log()) {}
  void rot_and_replace_the_others(const std::string& file) {
    pass(10s);
    b.stop(Crash::kill);
    std::ranges::fill(b.disk().contents(file), std::byte{1});
    b.start();
    ASSERT_TRUE(soon([&] { return cluster.whole(); }));
    replace(c);
    ASSERT_EQ(a.switch_over("c"), std::nullopt);
    ASSERT_TRUE(soon([&] { return serves(c) && cluster.whole(); }));
    replace(a);
    ASSERT_EQ(notes(a, "database from b"), 1);
  }
  void replace(Node& node) {
    drop(node);
    node.empty_disk();
    node.start();
    ASSERT_TRUE(soon([&] { return cluster.whole(); }, 20s));
  }
};

TEST_F(UnnoticedRot, InPagesIsNotSpreadByCopies) {
  write(p, "1");
  for (int i = 0; i < 60; ++i) write(q, std::string(1500, 'q'));
  rot_and_replace_the_others("pages/images");
  EXPECT_EQ(truth(p), "1");
}

TEST_F(UnnoticedRot, IsFoundByEachMembersScrubAndMendedFromTheOthers) {
  write(p, "1");
  for (int i = 0; i < 60; ++i) write(q, std::string(1500, 'q'));
  pass(10s);
  cluster.options.store.scrub_period = 30s;
  for (Node* node : {&b, &c, &a}) {
    SCOPED_TRACE(node->name);
    restart(*node);  // It now has no page in memory.
    ASSERT_TRUE(soon([&] { return cluster.whole(); }));
    if (!serves(a)) {
      ASSERT_EQ(cluster.primary()->switch_over("a"), std::nullopt);
    }
    ASSERT_TRUE(soon([&] { return serves(a) && cluster.whole(); }));
    pass(10s);
    std::ranges::fill(node->disk().contents("pages/images"), std::byte{1});
    const auto verify = [&] { Store::verify(*node->disk().clone(), [](auto...) {}); };
    EXPECT_THROW(verify(), Corrupt);
    pass(35s);
    EXPECT_GT(notes(*node, "pages mended"), 0);
    EXPECT_EQ(node->store()->status().damage, "");
    EXPECT_NO_THROW(verify());
    EXPECT_EQ(copies(*node), 0);
  }
  EXPECT_EQ(truth(p), "1");
}

// `c` has restarted and is behind, so it is not trusted, and `a` gives nothing until `c` has, and
// never that page.
TEST_F(UnnoticedRot, IsRepairedFromTheStoreThatACopyIsAboutToReplace) {
  const ObjectId cold = client().db.update(
      [](Transaction& txn) { return txn.create(txn.create_file("cold"), bytes_of("1")); });
  pass(10s);
  drop(c);
  const std::uint64_t left_at = log_of(a).forced.address;
  while (log_of(a).forced.address < left_at + 4 * cluster.options.store.held_log_bytes) {
    write(q, std::string(1500, 'q'));
  }
  pass(10s);
  b.stop(Crash::kill);
  std::ranges::fill(b.disk().contents("pages/images"), std::byte{1});
  for (const Node* to : {&b, &c}) {
    intercept<cluster::PageCopies>(a, *to, [&](const cluster::PageCopies& sent) {
      const auto is_cold = [&](const PageCopy& copy) { return copy.version.page == page_of(cold); };
      return notes(b, "pages mended") == 0 || std::ranges::any_of(sent.copies, is_cold)
                 ? Fate::lose
                 : Fate::pass;
    });
  }
  intercept<cluster::Copy>(a, c, [](const auto& /*copy*/) { return Fate::lose; });
  b.start();
  ASSERT_TRUE(soon([&] { return serves(a) && b.role() == cluster::Role::standby; }, 20s));
  pass(2s);
  c.start();
  ASSERT_TRUE(soon([&] { return cluster.whole(); }, 30s));
  ASSERT_EQ(notes(c, "database from b"), 1);
  if (!serves(c)) std::ignore = cluster.primary()->switch_over("c");
  ASSERT_TRUE(soon([&] { return serves(c); }));
  EXPECT_EQ(truth(cold), "1");
  heal();
}

TEST_F(UnnoticedRot, InReceiptsIsNotSpreadByCopies) {
  cluster.options.store.receipts_per_file = 50;
  restart(b);
  ASSERT_TRUE(soon([&] { return cluster.whole(); }));
  Actor& writer = client();
  Transaction txn = writer.db.begin();
  set(txn, p, "1");
  const TransactionId id = txn.id();
  const CommitNumber commit = txn.commit();
  for (int i = 0; i < 100; ++i) write(q, std::string(1500, 'q'));
  rot_and_replace_the_others("state/receipts-0000000000000001");
  EXPECT_EQ(writer.db.outcome(id).commit, commit);
}

TEST_F(RottedPages, AreReportedAtOnceIfNoMemberHasThem) {
  for (const Node& from : members()) {
    for (const Node& to : members()) {
      intercept<cluster::PageCopies>(from, to, [](const auto& /*copies*/) { return Fate::lose; });
    }
  }
  rot(b);
  rot(c);
  heal();
  auto read = client().start_read(p);
  EXPECT_TRUE(read.done_within(500ms));
  EXPECT_THROW(read.get(), Corrupt);
}

TEST_F(P7, RottedReceiptsAreMendedFromAMemberWhoseFilesAreCutDifferently) {
  cluster.options.store.receipts_per_file = 200;  // Two blocks.
  restart(c);
  std::vector<std::pair<TransactionId, CommitNumber>> made;
  Actor& writer = client();
  while (made.size() < 300) {
    Transaction txn = writer.db.begin();
    set(txn, q, fmt::format("{:1500}", made.size()));
    const TransactionId id = txn.id();
    made.emplace_back(id, txn.commit());
  }
  pass(10s);
  c.stop(Crash::kill);
  const std::string file = "state/receipts-0000000000000001";
  const std::vector<std::byte> sound = c.disk().contents(file);
  std::ranges::fill(c.disk().contents(file), std::byte{1});
  expect_recovery();
  ASSERT_EQ(a.switch_over("c"), std::nullopt);
  ASSERT_TRUE(soon([&] { return serves(c); }));
  for (const auto& [id, commit] : made) ASSERT_EQ(writer.db.outcome(id).commit, commit);
  EXPECT_EQ(c.disk().contents(file), sound);
  EXPECT_EQ(copies(c), 0);
}

class RottedLog : public ClusterStage {
 protected:
  // Two blocks, which is more than parity makes up for.
  void rot(Node& node, std::uint64_t address) {
    const std::uint64_t size = cluster.options.store.segment_bytes;
    for (const std::uint64_t at : {address, address + block_size}) {
      node.disk().contents(fmt::format("log/segment-{:016x}", at / size))[at % size] ^=
          std::byte{1};
    }
    node.sound = false;
  }
  // Gives the addresses of four groups that every start must read.
  std::vector<std::uint64_t> write_and_cut_power(std::initializer_list<Node*> nodes) {
    std::vector<std::uint64_t> addresses;
    for (const char* value : {"1", "2", "3", "4"}) {
      addresses.push_back(log_of(a).forced.address);
      write(p, value);
    }
    for (Node& node : members()) {
      stall_disk(node, [](const SimDisk::Operation& operation) {
        return operation.name == "pages/images";
      });
    }
    pass(1100ms);  // Their marks move.
    for (Node* node : nodes) node->stop(Crash::power_loss);
    heal();
    return addresses;
  }
  // Gives the address of a group that `c` lacks.
  std::uint64_t write_without_c() {
    drop(c);
    const std::uint64_t address = log_of(a).forced.address;
    write(p, "1");
    write(q, "1");
    return address;
  }
};

TEST_F(RottedLog, OfThePrimaryIsMendedFromOneStandbyForTheOther) {
  rot(a, write_without_c());
  expect_recovery();
  EXPECT_EQ(notes(a, "log mended"), 1);
  EXPECT_EQ(copies(c), 0);
}

TEST_F(RottedLog, OnBothOthersCostsAStandbyItsStoreOnlyForACopyThatOpens) {
  for (Node* node : {&a, &b}) {
    stall_disk(*node, [](const SimDisk::Operation& operation) {
      return operation.name.starts_with("state/journal") &&
             operation.kind == SimDisk::Operation::Kind::write;
    });
  }
  const std::uint64_t address = write_without_c();
  rot(a, address);
  rot(b, address);
  c.start();
  pass(20s);
  EXPECT_GT(notes(b, "cannot send c a copy"), 0);
  EXPECT_EQ(copies(c), 0);
  expect_recovery();  // Their checkpoints pass the damage.
  EXPECT_EQ(copies(c), 1);
}

TEST_F(RottedLog, LD9ThatCannotBeRewrittenDoesNotStopThePrimary) {
  const std::uint64_t address = write_without_c();
  const std::uint64_t size = cluster.options.store.segment_bytes;
  while (log_of(a).forced.address < address + 2 * size) write(q, std::string(1500, 'q'));
  pass(10s);
  rot(a, address);
  a.before_disk = [name =
                       fmt::format("log/segment-{:016x}", address / size)](const auto& operation) {
    return operation.kind == SimDisk::Operation::Kind::write && operation.name == name;
  };
  c.start();
  EXPECT_TRUE(soon([&] { return cluster.whole(); }, 20s));
  EXPECT_TRUE(serves(a));
  heal();
}

TEST_F(RottedLog, KB13AtItsEndIsNoticedThoughItsMarkCouldNotBeRenamed) {
  drop(c);
  b.disk().set_most_names(0);
  const std::uint64_t address = log_of(b).forced.address;
  write(p, "1");
  b.stop(Crash::power_loss);
  a.stop(Crash::power_loss);
  rot(b, address);
  b.start();
  c.start();
  pass(1s);
  EXPECT_THAT(b.vouch(), testing::Optional(testing::HasSubstr("in doubt")));
}

TEST_F(RottedLog, MA4OfTwoMembersIsMendedByTheThirdAfterAPowerCut) {
  const auto addresses = write_and_cut_power({&a, &b, &c});
  rot(b, addresses[0]);
  rot(c, addresses[2]);
  b.start();
  c.start();
  pass(20s);
  a.start();
  ASSERT_TRUE(soon([&] { return cluster.whole(); }, 10s));
  EXPECT_EQ(truth(p), "4");
  for (const Node* node : {&b, &c}) EXPECT_GT(notes(*node, "log mended"), 0);
}

TEST_F(RottedLog, NE7OfBothStandbysIsMendedByAPrimaryThatRunsOn) {
  const auto addresses = write_and_cut_power({&b, &c});
  rot(b, addresses[0]);
  rot(c, addresses[2]);
  expect_recovery();
}

TEST_F(RottedLog, NA4ThatReadsAgainLeavesNoDoubt) {
  const std::uint64_t address = write_and_cut_power({&a, &b, &c}).front();
  for (Node* node : {&b, &c}) {
    rot(*node, address);
    node->start();
    pass(3s);
    rot(*node, address);  // That undoes it.
  }
  a.start();
  EXPECT_TRUE(soon([&] { return cluster.whole(); }, 10s));
}

TEST_F(RottedLog, AtItsEndIsSentAgain) {
  const std::uint64_t address = log_of(c).forced.address;
  write(p, "1");
  c.stop(Crash::kill);
  rot(c, address);
  expect_recovery();
  EXPECT_EQ(copies(c), 0);
}

class Copies : public UnderLoad {};

// The others hold all the log that is written while a member is being mended.
class CopiesWithAmpleLog : public UnderLoad {
 protected:
  CopiesWithAmpleLog() : UnderLoad(64 * limits::mib) {}
};

TEST_F(CopiesWithAmpleLog, NoneIsNeededForDamageToLogThatTheCheckpointRestsOn) {
  const auto root = [&] { return storage::read_root(*c.image().disk); };
  while (root().log_end < root().replay.resume.address + 8 * block_size) pass(1ms);
  c.stop(Crash::kill);
  const std::uint64_t size = cluster.options.store.segment_bytes;
  const std::uint64_t address = root().replay.resume.address;
  auto& segment = c.disk().contents(fmt::format("log/segment-{:016x}", address / size));
  std::ranges::fill(segment, std::byte{});
  c.sound = false;
  c.start();
  ASSERT_TRUE(soon([&] { return cluster.whole(); }));
  EXPECT_GT(notes(c, "log mended"), 0);
  EXPECT_EQ(copies(c), 0);
}

TEST_F(Copies, NoneIsNeededThoughTheOthersRestartWhileAStandbyIsAway) {
  const std::uint64_t left_at = log_of(c).forced.address;
  c.stop(Crash::power_loss);
  ASSERT_TRUE(soon([&] { return log_of(a).forced.address > left_at + held_log / 2; }));
  stop_load();
  pass(5s);
  ASSERT_LT(a.store()->status().log_bytes, held_log / 8);
  stop_all();
  a.start();
  b.start();
  pass(5s);
  expect_recovery();
  EXPECT_EQ(copies(c), 0);
}

TEST_F(Copies, NA11EndOnceAPrimaryThatCannotReadItsLogHandsOver) {
  a.before_disk = [this](const SimDisk::Operation& operation) {
    if (!serves(a)) a.sound = false;  // It cannot open its store again.
    return operation.kind == SimDisk::Operation::Kind::read && operation.name.starts_with("log/");
  };
  drop(c);
  c.start();
  EXPECT_TRUE(soon([&] { return cluster::contains(in_sync(), "c"); }, 30s));
  stop_load();
  expect_recovery();
}

TEST_F(Copies, OneGoesOnThroughAFailover) {
  c.stop(Crash::power_loss);
  c.empty_disk();
  bool halfway = false;
  intercept<cluster::Copy>(b, c, [&](const cluster::Copy& copy) {
    halfway |= copy.number == 20;
    return halfway && term() == 1 ? Fate::lose : Fate::pass;
  });
  c.start();
  ASSERT_TRUE(soon([&] { return halfway; }));
  a.stop(Crash::power_loss);
  EXPECT_TRUE(soon([&] { return serves(b); }));
  EXPECT_EQ(copies(c), 1);
  heal();
}

class CopyFromThePrimary : public P7 {
 protected:
  // It is stuck for as long as the term lasts.
  void SetUp() override {
    c.stop(Crash::kill);
    c.empty_disk();
    intercept<cluster::Copy>(
        b, c, [&](const auto& /*copy*/) { return term() == 1 ? Fate::lose : Fate::pass; });
    intercept<cluster::Copy>(a, c, [&](const cluster::Copy& copy) {
      return term() == 1 && copy.number >= 2 ? Fate::lose : Fate::pass;
    });
    c.start();
    ASSERT_TRUE(soon([&] { return copies(c) == 1; }, 10s));
  }
};

TEST_F(CopyFromThePrimary, ThatEndsWithItsTermIsNextTakenFromAStandby) {
  const auto from_b = notes(c, "database from b");
  restart(a);
  EXPECT_TRUE(soon([&] { return cluster.whole(); }, 10s));
  EXPECT_TRUE(serves(b));
  EXPECT_EQ(copies(c), 2);
  EXPECT_EQ(notes(c, "database from b"), from_b);
}

TEST_F(CopyFromThePrimary, GoesOnThroughASwitchover) {
  ASSERT_EQ(a.switch_over("b"), std::nullopt);
  EXPECT_TRUE(soon([&] { return cluster.whole(); }, 10s));
  EXPECT_EQ(copies(c), 1);
  EXPECT_TRUE(cluster.converges(10s));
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

TEST_F(P7, AMemberThatRestartsInTheMiddleOfACopyTakesAnother) {
  c.stop(Crash::kill);
  c.empty_disk();
  intercept<cluster::Copy>(
      b, c, [&](const cluster::Copy& copy) { return copy.number < 2 ? Fate::pass : Fate::hold; });
  c.start();
  ASSERT_TRUE(soon([&] { return copies(c) == 1; }));
  pass(100ms);
  restart(c);
  pass(500ms);
  expect_recovery();
  EXPECT_EQ(notes(c, "is in doubt"), 0);
}

TEST_F(P7, ACopyThatOpensOutlastsAPowerCutThoughItsWriterWasKilled) {
  c.stop(Crash::kill);
  c.empty_disk();
  bool has_root = false;
  c.before_disk = [&](const SimDisk::Operation& operation) {
    using Kind = SimDisk::Operation::Kind;
    has_root |= operation.kind == Kind::rename && operation.name == "state/root-of-copy";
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

TEST_F(P7, AMemberThatHasTheDurableLogKeepsItsStore) {
  intercept<cluster::Append>(a, c, [&](cluster::Append append) {
    append.out_of_reach = true;
    c.process().post([append](auto& member, Time now) { member.on_message("a", append, now); });
    return Fate::lose;
  });
  pass(3s);
  EXPECT_EQ(copies(c), 0);
}

TEST_F(P7, APrimaryWhoseLinksAreFullOfLogKeepsItsTermAndItsLease) {
  wires.time_per_byte = 8us;
  auto save = client().start_write(p, std::string(400'000, 'x'));
  const auto lapsed = [&] { return !a.process().may_serve(); };
  EXPECT_FALSE(soon(lapsed, 2s));
  EXPECT_FALSE(save.done());
  EXPECT_FALSE(soon(lapsed, 10s));
  EXPECT_TRUE(save.done());
  EXPECT_EQ(term(), 1U);
  wires.time_per_byte = {};
}

TEST_F(P7, AReplacedMemberStaysOut) {
  Node& d = cluster.node("d");
  drop(c);
  cluster.join(d, "c");
  ASSERT_TRUE(soon([&] { return cluster.whole(); }));
  c.start();
  write(p, "1");
  a.stop(Crash::power_loss);
  EXPECT_EQ(truth(p), "1");
  pass(5s);
  EXPECT_EQ(in_sync(), (Names{"b", "d"}));
}

TEST_F(P7, AMemberWhoseListHasGoneBackLearnsOfTheReplacement) {
  Node& d = cluster.node("d");
  DiskImage old = a.image();
  drop(c);
  cluster.join(d, "c");
  ASSERT_TRUE(soon([&] { return cluster.whole(); }));
  write(p, "1");
  restart_on(a, std::move(old));
  restart(b);
  restart(d);
  c.start();
  EXPECT_EQ(truth(p), "1");
  EXPECT_TRUE(soon([&] { return in_sync() == Names{"a", "b", "d"}; }));
}

}  // namespace
}  // namespace strake::sim
