// Replies that may read much, and so must give way to edits as scans do.
#include <numeric>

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

TEST_F(BulkReplies, OneOfSizesReadsABoundedNumberOfPages) {
  std::vector<ObjectId> parts;
  a.db.update([&](Transaction& txn) {
    parts.clear();
    while (parts.size() < 12'000)
      parts.push_back(txn.create(file, bytes_of(std::string(2000, '.'))));
  });
  pass(1min);
  const auto sizes = [&] {
    RawClient client(world, "raw");
    std::vector<std::uint64_t> pages;
    for (std::optional<ExtentIndex> next = 0; next;) {
      const auto some = std::get<protocol::Sizes>(client.ask(protocol::AskSizes{*next}));
      pages.push_back(0);
      for (const protocol::Size& size : some.all) pages.back() += size.pages;
      next = some.next;
    }
    return pages;
  };
  const std::vector<std::uint64_t> folded = sizes();
  ASSERT_EQ(folded.size(), 1U);
  stall_disk([](const SimDisk::Operation& it) {
    return it.kind != SimDisk::Operation::Kind::read && it.name == "pages/images";
  });
  a.db.update([&](Transaction& txn) {
    for (const ObjectId id : parts) txn.patch(id, 0, bytes_of("x"));
  });
  const std::vector<std::uint64_t> unfolded = sizes();
  resume_disk();
  EXPECT_THAT(unfolded, testing::Each(testing::Lt(1500)));
  EXPECT_EQ(std::reduce(unfolded.begin(), unfolded.end()), folded.front());
}

}  // namespace
}  // namespace strake::sim
