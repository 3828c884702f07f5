// Stores as members of a cluster, with the test in place of the network and the register.
#include <gmock/gmock.h>
#include <strake/text.hpp>

#include "base/codec.hpp"
#include "store/log_driver.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

using Call = SimDisk::Operation::Kind;
using Result = Acceptance::Result;

struct PowerCut {};

// One server's store and driver, on one thread. Commit n writes its text to object n of page 1.
struct Member final : LogDriver::Host {
  explicit Member(const SimDisk& from) : disk(from.clone()) { open(); }

  void open() {
    driver.reset();
    store.reset();
    StoreOptions options = StoreOptions::tiny();
    options.kept_log_bytes = kept_log_bytes;
    options.held_log_bytes = 1 << 20;
    store.emplace(*disk, options, AsStandby{});
    driver.emplace(*store, *this);
  }
  void restart() {
    disk->before = nullptr;
    disk->crash();
    open();
  }

  Time now() override { return clock; }
  void wake_writer() override {}
  void wake_indexer() override {}
  void publish(Forced forced) override { store->pass_to(forced.state); }
  void send(const Buffer& group) override { sent.push_back(group); }

  void write() {
    while (driver->write() != never) clock += std::chrono::milliseconds(1);
  }
  void maintain(int steps = 100) {
    for (int i = 0; i < steps; ++i, clock += std::chrono::milliseconds(10)) driver->maintain();
  }
  void lead(std::uint64_t new_term) {
    term = new_term;
    last_commit = store->newest().commit();
    ASSERT_EQ(driver->begin_epoch(1000 + term, term), Admission::granted);
    write();
  }
  void commit(const std::string& text) {
    const auto parts = Rig::put(object_id(1, ++last_commit % 8), text).parts;
    while (store->admit(parts) != Admission::granted) maintain(1);
    store->append_commit(id_of(last_commit), last_commit, parts[0]);
    write();
  }
  // Takes, but does not force.
  Result take(const Member& primary, const Buffer& group) {
    for (;; maintain(1)) {
      const Result result = driver->accept(primary.term, group.bytes()).result;
      if (result != Result::later) return result;
      write();
    }
  }
  void catch_up(const Member& primary) {
    for (LogPoint from = store->progress().durable; from != primary.end(); write()) {
      const auto groups = primary.store->read_groups(from, 32 << 10);
      for (const Buffer& group : groups.value()) {
        ASSERT_EQ(take(primary, group), Result::accepted);
        from = driver->accept(primary.term, group.bytes()).shared;
      }
    }
    write();
  }
  void learn(LogPoint replicated) {
    driver->note_replicated(replicated);
    driver->index();
  }

  [[nodiscard]] LogPoint end() const { return store->progress().appended; }
  [[nodiscard]] CommitNumber visible() const { return store->newest().commit(); }
  [[nodiscard]] TransactionId id_of(CommitNumber commit) const {
    return {Rig::history, 1000 + term, 1, commit};
  }
  [[nodiscard]] std::string page() {
    const Buffer image = encode(store->read(1, store->newest(), false));
    return {reinterpret_cast<const char*>(image.data()), image.size()};
  }

  std::unique_ptr<SimDisk> disk;
  std::uint64_t kept_log_bytes = 0;
  std::optional<Store> store;
  std::optional<LogDriver> driver;
  std::vector<Buffer> sent;
  std::uint64_t term = 0;
  CommitNumber last_commit = 0;
  Time clock;
};

// A has led term 1, and B has followed.
struct Pair {
  explicit Pair(std::uint64_t seed = 1) : a(Rig(seed).disk), b(*a.disk) {
    a.lead(1);
    agree(a, b);
  }

  static void agree(Member& primary, Member& standby) {
    standby.catch_up(primary);
    primary.learn(standby.store->progress().forced);
    standby.learn(primary.store->progress().durable);
    primary.last_commit = primary.visible();
  }

  Member a;
  Member b;
};

class Replication : public testing::Test, public Pair {};

TEST_F(Replication, AStandbyOpensWithoutWritingToTheLog) {
  const LogPoint end = b.end();
  b.restart();
  EXPECT_EQ(b.end(), end);
  EXPECT_FALSE(b.store->leading());
  EXPECT_FALSE(b.store->has_unforced());
}

