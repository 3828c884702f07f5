#include "support/database_test.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;

// Numbers, and then as many zeros as make it `size` bytes.
std::string totals(std::initializer_list<std::int64_t> numbers, std::size_t size = 0) {
  std::string bytes(text_of(std::as_bytes(std::span(numbers))));
  bytes.resize(std::max(size, bytes.size()));
  return bytes;
}

class Adds : public DatabaseTest {
 public:
  void add(Database& client, std::int64_t amount, std::uint64_t offset = 0) const {
    client.update([&](Transaction& tx) { tx.add(total, offset, amount); });
  }

  ObjectId total = create(totals({10, 20}));
};

TEST_F(Adds, CommitInAnyOrderWithoutWaitingOrLosing) {
  Transaction first = db.begin();
  Transaction second = other.begin();
  first.add(total, 0, 1);
  second.add(total, 0, 2);
  second.add(total, 8, -25);
  second.add(total, 0, 4);
  second.commit();
  EXPECT_EQ(text(db, total), totals({16, -5}));
  first.commit();
  EXPECT_EQ(text(db, total), totals({17, -5}));
  EXPECT_EQ(text(other, total), totals({17, -5}));
}

TEST_F(Adds, FromManyClientsAreNeverRerun) {
  std::atomic<int> runs = 0;
  in_parallel(8, [&](int) {
    Database client = connect();
    for (int i = 0; i < 100; ++i) {
      client.update([&](Transaction& tx) {
        ++runs;
        tx.add(total, 0, 1);
      });
      if (i % 10 == 0) std::ignore = text(client, total);
    }
  });
  EXPECT_EQ(runs, 800);
  EXPECT_EQ(text(db, total), totals({810, 20}));
}

TEST_F(Adds, Wrap) {
  add(db, std::numeric_limits<std::int64_t>::max());
  EXPECT_EQ(text(other, total), totals({std::numeric_limits<std::int64_t>::min() + 9, 20}));
}

TEST_F(Adds, ThatMissThrowAndTheTransactionCarriesOn) {
  const ObjectId erased = create(totals({0}));
  db.update([&](Transaction& tx) { tx.erase(erased); });
  other.update([&](Transaction& tx) {
    tx.add(total, 0, 1);
    EXPECT_THROW(tx.add(total, 9, 1), Misuse);
    EXPECT_THROW(tx.add(total, std::numeric_limits<std::uint64_t>::max(), 1), Misuse);
    for (const ObjectId id : {erased, ObjectId{}, ObjectId{~0ULL}, ObjectId{4ULL << 32 | 1}}) {
      EXPECT_THROW(tx.add(id, 0, 1), NotFound);
    }
  });
  EXPECT_EQ(text(db, total), totals({11, 20}));
}

TEST_F(Adds, ToAnObjectErasedOrShortenedSinceFailTheCommit) {
  const ObjectId part = create("old");
  const auto begin_edit = [&](std::uint64_t offset) {
    Transaction tx = db.begin();
    tx.write(part, bytes_of("new"));
    tx.add(total, offset, 1);
    return tx;
  };
  Transaction past_the_end = begin_edit(8);
  set(other, total, totals({5}, 15));
  EXPECT_THROW(past_the_end.commit(), Misuse);
  EXPECT_EQ(text(other, total), totals({5}, 15));

  Transaction too_late = begin_edit(0);
  other.update([&](Transaction& tx) { tx.erase(total); });
  EXPECT_EQ(thrown<NotFound>([&] { too_late.commit(); }).object(), total);
  EXPECT_EQ(text(other, part), "old");
}

TEST_F(Adds, AreCheckedAfterARestartAndReachAnObjectThatHasGrown) {
  add(db, 1);
  set(other, total, totals({1, 2, 3}));
  add(db, 1, 16);
  add(db, 1, 16);
  EXPECT_EQ(text(other, total), totals({1, 2, 5}));
  other.update([&](Transaction& tx) { tx.erase(total); });
  server.stop();
  server.start();
  EXPECT_THROW(add(db, 1), NotFound);
}

TEST_F(Adds, ReachAnyNumberOfPagesAndOffsets) {
  const auto ids = other.update([&](Transaction& tx) {
    std::vector<ObjectId> made(4000);
    for (ObjectId& id : made) id = tx.create(file, bytes_of(totals({0}, 2048)));
    return made;
  });
  db.update([&](Transaction& tx) {
    for (std::uint64_t offset = 8; offset < 2000; ++offset) tx.add(ids[0], offset, 1);
    for (const ObjectId id : ids) tx.add(id, 0, 7);
  });
  other.view([&](View& view) {
    for (const ObjectId id : ids) ASSERT_TRUE(text(view, id).starts_with(totals({7})));
    EXPECT_EQ(std::ranges::count(text(view, ids[0]), 1), 1992);
  });
}

