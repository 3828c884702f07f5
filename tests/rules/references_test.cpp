// Following references, with a hint and without.
#include <deque>

#include "base/probe.hpp"
#include "rules/traffic_stage.hpp"

namespace strake::sim {
namespace {

class References : public TrafficStage {
 protected:
  static constexpr std::size_t node_size = 200;

  // An object is a count, that many ids, and noise.
  std::string node(const std::vector<ObjectId>& targets, std::size_t size = node_size) {
    std::vector words{ObjectId{targets.size()}};
    words.insert(words.end(), targets.begin(), targets.end());
    const std::string head(text_of(std::as_bytes(std::span(words))));
    return head + noise(size - std::min(size, head.size()));
  }

  static std::vector<ObjectId> targets_of(Bytes bytes) {
    std::vector<ObjectId> targets(load<std::uint64_t>(bytes.data()));
    std::ranges::generate(targets,
                          [at = bytes.data()]() mutable { return load<ObjectId>(at += 8); });
    return targets;
  }

  // Objects that are each on a page of their own, among others.
  std::vector<ObjectId> scattered(std::size_t count) {
    constexpr std::size_t gap = 36;
    const std::vector<ObjectId> all = fill(new_file(), count * gap, node_size);
    std::vector<ObjectId> ids(count);
    for (std::size_t i = 0; i < count; ++i) ids[i] = all[i * gap];
    std::ranges::shuffle(ids, random);
    return ids;
  }

  // `targets(i)` are those of the object at place i.
  template <class Targets>
  void link(const std::vector<ObjectId>& ids, Targets targets) {
    a.db.update([&](Transaction& txn) {
      for (std::size_t i = 0; i < ids.size(); ++i) set(txn, ids[i], node(targets(i)));
    });
  }

  std::vector<ObjectId> chain(std::size_t links) {
    std::vector<ObjectId> ids = scattered(links);
    link(ids, [&](std::size_t i) {
      return i + 1 < links ? std::vector{ids[i + 1]} : std::vector<ObjectId>{};
    });
    return ids;
  }