TEST_F(Replication, AGroupIsSentBeforeItIsWrittenAndTheStandbyForcesTheSameBytes) {
  a.sent.clear();
  a.disk->before = [&](const SimDisk::Operation& operation) {
    if (operation.kind == Call::write) {
      EXPECT_EQ(b.take(a, a.sent.at(0)), Result::accepted);
    }
    return false;
  };
  a.commit("keel");
  a.disk->before = nullptr;
  b.write();
  const std::string segment = a.disk->list("log").front();
  EXPECT_EQ(b.store->progress().forced, a.end());
  EXPECT_TRUE(a.disk->contents(segment) == b.disk->contents(segment));
}

TEST_F(Replication, F1ACommitIsVisibleOnlyOnceItIsForcedAndReplicated) {
  a.commit("keel");
  EXPECT_EQ(a.visible(), 0);
  EXPECT_EQ(a.store->outcome(a.id_of(1)).outcome, Outcome::aborted);
  ASSERT_EQ(b.take(a, a.sent.back()), Result::accepted);
  b.learn(a.end());
  EXPECT_EQ(b.visible(), 0);
  b.write();
  a.learn(a.end());
  for (Member* member : {&a, &b}) {
    EXPECT_EQ(member->store->outcome(a.id_of(1)).commit, 1);
    EXPECT_EQ(member->store->progress().visible, a.end());
  }
}

TEST_F(Replication, F7ANewPrimaryCountsNothingUntilItsOpeningIsDurable) {
  a.commit("keel");
  b.catch_up(a);
  b.lead(2);
  b.learn(a.end());
  EXPECT_EQ(b.visible(), 0);
  EXPECT_FALSE(b.store->leading());
  b.learn(b.end());
  EXPECT_EQ(b.visible(), 1);
  ASSERT_TRUE(b.store->leading());
  EXPECT_EQ(b.store->epochs().back().id, 1002);
  EXPECT_EQ(b.store->epochs().back().after, 1);
}