TEST_F(Adds, AreReadBackAndUndoneLikeWrites) {
  db.update([&](Transaction& tx) {
    tx.add(total, 0, 1);
    const Savepoint point = tx.savepoint();
    tx.add(total, 0, 100);
    for (const Entry& entry : tx.scan(file)) EXPECT_EQ(text_of(entry.bytes), totals({111, 20}));
    EXPECT_EQ(text(tx, total), totals({111, 20}));
    tx.add(total, 8, 1);
    EXPECT_EQ(text(tx, total), totals({111, 21}));
    tx.roll_back(point);
  });
  EXPECT_EQ(text(other, total), totals({11, 20}));
}

TEST_F(Adds, KeepTheirOrderWhereNumbersOverlap) {
  set(db, total, totals({0, 0}));
  db.update([&](Transaction& tx) {
    tx.add(total, 0, -1);
    tx.add(total, 4, 1);  // It carries into the second word.
    tx.add(total, 0, 1);
  });
  EXPECT_EQ(text(other, total), totals({std::int64_t{1} << 32, 1}));
}

TEST_F(Adds, CannotBeOverwrittenByAnUpdateThatReadBeforeThem) {
  Transaction reader = other.begin();
  const std::string stale = text(reader, total);
  add(db, 5);  // It outwaits the reader, and then overrules it.
  EXPECT_THROW(
      {
        reader.write(total, bytes_of(stale));
        reader.commit();
      },
      Conflict);
  EXPECT_EQ(text(other, total), totals({15, 20}));
}

TEST_F(Adds, ReachAnObjectThatIsOrBecomesLarge) {
  add(db, 1);
  set(other, total, totals({50}, 100'000));
  add(db, 1);
  add(db, 0x0201, 65'535);  // Across two chunks.
  std::string wanted = totals({51}, 100'000);
  wanted.replace(65'535, 2, "\1\2");
  EXPECT_TRUE(text(other, total) == wanted);
}

TEST_F(Adds, LoseRatherThanMissAnObjectThatBecameLarge) {
  Transaction committer = db.begin();
  Transaction reader = db.begin();
  committer.add(total, 0, 1);
  reader.add(total, 0, 1);
  set(other, total, totals({50}, 5000));
  EXPECT_THROW(committer.commit(), Conflict);
  EXPECT_THROW(std::ignore = reader.read(total), Conflict);
}

TEST_F(Adds, AreNeverLeftOutOfTheirOwnScan) {
  Transaction scanner = db.begin();
  scanner.add(total, 0, 1);
  set(other, total, totals({50}, 5000));
  EXPECT_THROW(std::ignore = scanner.scan(file).next(), Conflict);
}

TEST_F(Adds, ToManyPagesLookAtEachOnceAndNeedNoRerunIfSomeAreLarge) {
  const auto make = [&](std::size_t last_sizes) {
    return other.update([&](Transaction& tx) {
      std::vector<ObjectId> made;
      while (made.size() < 300) {
        made.push_back(
            tx.create(file, bytes_of(totals({0}, made.size() < 290 ? 2000 : last_sizes))));
      }
      return made;
    });
  };
  int runs = 0;
  const auto add_to_all = [&](const std::vector<ObjectId>& ids, int sum) {
    db.update([&](Transaction& tx) {
      ++runs;
      for (const ObjectId id : ids) tx.add(id, 0, 7);
    });
    EXPECT_TRUE(text(other, ids.back()).starts_with(totals({sum})));
  };
  const std::vector<ObjectId> small = make(2000);  // Three to a page.
  for (const auto& [sum, most] : {std::pair(7, 101U), std::pair(14, 1U)}) {
    const std::uint64_t before = db.counters().round_trips;
    add_to_all(small, sum);
    EXPECT_LE(db.counters().round_trips - before, most);
  }
  add_to_all(make(5000), 7);
  EXPECT_EQ(runs, 3);
}

TEST_F(Adds, AreAppliedOnceThroughCrashes) {
  for (int round = 1; round <= 3; ++round) {
    for (int i = 0; i < 20; ++i) add(db, 1);
    if (round == 2) {
      server.stop();
      server.start();
    }
    server.restart();
    EXPECT_EQ(text(other, total), totals({10 + (20 * round), 20}));
  }
}

TEST_F(Adds, AreWritesToClaimsAndWatches) {
  Watch watch = other.watch(total);
  add(db, 1);
  const News news = watch.next(30s);
  ASSERT_EQ(news.changes.size(), 1);
  EXPECT_EQ(news.changes[0].object, total);

  const Claim claim = other.claim(total, "counting");
  EXPECT_THROW(add(db, 1), Claimed);
  add(other, 1);
  server.restart();
  add(other, 1);  // The claim is lost, but the change since was its own.
  EXPECT_EQ(text(db, total), totals({13, 20}));
}

TEST_F(Adds, AreRefusedToAReadOnlyAccount) {
  Database viewer = Database::connect(server.add_user("viewer", "read-only"));
  EXPECT_THROW(add(viewer, 1), Denied);
}

}  // namespace
}  // namespace strake::test