  // A chain of 12,000 in no order. Gives 24 of its links, far apart.
  std::vector<ObjectId> starts_in_a_long_chain() {
    std::vector<ObjectId> ids = fill(new_file(), 12'000, node_size);
    std::ranges::shuffle(ids, random);
    link(ids, [&](std::size_t i) { return std::vector{ids[(i + 1) % ids.size()]}; });
    std::vector<ObjectId> starts;
    for (std::size_t i = 0; i < ids.size(); i += 500) starts.push_back(ids[i]);
    return starts;
  }

  static void read_three_links_from_each(View& view, std::span<const ObjectId> starts) {
    for (ObjectId id : starts) {
      for (int i = 0; i < 3; ++i) id = targets_of(view.read(id)).front();
    }
  }

  // Counts the live objects that can be reached.
  static std::size_t walk(View& view, ObjectId first) {
    HashSet<ObjectId> seen{first};
    std::size_t live = 0;
    for (std::vector level{first}; !level.empty();) {
      for (const ObjectId id : std::exchange(level, {})) {
        const auto bytes = view.find(id);
        if (!bytes) continue;
        ++live;
        for (const ObjectId next : targets_of(*bytes)) {
          if (seen.insert(next).second) level.push_back(next);
        }
      }
    }
    return live;
  }

  Cost cost_of_walk(ObjectId first, std::size_t live, std::optional<Follow> hint = {}) {
    return cost_of_view(cold.db, [&](View& view) {
      if (hint) view.prefetch({&first, 1}, *hint);
      EXPECT_EQ(walk(view, first), live);
    });
  }
};

TEST_F(References, T15AChainIsFollowedUnaided) {
  const auto ids = chain(60);
  EXPECT_LE(cost_of_walk(ids[0], 60).round_trips, 3);
}

TEST_F(References, T15WideLevelsAreFollowedUnaided) {
  // One refers to 200, and each of those to one more.
  const auto ids = scattered(401);
  link(ids, [&](std::size_t i) {
    if (i == 0) return std::vector(ids.begin() + 1, ids.begin() + 201);
    return i <= 200 ? std::vector{ids[i + 200]} : std::vector<ObjectId>{};
  });
  leave_all_on_disk();
  EXPECT_LE(cost_of_walk(ids[0], 401).round_trips, 4);
}

TEST_F(References, ManyShortWalksDoNotRaiseTheReachUntilItNoLongerPays) {
  const auto starts = starts_in_a_long_chain();
  const Cost cost =
      cost_of_view(cold.db, [&](View& view) { read_three_links_from_each(view, starts); });
  EXPECT_LE(cost.round_trips, starts.size() + 5);
  EXPECT_LE(cost.bytes, starts.size() * 64 * limits::kib);
}

TEST_F(References, SiblingsAreSeldomSoughtInVainAndStillFound) {
  const auto starts = starts_in_a_long_chain();
  const auto wide = scattered(201);
  link({wide[0]}, [&](std::size_t /*i*/) { return std::vector(wide.begin() + 1, wide.end()); });
  const auto& walks = probes().at("edge of the misses sought");
  const std::uint64_t before = walks;
  View view = cold.db.begin_view();
  read_three_links_from_each(view, starts);
  EXPECT_LE(walks - before, starts.size() / 3);
  const Cost cost = cost_of(cold.db, [&] {
    for (const ObjectId id : targets_of(view.read(wide[0]))) view.read(id);
  });
  EXPECT_LE(cost.round_trips, 20);
}

TEST_F(References, T15AreFollowedFromAPrefetchToo) {
  const auto ids = chain(60);
  const Cost cost = cost_of_view(cold.db, [&](View& view) {
    for (const ObjectId& id : ids) view.prefetch({&id, 1});
  });
  EXPECT_LE(cost.round_trips, 3);
}

TEST_F(References, T15AHintBringsAChainInOneRoundTrip) {
  const auto ids = chain(300);
  const Cost cost = cost_of_walk(ids[0], 300, Follow{});
  EXPECT_EQ(cost.round_trips, 1);
  EXPECT_LT(cost.bytes, 300 * (node_size + 100));
}

TEST_F(References, AHintServesAnUpdate) {
  const auto ids = chain(300);
  const Cost cost = cost_of(cold.db, [&] {
    cold.db.update([&](Transaction& txn) {
      txn.prefetch({ids.data(), 1}, Follow{});
      EXPECT_EQ(walk(txn, ids[0]), 300);
      set(txn, ids.back(), "end");
    });
  });
  EXPECT_EQ(cost.round_trips, 2);
  EXPECT_EQ(truth(ids.back()), "end");
}

TEST_F(References, AHintStopsAtItsDepth) {
  const auto ids = chain(20);
  View view = cold.db.begin_view();
  view.prefetch({ids.data(), 1}, {.depth = 4});
  EXPECT_EQ(cost_of(cold.db, [&] { view.read(ids[4]); }).round_trips, 0);
  EXPECT_EQ(cost_of(cold.db, [&] { view.read(ids[5]); }).round_trips, 1);
}

TEST_F(References, AHintStopsAtItsBudget) {
  const auto ids = chain(100);
  View view = cold.db.begin_view();
  const Cost cost = cost_of(cold.db, [&] { view.prefetch({ids.data(), 1}, {.bytes = 5000}); });
  EXPECT_LT(cost.bytes, 7000);
  EXPECT_EQ(cost_of(cold.db, [&] { view.read(ids[20]); }).round_trips, 0);
  EXPECT_EQ(cost_of(cold.db, [&] { view.read(ids[30]); }).round_trips, 1);
}

TEST_F(References, AHintFetchesOnlyWhatLiesBeyondTheCache) {
  const auto ids = chain(100);
  View view = cold.db.begin_view();
  view.prefetch({ids.data(), 1}, {.depth = 89});
  EXPECT_LT(cost_of(cold.db, [&] { view.prefetch({ids.data(), 1}, Follow{}); }).bytes, 4000);
  EXPECT_EQ(cost_of(cold.db, [&] { view.prefetch({ids.data(), 1}, Follow{}); }).messages, 0);
  EXPECT_EQ(cost_of(cold.db, [&] { walk(view, ids[0]); }).messages, 0);
}

TEST_F(References, AHintGoesOnPastWhatOneReplyMayHold) {
  const auto ids = fill(new_file(), 1500, 1000);
  a.db.update([&](Transaction& txn) {
    for (std::size_t i = 0; i < ids.size(); ++i) {
      set(txn, ids[i], node({ids[(i + 1) % ids.size()]}, 1000));
    }
  });
  EXPECT_LE(cost_of_walk(ids[0], 1500, Follow{.bytes = 2 * limits::mib}).round_trips, 3);
}

TEST_F(References, AHintLeadsThroughLargeObjects) {
  const auto parts = chain(40);
  const ObjectId assembly = a.db.update([&](Transaction& txn) {
    return txn.create(file, bytes_of(node({parts[0], parts[20]}, 100'000)));
  });
  EXPECT_EQ(cost_of_walk(assembly, 41, Follow{}).round_trips, 1);
}

TEST_F(References, AHintServesAViewThatIsOlderThanThePages) {
  const auto ids = chain(50);
  View view = cold.db.begin_view();
  view.read(p);
  link(ids, [](std::size_t /*place*/) { return std::vector<ObjectId>{}; });
  const Cost cost = cost_of(cold.db, [&] {
    view.prefetch({ids.data(), 1}, Follow{});
    EXPECT_EQ(walk(view, ids[0]), 50);
  });
  EXPECT_EQ(cost.round_trips, 1);
  cost_of_walk(ids[0], 1);
}

TEST_F(References, AHintReadsFromDisk) {
  const auto ids = chain(60);
  leave_all_on_disk();
  EXPECT_EQ(cost_of_walk(ids[0], 60, Follow{}).round_trips, 1);
  EXPECT_GT(disk_reads, 0);
}

TEST_F(References, AGuessNeverWaitsForTheDisk) {
  const auto ids = chain(60);
  leave_all_on_disk();
  b.read(ids[0]);
  disk_reads = 0;
  EXPECT_EQ(cost_of_view(cold.db, [&](View& view) { view.contains(ids[0]); }).round_trips, 1);
  EXPECT_EQ(disk_reads, 0);
  cost_of_walk(ids[0], 60);
}

// A block of a design: many small objects, side by side on their pages, that a program reads all
// of.
class DenseBlock
    : public References,
      public testing::WithParamInterface<std::tuple<bool /*shuffled*/, bool /*deep*/>> {
 protected:
  static constexpr std::size_t objects = 30'000;
  static constexpr std::size_t parts = 1500;

  // The root refers to every part. Each other object belongs to an earlier one, or to a part. With
  // `visible` false the ids are not aligned, so the library can only read whole pages, and ahead.
  ObjectId store(bool visible) {
    std::vector<ObjectId> ids = fill(new_file(), objects, 80);
    std::mt19937_64 shape(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): both blocks are alike.
    if (std::get<0>(GetParam())) std::ranges::shuffle(ids, shape);
    std::vector<std::vector<ObjectId>> targets(objects);
    for (std::size_t i = 1; i < objects; ++i) {
      const std::size_t place_in_part = (i - 1) % (objects / parts);
      targets[place_in_part == 0 ? 0 : i - 1 - (shape() % place_in_part)].push_back(ids[i]);
    }
    a.db.update([&](Transaction& txn) {
      for (std::size_t i = 0; i < objects; ++i) {
        set(txn, ids[i], std::string(visible ? 8 : 3, '\0') + node(targets[i], 72));
      }
    });
    return ids[0];
  }

  std::uint64_t trips_to_read(ObjectId root, bool visible, std::optional<Follow> hint = {}) {
    Actor reader(world, "reader", 16 * limits::mib);
    const Cost cost = cost_of_view(reader.db, [&](View& view) {
      if (hint) view.prefetch({&root, 1}, *hint);
      const bool deep = std::get<1>(GetParam());
      std::size_t read = 0;
      for (std::deque unread{root}; !unread.empty(); ++read) {
        const Bytes bytes = view.read(deep ? unread.back() : unread.front());
        deep ? unread.pop_back() : unread.pop_front();
        std::ranges::copy(targets_of(bytes.subspan(visible ? 8 : 3)), std::back_inserter(unread));
      }
      EXPECT_EQ(read, objects);
    });
    return cost.round_trips;
  }
};
INSTANTIATE_TEST_SUITE_P(Layouts, DenseBlock, testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(DenseBlock, GuessingIsNoWorseThanWholePagesNorAHintThanNone) {
  const std::uint64_t whole_pages = trips_to_read(store(false), false);
  const ObjectId root = store(true);
  const std::uint64_t unaided = trips_to_read(root, true);
  EXPECT_LE(unaided, whole_pages);
  EXPECT_LE(trips_to_read(root, true, Follow{}), unaided);
  EXPECT_LE(trips_to_read(root, true, Follow{.bytes = 8 * limits::mib}), 3);
}

// Each is run unaided, and with a hint.
class OddReferences : public References, public testing::WithParamInterface<bool> {
 protected:
  Cost cost_of_walk(ObjectId first, std::size_t live) {
    return References::cost_of_walk(first, live,
                                    GetParam() ? std::optional(Follow{}) : std::nullopt);
  }
};
INSTANTIATE_TEST_SUITE_P(Hinted, OddReferences, testing::Bool());

TEST_P(OddReferences, CyclesAndBackPointersAreSentOnce) {
  const auto ids = scattered(50);
  link(ids, [&](std::size_t i) {
    return std::vector{ids[(i + 1) % 50], ids[(i + 49) % 50], ids[i], ids[0]};
  });
  const Cost cost = cost_of_walk(ids[0], 50);
  EXPECT_EQ(cost.round_trips, 1);
  EXPECT_LT(cost.bytes, limits::page + (50 * (node_size + 100)));
}

TEST_P(OddReferences, AnErasedObjectStaysErased) {
  const auto ids = chain(20);
  a.db.update([&](Transaction& txn) { txn.erase(ids[10]); });
  cost_of_walk(ids[0], 10);
  a.db.update([&](Transaction& txn) { txn.create_at(ids[10], bytes_of(node({ids[11]}))); });
  cost_of_walk(ids[0], 20);
}

TEST_P(OddReferences, WordsThatNameNothingBringNothing) {
  const ObjectId id = a.db.update([&](Transaction& txn) {
    const std::vector words{ObjectId{}, object_id(2, 1), object_id(page_of(q), 999),
                            object_id(page_of(q) + 100, 0), ObjectId{~0ULL}};
    const std::string bytes = std::string(text_of(std::as_bytes(std::span(words)))) + noise(1900);
    return txn.create(txn.create_file("noise"), bytes_of(bytes));
  });
  const Cost cost = cost_of_walk(id, 1);
  EXPECT_EQ(cost.round_trips, 1);
  EXPECT_LT(cost.bytes, 2400);
  EXPECT_LT(cost_of_walk(id, 1).bytes, 300);
}

TEST_P(OddReferences, WhatIsOnlyFollowedIsNeitherLockedNorCalledBack) {
  const auto ids = chain(10);
  Transaction txn = cold.db.begin();
  if (GetParam()) txn.prefetch({ids.data(), 1}, Follow{});
  txn.read(ids[0]);
  cold.isolate();
  EXPECT_LT(timed([&] { b.write({ids[5]}, "new"); }), lease / 4);
  cold.rejoin();
  set(txn, ids[0], "mine");
  txn.commit();
  EXPECT_EQ(cold.read(ids[5]), "new");
}

TEST_F(References, GuessesStopCostingBytesWhereTheyDoNotPay) {
  constexpr std::size_t reads = 300;
  const auto heads = scattered(reads);
  auto unread = fill(new_file(), 8, 2000);
  link(heads, [&](std::size_t /*place*/) { return unread; });
  b.db.view([&](View& view) { view.prefetch(unread); });
  const auto cost_of_reading = [&](std::span<const ObjectId> some) {
    return cost_of(cold.db, [&] {
      for (const ObjectId id : some) cold.read(id);
    });
  };
  EXPECT_GT(cost_of_reading(std::span(heads).first(1)).bytes, 8 * 2000);
  cost_of_reading(std::span(heads).subspan(1, 99));
  EXPECT_LT(cost_of_reading(std::span(heads).subspan(100)).bytes / 200, limits::page);
}

}  // namespace
}  // namespace strake::sim
