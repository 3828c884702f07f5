#include "c/fixture.hpp"
#include "server/commands.hpp"

namespace strake::test {
namespace {

using CRights = CTest;

TEST_F(CRights, DeniedNamesTheFile) {
  EXPECT_OK(strake_close(c_db));
  EXPECT_OK(strake_connect(server.add_user("sub", "limited").c_str(), nullptr, &c_db));
  const auto look = [&](strake_txn* txn) {
    strake_bytes bytes{};
    return strake_read(txn, bolt, &bytes);
  };
  const auto erase = [&](strake_txn* txn) { return strake_erase(txn, bolt); };
  EXPECT_FAILS(view(look), STRAKE_DENIED, "may not read the file \"parts\"");
  ASSERT_THAT(run_at(server.url(), {"grant", "sub", "read", "parts"}), succeeds());
  EXPECT_OK(view(look));
  EXPECT_FAILS(update(erase), STRAKE_DENIED, "may not change the file \"parts\"");
  ASSERT_THAT(run_at(server.url(), {"grant", "sub", "write", "parts"}), succeeds());
  EXPECT_OK(update(erase));
}

}  // namespace
}  // namespace strake::test
