#include <atomic>
#include <thread>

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

TEST_F(KeyConflicts, SpareABulkLoadWhileOthersBindAmongItsKeys) {
  Transaction bulk = db.begin();
  load(bulk, 0, 40'000);
  other.update([&](Transaction& tx) { load(tx, 1, 3); });
  std::atomic<int> bound = 0;
  std::atomic<int> runs = 0;
  {
    const std::jthread binder([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++bound) {
        other.update([&](Transaction& tx) {
          ++runs;
          tx.bind(index, fmt::format("{:08}-{}", bound * 997 % 40'000, bound + 2), part);
        });
        std::this_thread::sleep_for(std::chrono::milliseconds(20));
      }
    });
    EXPECT_NO_THROW(bulk.commit());
  }
  EXPECT_EQ(runs, bound);
  EXPECT_EQ(key_count(), 40'003 + bound);
}

TEST_F(KeyConflicts, SpareBulkLoadsThatAreOpenTogether) {
  std::vector<Transaction> loads;
  for (int owner = 0; owner < 3; ++owner)
    load(loads.emplace_back(connect().begin()), owner, 12'000);
  for (Transaction& tx : loads) EXPECT_NO_THROW(tx.commit());
  EXPECT_EQ(key_count(), 36'000);
}

TEST_F(KeyConflicts, CostNoRoundTripForEachKey) {
  other.update([&](Transaction& tx) { load(tx, 1, 10); });
  const auto before = db.counters().messages_received;
  db.update([&](Transaction& tx) { load(tx, 0, 4000); });
  EXPECT_LT(db.counters().messages_received - before, 400);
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

TEST_F(KeyConflicts, KeepALookupFromContradictingABind) {
  Transaction late = db.begin();
  const Savepoint before = late.savepoint();
  late.bind("hull", part);
  late.roll_back(before);
  other.update([&](Transaction& tx) { tx.bind("hull", part); });
  EXPECT_THROW(std::ignore = late.lookup("hull"), Conflict);
}

TEST_F(KeyConflicts, RerunAFunctionThatThrewOnSeeingWhoBoundItsKey) {
  const ObjectId owner = create("nobody");
  int runs = 0;
  const auto take = [&](Transaction& tx) {
    ++runs;
    tx.bind(index, "PMP-42", part);
    if (runs == 1) {
      other.update([&](Transaction& rival) {
        rival.bind(index, "PMP-42", ObjectId{2});
        rival.write(owner, bytes_of("rival"));
      });
    }
    if (text_of(tx.read(owner)) != "nobody") throw std::logic_error("a free key has an owner");
  };
  EXPECT_THROW(db.update(take), AlreadyExists);
  EXPECT_EQ(runs, 2);
}

TEST_F(KeyConflicts, HideTheWorkOfWhoeverBoundItsKeyFromEveryRead) {
  const ObjectId owner = create("nobody");
  using Read = std::function<void(Transaction&)>;
  const Read read_owner = [&](Transaction& tx) { text(tx, owner); };
  const std::vector<std::pair<bool, Read>> reads{
      {false, read_owner},
      {true, read_owner},
      {false, [&](Transaction& tx) { std::ignore = tx.scan(file).next(); }},
      {false, [&](Transaction& tx) { std::ignore = tx.lookup("owner"); }},
      {false, [&](Transaction& tx) { tx.bind("any other name", part); }}};
  for (int round = 0; const auto& [cached, read] : reads) {
    const std::string key = "key " + std::to_string(++round);
    Transaction late = db.begin();
    late.bind(index, key, part);
    other.update([&](Transaction& rival) {
      rival.bind(index, key, owner);
      rival.write(owner, bytes_of(key));
      rival.rebind("owner", ObjectId(round));
    });
    for (int i = 0; cached && i < 5; ++i) text(db, owner);
    EXPECT_THROW(read(late), Conflict) << key;
  }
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
              HasSubstr(R"(the keys around "PMP" of index "tags")"));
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
