// A key's absence stays locked while its leaf splits, and no split waits for that lock.
#include "model/bucket.hpp"
#include "rules/raw_client.hpp"
#include "rules/traffic_stage.hpp"

namespace strake::sim {
namespace {

class Absences : public TrafficStage {
 protected:
  using TrafficStage::TrafficStage;

  // Seven fill a leaf, and 250 are more than one may spill to.
  static std::string key(int number) { return fmt::format("{:06}{:1000}", number, ""); }
  // Every other number, from `first` on.
  void bind_run(Transaction& txn, int first, int count) const {
    for (int i = 0; i < count; ++i) txn.bind(index, key(first + (2 * i)), p);
  }
  void split(int count = 40) {
    b.db.update([&](Transaction& txn) { bind_run(txn, 0, count); });
  }
  // It has written, and so cannot outlive its locks.
  Transaction relying_on_absence_of(int number) {
    Transaction txn = a.db.begin();
    EXPECT_FALSE(txn.lookup(index, key(number)));
    set(txn, r, "it was absent");
    return txn;
  }
  std::ptrdiff_t key_count() {
    return c.db.view([&](View& view) { return std::ranges::distance(view.scan(index)); });
  }
  std::uint64_t bytes_of_first_leaf() {
    Actor stranger{world, "stranger"};
    return cost_of_view(stranger.db, [&](View& view) { std::ignore = view.scan(index); }).bytes;
  }

  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("keys"); });
};

using K1 = Absences;
using K2 = Absences;

TEST_F(Absences, NB4AnUpdateWhoseOnlyBindsWereRefusedReadsOnWhenOverruled) {
  b.db.update([&](Transaction& txn) { txn.bind(index, "taken", p); });
  Transaction txn = a.db.begin();
  get(txn, p);
  const std::array<Binding<ObjectId>, 2> keys{{{"free", p}, {"taken", p}}};
  EXPECT_THROW(txn.bind_many(index, keys), AlreadyExists);
  b.write({p, q}, "1");
  EXPECT_EQ(get(txn, q), "0");
  txn.commit();
  EXPECT_EQ(key_count(), 1);
}

TEST_F(K1, ALeafIsSplitWhileAnUpdateThatAddsToItIsOpen) {
  Transaction slow = a.db.begin();
  slow.bind(index, key(61), q);
  EXPECT_LT(timed([&] { split(); }), settings.first_patience / 2);
  EXPECT_LT(bytes_of_first_leaf(), 2 * limits::page);
  EXPECT_EQ(slow.lookup(index, key(61)), q);
  slow.commit();
  EXPECT_EQ(c.db.view([&](View& view) { return view.lookup(index, key(61)); }), q);
}

TEST_F(K1, ImportsOfDifferentKeysIntoOneLeafBothCommit) {
  Transaction one = a.db.begin();
  Transaction other = b.db.begin();
  Transaction small = c.db.begin();
  small.bind(index, key(5000), q);
  bind_run(one, 0, 600);
  bind_run(other, 1, 600);
  one.commit();
  other.commit();
  small.commit();
  EXPECT_EQ(key_count(), 1201);
  EXPECT_EQ(counter("overrulings"), 0);
}

TEST_F(K1, AnImportThatSplitsByItselfDefeatsNoOtherInserter) {
  Transaction slow = a.db.begin();
  slow.bind(index, key(401), q);
  b.db.update([&](Transaction& txn) {
    std::ignore = txn.scan(index);
    bind_run(txn, 0, 300);
  });
  slow.commit();
  EXPECT_EQ(key_count(), 301);
}

TEST_F(K1, AScanKeepsItsLeafWhole) {
  Transaction scanner = a.db.begin();
  EXPECT_EQ(scanner.scan(index).next(), nullptr);
  set(scanner, r, "it was empty");
  split();
  EXPECT_THROW(scanner.commit(), Conflict);
}

