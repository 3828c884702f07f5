#include "support/database_test.hpp"

namespace strake::test {
namespace {

using UploadLimit = DatabaseTest;

TEST_F(UploadLimit, E42UploadsDoNotCountTowardsWhatATransactionWrites) {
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

}  // namespace
}  // namespace strake::test
