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

TEST_F(ClaimAcrossRestore, KE9ComparesTheContentsOfLargeObjectsThatItHasRead) {
  const std::array meshes{parts[0], parts[1]};
  for (const ObjectId mesh : meshes) set(db, mesh, noise(5000));
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  set(db, meshes[1], noise(5000));
  const Claim claim = db.claim(meshes);
  for (const ObjectId mesh : meshes) std::ignore = text(db, mesh);
  replace_database({"restore", backup});

  Database colleague = connect();
  set(colleague, meshes[1], noise(5000));  // Its stub is now what it was.
  EXPECT_NO_THROW(set(db, meshes[0], noise(5000)));
  EXPECT_THROW(set(db, meshes[1], noise(5000)), ClaimLost);
}

}  // namespace
}  // namespace strake::test
