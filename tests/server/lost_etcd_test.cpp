#include <gmock/gmock.h>

#include "runtime/cluster/overview.hpp"

namespace strake::test {
namespace {

// As both members see it in FirstCopy.NeedsVouchesIfEtcdDiesWhileTheJoinerIsBeingAdded.
TEST(LostEtcd, WhileTheFirstStandbyIsAddedTheStatusSaysToVouch) {
  const cluster::Address first{"a"};
  const cluster::Status status{
      .primary = first,
      .members = {{.address = first, .role = cluster::Role::primary, .in_sync = true},
                  {.address = {"b"}, .role = cluster::Role::standby, .votes = true}}};
  EXPECT_THAT(server::problems_in(status),
              testing::Contains(testing::HasSubstr("run `strake cluster vouch DIR`")));
}

}  // namespace
}  // namespace strake::test
