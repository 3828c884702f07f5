#include <gmock/gmock.h>

#include "cluster/machines.hpp"

namespace strake::test {
namespace {

TEST(ClusterRevisions, OutlastAFailoverAndReachAMemberThatRejoinsByCopy) {
  Machines cluster;
  const auto ask = [&](Command command) {
    command.insert(command.end(), {"--url", cluster.url(), "--timeout", "60"});
    return ask_strake(command);
  };
  put_text(cluster.url(), "frame", "12 mm");
  ask({"revision", "create", "A"});
  put_text(cluster.url(), "frame", "14 mm");

  Machine& lost = cluster.primary();
  lost.kill();
  ask({"revision", "create", "B"});
  put_text(cluster.url(), "frame", "16 mm");
  EXPECT_EQ(ask({"get", "frame", "--revision", "A"}), "12 mm");

  lost.lose_store();
  lost.start();
  cluster.await_health();
  EXPECT_TRUE(lost.has_logged("taking a copy"));
  cluster.switch_to(lost);
  EXPECT_EQ(ask({"get", "frame", "--revision", "A"}), "12 mm");
  EXPECT_EQ(ask({"get", "frame", "--revision", "B"}), "14 mm");
  EXPECT_THAT(ask({"revision", "changes", "A", "B"}), testing::StartsWith("changed "));
}

}  // namespace
}  // namespace strake::test
