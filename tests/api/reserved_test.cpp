// Creating objects under ids that were reserved.
#include <ranges>

#include "support/database_test.hpp"

namespace strake::test {
namespace {

class ReservedIds : public DatabaseTest {
 public:
  ObjectId reserve() {
    return db.update([&](Transaction& tx) { return tx.reserve(file, 8); });
  }
  static void create_at(Database& through, ObjectId id, std::string_view text) {
    through.update([&](Transaction& tx) { tx.create_at(id, bytes_of(text)); });
  }
};

TEST_F(ReservedIds, CostTheirOwnConnectionNoMessage) {
  for (const bool in_the_same_update : {true, false}) {
    Transaction tx = db.begin();
    std::vector<ObjectId> ids(20'000);
    for (ObjectId& id : ids) id = tx.reserve(file, 100);
    if (!in_the_same_update) {
      tx.commit();
      tx = db.begin();
      std::ignore = tx.create(file, {});  // Looks the file up.
    }
    const Counters before = db.counters();
    for (const ObjectId id : std::views::reverse(ids)) {
      tx.create_at(id, bytes_of(std::string(100, 'a')));
    }
    EXPECT_EQ(db.counters().round_trips, before.round_trips);
    EXPECT_EQ(db.counters().page_misses, before.page_misses);
    tx.commit();
    EXPECT_EQ(text(other, ids.back()), std::string(100, 'a'));
  }
}

TEST_F(ReservedIds, AreUsedOnceWithinAnUpdateAndAcrossUpdates) {
  const ObjectId id = reserve();
  db.update([&](Transaction& tx) {
    const Savepoint start = tx.savepoint();
    tx.create_at(id, bytes_of("undone"));
    tx.roll_back(start);
    tx.create_at(id, bytes_of("first"));
    EXPECT_THROW(tx.create_at(id, bytes_of("second")), AlreadyExists);
  });
  EXPECT_THROW(create_at(db, id, "third"), AlreadyExists);
  EXPECT_EQ(text(other, id), "first");
}

TEST_F(ReservedIds, DoNotOverwriteWhatAnotherConnectionCreatedThere) {
  const ObjectId id = reserve();
  create_at(other, id, "theirs");
  EXPECT_THROW(create_at(db, id, "mine"), AlreadyExists);
  EXPECT_EQ(text(db, id), "theirs");
}

TEST_F(ReservedIds, GoToOneOfTwoOpenUpdates) {
  for (Database* rival : {&db, &other}) {
    for (const bool owner_first : {true, false}) {
      const ObjectId id = reserve();
      Transaction owner = db.begin();
      owner.create_at(id, bytes_of("owner"));
      Transaction second = rival->begin();
      second.create_at(id, bytes_of("second"));
      std::vector<std::string> winners;
      for (Transaction* tx : {owner_first ? &owner : &second, owner_first ? &second : &owner}) {
        try {
          tx->commit();
          winners.emplace_back(tx == &owner ? "owner" : "second");
        } catch (const Conflict&) {
          continue;
        }
      }
      EXPECT_THAT(winners, testing::ElementsAre(text(other, id)));
    }
  }
}

TEST_F(ReservedIds, AreRefusedOnceTheirFileIsDropped) {
  const ObjectId id = db.update([](Transaction& tx) { return tx.reserve(tx.create_file("a"), 8); });
  other.update([](Transaction& tx) { tx.drop_file("a"); });
  EXPECT_THROW(create_at(db, id, "orphan"), NotFound);
}

}  // namespace
}  // namespace strake::test
