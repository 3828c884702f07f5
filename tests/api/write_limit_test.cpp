#include "support/database_test.hpp"

namespace strake::test {
namespace {

class WriteLimit : public DatabaseTest {
#ifdef __SANITIZE_THREAD__
 protected:
  // It makes a commit at the limit take about as long as the default timeout.
  WriteLimit() { db = connect({.timeout = hang_time}); }
#endif
};

TEST_F(WriteLimit, E42UploadsDoNotCountTowardsWhatATransactionWrites) {
  const std::string batch(2 << 20, 'u');
  std::vector<Upload> uploads;
  for (std::size_t i = 0; i < 8; ++i) {
    uploads.push_back(db.upload());
    for (std::size_t pieces = 0; pieces <= i % 2; ++pieces) uploads[i].append(bytes_of(batch));
  }
  const std::string half((127 << 20) / 2, 'w');
  const std::vector<ObjectId> ids = db.update([&](Transaction& tx) {
    std::vector<ObjectId> made;
    made.reserve(uploads.size());
    tx.create(file, bytes_of(half));
    for (const Upload& upload : uploads) made.push_back(tx.create(file, upload));
    tx.create(file, bytes_of(half));
    EXPECT_THROW(tx.create(file, bytes_of(batch)), LimitExceeded);
    return made;
  });
  for (std::size_t i = 0; i < ids.size(); ++i) {
    EXPECT_TRUE(text(other, ids[i]) == (i % 2 == 0 ? batch : batch + batch));
  }
}

TEST_F(WriteLimit, R3NorDoSmallOnes) {
  const std::string half((127 << 20) / 2, 'w');
  const std::string small(2048, 'u');
  Transaction tx = db.begin();
  tx.create(file, bytes_of(half));
  for (int i = 0; i < 2000; ++i) {
    Upload upload = db.upload();
    upload.append(bytes_of(small));
    tx.create(file, upload);
  }
  EXPECT_NO_THROW(tx.create(file, bytes_of(half)));
  EXPECT_THROW(tx.create(file, bytes_of(std::string(1 << 20, 'w'))), LimitExceeded);
}

TEST_F(WriteLimit, KeysThatWereBoundWithinItAreCommitted) {
  for (const int count : {1, 600, 601}) {
    const auto key = [](int number) { return std::to_string(number) + std::string(1000, 'k'); };
    const ObjectId id = create("part");
    const IndexId index =
        db.update([&](Transaction& tx) { return tx.create_index(std::to_string(count)); });
    Transaction tx = db.begin();
    for (int i = 0; i < count; ++i) tx.bind(index, key(i), id);
    // With the leaf locked whole, the commit must split it by itself.
    if (count == 601) std::ignore = tx.scan(index, KeyRange{.from = "z"});
    for (std::size_t size = 64 << 20; size > 0;) {
      try {
        tx.create(file, bytes_of(std::string(size, 'w')));
      } catch (const LimitExceeded&) {
        size /= 2;
      }
    }
    ASSERT_NO_THROW(tx.commit());
    EXPECT_EQ(other.view([&](View& view) { return view.lookup(index, key(0)); }), id);
  }
}

TEST_F(WriteLimit, R3OneClaimMayTakeAllThatAConnectionMay) {
  std::vector<ObjectId> ids(200'001);
  db.update([&](Transaction& tx) {
    for (ObjectId& id : ids) id = tx.create(file, {});
  });
  EXPECT_THROW(std::ignore = db.claim(ids), LimitExceeded);
  ids.pop_back();
  EXPECT_NO_THROW(std::ignore = db.claim(ids));
}

TEST_F(WriteLimit, G5AnAppendCountsForWhatItAdds) {
  const std::string start(60'000, 'x');
  const std::array ids{create(start), create(start)};
  const std::string half(((128 << 20) - 100'000) / 2, 'w');
  db.update([&](Transaction& tx) {
    const std::array fillers{tx.create(file, bytes_of(half)), tx.create(file, bytes_of(half))};
    for (const ObjectId id : ids) tx.patch(id, start.size(), bytes_of("more"));
    for (const ObjectId id : fillers) tx.erase(id);
  });
  EXPECT_TRUE(text(other, ids[1]) == start + "more");
}

}  // namespace
}  // namespace strake::test
