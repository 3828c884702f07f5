#include "support/database_test.hpp"

namespace strake::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Names = DatabaseTest;
using Files = DatabaseTest;
using Indexes = DatabaseTest;

constexpr ObjectId one{1};
constexpr ObjectId two{2};

template <class Id>
std::vector<std::string> keys(Scan<Binding<Id>> scan) {
  std::vector<std::string> all;
  for (const auto& binding : scan) all.emplace_back(binding.key);
  return all;
}

TEST_F(Names, AreBoundReboundAndUnbound) {
  const auto seen = [&] { return other.view([](View& view) { return view.lookup("hull"); }); };
  EXPECT_EQ(seen(), std::nullopt);
  db.update([](Transaction& tx) { tx.bind("hull", one); });
  EXPECT_EQ(seen(), one);
  db.update([](Transaction& tx) {
    EXPECT_THROW(tx.bind("hull", two), AlreadyExists);
    EXPECT_THROW(tx.bind("keel", ObjectId{}), NotFound);
    EXPECT_THROW(tx.unbind("keel"), NotFound);
    tx.rebind("hull", two);
  });
  EXPECT_EQ(seen(), two);
  db.update([](Transaction& tx) { tx.unbind("hull"); });
  EXPECT_EQ(seen(), std::nullopt);
}

TEST_F(Names, AreAnyBytesUpToTheLimit) {
  const std::vector<std::string> names{"", std::string(1, '\0'), "a", std::string(max_key, 'z'),
                                       "\xff"};
  Transaction tx = db.begin();
  for (const std::string& name : names) tx.bind(name, one);
  EXPECT_THROW(tx.bind(std::string(max_key + 1, 'z'), one), LimitExceeded);
  EXPECT_THROW(tx.create_file(std::string(max_key + 1, 'z')), LimitExceeded);
  EXPECT_EQ(keys(tx.names()), names);
  tx.commit();
}

TEST_F(Names, AreEscapedInErrors) {
  Transaction tx = db.begin();
  EXPECT_THAT(thrown<NotFound>([&] { tx.unbind("a\n\x1b[2J\xff"); }).what(),
              HasSubstr(R"("a\n\x1b[2J\xff")"));
}

TEST_F(Files, AreFoundByNameAndListed) {
  const FileId decks = db.update([](Transaction& tx) {
    EXPECT_THROW(tx.create_file("parts"), AlreadyExists);
    return tx.create_file("decks");
  });
  View view = other.begin_view();
  EXPECT_EQ(view.file("decks"), decks);
  EXPECT_EQ(view.file("masts"), std::nullopt);
  EXPECT_EQ(view.lookup("decks"), std::nullopt);
  EXPECT_THAT(keys(view.files()), ElementsAre("decks", "parts"));
  EXPECT_EQ(view.scan(decks).next(), nullptr);
}

TEST_F(Files, DoNotExistIfTheirTransactionAborted) {
  const FileId aborted = db.begin().create_file("decks");
  EXPECT_THROW(db.update([&](Transaction& tx) { tx.create(aborted, {}); }), NotFound);
  EXPECT_NE(db.update([](Transaction& tx) { return tx.create_file("decks"); }), aborted);
}

TEST_F(Files, AreDroppedWithAllTheirObjects) {
  const ObjectId small = create("small");
  const ObjectId large = create(std::string(200'000, 'x'));
  View before = other.begin_view();
  before.read(small);
  db.update([&](Transaction& tx) {
    const ObjectId own = tx.create(file, {});
    tx.drop_file("parts");
    EXPECT_FALSE(tx.find(own));
    EXPECT_THROW(tx.create(file, {}), NotFound);
    EXPECT_THROW(tx.create_near(small, {}), NotFound);
    EXPECT_THROW(tx.drop_file("parts"), NotFound);
  });
  EXPECT_EQ(before.read(large).size(), 200'000);
  View after = other.begin_view();
  EXPECT_FALSE(after.find(small) || after.find(large) || after.file("parts"));
  EXPECT_THROW(std::ignore = after.scan(file), NotFound);
}

TEST_F(Files, TakeNoObjectsOnceDropped) {
  Transaction late = other.begin();
  late.create(file, {});
  db.update([](Transaction& tx) { tx.drop_file("parts"); });
  EXPECT_THROW(late.commit(), Conflict);
}

TEST_F(Indexes, AreScannedByRangeAndPrefix) {
  const IndexId index = db.update([](Transaction& tx) {
    const IndexId made = tx.create_index("tags");
    for (const char* key : {"b", "a\xff", "ab", "a", "\xff\xff", "a\xff!"}) tx.bind(made, key, one);
    EXPECT_THROW(tx.bind(made, "a", two), AlreadyExists);
    EXPECT_THROW(tx.unbind(made, "c"), NotFound);
    EXPECT_THROW(tx.create_index("tags"), AlreadyExists);
    tx.rebind(made, "b", two);
    return made;
  });
  View view = other.begin_view();
  EXPECT_EQ(view.index("tags"), index);
  EXPECT_EQ(view.lookup(index, "b"), two);
  EXPECT_EQ(view.lookup("b"), std::nullopt);
  EXPECT_THAT(keys(view.indexes()), ElementsAre("tags"));
  EXPECT_THAT(keys(view.scan(index, {"ab", "b"})), ElementsAre("ab", "a\xff", "a\xff!"));
  EXPECT_THAT(keys(view.scan(index, KeyRange::prefix("a\xff"))), ElementsAre("a\xff", "a\xff!"));
  EXPECT_THAT(keys(view.scan(index, KeyRange::prefix("\xff"))), ElementsAre("\xff\xff"));
  EXPECT_THAT(keys(view.scan(index, {"b", "a"})), IsEmpty());
  EXPECT_THAT(keys(view.scan(index, {"", ""})), IsEmpty());
  EXPECT_EQ(keys(view.scan(index, KeyRange::prefix(""))).size(), 6);
}

TEST_F(Indexes, ThatAreDroppedOrUnknownAreNotFound) {
  const ObjectId part = create("part");
  const IndexId dropped = db.update([&](Transaction& tx) {
    const IndexId made = tx.create_index("tags");
    for (int i = 0; i < 3000; ++i) tx.bind(made, std::string(200, 'k') + std::to_string(i), part);
    return made;
  });
  const std::string key = std::string(200, 'k') + "7";
  EXPECT_EQ(other.view([&](View& view) { return view.lookup(dropped, key); }), part);
  db.update([](Transaction& tx) { tx.drop_index("tags"); });

  Transaction tx = other.begin();
  const IndexId users_page{static_cast<std::uint32_t>(static_cast<std::uint64_t>(part) >> 32)};
  for (const IndexId index : {dropped, IndexId{}, IndexId{2}, users_page, IndexId{~0U}}) {
    EXPECT_THROW(tx.lookup(index, key), NotFound);
    EXPECT_THROW(tx.bind(index, key, part), NotFound);
    EXPECT_THROW(std::ignore = tx.scan(index), NotFound);
  }
  EXPECT_THROW(tx.drop_index("tags"), NotFound);
  EXPECT_EQ(text(tx, part), "part");
}

}  // namespace
}  // namespace strake::test
