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

using ClaimAcrossRestore = Operations;

TEST_F(ClaimAcrossRestore, F1SeesAnEditThatLeavesALargeObjectsStubAsItWas) {
  set(db, parts[0], noise(5000));
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  const Claim claim = db.claim(parts[0]);
  set(db, parts[0], noise(5000));
  replace_database({"restore", backup});

  Database colleague = connect();
  const std::string theirs = noise(5000);
  set(colleague, parts[0], theirs);
  EXPECT_THROW(set(db, parts[0], noise(5000)), ClaimLost);
  EXPECT_TRUE(text(colleague, parts[0]) == theirs);
}

}  // namespace
}  // namespace strake::test
