#include "engine/writing/page_scan.hpp"
#include "link/dial.hpp"
#include "support/database_test.hpp"

namespace strake::test {
namespace {

constexpr std::size_t mib = 1 << 20;

class Large : public DatabaseTest {
 public:
  // What is stored, seen or not.
  [[nodiscard]] std::size_t chunks() const {
    net::Dialed dialed = net::dial(server.url());
    client::Client client(std::move(dialed.link),
                          {dialed.account, dialed.secret, "", mib, std::chrono::seconds(30)});
    client::Work view(client);
    client::PageScan pages(view, chunk_file);
    std::size_t count = 0;
    while (const auto step = pages.next()) count += step->page.count();
    return count;
  }

  static Upload uploaded(Database& client, std::string_view value) {
    Upload upload = client.upload();
    for (std::size_t at = 0; at < value.size(); at += 300'001) {
      upload.append(bytes_of(value.substr(at, 300'001)));
    }
    return upload;
  }

  Dice dice{1};
};

TEST_F(Large, ObjectsHold64Megabytes) {
  const std::string value = dice.text(64 * mib);
  EXPECT_TRUE(text(other, create(value)) == value);
}

TEST_F(Large, WritesPastTheLimitsAreRefused) {
  const std::string huge(max_bytes + 1, 'x');
  const ObjectId id = create("small");
  db.update([&](Transaction& tx) {
    EXPECT_THROW(tx.write(id, bytes_of(huge)), LimitExceeded);
    EXPECT_THROW(tx.create(file, bytes_of(huge)), LimitExceeded);
    EXPECT_THROW(tx.patch(id, 6, bytes_of("gap")), Misuse);
    tx.patch(id, 5, bytes_of("er"));
  });
  Transaction tx = db.begin();
  const ObjectId first = tx.create(file, bytes_of(huge).first(70 * mib));
  EXPECT_THROW(tx.write(id, bytes_of(huge).first(70 * mib)), LimitExceeded);
  tx.erase(first);
  tx.commit();
  EXPECT_EQ(chunks(), 0);
  EXPECT_EQ(text(other, id), "smaller");
}

TEST_F(Large, RangesAreReadAndPatchedLikeAString) {
  std::string model = dice.text((4 * mib) - 200'000);
  const ObjectId id = create(model);
  for (int round = 0; round < 30; ++round) {
    const std::string piece = dice.text(dice.below(150'000));
    const std::size_t at = model.size() - dice.below(round % 2 == 0 ? 100 : model.size());
    db.update([&](Transaction& tx) { tx.patch(id, at, bytes_of(piece)); });
    model.replace(at, piece.size(), piece);

    View view = other.begin_view();
    const std::size_t from = at - std::min(at, dice.below(70'000));
    std::string range(dice.below(300'000), '\0');
    const std::string expected = model.substr(from, range.size());
    range.resize(view.read_range(id, from, std::as_writable_bytes(std::span(range))));
    ASSERT_TRUE(range == expected);
    EXPECT_EQ(view.read_range(id, ~0ULL, std::as_writable_bytes(std::span(range))), 0);
  }
  EXPECT_GT(model.size(), 4 * mib);
  EXPECT_TRUE(text(other, id) == model);
}

TEST_F(Large, ARangeFetchesLittleElse) {
  const ObjectId id = create(dice.text(8 * mib));
  std::array<std::byte, 100> into{};
  EXPECT_TRUE(other.begin_view().contains(id));
  other.begin_view().read_range(id, 5 * mib, into);
  EXPECT_LT(other.counters().bytes_received, 200'000);
}

TEST_F(Large, ObjectsLeaveNoChunksBehind) {
  const ObjectId id = create("");
  for (const auto& [size, expected] : std::vector<std::pair<std::size_t, int>>{
           {6 * mib, 97}, {5 * mib, 81}, {mib, 16}, {5 * mib, 81}, {100, 0}, {3000, 1}}) {
    const std::string value = dice.text(size);
    set(db, id, value);
    EXPECT_TRUE(text(other, id) == value);
    EXPECT_EQ(chunks(), expected);
  }
  create(dice.text(5 * mib));
  db.update([&](Transaction& tx) { tx.erase(id); });
  db.update([&](Transaction& tx) { tx.drop_file("parts"); });
  EXPECT_EQ(chunks(), 0);
}

TEST_F(Large, UploadsOfAnySizeAppearAtOnce) {
  const ObjectId id = create("old");
  for (const std::size_t size : {std::size_t{10}, 2 * mib, (2 * mib) + 1, 9 * mib, 6 * mib}) {
    const std::string before = text(other, id);
    const std::string value = dice.text(size);
    Upload upload = uploaded(db, value);
    EXPECT_EQ(upload.size(), size);
    {
      Transaction aborted = db.begin();
      aborted.write(id, upload);
    }
    EXPECT_TRUE(text(other, id) == before);
    db.update([&](Transaction& tx) { tx.write(id, upload); });
    EXPECT_TRUE(text(other, id) == value);
    EXPECT_THROW(upload.append({}), Misuse);
  }
  EXPECT_EQ(chunks(), 97);
}

TEST_F(Large, AnUploadMayEndBeforeItsTransactionButServesOnlyOne) {
  const std::string value = dice.text(3 * mib);
  const ObjectId id =
      db.update([&](Transaction& tx) { return tx.create(file, uploaded(db, value)); });
  EXPECT_TRUE(text(other, id) == value);

  const Upload upload = uploaded(db, value);
  const auto publish = [&](Transaction& tx) { tx.create(file, upload); };
  EXPECT_THROW(other.update(publish), Misuse);
  db.update(publish);
  EXPECT_THROW(db.update(publish), NotFound);
}

TEST_F(Large, AnAbandonedUploadIsDiscarded) {
  uploaded(db, dice.text(7 * mib));
  EXPECT_EQ(chunks(), 0);
}

TEST_F(Large, UploadsAreSweptOnlyOnceTheirSessionHasEnded) {
  const std::string value = dice.text(3 * mib);
  const Upload live = uploaded(db, value);
  const Upload orphan = uploaded(db, value);
  uploaded(other, value);
  const ObjectId id = db.update([&](Transaction& tx) { return tx.create(file, live); });

  server.restart();
  uploaded(other, value);
  EXPECT_EQ(chunks(), 48);
  EXPECT_THROW(db.update([&](Transaction& tx) { tx.write(id, orphan); }), NotFound);
  EXPECT_TRUE(text(other, id) == value);
}

TEST_F(Large, AnUploadCarriesOnAfterARestart) {
  const std::string value = dice.text(3 * mib);
  Upload upload = uploaded(db, value);
  server.restart();
  upload.append(bytes_of(value));
  uploaded(other, value);
  const ObjectId id = db.update([&](Transaction& tx) { return tx.create(file, upload); });
  EXPECT_TRUE(text(other, id) == value + value);
}

}  // namespace
}  // namespace strake::test
