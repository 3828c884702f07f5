// Replies that may read much, and so must give way to edits as scans do.
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class BulkReplies : public Stage {};

TEST_F(BulkReplies, WaitTheirTurnAtTheDisk) {
  const auto turns = std::make_shared<int>();
  server.options.turn_at_disk = [turns](const auto& read, std::span<const PageId> /*pages*/) {
    ++*turns;
    read();
  };
  restart_server();
  RawClient client(world, "raw");
  const auto turns_for = [&](protocol::Request request, protocol::Disclosure disclosure = {}) {
    *turns = 0;
    EXPECT_EQ(cause_of(client.ask(std::move(request), std::move(disclosure))), std::nullopt);
    return *turns;
  };
  EXPECT_EQ(turns_for(protocol::ListCommits{.entries = 1}), 1);
  EXPECT_EQ(turns_for(protocol::ListChanges{.object = p, .entries = 1}), 1);
  EXPECT_EQ(turns_for(protocol::AskSizes{}), 1);
  const protocol::Compare compare{.from = 1, .to = 2, .what = protocol::Compare::Objects{}};
  EXPECT_EQ(turns_for(protocol::RevisionRequest(compare), {.anchored = {1, 2}}), 1);
  EXPECT_EQ(turns_for(protocol::ListCommits{}), 0) << "the trail's ends are in memory";
}

}  // namespace
}  // namespace strake::sim