TEST_F(Replication, F7AStandbyTakesALongTailBeforeAnyOfItIsDurable) {
  for (const int size : {60'000, 60'000, 60'000, 60'000, 60'000}) a.commit(std::string(size, 'x'));
  a.restart();
  a.lead(2);
  agree(a, b);
  EXPECT_EQ(b.visible(), 5);
}

TEST_F(Replication, F13NothingThatMayBeCutReachesPagesCheckpointsOrTheArchive) {
  a.kept_log_bytes = 1 << 20;
  a.restart();
  a.lead(2);
  agree(a, b);
  a.commit("keel");
  agree(a, b);
  for (int i = 0; i < 10; ++i) a.commit("doubtful");
  for (int restarts = 0; restarts < 2; ++restarts, a.restart()) {
    a.maintain();
    EXPECT_EQ(a.visible(), 1);
    const LogExcerpt excerpt = a.store->read_log();
    EXPECT_EQ(excerpt.after + excerpt.commits.size(), 1);
    EXPECT_THAT(a.page(), testing::Not(testing::HasSubstr("doubtful")));
    EXPECT_GT(a.end().address, b.end().address);
  }
}

TEST_F(Replication, F6LogsCompareByTermAndThenLengthAcrossCheckpoints) {
  a.commit("keel");
  a.commit("mast");
  EXPECT_GT(a.store->rank(), b.store->rank());
  b.lead(2);
  EXPECT_GT(a.end().address, b.end().address);
  EXPECT_LT(a.store->rank(), b.store->rank());
  for (int i = 0; i < 60; ++i, b.maintain(5)) {
    b.learn(b.end());
    b.commit("rib");
  }
  ASSERT_GT(b.store->status().checkpoint, 0);
  b.restart();
  EXPECT_EQ(b.store->rank(), (LogRank{2, b.end().address}));
}

TEST_F(Replication, BadGroupsAreRefusedAndChangeNothing) {
  a.commit(std::string(6000, 'x'));
  a.commit("mast");
  const LogPoint before = b.end();
  const Bytes good = a.sent.at(a.sent.size() - 2).bytes();
  EXPECT_EQ(b.take(a, a.sent.back()), Result::gap);
  EXPECT_EQ(b.store->accept(0, good).result, Result::stale);
  for (const std::size_t size : {std::size_t{1}, block_size}) {
    EXPECT_THROW(std::ignore = b.store->accept(1, good.first(size)), Malformed);
  }
  for (const std::size_t at : {0, 30, 5000}) {
    std::vector<std::byte> bad(good.begin(), good.end());
    bad[at] ^= std::byte{1};
    EXPECT_THROW(std::ignore = b.store->accept(1, bad), Malformed);
  }
  EXPECT_THROW(std::ignore = b.store->accept(1, Pair(2).a.sent.back().bytes()), Malformed);
  EXPECT_EQ(b.end(), before);
}

TEST_F(Replication, APointOfAnotherLogMakesNothingDurable) {
  a.commit("lost");
  a.restart();
  b.lead(2);
  ASSERT_EQ(a.end().address, b.end().address);
  a.learn(b.end());
  EXPECT_EQ(a.visible(), 0);
  EXPECT_FALSE(b.store->read_groups(a.end(), 1).has_value());
}

TEST_F(Replication, ATailMayBeCutWhileItIsBeingForced) {
  Member c(*b.disk);
  a.sent.clear();
  for (int i = 0; i < 4; ++i) a.commit("keel");
  ASSERT_EQ(b.take(a, a.sent[0]), Result::accepted);
  b.write();
  b.lead(2);
  for (const Buffer& group : a.sent) ASSERT_EQ(c.take(a, group), Result::accepted);
  c.disk->before = [&](const SimDisk::Operation& operation) {
    if (operation.kind == Call::force) {
      EXPECT_EQ(c.take(b, b.sent.back()), Result::accepted);
    }
    return false;
  };
  c.write();
  c.restart();
  EXPECT_EQ(c.store->progress().forced, b.end());
}

TEST_F(Replication, ACutAlsoRemovesTheTornGroupAfterTheTail) {
  for (int i = 0; i < 4; ++i) a.commit("keel");
  const LogPoint whole = a.end();
  const std::string torn(3 * block_size, '!');
  a.commit(torn);
  for (const std::string& name : a.disk->list("log")) {
    auto& bytes = a.disk->contents(name);
    while (const auto found = std::ranges::search(bytes, bytes_of(torn).first(64))) {
      std::ranges::fill(found, std::byte{});
    }
  }
  a.restart();
  ASSERT_EQ(a.end(), whole);
  b.lead(2);
  a.catch_up(b);
  a.restart();
  EXPECT_EQ(a.end(), b.end());
}

class HeldLog : public Replication {
 protected:
  void run_ahead(int commits) {
    a.store->hold_log_from(b.store->progress().durable.address);
    for (int i = 0; i < commits; ++i, a.maintain(2)) {
      a.commit(std::string(3000, static_cast<char>(i)));
      a.learn(a.end());
    }
  }
  [[nodiscard]] static std::vector<Redo> large_commit(std::size_t bytes) {
    std::vector<Redo> parts;
    for (PageId page = 2; parts.size() * 4000 < bytes; ++page) {
      parts.push_back(Rig::put(object_id(page, 0), std::string(4000, 'x')).parts.front());
    }
    return parts;
  }
  [[nodiscard]] bool reaches_b() const { return a.store->read_groups(b.end(), 1).has_value(); }
};

TEST_F(HeldLog, H25HasALimit) {
  run_ahead(200);
  ASSERT_GT(a.store->status().checkpoint, 100);
  const std::uint64_t forces = b.store->status().flushes;
  agree(a, b);
  EXPECT_EQ(b.page(), a.page());
  EXPECT_LT(b.store->status().flushes - forces, 100) << "it forces groups together";

  run_ahead(600);
  EXPECT_FALSE(reaches_b());
  EXPECT_LT(a.disk->used_bytes(), 2 << 20);
}

TEST_F(HeldLog, OutlastsARestart) {
  run_ahead(200);
  ASSERT_GT(a.store->status().checkpoint, 100);
  a.restart();
  a.maintain();
  EXPECT_TRUE(reaches_b());
}

TEST_F(HeldLog, IsKeptAsFarAsThereIsRoomThoughACommitWasTooLarge) {
  run_ahead(100);
  a.disk->set_capacity(a.disk->used_bytes() + (2 << 20));
  a.maintain();
  EXPECT_EQ(a.store->admit(large_commit(4 << 20)), Admission::disk_full);
  a.maintain();
  EXPECT_TRUE(reaches_b());
}

TEST_F(HeldLog, GivesWayToACommitThatNeedsItsRoom) {
  run_ahead(240);
  a.disk->set_capacity(a.disk->used_bytes() + (3 << 19));
  a.maintain();
  ASSERT_TRUE(reaches_b());
  const auto parts = large_commit(560 << 10);
  Admission admission = Admission::later;
  for (int i = 0; i < 100 && admission == Admission::later; ++i, a.maintain()) {
    admission = a.store->admit(parts);
  }
  EXPECT_EQ(admission, Admission::granted);
  EXPECT_FALSE(reaches_b());
}

// The power fails at the nth change to the disk, and again soon after. Gives how often it did.
int catch_up_through_power_cuts(Member& standby, const Member& primary, int n) {
  const auto cut_power_in = [&](int left) {
    standby.disk->before = [left](const SimDisk::Operation& operation) mutable {
      const bool changes = operation.kind != Call::examine && operation.kind != Call::read;
      if (changes && left-- == 0) throw PowerCut();
      return false;
    };
  };
  cut_power_in(n);
  for (int cuts = 0;; ++cuts) {
    try {
      if (cuts > 0) standby.open();
      standby.catch_up(primary);
      return cuts;
    } catch (const PowerCut&) {
      standby.disk->crash();
      cut_power_in(cuts == 0 ? n % 19 : -1);
    }
  }
}

// A logs commits that reach nobody, and B others at the same places. Then A rejoins.
TEST(Rejoining, H24ADivergedTailGoesWhereverThePowerFails) {
  int struck = 0;
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    Pair pair(seed);
    Member& a = pair.a;
    Member& b = pair.b;
    a.commit("shared");
    Pair::agree(a, b);
    for (int i = 0; i < 14; ++i) a.commit(std::string(seed * 1500, 'a'));
    b.lead(2);
    for (std::uint64_t i = 0; i < 3 + (seed % 2 * 20); ++i) b.commit(std::string(2000 + i, 'b'));
    b.learn(b.end());

    for (int n = 0, cuts = 1; cuts > 0; ++n, struck += cuts) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", operation " << n);
      Member rejoiner(*a.disk);
      cuts = catch_up_through_power_cuts(rejoiner, b, n);
      rejoiner.restart();
      ASSERT_EQ(rejoiner.end(), b.end());
      rejoiner.learn(b.end());
      ASSERT_EQ(rejoiner.page(), b.page());
      EXPECT_EQ(rejoiner.store->outcome(a.id_of(2)).outcome, Outcome::aborted);
    }
  }
  EXPECT_GT(struck, 100);
}