TEST_F(K1, AnUpdateThatHasSentItsCommitTradesNothing) {
  Transaction txn = relying_on_absence_of(61);
  b.db.update([&](Transaction& other) { other.bind(index, key(63), q); });  // Recalls the leaf.
  a.hold(to_server);
  auto committing = a.start_commit(txn);
  auto splitting = b.start([&] { split(); });
  pass(settings.first_patience / 4);
  stall_disk();  // The server still has the update when the answers behind its commit arrive.
  a.rejoin();
  pass(moment);
  resume_disk();
  EXPECT_NO_THROW(committing.get());
  splitting.get();
  a.exchange();
  EXPECT_EQ(a.db.counters().sessions, 1);
}

TEST_F(K2, AKeyStaysLockedInItsNewLeaf) {
  Transaction txn = relying_on_absence_of(61);
  split();
  b.db.update([&](Transaction& rival) { rival.bind(index, key(61), q); });
  EXPECT_THAT([&] { txn.commit(); },
              testing::ThrowsMessage<Conflict>(testing::HasSubstr(R"(the key "000061)")));
}

TEST_F(K2, WhoeverAddsItWaitsForTheHolder) {
  Transaction txn = relying_on_absence_of(61);
  split();
  Transaction rival = b.db.begin();
  rival.bind(index, key(61), q);
  auto committing = b.start_commit(rival);
  EXPECT_FALSE(committing.done_within(settings.first_patience / 2));
  const CommitNumber first = txn.commit();
  EXPECT_GT(committing.get(), first);
}

TEST_F(K2, OrIfTheSplitItselfAddsIt) {
  Transaction txn = relying_on_absence_of(400);
  b.db.update([&](Transaction& rival) {
    std::ignore = rival.scan(index);
    bind_run(rival, 1, 300);
    rival.bind(index, key(400), q);
  });
  EXPECT_THROW(txn.commit(), Conflict);
}

TEST_F(K2, TheIndexCannotBeDroppedUnderIt) {
  Transaction txn = relying_on_absence_of(61);
  split();
  b.db.update([](Transaction& rival) { rival.drop_index("keys"); });
  EXPECT_THROW(txn.commit(), Conflict);
}

TEST_F(K2, ANeighbourOfTheKeyIsFree) {
  Transaction txn = relying_on_absence_of(61);
  split();
  b.db.update([&](Transaction& other) { other.bind(index, key(63), q); });
  EXPECT_NO_THROW(txn.commit());
}

// The drop stands for a wide one, which has come to certify the root and not yet the leaf.
TEST_F(K2, AKeyIsNotForgottenWhenItsTradeMeetsADropThatFails) {
  const auto root = static_cast<PageId>(index);
  RawClient reader(world, "reader");
  reader.ask(protocol::Ping{},
             {.begun = {{.key = 1}},
              .progress = {{.key = 1, .read = {{root, ObjectSet(tree::existence_serial)}}}}});
  RawClient dropper(world, "dropper");
  RedoBuilder drop;
  drop.erase(object_id(root, tree::existence_serial));
  dropper.send(protocol::Commit{1, 1, drop.finish()}, {.begun = {{.key = 1}}});
  pass(settings.longest_patience / 9);

  Transaction txn = relying_on_absence_of(61);
  auto splitting = b.start([&] { split(); });
  pass(settings.longest_patience / 9);
  dropper.send(protocol::Goodbye{});
  pass(moment);
  const auto go_on = [&] {
    std::ignore = txn.lookup(index, key(63));
    splitting.get();
    pass(settings.longest_patience / 2);
    b.db.update([&](Transaction& rival) { rival.bind(index, key(61), q); });
    txn.commit();
  };
  EXPECT_THROW(go_on(), Conflict);
}

class K2AtFullSize : public Absences {
 protected:
  K2AtFullSize() : Absences(StoreOptions{}) {}
};

// A commit of several parts has no number until its last.
TEST_F(K2AtFullSize, AnInsertDoesNotOvertakeALargeCommitThatFoundItsKeyAbsent) {
  Transaction large = relying_on_absence_of(61);
  large.create(file, bytes_of(noise(4 * limits::redo_part)));
  split();
  Transaction rival = b.db.begin();
  rival.bind(index, key(61), q);
  stall_disk();
  auto first = a.start_commit(large);
  auto second = b.start_commit(rival);
  resume_disk();
  EXPECT_LT(first.get(), second.get());
}

}  // namespace
}  // namespace strake::sim
