// Updates that bind and unbind many keys: in leaves that are not worth caching, in those that are,
// and at ends that are split all the time.
#include <deque>

#include <fmt/format.h>

#include "rules/traffic_stage.hpp"
#include "tree/tree.hpp"

namespace strake::sim {
namespace {

class ManyKeys : public TrafficStage {
 protected:
  static std::string ordered(int number) { return fmt::format("{:024}", number); }
  // The prefix makes the branches large.
  static std::string scattered(int number) {
    return fmt::format("{:200}{:016x}{:08}", "", 0x9e3779b97f4a7c15 * static_cast<unsigned>(number),
                       number);
  }
  template <class MakeKey>
  void load(int count, MakeKey make_key) {
    std::vector<std::string> keys;
    keys.reserve(count);
    for (int i = 0; i < count; ++i) keys.push_back(make_key(i));
    std::ranges::sort(keys);
    index = cold.db.update([&](Transaction& txn) {
      const IndexId made = txn.create_index("keys");
      for (const std::string& key : keys) txn.bind(made, key, p);
      return made;
    });
  }
  void apply_settings() {
    restart_server();
    pass(2s);
    for (Actor* actor : {&a, &b, &c, &cold}) actor->exchange();
  }
  std::ptrdiff_t count_keys() {
    return cold.db.view([&](View& view) { return std::ranges::distance(view.scan(index)); });
  }

  IndexId index{};
};

class ScatteredKeys : public ManyKeys {
 protected:
  static constexpr int loaded = 40'000;

  ScatteredKeys() {
    load(loaded, scattered);
    for (int edit = 0; edit < 10; ++edit) replace(10);
  }
  Cost replace(int keys) {
    return cost_of(editor.db, [&] {
      editor.db.update([&](Transaction& txn) {
        for (int i = replaced; i < replaced + keys; ++i) {
          txn.unbind(index, scattered(i));
          txn.bind(index, scattered(loaded + i), q);
        }
      });
      replaced += keys;
    });
  }

