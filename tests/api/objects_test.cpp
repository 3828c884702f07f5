#include <map>
#include <set>

#include "model/address.hpp"
#include "support/database_test.hpp"

namespace strake::test {
namespace {

using Objects = DatabaseTest;
using Contents = std::map<ObjectId, std::string>;

Contents scanned(View& view, FileId file) {
  Contents all;
  for (const auto& [id, bytes] : view.scan(file)) {
    EXPECT_TRUE(all.empty() || all.rbegin()->first < id);
    all[id] = text_of(bytes);
  }
  return all;
}

Contents scanned(Database& db, FileId file) {
  return db.view([&](View& view) { return scanned(view, file); });
}

TEST_F(Objects, OfEverySizeComeBackAlignedAndWhole) {
  Dice dice(1);
  for (const int size : {0, 1, 7, 2048, 2049, 65536, 65537, 1 << 20, 4 << 20, (4 << 20) + 1}) {
    const std::string value = dice.text(size);
    const ObjectId id = create(value);
    View view = other.begin_view();
    EXPECT_TRUE(text(view, id) == value) << size;
    EXPECT_EQ(view.size(id), size);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(view.read(id).data()) % 8, 0);
  }
}

TEST_F(Objects, ThatAreMissingAreNotFoundAndTheTransactionCarriesOn) {
  const ObjectId kept = create("kept");
  const ObjectId erased = create("erased");
  db.update([&](Transaction& tx) { tx.erase(erased); });

  Transaction tx = other.begin();
  for (const ObjectId id : {erased, ObjectId{}, ObjectId{12345}, ObjectId{~0ULL}}) {
    tx.prefetch({&id, 1});
    EXPECT_FALSE(tx.find(id) || tx.contains(id));
    EXPECT_EQ(thrown<NotFound>([&] { tx.read(id); }).object(), id);
    EXPECT_THROW(tx.size(id), NotFound);
    EXPECT_THROW(tx.read_for_update(id), NotFound);
    EXPECT_THROW(tx.write(id, {}), NotFound);
    EXPECT_THROW(tx.patch(id, 0, {}), NotFound);
    EXPECT_THROW(tx.erase(id), NotFound);
    EXPECT_THROW(tx.create_near(id, {}), NotFound);
  }
  tx.write(kept, bytes_of("changed"));
  tx.commit();
  EXPECT_EQ(text(db, kept), "changed");
}

TEST_F(Objects, OfTheLibraryAreHidden) {
  create(std::string(100'000, 'x'));
  db.update([](Transaction& tx) { tx.create_index("index"); });
  Transaction tx = db.begin();
  for (PageId page = 0; page < 2 * extent_pages; ++page) {
    for (Serial serial = 0; serial < 4; ++serial) {
      ASSERT_THROW(tx.erase(object_id(page, serial)), NotFound);
    }
  }
  for (const FileId hidden : {tree_file, chunk_file, FileId{999}}) {
    EXPECT_THROW(std::ignore = tx.scan(hidden), NotFound);
    EXPECT_THROW(tx.create(hidden, {}), NotFound);
  }
}

TEST_F(Objects, KeepTheirBytesUntilTheTransactionEnds) {
  for (const std::size_t size : {10, 10'000, 200'000}) {
    const ObjectId id = create(std::string(size, 'a'));
    Transaction tx = db.begin();
    const Bytes committed = tx.read(id);
    tx.write(id, bytes_of(std::string(size, 'b')));
    const Bytes own = tx.read(id);
    tx.write(id, own.first(size - 1));
    tx.write(id, bytes_of(std::string(size, 'c')));
    EXPECT_TRUE(text(tx, id) == std::string(size, 'c'));
    tx.erase(id);
    EXPECT_TRUE(text_of(committed) == std::string(size, 'a'));
    EXPECT_TRUE(text_of(own) == std::string(size, 'b'));
  }
}

TEST_F(Objects, NeverReuseAnId) {
  std::set<ObjectId> seen;
  const ObjectId anchor = create("anchor");
  for (int round = 0; round < 40; ++round) {
    if (round == 20) server.restart();
    Database fresh = connect();
    Transaction tx = fresh.begin();
    for (const ObjectId id : {tx.create(file, {}), tx.create_near(anchor, {})}) {
      ASSERT_TRUE(seen.insert(id).second);
      tx.erase(id);
    }
    if (round % 2 == 0) tx.commit();
  }
}

TEST_F(Objects, AreCreatedNearOneThatWasJustErased) {
  const ObjectId old = create("old");
  const ObjectId replacement = other.update([&](Transaction& tx) {
    tx.erase(old);
    return tx.create_near(old, bytes_of("new"));
  });
  EXPECT_EQ(page_of(replacement), page_of(old));
  EXPECT_EQ(scanned(db, file), (Contents{{replacement, "new"}}));
}

TEST_F(Objects, CanAllGrowThoughTheyShareAPage) {
  Contents model;
  db.update([&](Transaction& tx) {
    model.clear();
    for (int i = 0; i < 3000; ++i) model[tx.create(file, {})];
  });
  Dice dice(2);
  for (auto& [id, value] : model) value = dice.text(2000);
  db.update([&](Transaction& tx) {
    for (const auto& [id, value] : model) tx.write(id, bytes_of(value));
  });
  EXPECT_TRUE(scanned(other, file) == model);
}

TEST_F(Objects, CanBeChangedDuringAScan) {
  const ObjectId first = create("small");
  const ObjectId shrunk = create(std::string(200'000, 's'));
  const ObjectId erased = create(std::string(200'000, 'e'));
  ASSERT_TRUE(first < shrunk && shrunk < erased);
  Transaction tx = db.begin();
  auto scan = tx.scan(file);
  EXPECT_EQ(scan.next()->id, first);
  tx.write(shrunk, bytes_of("tiny"));
  tx.erase(erased);
  EXPECT_EQ(text_of(scan.next()->bytes), "tiny");
  EXPECT_EQ(scan.next(), nullptr);
  EXPECT_EQ(scan.next(), nullptr);
}

TEST_F(Objects, AreReadOnOneStateThroughATinyCacheWithRelease) {
  const std::vector<ObjectId> ids = db.update([&](Transaction& tx) {
    std::vector<ObjectId> made(5000);
    for (ObjectId& id : made) id = tx.create(file, bytes_of(std::string(1000, 'a')));
    return made;
  });
  Database small = connect({.cache_bytes = 64 << 10});
  View view = small.begin_view();
  view.read(ids[0]);
  db.update([&](Transaction& tx) {
    for (const ObjectId id : ids) tx.write(id, bytes_of("b"));
  });
  for (const ObjectId id : ids) {
    ASSERT_EQ(view.read(id).size(), 1000);
    view.release();
  }
  EXPECT_LT(small.counters().cached_bytes, 1 << 20);
}

TEST_F(Objects, ArePrefetchedTogether) {
  const std::vector<ObjectId> ids = db.update([&](Transaction& tx) {
    std::vector<ObjectId> made(300);
    for (int i = 0; ObjectId & id : made) {
      id = tx.create(file, bytes_of(std::string(i++ % 10 == 0 ? 5000 : 1000, 'a')));
    }
    return made;
  });
  View view = other.begin_view();
  view.prefetch(ids);
  const std::uint64_t misses = other.counters().page_misses;
  for (const ObjectId id : ids) view.read(id);
  EXPECT_GT(misses, 50);
  EXPECT_EQ(other.counters().page_misses, misses);
}

void change_at_random(Dice& dice, Transaction& tx, FileId file, Contents& model) {
  const std::size_t largest = dice.pick(std::array{20, 300, 300, 3000, 150'000});
  const std::string value = dice.text(dice.below(largest));
  if (model.size() < 3 || dice.one_in(8)) {
    model[tx.create(file, bytes_of(value))] = value;
    return;
  }
  const ObjectId id = dice.pick(model).first;
  std::string& known = model[id];
  const std::size_t offset = dice.below(known.size() + 1);
  switch (dice.below(6)) {
    case 0: model[tx.create_near(id, bytes_of(value))] = value; break;
    case 1:
      tx.erase(id);
      model.erase(id);
      break;
    case 2:
      tx.patch(id, offset, bytes_of(value));
      known.replace(offset, value.size(), value);
      break;
    case 3:
      if (offset < known.size()) ++known[offset];
      tx.write(id, bytes_of(known));
      break;
    case 4: ASSERT_TRUE(text(tx, id) == known); break;
    default: tx.write(id, bytes_of(known = value));
  }
}

TEST_F(Objects, H15AgreeInTheWriterAFreshClientAndTheLog) {
  Dice dice(15);
  Contents committed;
  for (int round = 0; round < 40; ++round) {
    Contents model = committed;
    Transaction tx = (dice.one_in(2) ? db : other).begin();
    for (int step = 0; step < 40; ++step) change_at_random(dice, tx, file, model);
    ASSERT_TRUE(scanned(tx, file) == model);
    if (dice.one_in(5)) continue;
    tx.commit();
    committed = model;
  }
  for (const auto& [id, value] : committed) ASSERT_TRUE(text(db, id) == value);
  Database fresh = connect();
  EXPECT_TRUE(scanned(fresh, file) == committed);
  server.restart();
  Database recovered = connect();
  EXPECT_TRUE(scanned(recovered, file) == committed);
}

}  // namespace
}  // namespace strake::test