TEST_F(Replication, MembersTakeTurnsToLeadAndLoseNoDurableCommit) {
  Rig dice(1);
  Member* primary = &a;
  Member* standby = &b;
  for (std::uint64_t term = 2; term < 60 && !HasFailure(); ++term) {
    for (std::uint64_t i = dice.draw(20); i > 0; --i) {
      primary->commit(std::string(dice.draw(7000), static_cast<char>(term)));
      agree(*primary, *standby);
      primary->maintain(static_cast<int>(dice.draw(5)));
      standby->maintain(static_cast<int>(dice.draw(5)));
    }
    const CommitNumber acknowledged = primary->visible();
    for (std::uint64_t i = dice.draw(6), heard = dice.draw(6); i > 0; --i) {
      primary->commit("in doubt");
      if (i > heard) std::ignore = standby->take(*primary, primary->sent.back());
    }
    if (dice.draw(2) == 0) standby->restart();
    primary->restart();
    if (dice.draw(3) > 0) std::swap(primary, standby);
    primary->lead(term);
    agree(*primary, *standby);
    ASSERT_GE(primary->visible(), acknowledged);
    ASSERT_EQ(standby->page(), primary->page());
    ASSERT_EQ(standby->store->rank(), primary->store->rank());
  }
  EXPECT_GT(b.store->status().checkpoints, 10);
}

}  // namespace
}  // namespace strake::test
