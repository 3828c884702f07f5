// What a client keeps tracked or retained, and what it guesses. These steer costs, never answers.
#include "engine/cache/cache_policy.hpp"
#include "rules/traffic_stage.hpp"

namespace strake::sim {
namespace {

using protocol::Keep;
using protocol::Standing;

// One whole page, tracked but not retained.
class CacheUpkeep : public testing::Test {
 protected:
  static constexpr PageId page = 70;

  void use(unsigned times) {
    for (unsigned i = 0; i < times; ++i) cache_policy.on_use(page, copy, now, false);
  }

  // As a session takes in a notice, a while after the last.
  void change(Serial serial, Duration later = 1s) {
    now += later;
    const protocol::Change notice{page, ++commit, ObjectSet(serial)};
    cache_policy.on_change(notice, copy, now);
    cache.outdate(copy, notice.objects);
    cache_policy.untrack_idle(commit);
  }

  [[nodiscard]] std::vector<protocol::PageRequest> take_requests() {
    protocol::Fetch fetch;
    cache_policy.add_requests(fetch, now);
    return fetch.upkeep;
  }

  [[nodiscard]] Keep wish() { return cache_policy.keep_for({page}, &copy, now); }

  Time now = Time() + 1h;
  CommitNumber commit = 0;
  client::PageCache cache{limits::mib};
  client::CachePolicy cache_policy{cache};
  client::PageCache::Copy& copy = *cache.merge(
      {.page = page, .standing = Standing::unretained, .covers = ObjectSet::all()}, {});
};

TEST_F(CacheUpkeep, AsksToRetainAQuietPageOnceItIsUsedAgain) {
  use(1);
  EXPECT_THAT(take_requests(), testing::IsEmpty());
  use(1);
  const auto requests = take_requests();
  ASSERT_EQ(requests.size(), 1U);
  EXPECT_EQ(requests[0].keep, Keep::retained);
  EXPECT_TRUE(requests[0].objects.empty());
}

TEST_F(CacheUpkeep, AsksLessAndLessOftenWhileItIsRefused) {
  std::size_t asked = 0;
  for (int i = 0; i < 62; ++i) {
    use(1);
    asked += take_requests().size();
  }
  EXPECT_EQ(asked, 5U);
}

TEST_F(CacheUpkeep, GivesUpAllThatItRetainsAfterManyCallbacks) {
  std::vector<int> released_after;
  for (int callbacks = 1; callbacks <= 16; ++callbacks) {
    cache_policy.on_callback();
    if (cache_policy.take_wish_to_release_all()) released_after.push_back(callbacks);
  }
  EXPECT_THAT(released_after, testing::ElementsAre(5, 12, 16));
  copy.standing = Standing::retained;
  cache.release_all(1);
  EXPECT_EQ(copy.standing, Standing::unretained);
  EXPECT_THAT(cache.take_evicted(1), testing::IsEmpty());
  EXPECT_THAT(take_requests(), testing::IsEmpty());
}

TEST_F(CacheUpkeep, GoesOnRetainingWhileTenExchangesAreSparedForEachCallback) {
  for (int callbacks = 1; callbacks <= 100; ++callbacks) {
    for (int i = 0; i < 10; ++i) cache_policy.account().on_transaction(true);
    cache_policy.on_callback();
    ASSERT_FALSE(cache_policy.take_wish_to_release_all()) << callbacks;
  }
}

TEST_F(CacheUpkeep, ExcusesARecallThatShedsOnlyIfTheCopyHasPaidForIt) {
  copy.narrow = true;
  use(1);
  EXPECT_FALSE(cache_policy.on_recall({page, ObjectSet(1)}, now));
  EXPECT_FALSE(copy.usage.to_retain);
  use(4);
  EXPECT_TRUE(cache_policy.on_recall({page, ObjectSet(2)}, now));
  EXPECT_TRUE(copy.usage.to_retain);
}

TEST_F(CacheUpkeep, RetainsNothingAmidChangesUntilTheyStop) {
  use(8);
  change(1);
  change(2);
  use(8);
  EXPECT_EQ(wish(), Keep::tracked);
  now += 11s;
  EXPECT_EQ(wish(), Keep::retained);
}

TEST_F(CacheUpkeep, GivesUpItsNeighboursAfterAnothersWorkButNotAfterCorrections) {
  const auto retained = [&](PageId neighbour) -> client::PageCache::Copy& {
    return *cache.merge(
        {.page = neighbour, .standing = Standing::retained, .covers = ObjectSet::all()}, {});
  };
  const auto write = [&](PageId pages) {
    ++commit;
    for (PageId written = page + 2; written < page + 2 + pages; ++written) {
      cache_policy.on_recall({written, ObjectSet::all()}, now);
    }
    for (PageId written = page + 2; written < page + 2 + pages; ++written) {
      cache_policy.on_change({written, commit, ObjectSet(1)}, retained(written), now);
    }
    cache_policy.untrack_idle(commit);
  };
  retained(page + 1);
  for (const PageId pages : {1U, 2U, 1U, 3U}) write(pages);
  EXPECT_EQ(cache.find(page + 1)->standing, Standing::retained);
  write(1);
  EXPECT_EQ(cache.find(page + 1)->standing, Standing::untracked);
}

TEST_F(CacheUpkeep, RefreshesWhatChangedOfAPageThatIsUsedMoreOften) {
  use(4);
  change(3);
  const auto requests = take_requests();
  ASSERT_EQ(requests.size(), 1U);
  EXPECT_TRUE(requests[0].part && requests[0].objects.contains(3));
  EXPECT_FALSE(requests[0].objects.contains(4));
  EXPECT_TRUE(copy.tracked());
}

TEST_F(CacheUpkeep, StopsTrackingAPageThatChangesMoreOftenThanItIsUsed) {
  use(2);
  change(1);
  EXPECT_TRUE(copy.tracked());
  change(2);
  EXPECT_FALSE(copy.tracked());
  EXPECT_THAT(cache.take_evicted(1), testing::ElementsAre(page));
}

TEST_F(CacheUpkeep, KeepsABusyPageTrackedWhileItsUsesPayForTheNotices) {
  for (Serial serial = 0; serial < 100; ++serial) {
    use(8);
    change(serial, 10ms);
  }
  EXPECT_TRUE(copy.tracked());
}

TEST_F(CacheUpkeep, LeavesABusyPageUntrackedForAWhileOnceTheyDoNot) {
  use(2);
  for (int notices = 0; notices <= 2 * 8; ++notices) {
    ASSERT_TRUE(copy.tracked());
    change(1, 10ms);
  }
  use(8);
  EXPECT_FALSE(copy.tracked());
  EXPECT_EQ(wish(), Keep::no);
  now += 11s;
  EXPECT_NE(wish(), Keep::no);
}

TEST_F(CacheUpkeep, DoesNotCountATransactionsSecondFetchAsASecondUse) {
  use(1);
  EXPECT_EQ(cache_policy.keep_for({page, ObjectSet(1)}, &copy, now, true), Keep::tracked);
  EXPECT_EQ(cache_policy.keep_for({page, ObjectSet(1)}, &copy, now, false), Keep::retained);
}

TEST_F(CacheUpkeep, RetainsAPageThatACacheWithRoomTakesInByTwoFetchesUntilItHasSettled) {
  use(1);
  ObjectSet neighbours;
  neighbours.add({1, 9});
  const auto second_fetch = [&, before = copy]() {
    client::PageCache::Copy same = before;
    return cache_policy.keep_for({page, neighbours, true}, &same, now, true);
  };
  EXPECT_EQ(second_fetch(), Keep::retained);
  while (!cache_policy.account().has_settled()) cache_policy.account().on_transaction(true);
  EXPECT_EQ(second_fetch(), Keep::tracked);
}

TEST_F(CacheUpkeep, IsSlowerToRetainWhileCallbacksOutweighTheExchangesSaved) {
  while (!cache_policy.account().in_debt()) cache_policy.account().on_callback();
  use(2);
  EXPECT_EQ(wish(), Keep::tracked);
  EXPECT_EQ(cache_policy.keep_for({page + 1}, nullptr, now), Keep::tracked);
  use(1);
  EXPECT_EQ(wish(), Keep::retained);
}

TEST_F(CacheUpkeep, IsEverSlowerToRetainUntilAnExchangeIsSpared) {
  for (int callbacks = 0; callbacks < 9; ++callbacks) cache_policy.account().on_callback();
  use(14);
  EXPECT_EQ(wish(), Keep::tracked);
  cache_policy.account().on_transaction(true);
  EXPECT_EQ(wish(), Keep::retained);
}

TEST_F(CacheUpkeep, IsEverSlowerToRetainAPageThatIsRecalledBeforeItHasPaid) {
  std::vector<unsigned> waited;
  for (const unsigned uses_while_retained : {0U, 1U, 3U, 4U, 0U}) {
    for (waited.push_back(0); take_requests().empty(); ++waited.back()) use(1);
    copy.standing = Standing::retained;
    client::CachePolicy::on_merge(copy, now);
    use(uses_while_retained);
    cache.recall(page);
    cache_policy.on_recall({page, ObjectSet::all()}, now);
    copy.usage.quiet_uses = 0;
  }
  EXPECT_THAT(waited, testing::ElementsAre(2, 2, 8, 16, 2));
}

TEST_F(CacheUpkeep, RetainsACorrectedPageAgainAtOnceWhereRetainingPays) {
  while (!cache_policy.account().thrives()) cache_policy.account().on_transaction(true);
  for (Serial corrected = 0; corrected < 3; ++corrected) {
    copy.standing = Standing::retained;
    use(4);
    cache.recall(page);
    cache_policy.on_recall({page, ObjectSet::all()}, now);
    change(corrected);
    const auto requests = take_requests();
    ASSERT_EQ(requests.size(), 1U);
    EXPECT_EQ(requests[0].keep, Keep::retained);
    EXPECT_TRUE(requests[0].objects.contains(corrected));
    client::CachePolicy::on_merge(*cache.merge({.page = page, .standing = Standing::retained}, {}),
                                  now);
  }
}

TEST_F(CacheUpkeep, RefreshesOnlyWhatItHadOfACommitThatItKnewLittleOf) {
  use(4);
  copy.known = ObjectSet(3);
  ObjectSet changed;
  changed.add({0, 19});
  cache_policy.on_change({page, ++commit, changed}, copy, now);
  cache.outdate(copy, changed);
  EXPECT_EQ(take_requests().at(0).objects, ObjectSet(3));
}

TEST_F(CacheUpkeep, StopsRefreshingWhatNobodyMissesUntilSomebodyDoes) {
  Serial serial = 0;
  const auto refreshes_next = [&] {
    use(2);
    change(++serial);
    return std::ranges::any_of(take_requests(), [](auto& asked) { return !asked.objects.empty(); });
  };
  while (refreshes_next()) ASSERT_LT(serial, 100U);
  EXPECT_TRUE(copy.tracked());
  std::ignore = cache_policy.keep_for({page, ObjectSet(serial + 100)}, &copy, now);
  EXPECT_FALSE(refreshes_next());
  std::ignore = cache_policy.keep_for({page, ObjectSet(serial)}, &copy, now);
  EXPECT_TRUE(refreshes_next());
}

unsigned whole_pages_in_a_row(client::Guesses& guesses) {
  unsigned count = 0;
  while (guesses.take_whole_page()) ++count;
  return count;
}

TEST(CacheGuesses, GiveWholePagesOnCreditThatGrowsWhilePartsProveTooLittle) {
  client::Guesses guesses;
  EXPECT_GT(whole_pages_in_a_row(guesses), 0U);
  guesses.regret_part();
  const unsigned first = whole_pages_in_a_row(guesses);
  guesses.regret_part();
  EXPECT_GT(whole_pages_in_a_row(guesses), first);
  for (int i = 0; i < 100; ++i) EXPECT_FALSE(guesses.take_whole_page());
  guesses.regret_part();
  EXPECT_EQ(whole_pages_in_a_row(guesses), first);
}

TEST(CacheGuesses, FollowReferencesAlwaysWhereThatPaysAndRarelyWhereItDoesNot) {
  client::Guesses guesses;
  const auto followed = [&](client::Miss miss, bool pays) {
    unsigned count = 0;
    for (int i = 0; i < 2000; ++i) {
      if (!guesses.may_follow(miss)) continue;
      ++count;
      guesses.note_followed(miss, 20 * limits::kib);
      if (pays) guesses.note_saved_trip(miss);
    }
    return count;
  };
  EXPECT_THAT(followed(client::Miss::first, false),
              testing::AllOf(testing::Gt(4U), testing::Lt(20U)));
  EXPECT_EQ(followed(client::Miss::later, true), 2000U);
}

using NeighboursWrites = TrafficStage;

// The first read's exchange is the only one, as it would be with no writer.
TEST_F(NeighboursWrites, CostAViewAndAnUpdateNoRoundTrip) {
  b.write({p2, q}, "1");
  const auto reads = [&](View& view) { EXPECT_EQ(get(view, q) + get(view, p), "10"); };
  const auto view = [&] { a.db.view(reads); };
  const auto update = [&] { a.db.update([&](Transaction& txn) { reads(txn); }); };
  view();
  for (int round = 0; round < 20; ++round) {
    pass(2 * lease);
    b.write({p2}, std::to_string(round));
    EXPECT_EQ(cost_of(a.db, view).round_trips, 1U);
    pass(2 * lease);
    b.write({p2}, "again");
    EXPECT_EQ(cost_of(a.db, update).round_trips, 2U);  // The second is its commit.
  }
}

TEST_F(NeighboursWrites, SoonCostAViewNoMessageAtAll) {
  b.write({p2}, "0");  // So that the page is not retained when it first comes.
  Cost cost;
  for (int round = 0; round < 40; ++round) {
    pass(50ms);
    b.write({p2}, std::to_string(round));
    cost = cost_of(a.db, [&] { a.read(p); });
  }
  EXPECT_EQ(cost.messages, 0U);
  EXPECT_LE(counter("callbacks"), 1U);
}

TEST_F(NeighboursWrites, LetAPrefetchNameNoPageAndYetSeeAChange) {
  // It is slow to answer a callback, so that it may retain nothing near what others write.
  a.retain({r});
  a.isolate();
  b.write({r}, "1");
  a.rejoin();
  // The first pages come whole, and it is to have only its own object of this one.
  const auto others = fill(new_file(), 400, 2000);
  a.db.view([&](View& view) { view.prefetch(others); });
  const auto prefetch_and_read = [&] {
    return a.db.view([&](View& view) {
      view.prefetch({&p, 1});
      const std::uint64_t sent = a.db.counters().messages_sent;
      std::string text = get(view, p);
      EXPECT_EQ(a.db.counters().messages_sent, sent);
      return text;
    });
  };
  for (int round = 0; round < 20; ++round) {
    pass(200ms);
    b.write({p2}, "theirs");
    prefetch_and_read();
  }
  const std::uint64_t named = a.db.counters().page_misses;
  EXPECT_EQ(cost_of(a.db, prefetch_and_read).round_trips, 1U);
  EXPECT_EQ(a.db.counters().page_misses, named);
  b.write({p}, "new");
  EXPECT_EQ(prefetch_and_read(), "new");
  b.write({p}, "newer");
  EXPECT_EQ(cost_of(a.db, prefetch_and_read).round_trips, 1U);
}

}  // namespace
}  // namespace strake::sim
