#include <atomic>

#include <fmt/core.h>

#include "support/database_test.hpp"

namespace strake::test {
namespace {

using testing::HasSubstr;

class KeyConflicts : public DatabaseTest {
 public:
  static constexpr ObjectId part{1};

  // Keys of different owners alternate, so that every leaf is shared.
  void load(Transaction& tx, int owner, int count) const {
    for (int i = 0; i < count; ++i) tx.bind(index, fmt::format("{:08}-{}", i, owner), part);
  }

  std::ptrdiff_t key_count() {
    return other.view([&](View& view) { return std::ranges::distance(view.scan(index)); });
  }

  IndexId index = db.update([](Transaction& tx) { return tx.create_index("tags"); });
};

TEST_F(KeyConflicts, CostNoRoundTripForEachKey) {
  other.update([&](Transaction& tx) { load(tx, 1, 10); });
  const auto before = db.counters().messages_received;
  std::vector<std::string> keys(4000);
  std::vector<Binding<ObjectId>> bindings(keys.size());
  for (std::size_t i = 0; i < keys.size(); ++i) {
    bindings[i] = {keys[i] = fmt::format("{:08}-0", i), part};
  }
  db.update([&](Transaction& tx) { tx.bind_many(index, bindings); });
  EXPECT_LT(db.counters().messages_received - before, 400);
}

TEST_F(KeyConflicts, DoNotComeOfTwoImportsIntoOneLeaf) {
  Transaction one = db.begin();
  Transaction another = other.begin();
  for (int i = 0; i < 20'000; ++i) one.bind(index, fmt::format("A-{:08}", i), part);
  for (int i = 0; i < 20'000; ++i) another.bind(index, fmt::format("B-{:08}", i), part);
  one.commit();
  another.commit();
  EXPECT_EQ(key_count(), 40'000);
}

TEST_F(KeyConflicts, LetOnlyOneBindAKeyAndNameIt) {
  Transaction late = db.begin();
  late.bind(late.index("tags").value(), "PMP-42", part);
  other.update([&](Transaction& tx) { tx.bind(index, "PMP-42", ObjectId{2}); });
  const auto conflict = thrown<Conflict>([&] { late.commit(); });
  EXPECT_THAT(conflict.what(), HasSubstr(R"(the key "PMP-42" of index "tags")"));
  EXPECT_EQ(conflict.object(), ObjectId{});
  EXPECT_EQ(db.view([&](View& view) { return view.lookup(index, "PMP-42"); }), ObjectId{2});
}

TEST_F(KeyConflicts, AreNotNeededForAKeyThatWasBoundBeforeTheCall) {
  Transaction tx = db.begin();
  tx.bind(index, "PMP-41", part);
  other.update([&](Transaction& rival) { rival.bind(index, "PMP-42", part); });
  EXPECT_THROW(tx.bind(index, "PMP-42", part), AlreadyExists);
  tx.commit();
}

TEST_F(KeyConflicts, GiveEachKeyToOneOfSeveralBulkLoads) {
  std::atomic<int> won = 0;
  in_parallel(3, [&](int rival) {
    won += connect().update([&](Transaction& tx) {
      int bound = 0;
      for (int i = rival * 2900; i < (rival * 2900) + 3000; ++i) {
        try {
          tx.bind(index, fmt::format("{:08}", i), part);
          ++bound;
        } catch (const AlreadyExists&) {
          continue;
        }
      }
      return bound;
    });
  });
  EXPECT_EQ(won, 8800);
  EXPECT_EQ(key_count(), 8800);
}

TEST_F(KeyConflicts, CountABindThatWasUndone) {
  Transaction late = db.begin();
  const Savepoint before = late.savepoint();
  late.bind("hull", part);
  late.roll_back(before);
  late.create(file, bytes_of("the name was free"));
  other.update([&](Transaction& tx) { tx.bind("hull", part); });
  EXPECT_THAT(thrown<Conflict>([&] { late.commit(); }).what(), HasSubstr(R"(the name "hull")"));
}

TEST_F(KeyConflicts, DoNotComeOfReadingNewerWorkAfterABind) {
  const ObjectId note = create("old");
  Transaction tx = db.begin();
  tx.bind(index, "mine", part);
  other.update([&](Transaction& rival) {
    rival.bind(index, "theirs", note);
    rival.write(note, bytes_of("new"));
  });
  EXPECT_EQ(text(tx, note), "new");
  EXPECT_NO_THROW(tx.commit());
}

TEST_F(KeyConflicts, NameTheRangeOfAScan) {
  Transaction late = db.begin();
  EXPECT_EQ(late.scan(late.index("tags").value(), KeyRange::prefix("PMP")).next(), nullptr);
  late.create(file, bytes_of("no pumps"));
  other.update([&](Transaction& tx) { tx.bind(index, "PMP-42", part); });
  EXPECT_THAT(thrown<Conflict>([&] { late.commit(); }).what(),
              HasSubstr(R"(a range of keys near "PMP" of index "tags")"));
}

TEST_F(KeyConflicts, KeepKeysOutOfAnIndexThatWasDropped) {
  for (const int count : {1, 4000}) {
    Transaction late = db.begin();
    load(late, 0, count);
    other.update([](Transaction& tx) { tx.drop_index("tags"); });
    EXPECT_THROW(late.commit(), Conflict);
    index = db.update([](Transaction& tx) { return tx.create_index("tags"); });
  }
}

}  // namespace
}  // namespace strake::test
