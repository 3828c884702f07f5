// A transaction with more new pages than one frame can name the owners of. To be quick, it leaves
// them empty. A program gets there by growing that many objects out of their pages.
#include "engine/writing/work.hpp"
#include "rules/stage.hpp"
#include "store/state/page_owners.hpp"

namespace strake::sim {
namespace {

class OutgrownPages : public Stage {
 protected:
  OutgrownPages() : Stage(escalating_early()) {}

  void outgrow(std::size_t count) {
    work.put(q, Kind::plain, bytes_of("1"));
    while (pages.size() < count) pages.push_back(work.fresh_page(owner));
  }
  [[nodiscard]] std::size_t owned() {
    return std::ranges::count_if(
        pages, [&](PageId page) { return server.store().owners().owner_of(page) == owner; });
  }
  [[nodiscard]] CommitNumber newest() { return server.store().newest().commit(); }

  const Owner owner{Owner::Kind::chunk, q};
  Workstation& station = world.add_workstation("grower");
  client::Client client{std::make_unique<Link>(scheduler, station),
                        {.account = "engineer", .cache_bytes = limits::mib, .timeout = 60s}};
  client::Work work{client, {}};
  std::vector<PageId> pages;

 private:
  static ServerOptions escalating_early() {
    ServerOptions options{.store = {}};
    options.core.locks_before_files = 8;
    options.core.locks_before_database = 8;
    return options;
  }
};

TEST_F(OutgrownPages, TakeOneCommitIfOneFrameHoldsTheirOwners) {
  outgrow(limits::owner_orders);
  const CommitNumber before = newest();
  EXPECT_EQ(work.commit(), before + 1);
  EXPECT_EQ(owned(), pages.size());
}

TEST_F(OutgrownPages, AllGetTheirOwners) {
  outgrow((2 * limits::owner_orders) + 1);
  const CommitNumber before = newest();
  EXPECT_EQ(work.commit(), before + 3);
  restart_server();
  EXPECT_EQ(owned(), pages.size());
  EXPECT_EQ(truth(q), "1");
}

TEST_F(OutgrownPages, AreNotInDoubtIfOnlyTheirOwnersAre) {
  outgrow(limits::owner_orders + 1);
  stall_disk();
  EXPECT_THROW(work.commit(), Unavailable);
  resume_disk();
  EXPECT_EQ(a.db.outcome(work.id()).outcome, Outcome::aborted);
  EXPECT_EQ(truth(q), "0");
}

TEST_F(OutgrownPages, AreLimitedOnceTheDatabaseIsLocked) {
  const auto ids = b.db.update([this](Transaction& txn) {
    std::vector<ObjectId> made(100);
    for (ObjectId& id : made) id = txn.create(file, bytes_of(std::string(1800, 'x')));
    return made;
  });
  for (const ObjectId id : ids) std::ignore = work.find(id);
  outgrow(limits::owner_orders + 1);
  EXPECT_THROW(work.commit(), LimitExceeded);
  EXPECT_EQ(truth(q), "0");
}

}  // namespace
}  // namespace strake::sim
