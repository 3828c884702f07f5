// A rerun locks and refreshes what its last attempt used, before it reads.
#include <deque>

#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class Reservations : public Stage {
 protected:
  static void raise_all(Transaction& txn, std::span<const ObjectId> ids) {
    txn.prefetch(ids);
    for (const ObjectId id : ids) set(txn, id, std::to_string(std::stoi(get(txn, id)) + 1));
  }

  Reservations() {
    c.db.update([&](Transaction& txn) {
      for (const ObjectId id : objects.many) set(txn, id, "0");
    });
  }

  // Its first attempt raises `ids`, thinks, and loses them all to c. The rest do `then`.
  Pending<void> start_losing(Actor& actor, std::vector<ObjectId> ids,
                             std::function<void(Transaction&)> then, Duration thought = {}) {
    return actor.start([=, this, &actor] {
      Transaction older = c.db.begin();
      pass(100us);  // More than the messages that state their ages may differ in delay.
      bool lost = false;
      actor.db.update([&](Transaction& txn) {
        ++runs;
        if (std::exchange(lost, true)) return then(txn);
        raise_all(txn, ids);
        pass(thought);
        raise_all(older, ids);
        winner.emplace(c.start_commit(older));
      });
    });
  }

  void await_rerun() {
    ASSERT_TRUE(scheduler.wait_until([&] { return runs >= 2; }, 1s));
    pass(moment);
  }

  int runs = 0;
  std::optional<Pending<CommitNumber>> winner;
};

TEST_F(Reservations, RefreshAllThatWasLostInOneRoundTrip) {
  std::uint64_t trips = 0;
  start_losing(a, objects.many, [&](Transaction& txn) {
    const std::uint64_t before = a.db.counters().round_trips;
    for (const ObjectId id : objects.many) raise_all(txn, {&id, 1});
    trips = a.db.counters().round_trips - before;
  }).get();
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(trips, 1U);
  for (const ObjectId id : objects.many) EXPECT_EQ(truth(id), "2");
}

TEST_F(Reservations, WinEveryObjectFromAQuickerRival) {
  auto rerun = start_losing(a, objects.many, [&](Transaction& txn) {
    txn.read(objects.many.front());
    pass(6 * moment);
    raise_all(txn, objects.many);
  });
  await_rerun();
  int rival_runs = 0;
  b.db.update([&](Transaction& txn) {
    ++rival_runs;
    raise_all(txn, std::span(objects.many).subspan(3, 4));
  });
  rerun.get();
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(rival_runs, 2);
  EXPECT_EQ(truth(objects.many[4]), "3");
}

TEST_F(Reservations, KeepNoMereReaderWaiting) {
  auto rerun = start_losing(a, {p, q}, [&](Transaction& txn) {
    raise_all(txn, std::array{p, q});
    pass(10 * moment);
  });
  await_rerun();
  EXPECT_LT(timed([&] { b.db.update([&](Transaction& txn) { set(txn, r, get(txn, q)); }); }),
            moment);
  rerun.get();
  EXPECT_EQ(runs, 2);
}

TEST_F(Reservations, ThatStillWaitKeepNoCommitWaiting) {
  auto rerun = start_losing(a, {p, q}, [&](Transaction& txn) {
    pass(3 * moment);
    raise_all(txn, std::array{p, q});
  });
  await_rerun();
  Transaction holder = c.db.begin();
  holder.read_for_update(q);
  pass(3 * moment);  // The rerun has p, and waits for q.
  EXPECT_LT(timed([&] { b.increment(p); }), moment);
  holder.abort();
  rerun.get();
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(truth(p), "3");
}

TEST_F(Reservations, ThatKeepMakingWayStillReachTheHeadOfALongQueue) {
  constexpr int size = 12;
  bool busy = true;
  std::deque<Actor> crowd;
  std::vector<Pending<void>> loops;
  const auto keep_on = [&](Actor& actor, std::function<void()> edit) {
    loops.push_back(actor.start([&, edit = std::move(edit)] {
      while (busy) edit();
    }));
  };
  bool ready = false;
  auto rerun = start_losing(a, {p, q}, [&](Transaction& txn) {
    std::ignore = scheduler.wait_until([&] { return ready; }, 1min);
    raise_all(txn, std::array{p, q});
  });
  await_rerun();
  for (int i = 0; i < size; ++i) {
    Actor& actor = crowd.emplace_back(world, std::to_string(i));
    keep_on(actor, [&] {
      actor.db.update([&](Transaction& txn) {
        txn.read_for_update(q);
        pass(5 * moment);
        set(txn, q, "1");
      });
    });
  }
  keep_on(b, [&] {
    b.increment(p);
    pass(moment);
  });
  ready = true;
  const Duration took = timed([&] { std::ignore = rerun.done_within(1min); });
  busy = false;
  for (auto& loop : loops) loop.get();
  rerun.get();
  EXPECT_LT(took / 1ms, 1000);  // The queue takes a quarter of that.
}

TEST_F(Reservations, AreNotMadeForWorkThatTakesLong) {
  auto rerun = start_losing(
      a, {p, q},
      [&](Transaction& txn) {
        txn.read(r);
        pass(2s);
        raise_all(txn, std::array{p, q});
      },
      100ms);
  await_rerun();
  EXPECT_LT(timed([&] { b.write({p, q}, "5"); }), moment);
  rerun.get();
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(truth(q), "6");
}

TEST_F(Reservations, DefeatNoReaderOfWhatTheRerunLeavesAlone) {
  auto rerun = start_losing(a, {p, p2, q}, [&](Transaction& txn) {
    raise_all(txn, std::array{p});
    pass(4 * moment);
  });
  await_rerun();
  Transaction reader = b.db.begin();
  set(reader, r, get(reader, p2) + get(reader, q));
  rerun.get();
  EXPECT_NO_THROW(reader.commit());
}

TEST_F(Reservations, NeverMakeANestedUpdateAMisuse) {
  start_losing(a, {p, q}, [&](Transaction& txn) {
    set(txn, r, get(txn, r) + "1");
    a.write({q}, "inner");
  }).get();
  EXPECT_EQ(truth(q), "inner");
  EXPECT_EQ(truth(r), "01");
}

TEST_F(Reservations, AreNotTakenAgainByTheCommitOfAnOverruledReader) {
  auto rerun = start_losing(a, {p, q}, [&](Transaction& txn) {
    txn.read(p);
    pass(2s);
  });
  await_rerun();
  b.write({p}, "5");
  Transaction writer = b.db.begin();
  set(writer, q, "5");
  b.exchange();
  rerun.get();
  EXPECT_EQ(runs, 2);
  EXPECT_NO_THROW(writer.commit());
}

TEST_F(Reservations, OfACrowdInDifferentOrdersAllWin) {
  constexpr int size = 24;
  std::deque<Actor> crowd;
  std::vector<Pending<void>> updates;
  for (int i = 0; i < size; ++i) crowd.emplace_back(world, std::to_string(i));
  const Duration together = now() + size * moment;
  std::vector<ObjectId> order = objects.many;
  for (Actor& actor : crowd) {
    std::ranges::rotate(order, order.begin() + 5);
    updates.push_back(actor.start([&, order] {
      pass(together - now());
      actor.db.update([&](Transaction& txn) {
        ++runs;
        raise_all(txn, order);
        pass(moment);
      });
    }));
  }
  for (auto& update : updates) update.get();
  EXPECT_GT(runs, size);
  EXPECT_LE(runs, 2 * size);
  for (const ObjectId id : objects.many) EXPECT_EQ(truth(id), std::to_string(size));
}

}  // namespace
}  // namespace strake::sim
