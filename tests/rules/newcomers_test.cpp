// Which of the pages that it fetches a client has tracked. This steers costs, never answers.
#include "engine/cache/newcomers.hpp"

#include "base/probe.hpp"
#include "rules/traffic_stage.hpp"

namespace strake::sim {
namespace {

class NewcomerAccounts : public testing::Test {
 protected:
  // One transaction fetches the page. Says whether it was tracked, and then it proves `useful` or
  // else takes a notice and goes.
  bool visit(PageId page, CommitNumber version, bool useful = false) {
    const bool welcome = newcomers.is_welcome(page);
    client::Usage usage;
    newcomers.on_sighting(page, version, welcome ? &usage : nullptr);
    newcomers.begin_round();
    if (welcome && useful) {
      newcomers.on_use(usage);
    } else if (welcome) {
      newcomers.on_notice(usage);
      newcomers.on_departure(page, version, usage);
    }
    return welcome;
  }

  // Says how many of them were tracked.
  int visit_new_pages(int count, bool useful = false) {
    int tracked = 0;
    while (count-- > 0) tracked += visit(++last_page, 1, useful) ? 1 : 0;
    return tracked;
  }

  client::Newcomers newcomers{limits::mib};
  PageId last_page = 1000;
};

TEST_F(NewcomerAccounts, WelcomeEveryPageWhileHalfAreUsedAgain) {
  for (int i = 0; i < 2000; ++i) ASSERT_EQ(visit_new_pages(1, i % 2 == 0), 1);
}

TEST_F(NewcomerAccounts, TrackOnlySamplesWhileNoneIsUsedAgain) {
  visit_new_pages(300);
  EXPECT_THAT(visit_new_pages(1000), testing::AllOf(testing::Gt(0), testing::Lt(30)));
}

TEST_F(NewcomerAccounts, WelcomeEveryPageAgainOnceTheSamplesAreUsed) {
  visit_new_pages(300);
  visit_new_pages(1100, true);
  EXPECT_EQ(visit_new_pages(100, true), 100);
}

TEST_F(NewcomerAccounts, WelcomeAPageThatComesBackInALaterTransaction) {
  visit_new_pages(300);
  newcomers.on_sighting(7, 1, nullptr);
  EXPECT_FALSE(newcomers.is_welcome(7));
  newcomers.begin_round();
  EXPECT_TRUE(newcomers.is_welcome(7));
}

TEST_F(NewcomerAccounts, TellPagesThatComeBackUnchangedFromThoseThatDoNot) {
  const auto visit_all = [&](CommitNumber version) {
    int tracked = 0;
    for (PageId page = 1; page <= 500; ++page) tracked += visit(page, version) ? 1 : 0;
    return tracked;
  };
  for (CommitNumber version = 1; version < 5; ++version) visit_all(version);
  EXPECT_LT(visit_all(5), 20);
  std::ignore = visit_all(5);
  EXPECT_TRUE(newcomers.is_welcome(1));
}

// A reader whose every copy has been overwritten before it could be used again.
class PassingPages : public TrafficStage {
 protected:
  PassingPages() {
    for (const ObjectId id : overwritten) {
      pass(moment);
      std::ignore = cold.read(id);
      a.write({id}, "overwritten");
    }
    cold.exchange();
    cold.exchange();  // This one has its last evictions.
  }

  // Each link is on a page of its own.
  std::vector<ObjectId> chain(std::size_t links) {
    const std::vector<ObjectId> ids = fill(new_file(), links, limits::page / 2);
    a.db.update([&](Transaction& txn) {
      for (std::size_t i = 0; i < links; ++i) {
        const ObjectId next = i + 1 < links ? ids[i + 1] : ObjectId{};
        txn.write(ids[i], std::as_bytes(std::span(&next, 1)));
      }
    });
    return ids;
  }

  static std::size_t walk(View& view, ObjectId id) {
    std::size_t links = 0;
    for (; id != ObjectId{}; ++links) id = load<ObjectId>(view.read(id).data());
    return links;
  }

  const std::vector<ObjectId> overwritten = fill(new_file(), 400, limits::page / 2);
};

TEST_F(PassingPages, CostTheirReaderNoCallbackAndAreReadAfresh) {
  const std::uint64_t callbacks = cold.db.counters().callbacks;
  const std::uint64_t tracked = counter("tracked_runs");
  EXPECT_EQ(cold.read(r), "0");
  EXPECT_EQ(counter("tracked_runs"), tracked);
  a.write({r}, "1");
  EXPECT_EQ(cold.db.counters().callbacks, callbacks);
  EXPECT_EQ(cold.read(r), "1");
}

TEST_F(PassingPages, AreCachedOnceTheyComeBack) {
  const ObjectId id = fill(new_file(), 1, limits::page / 2).front();
  const auto is_sent = [&] {
    return cost_of(cold.db, [&] { std::ignore = cold.read(id); }).bytes > limits::page / 2;
  };
  EXPECT_TRUE(is_sent());
  EXPECT_TRUE(is_sent());
  EXPECT_FALSE(is_sent());
}

TEST_F(PassingPages, ComeWithNoSearchForWhatHasChanged) {
  const auto searches = [] { return probes().at("copy refreshed by its changes").load(); };
  const std::uint64_t before = searches();
  EXPECT_EQ(cold.read(overwritten[100]), "overwritten");
  EXPECT_EQ(searches(), before);
}

TEST_F(PassingPages, AreStillFollowedForAView) {
  const auto ids = chain(30);
  const std::uint64_t tracked = counter("tracked_runs");
  EXPECT_EQ(
      cost_of_view(cold.db, [&](View& view) { EXPECT_EQ(walk(view, ids[0]), 30U); }).round_trips,
      1U);
  EXPECT_EQ(counter("tracked_runs"), tracked);
}

TEST_F(PassingPages, AreTrackedForAnUpdateOnlyUntilItsCommit) {
  const auto ids = chain(30);
  const std::uint64_t tracked = counter("tracked_runs");
  const Cost cost = cost_of(cold.db, [&] {
    cold.db.update([&](Transaction& txn) {
      EXPECT_EQ(walk(txn, ids[0]), 30U);
      EXPECT_GT(counter("tracked_runs"), tracked);
      txn.write(ids[9], std::array<std::byte, sizeof(ObjectId)>{});
    });
  });
  EXPECT_EQ(cost.round_trips, 2U);
  EXPECT_EQ(counter("tracked_runs"), tracked);
  EXPECT_EQ(cold.db.view([&](View& view) { return walk(view, ids[0]); }), 10U);
}

TEST_F(PassingPages, StillFailAnUpdateThatReadThemTooEarly) {
  const auto ids = chain(30);
  Transaction txn = cold.db.begin();
  EXPECT_EQ(walk(txn, ids[0]), 30U);
  set(txn, q, "thirty");
  cold.isolate();
  a.db.update(
      [&](Transaction& cut) { cut.write(ids[9], std::array<std::byte, sizeof(ObjectId)>{}); });
  cold.rejoin();
  EXPECT_THROW(txn.commit(), Conflict);
}

}  // namespace
}  // namespace strake::sim
