// One visit to the core takes time by the size of its message, and not by that times what the
// session holds, nor by the size of the database. It is counted in steps.
#include <random>

#include "base/steps.hpp"
#include "core/claims/claim_table.hpp"
#include "core/locks/lock.hpp"
#include "model/bucket.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

// So many serials from `first` on, with a gap after each.
ObjectSet scattered(Serial count, Serial first = 0) {
  ObjectSet objects;
  for (Serial i = 0; i < count; ++i) objects.add(first + 2 * i);
  return objects;
}

ObjectSet random_set(std::mt19937& random, Serial base) {
  ObjectSet objects;
  for (auto left = random() % 4; left > 0; --left) {
    const auto first = static_cast<Serial>(base + random() % 64);
    objects.add({first, static_cast<Serial>(first + random() % (2U << random() % 6))});
  }
  return objects;
}

class ShortVisits : public Stage {
 protected:
  static constexpr std::size_t steps_per_turn = 1000;
  static constexpr Serial runs = 64'000;

  ShortVisits() : Stage({.core = {.steps_per_turn = steps_per_turn}, .store = {}}) {}

  // The guest's update 1 reads so many runs of q's page.
  void lock_many_runs() {
    guest.ask(protocol::Ping{},
              {.begun = {{.key = 1}},
               .progress = {{.key = 1, .read = {{page_of(q), scattered(runs, 2)}}}}});
    server.take_longest_turn();
  }

  // Pages that have been handed out, in two files that take turns. So no two runs join.
  void grow(FileId one, FileId other, int extents) {
    for (int i = 0; i < extents; ++i) {
      for (const FileId each : {one, other}) guest.send(protocol::TakePages{each, extent_pages});
      if (i % 64 == 0) guest.ask(protocol::Ping{});
    }
    guest.ask(protocol::TakePages{other, 1});
  }

  protocol::PageList list(FileId listed) {
    const protocol::Key key = ++last_view_;
    return std::get<protocol::PageList>(
        guest.ask(protocol::ListPages{key, listed}, {.anchored = {key}}));
  }

  RawClient guest{world, "raw"};

 private:
  protocol::Key last_view_ = 100;
};

TEST_F(ShortVisits, ManyTradesOfALargeLock) {
  lock_many_runs();
  const std::vector<protocol::Trade> trades(2000, {.leaf = page_of(q)});
  EXPECT_EQ(cause_of(guest.ask(protocol::Ping{}, {.progress = {{.key = 1, .trades = trades}}})),
            std::nullopt);
  EXPECT_LT(server.take_longest_turn(), trades.size());
}

TEST_F(ShortVisits, AFetchThatWidensALargeLockManyTimes) {
  lock_many_runs();
  protocol::Fetch fetch{.key = 1};
  for (Serial i = 0; i < limits::pages_per_fetch; ++i)
    fetch.pages.push_back({page_of(q), scattered(2, 4 * (runs + i)), /*part=*/true});
  EXPECT_EQ(cause_of(guest.ask(fetch)), std::nullopt);
  EXPECT_LT(server.take_longest_turn(), 8 * runs / core::runs_per_step);
}

TEST_F(ShortVisits, ManyTradesAfterAnExpectedReadHasBeenCutUp) {
  const PageId page = page_of(q);
  guest.ask(protocol::Ping{},
            {.begun = {{.key = 1, .round_trip = 1us, .expected = {{page, ObjectSet::all()}}}}});
  guest.ask(protocol::Ping{}, {.progress = {{.key = 1, .read = {{page, scattered(runs)}}}}});
  server.take_longest_turn();
  const std::vector<protocol::Trade> trades(2000, {page_of(r), page, {1}});
  EXPECT_EQ(cause_of(guest.ask(protocol::Ping{}, {.progress = {{.key = 1, .trades = trades}}})),
            std::nullopt);
  EXPECT_LT(server.take_longest_turn(), 4 * trades.size());
}

TEST_F(ShortVisits, AScanOfALargeFile) {
  const FileId other = b.db.update([](Transaction& txn) { return txn.create_file("other"); });
  const auto steps_after = [&](int extents) {
    grow(file, other, extents);
    server.take_longest_turn();
    std::ignore = list(file);
    return server.take_longest_turn();
  };
  const std::uint64_t few = steps_after(1024);
  EXPECT_LT(steps_after(8 * 1024), few + 256);
  const protocol::PageList all = list(file);
  std::size_t pages = 0;
  for (const auto* part : {&all.runs, &all.empty}) {
    for (const PageRun run : *part) pages += run.count;
  }
  EXPECT_EQ(pages, (9 * 1024 - 1) * extent_pages) << "one request got the room on p's page";
}

