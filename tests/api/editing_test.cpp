#include "support/database_test.hpp"

namespace strake::test {
namespace {

using Editing = DatabaseTest;

std::string number(ObjectId id) { return std::to_string(static_cast<std::uint64_t>(id)); }

TEST_F(Editing, ReservedIdsLetObjectsReferToEachOther) {
  const auto [hull, keel] = db.update([&](Transaction& tx) {
    const ObjectId later = tx.reserve(file, 20);
    EXPECT_FALSE(tx.find(later));
    const ObjectId first = tx.create(file, bytes_of(number(later)));
    tx.create_at(later, bytes_of(number(first)));
    return std::pair(first, later);
  });
  EXPECT_EQ(text(other, hull), number(keel));
  EXPECT_EQ(text(other, keel), number(hull));
}

TEST_F(Editing, AReservedIdOutlastsItsTransactionAndARestart) {
  Transaction aborted = db.begin();
  const ObjectId id = aborted.reserve(file, 20);
  aborted.abort();
  server.restart();
  EXPECT_NE(create("another"), id);
  other.update([&](Transaction& tx) { tx.create_at(id, bytes_of("late")); });
  EXPECT_EQ(text(db, id), "late");
}

TEST_F(Editing, AnErasedObjectIsRevivedOnceWhileItsFileLasts) {
  const ObjectId id = create("first life");
  const std::string large(100'000, 'x');
  const auto revive = [&](Transaction& tx) { tx.create_at(id, bytes_of(large)); };
  db.update([&](Transaction& tx) { tx.erase(id); });
  other.update(revive);
  EXPECT_THROW(db.update(revive), AlreadyExists);
  EXPECT_TRUE(text(db, id) == large);
  db.update([&](Transaction& tx) { tx.drop_file("parts"); });
  EXPECT_THROW(other.update(revive), NotFound);
}

TEST_F(Editing, IdsThatWereNeverGivenOutAreRefused) {
  for (const ObjectId id : {ObjectId{}, ObjectId{2ULL << 32}, ObjectId{~0ULL}}) {
    EXPECT_THROW(db.update([&](Transaction& tx) { tx.create_at(id, {}); }), NotFound);
  }
  const ObjectId beyond{static_cast<std::uint64_t>(create("part")) + 1'000'000};
  EXPECT_THROW(db.update([&](Transaction& tx) { tx.create_at(beyond, {}); }), Misuse);
}

TEST_F(Editing, ASavepointUndoesEveryKindOfChange) {
  const std::string large(200'000, 'a');
  const ObjectId small_id = create("0");
  const ObjectId large_id = create(large);
  Transaction tx = db.begin();
  increment(tx, small_id);
  tx.bind("kept", small_id);
  const Savepoint savepoint = tx.savepoint();

  for (int round = 0; round < 2; ++round) {
    increment(tx, small_id);
    tx.patch(large_id, 0, bytes_of("b"));
    const Bytes undone = tx.read(large_id);
    const FileId decks = tx.create_file("decks");
    const IndexId index = tx.create_index("index");
    tx.unbind("kept");
    for (int i = 0; i < 12'000; ++i) tx.bind(std::to_string(i), small_id);
    if (round == 1) tx.drop_file("parts");
    const ObjectId made = tx.create(decks, {});

    tx.roll_back(savepoint);
    EXPECT_EQ(text_of(undone).substr(0, 2), "ba");
    EXPECT_TRUE(text(tx, large_id) == large);
    EXPECT_FALSE(tx.find(made));
    EXPECT_THROW(tx.create(decks, {}), NotFound);
    EXPECT_THROW(tx.lookup(index, ""), NotFound);
  }
  tx.commit();

  View view = other.begin_view();
  EXPECT_EQ(text(view, small_id), "1");
  EXPECT_EQ(view.lookup("kept"), small_id);
  EXPECT_EQ(std::ranges::distance(view.names()), 1);
  EXPECT_EQ(std::ranges::distance(view.scan(file)), 2);
}

TEST_F(Editing, SavepointsNestWithinTheirOwnTransaction) {
  const ObjectId id = create("0");
  Transaction tx = db.begin();
  std::vector<Savepoint> savepoints;
  for (int i = 0; i < 3; ++i) {
    savepoints.push_back(tx.savepoint());
    increment(tx, id);
  }
  tx.roll_back(savepoints[1]);
  EXPECT_EQ(text(tx, id), "1");
  EXPECT_THROW(tx.roll_back(savepoints[2]), Misuse);
  EXPECT_THROW(db.begin().roll_back(savepoints[0]), Misuse);
  tx.roll_back(savepoints[0]);
  tx.commit();
  EXPECT_THROW(tx.roll_back(savepoints[0]), Misuse);
  EXPECT_EQ(text(other, id), "0");
}

TEST_F(Editing, ReadingForUpdateTakesTurnsInsteadOfDeadlocking) {
  const ObjectId id = create("0");
  std::atomic<int> deadlocks = 0;
  in_parallel(4, [&](int) {
    Database client = connect();
    for (int done = 0; done < 25;) {
      try {
        Transaction tx = client.begin();
        tx.read_for_update(id);
        increment(tx, id);
        tx.commit();
        ++done;
      } catch (const Conflict& conflict) {
        if (std::string_view(conflict.what()).starts_with("deadlock")) ++deadlocks;
      }
    }
  });
  EXPECT_EQ(text(db, id), "100");
  EXPECT_EQ(deadlocks, 0);
}

}  // namespace
}  // namespace strake::test
