#include "support/database_test.hpp"

namespace strake::test {
namespace {

using testing::HasSubstr;
using Claims = DatabaseTest;

TEST_F(Claims, KeepOtherWritersOutButNotReaders) {
  for (const std::string& value : {std::string("small"), std::string(100'000, 'x')}) {
    const ObjectId id = create(value);
    const ObjectId neighbour = create("free");
    Claim claim = db.claim(id, "Ana's frame 12");
    EXPECT_TRUE(claim.held());

    int runs = 0;
    const auto error = thrown<Claimed>([&] {
      other.update([&](Transaction& tx) {
        ++runs;
        tx.patch(id, 0, bytes_of("y"));
      });
    });
    EXPECT_EQ(runs, 1);
    EXPECT_EQ(error.object(), id);
    EXPECT_THAT(error.holder(), HasSubstr("Ana's frame 12"));
    EXPECT_TRUE(text(other, id) == value);
    set(other, neighbour, "theirs");
    set(db, id, "mine");

    claim.release();
    EXPECT_FALSE(claim.held());
    set(other, id, "theirs");
  }
}

TEST_F(Claims, TakeAllOrNothing) {
  const std::array ids{create("a"), create("b")};
  const Claim first = db.claim(ids[1]);
  EXPECT_THROW(std::ignore = other.claim(ids), Claimed);
  EXPECT_THROW(std::ignore = other.claim(std::array{ids[0], ObjectId{}}), NotFound);
  EXPECT_TRUE(db.claim(ids[0]).held());
}

TEST_F(Claims, EndWhenAssignedOver) {
  const std::array ids{create("a"), create("b")};
  Claim claim = db.claim(ids[0]);
  claim = db.claim(ids[1]);
  set(other, ids[0], "free");
  EXPECT_THROW(set(other, ids[1], "taken"), Claimed);
}

TEST_F(Claims, AreTakenAgainAfterARestart) {
  const ObjectId id = create("a");
  const Claim claim = db.claim(id);
  server.restart();
  set(db, id, "saved");
  EXPECT_TRUE(claim.held());
  EXPECT_THROW(set(other, id, "b"), Claimed);
}

}  // namespace
}  // namespace strake::test