TEST_F(ShortVisits, ALargeFilesListFollowsItsPagesAsTheyEmptyAndFill) {
  const FileId other = b.db.update([](Transaction& txn) { return txn.create_file("other"); });
  grow(file, other, 1600);
  const auto scanned = [&](View& view) { return std::ranges::distance(view.scan(file)); };
  // Whether the lists come to call p's page empty.
  const auto is_ever_empty = [&] {
    bool found = false;
    for (int i = 0; i < 120; ++i) {
      found |= std::ranges::any_of(list(file).empty,
                                   [&](PageRun run) { return page_of(p) - run.first < run.count; });
    }
    return found;
  };
  EXPECT_FALSE(is_ever_empty());
  View before = c.db.begin_view();
  EXPECT_EQ(get(before, p), "0");
  c.exchange();
  b.db.update([&](Transaction& txn) {
    txn.erase(p);
    txn.erase(p2);
  });
  EXPECT_TRUE(is_ever_empty());
  EXPECT_EQ(scanned(before), 2);
  EXPECT_EQ(a.db.view(scanned), 0);

  b.db.update([&](Transaction& txn) { txn.create_at(p, bytes_of("again")); });
  EXPECT_EQ(a.db.view(scanned), 1);
  EXPECT_FALSE(is_ever_empty());
}

TEST(ClaimTable, OverlappingClaimsCostNoMoreThanOthers) {
  core::ClaimTable table;
  constexpr Serial count = 2000;
  const std::uint64_t before = steps_taken;
  ASSERT_FALSE(table.take({1, 0}, {.objects = {{1, scattered(count)}}}));
  for (Serial key = 1; key <= count; ++key) {
    ASSERT_FALSE(table.take({1, key}, {.objects = {{1, ObjectSet::all()}}}));
  }
  table.release_all(1);
  EXPECT_LT(steps_taken - before, 10 * count);
}

TEST(ClaimTable, ManyRunsPassManySmallClaimsQuickly) {
  core::ClaimTable table;
  constexpr Serial count = 2000;
  for (Serial session = 1; session <= 100; ++session) {
    ASSERT_FALSE(
        table.take({session, 0}, {.objects = {{1, ObjectSet(2 * (count - session) + 1)}}}));
  }
  const std::uint64_t before = steps_taken;
  EXPECT_FALSE(table.obstacle(0, 1, scattered(count)));
  EXPECT_LT(steps_taken - before, count);
}

TEST(ClaimTable, NamesTheLowestClaimedObjectAndAClaimOnIt) {
  std::mt19937 random(1);  // NOLINT(*-msc32-c, *-msc51-cpp): the same cases each time.
  for (const Serial base : {0U, (1U << 31) - 40, ~0U - 127}) {
    core::ClaimTable table;
    std::array<ObjectSet, 4> claims;
    for (int round = 0; round < 5000; ++round) {
      const std::size_t key = random() % claims.size();
      table.release({1, key});
      claims[key] = random_set(random, base);
      ASSERT_FALSE(table.take({1, key}, {std::to_string(key), {}, {{1, claims[key]}}}));
      ObjectSet claimed;
      for (const ObjectSet& claim : claims) claimed.add(claim);
      const ObjectSet wanted = random_set(random, base);
      const std::optional<Serial> lowest = claimed.overlap(wanted);
      const auto failure = table.obstacle(2, 1, wanted);
      ASSERT_EQ(failure.has_value(), lowest.has_value());
      if (!failure || !lowest) continue;
      ASSERT_EQ(failure->object, object_id(1, *lowest));
      ASSERT_TRUE(claims.at(std::stoul(failure->holder)).contains(*lowest));
    }
  }
}

TEST(Lock, KnowsItsRunsWithAnothersBeforeAddingThem) {
  std::mt19937 random(1);  // NOLINT(*-msc32-c, *-msc51-cpp): the same cases each time.
  const auto random_lock = [&] {
    return core::Lock{{false, random_set(random, 0)}, {false, random_set(random, 0)}};
  };
  for (int round = 0; round < 5000; ++round) {
    core::Lock held = random_lock();
    const core::Lock more = random_lock();
    const std::size_t foreseen = held.runs_with(more);
    held.add(more);
    ASSERT_EQ(foreseen, held.runs());
  }
}

}  // namespace
}  // namespace strake::sim
