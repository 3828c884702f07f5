// What last_waits() says of other clients. That depends on their leases, and so on time.
#include <gmock/gmock.h>

#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using LastWaits = Stage;

TEST_F(LastWaits, NameTheClientWhoseCacheHeldACommitUp) {
  a.retain({p});
  b.write({p}, "1");
  EXPECT_GT(last_waits().callbacks, 0ns);
  EXPECT_EQ(last_waits().waited_for, "engineer (\"a\")");

  std::ignore = b.read(q);
  EXPECT_EQ(last_waits().waited_for, "");
}

TEST_F(LastWaits, NameNobodyWhoseLeaseHadEnded) {
  a.retain({p});
  pass(3 * lease);
  b.write({p}, "1");
  EXPECT_EQ(last_waits().callbacks, 0ns);
  EXPECT_EQ(last_waits().waited_for, "");
}

}  // namespace
}  // namespace strake::sim
