#include <set>

#include "support/database_test.hpp"

namespace strake::test {
namespace {

class Ageing : public DatabaseTest {
 public:
  std::vector<ObjectId> fill(Transaction& tx, std::size_t count) const {
    std::vector<ObjectId> ids(count);
    for (ObjectId& id : ids) id = tx.create(file, bytes_of(part));
    return ids;
  }

  std::vector<ObjectId> replace(const std::vector<ObjectId>& old, std::size_t count) {
    return db.update([&](Transaction& tx) {
      for (const ObjectId id : old) tx.erase(id);
      return fill(tx, count);
    });
  }

  std::size_t objects_in(View& view) const {
    std::size_t count = 0;
    for (auto scan = view.scan(file); scan.next() != nullptr;) ++count;
    return count;
  }

  // How many pages a new connection asks for, to scan `objects` objects. The server learns a page's
  // size a moment after its last commit, so it may take a few scans to get within `most`.
  [[nodiscard]] bool scans_within(std::size_t most, std::size_t objects) const {
    Database client = connect();
    return eventually([&] {
      const std::uint64_t before = client.counters().page_misses;
      EXPECT_EQ(client.view([&](View& view) { return objects_in(view); }), objects);
      return client.counters().page_misses - before <= most;
    });
  }

  static std::uint64_t page_of(ObjectId id) { return static_cast<std::uint64_t>(id) >> 32; }

  const std::string part = std::string(200, 'p');  // 35 fill a page.
};

TEST_F(Ageing, ReplacedObjectsLeaveTheirPagesToNewOnesButNotTheirIds) {
  std::set<ObjectId> seen;
  std::set<std::uint64_t> pages;
  std::vector<ObjectId> ids;
  for (int round = 0; round < 150; ++round) {
    if (round % 50 == 49) server.restart();
    ids = replace(ids, 350);
    for (const ObjectId id : ids) {
      ASSERT_TRUE(seen.insert(id).second);
      pages.insert(page_of(id));
    }
  }
  EXPECT_LT(pages.size(), 300);  // Of the 1,500 that it has filled.
  EXPECT_TRUE(scans_within(15, 350));
}

TEST_F(Ageing, ShortSessionsSharePages) {
  std::set<std::uint64_t> pages;
  for (int i = 0; i < 60; ++i) {
    pages.insert(page_of(connect().update([&](Transaction& tx) { return fill(tx, 1)[0]; })));
  }
  EXPECT_LT(pages.size(), 20);
}

TEST_F(Ageing, AScanSkipsEmptiedPagesUnlessItsStateHasObjectsThere) {
  std::vector<ObjectId> ids = replace({}, 7000);
  View old = other.begin_view();
  ASSERT_EQ(objects_in(old), 7000);
  ids.pop_back();
  replace(ids, 0);
  EXPECT_TRUE(scans_within(4, 1));
  EXPECT_EQ(objects_in(old), 7000);

  db.update([&](Transaction& tx) {
    tx.create_at(ids[100], bytes_of(part));
    fill(tx, 500);
    EXPECT_EQ(objects_in(tx), 502);
  });
  EXPECT_TRUE(scans_within(20, 502));
  server.restart();
  EXPECT_TRUE(scans_within(20, 502));
}

TEST_F(Ageing, AnAppendIsChargedForWhatItAppends) {
  // Written whole, the last chunks of these would pass a transaction's limit.
  std::vector<ObjectId> logs;
  const std::string start(60'000, 's');
  while (logs.size() < 2400) {
    db.update([&](Transaction& tx) {
      for (int i = 0; i < 400; ++i) logs.push_back(tx.create(file, bytes_of(start)));
    });
  }
  other.update([&](Transaction& tx) {
    for (const ObjectId id : logs) tx.patch(id, start.size(), bytes_of(part));
  });
  EXPECT_TRUE(text(db, logs.back()) == start + part);
}

TEST_F(Ageing, ManyPatchesAndSavepointsMatchAString) {
  Dice dice(7);
  std::string model = dice.text(3000);
  const ObjectId id = create(model);
  for (int round = 0; round < 8; ++round) {
    Transaction tx = (round % 2 == 0 ? db : other).begin();
    std::pair saved(tx.savepoint(), model);
    for (auto left = dice.below(round < 4 ? 100 : 5000); left > 0; --left) {
      const std::size_t offset = dice.one_in(2) ? model.size() : dice.below(model.size());
      const std::string bytes = dice.text(dice.below(dice.one_in(100) ? 20'000 : 50));
      tx.patch(id, offset, bytes_of(bytes));
      model.replace(offset, bytes.size(), bytes);
      if (dice.one_in(50)) saved = {tx.savepoint(), model};
      if (dice.one_in(200)) {
        tx.roll_back(saved.first);
        model = saved.second;
      }
      if (dice.one_in(300)) {
        ASSERT_TRUE(text(tx, id) == model);
      }
    }
    tx.commit();
    ASSERT_TRUE(text(db, id) == model);
  }
}

}  // namespace
}  // namespace strake::test