  Actor editor{world, "editor", 256 * limits::kib};  // Too little for all the branches.
  int replaced = 0;
};

TEST_F(ScatteredKeys, EachTakesOneSmallExchange) {
  Cost all;
  for (int edit = 0; edit < 50; ++edit) {
    const Cost one = replace(10);
    all = {all.round_trips + one.round_trips, 0, all.bytes + one.bytes};
  }
  EXPECT_LT(all.round_trips, 1100);
  EXPECT_LT(all.bytes, 1000 * 1500);
  EXPECT_EQ(count_keys(), loaded);
}

TEST_F(ScatteredKeys, PagesOnDiskTakeFewMoreExchanges) {
  const auto trips_for_400_keys = [&] {
    pass(2s);
    for (int edit = 0; edit < 15; ++edit) replace(10);
    std::uint64_t trips = 0;
    for (int edit = 0; edit < 20; ++edit) trips += replace(10).round_trips;
    return trips;
  };
  const StoreOptions roomy = server.options.store;
  leave_all_on_disk();
  EXPECT_LT(trips_for_400_keys(), 650);
  server.options.store = roomy;  // Now the branches stay in memory, once they have been read.
  restart_server();
  EXPECT_LT(trips_for_400_keys(), 520);
}

TEST_F(ScatteredKeys, ABatchTakesOneExchangeAndNoBranch) {
  int cheap = 0;  // The others try whether caching pays by now.
  for (int first = 1000; first < 2000; first += 100) {
    std::vector<std::string> keys;
    for (int i = first; i < first + 100; ++i) keys.push_back(scattered(i));
    Transaction txn = editor.db.begin();
    const Cost cost = cost_of(editor.db, [&] {
      EXPECT_THAT(txn.lookup_many(index, keys), testing::Each(p));
      for (const std::string& key : keys) txn.unbind(index, key);
    });
    txn.commit();
    cheap += cost.round_trips == 1 && cost.bytes < 100 * 1500 ? 1 : 0;
  }
  EXPECT_GE(cheap, 8);
  EXPECT_EQ(count_keys(), loaded - 1000);
}

TEST_F(ScatteredKeys, TheServersDescentGivesTheSameAnswers) {
  View early = editor.db.begin_view();
  EXPECT_EQ(early.lookup(index, scattered(0)), std::nullopt);
  Transaction txn = editor.db.begin();
  for (int i = 5000; i < 5020; ++i) {
    EXPECT_THROW(txn.bind(index, scattered(i), q), AlreadyExists);
    EXPECT_THROW(txn.unbind(index, scattered(2 * loaded + i)), NotFound);
    txn.unbind(index, scattered(i));
    EXPECT_EQ(txn.lookup(index, scattered(i)), std::nullopt);
    txn.bind(index, scattered(i), r);
  }
  txn.commit();
  for (int i = 5000; i < 5020; ++i) {
    EXPECT_EQ(early.lookup(index, scattered(i)), p);
    EXPECT_EQ(editor.db.view([&](View& view) { return view.lookup(index, scattered(i)); }), r);
  }
}

TEST_F(ScatteredKeys, ATreeIsCachedAgainOnceItsLeavesAreUsedAgain) {
  const auto look_up_the_same = [&](View& view) {
    for (int i = 9000; i < 9005; ++i) EXPECT_EQ(view.lookup(index, scattered(i)), p);
  };
  for (int view = 0; view < 100; ++view) editor.db.view(look_up_the_same);
  EXPECT_LE(cost_of_view(editor.db, look_up_the_same).round_trips, 1);
}

TEST_F(ManyKeys, InLeavesThatAreCachedTakeNoExchangeEach) {
  load(2000, [](int number) { return ordered(10 * number); });
  const auto rename = [&](Actor& actor, int round) {
    return cost_of(actor.db, [&] {
      actor.db.update([&](Transaction& txn) {
        get(txn, q);
        for (int key = 0; key < 20'000; key += 1000) {
          txn.unbind(index, ordered(key + round));
          txn.bind(index, ordered(key + round + 1), p);
        }
      });
    });
  };
  for (int round = 0; round < 8; ++round) {
    pass(1s);
    a.db.view([&](View& view) { return std::ranges::distance(view.scan(index)); });
    const Cost cost = rename(round % 2 == 0 ? b : a, round);
    EXPECT_TRUE(round != 7 || cost.round_trips <= 3) << cost.round_trips;
  }
  EXPECT_EQ(count_keys(), 2000);
}

// `a` has found that the end of the index is being split, and so locks keys apart from their
// leaves.
class K3 : public ManyKeys {
 protected:
  K3() {
    load(1000, ordered);
    server.options.core.tracked_runs = 0;  // As if each node were busy.
    apply_settings();
    add(a, 1000, 1);
    Transaction silent = c.db.begin();
    silent.bind(index, ordered(5000), p);
    c.hold(to_server);
    add(b, 1001, 300);
    Transaction looker = a.db.begin();
    EXPECT_EQ(looker.lookup(index, ordered(5001)), std::nullopt);
    c.rejoin();
  }
  void add(Actor& actor, int first, int count) {
    Transaction txn = actor.db.begin();
    for (int i = first; i < first + count; ++i) txn.bind(index, ordered(i), p);
    txn.commit();
  }
  // Its first key, whose header it does lock, is far from the end.
  Transaction begin_far_from_the_end() {
    Transaction txn = a.db.begin();
    EXPECT_EQ(txn.lookup(index, ordered(0)), p);
    return txn;
  }
};

TEST_F(K3, ASplitNeedsNothingOfOneWhoHasLockedAKey) {
  Transaction txn = begin_far_from_the_end();
  txn.bind(index, ordered(9000), q);
  a.isolate();
  EXPECT_LT(timed([&] { add(b, 2000, 400); }), 100ms);
  a.rejoin();
  txn.commit();
  EXPECT_EQ(c.db.view([&](View& view) { return view.lookup(index, ordered(9000)); }), q);
}

TEST_F(K3, AKeyStaysLockedInWhicheverLeafComesToCoverIt) {
  Transaction txn = begin_far_from_the_end();
  EXPECT_EQ(txn.lookup(index, ordered(9000)), std::nullopt);
  set(txn, q, "it was absent");
  add(b, 2000, 400);
  auto rival = c.start([&] { add(c, 9000, 1); });
  EXPECT_FALSE(rival.done_within(100ms));
  txn.commit();
  rival.get();
}

TEST_F(K3, ALookupAwaitsACommitThatSplitsTheLeafAndAddsTheKey) {
  Transaction silent = c.db.begin();  // Upkeep gives way to it, so the import has to split.
  silent.bind(index, ordered(5000), p);
  c.hold(to_server);
  Transaction import = b.db.begin();
  for (int i = 10'000; i < 17'000; ++i) import.bind(index, ordered(i), q);
  std::ignore = import.scan(index, {ordered(10'000)}).next();
  c.rejoin();
  silent.abort();
  Transaction txn = begin_far_from_the_end();
  stall_disk();
  auto committing = b.start_commit(import);
  pass(100ms);
  auto found = a.start([&] { return txn.lookup(index, ordered(16'999)); });
  resume_disk();
  committing.get();
  EXPECT_EQ(found.get(), q);
}

// After a stall of the disk, a crowd of them finds the end of an index overfull.
TEST_F(ManyKeys, ThoseWhoAddAFewDefeatNobodyWhileALeafCannotBeSplit) {
  server.options.core.first_patience = 30ms;
  server.options.core.session_lease = 10min;
  load(0, ordered);
  apply_settings();
  Transaction silent = c.db.begin();
  silent.bind(index, "silent", p);
  c.exchange();
  c.hold(to_server);
  for (int first = 0; first < 7000; first += 35) {
    b.db.update([&](Transaction& txn) {
      for (int i = first; i < first + 35; ++i) txn.bind(index, ordered(i), p);
    });
  }
  c.rejoin();
  EXPECT_EQ(counter("overrulings"), 0);
  EXPECT_NO_THROW(silent.commit());
}

TEST_F(ManyKeys, AnEndIsDividedAgainWhileItsDrainsGiveWay) {
  server.options.core.first_patience = 30ms;
  load(1000, ordered);
  apply_settings();
  Transaction holder = c.db.begin();
  set(holder, q, "it read them all");
  for (int first = 1000; first < 4000; first += 20) {
    b.db.update([&](Transaction& txn) {
      for (int i = first; i < first + 20; ++i) txn.bind(index, ordered(i), p);
    });
    EXPECT_EQ(holder.lookup(index, ordered(first + 19)), p);
    c.exchange();
  }
  Actor stranger{world, "stranger"};
  const auto newest = [&](View& view) { std::ignore = view.scan(index, {}, Order::descending); };
  EXPECT_LT(cost_of_view(stranger.db, newest).bytes, 8 * limits::page);
  EXPECT_NO_THROW(holder.commit());
  EXPECT_EQ(count_keys(), 4000);
}

// Each edit replaces some of its client's keys with ones that rise with time. The newest keys are
// replaced so soon that any large drain finds one of them locked.
TEST_F(ManyKeys, ACrowdAtARisingEndSeldomLosesToItsSplits) {
  constexpr int crowd = 60;
  constexpr int edits = 30;
  constexpr int own = 40;
  constexpr int replaced = 10;
  server.options.core.first_patience = 30ms;
  load(crowd * own, ordered);
  apply_settings();
  server.slowest_disk_operation = 600us;
  int last = crowd * own;
  int runs = 0;
  const auto edit = [&](Database& db, int first) {
    std::deque<int> keys;
    for (int i = 0; i < own; ++i) keys.push_back(first + i);
    for (int done = 0; done < edits; ++done) {
      db.update([&](Transaction& txn) {
        ++runs;
        keys.resize(own);
        for (int i = 0; i < replaced; ++i) {
          txn.unbind(index, ordered(keys[i]));
          txn.bind(index, ordered(keys.emplace_back(last++)), p);
        }
      });
      keys.erase(keys.begin(), keys.begin() + replaced);
    }
  };
  std::deque<Actor> actors;
  std::deque<Pending<void>> editors;
  for (int i = 0; i < crowd; ++i) {
    Actor& actor = actors.emplace_back(world, fmt::format("editor{}", i));
    actor.hold(to_server);
    editors.push_back(actor.start([&, i, db = &actor.db] { edit(*db, i * own); }));
  }
  for (Actor& actor : actors) actor.rejoin();
  for (auto& editor : editors) editor.get();
  EXPECT_LT(runs, crowd * edits * 101 / 100);
  EXPECT_EQ(count_keys(), crowd * own);
}

}  // namespace
}  // namespace strake::sim
