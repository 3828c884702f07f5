#include "operations/fixture.hpp"

namespace strake::test {
namespace {

using UploadAcrossRestore = Operations;

TEST_F(UploadAcrossRestore, W14IsRefusedWithNothingWritten) {
  const std::string piece = noise(3 << 20);
  Upload published = db.upload();
  Upload continued = db.upload();
  for (Upload* upload : {&published, &continued}) upload->append(bytes_of(piece));
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  for (Upload* upload : {&published, &continued}) upload->append(bytes_of(piece));
  replace_database({"restore", backup});

  EXPECT_THROW(db.update([&](Transaction& tx) { tx.write(parts[0], published); }),
               HistoryDiscarded);
  EXPECT_THROW(continued.append(bytes_of(piece)), HistoryDiscarded);
  EXPECT_EQ(text(db, parts[0]), "part 0");
}

}  // namespace
}  // namespace strake::test
