#include "operations/fixture.hpp"

namespace strake::test {
namespace {

using SessionNumbers = Operations;

TEST_F(SessionNumbers, OneFromBeforeARestoreEndsNobodyAfterIt) {
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  std::vector<std::uint64_t> earlier;
  for (int run = 0; run < 2; ++run) {
    server.restart();
    earlier.push_back(db.update([](Transaction& tx) { return tx.id().session; }));
  }
  replace_database({"restore", backup});
  const Claim claim = db.claim(parts[0]);
  for (const std::uint64_t session : earlier) {
    EXPECT_THAT(ask({"end", std::to_string(session)}).err, testing::HasSubstr("it is not open"));
  }
  EXPECT_TRUE(claim.held());
  EXPECT_LT(db.new_transaction_id().session, std::uint64_t{1} << 53) << "JSON must keep it exact";
}

}  // namespace
}  // namespace strake::test
