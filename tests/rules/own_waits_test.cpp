// A transaction's wait for a slow client, a queue or the log does not spread to others.
#include <deque>

#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class OwnWaits : public Stage {
 protected:
  // The tiny store would hold so many commits back.
  OwnWaits() : Stage({.store = {}}) {}

  Duration copy(Actor& actor, ObjectId from, ObjectId to, Duration thought = {}) {
    return timed([&] {
      actor.db.update([&](Transaction& txn) {
        set(txn, to, get(txn, from));
        pass(thought);
      });
    });
  }

  Database connect_from_afar() {
    Workstation& station = world.add_workstation("far");
    station.route.least_delay = station.route.most_delay = 20ms;
    return world.connect(station, {.cache_bytes = limits::mib, .timeout = 60s});
  }
};

TEST_F(OwnWaits, ReadersPassAWriterThatAwaitsAThinker) {
  Transaction thinker = a.db.begin();
  thinker.read(p);
  auto write = b.start_write(p, "1");
  pass(settings.longest_bar);
  EXPECT_LT(copy(c, p, q), moment);
  EXPECT_FALSE(write.done());
  thinker.commit();
  EXPECT_TRUE(write.done_within(moment));
  EXPECT_EQ(truth(q), "0");
}

TEST_F(OwnWaits, ReadersPassAWriterThatAwaitsASilentCache) {
  a.retain({p});
  a.isolate();
  auto write = b.start_write(p, "1");
  pass(settings.longest_bar);
  EXPECT_LT(copy(c, p, q), moment);
  EXPECT_FALSE(write.done());
  write.get();
  a.rejoin();
}

TEST_F(OwnWaits, ReadersThatPassCannotStarveTheWriter) {
  Transaction thinker = a.db.begin();
  thinker.read(p);
  auto write = b.start_write(p, "1");
  const auto keep_reading = [&](ObjectId own) {
    return c.start([&, own] {
      while (!write.done()) copy(c, p, own, 2 * moment);
    });
  };
  std::array readers{keep_reading(q), keep_reading(r), keep_reading(objects.many[0])};
  pass(moment);
  thinker.commit();
  EXPECT_TRUE(write.done_within(3 * moment));
  for (auto& reader : readers) reader.get();
  EXPECT_EQ(counter("overrulings"), 0U);
}

TEST_F(OwnWaits, T17AFarReaderFinishesAndHoldsUpNoNearOne) {
  Database far = connect_from_afar();
  auto distant = a.start([&] {
    for (int edit = 0; edit < 10; ++edit) {
      far.update([&](Transaction& txn) { set(txn, r, get(txn, p)); });
    }
  });
  auto writer = b.start([&] {
    for (; !distant.done(); pass(20ms)) b.increment(p);
  });
  Duration longest{};
  for (const Duration end = now() + 5s; !distant.done() && now() < end; pass(1ms)) {
    longest = std::max(longest, copy(c, p, q));
  }
  EXPECT_TRUE(distant.done());
  EXPECT_LT(longest, settings.longest_bar + moment);
  distant.get();
  writer.get();
}

TEST_F(OwnWaits, OF4ALargeRerunTakesNoRoundTripForLeaveToSend) {
  Database far = connect_from_afar();
  std::vector<ObjectId> ids(40);
  const std::string text(30'000, 'x');
  far.update([&](Transaction& txn) {
    for (ObjectId& id : ids) id = txn.create(file, bytes_of(text));
  });
  const auto time_commit = [&](int losses) {
    Duration began{};
    far.update([&](Transaction& txn) {
      std::ignore = get(txn, q);
      if (losses-- > 0) b.increment(q);
      for (const ObjectId id : ids) txn.write(id, bytes_of(text));
      set(txn, q, "0");
      began = now();
    });
    return now() - began;
  };
  time_commit(0);
  const Duration first = time_commit(0);
  EXPECT_LT(time_commit(1), first - 10ms);
}

// A far update reads p, on a page that keeps changing, and a near one writes p meanwhile.
class FarReaders : public OwnWaits {
 protected:
  FarReaders() {
    for (int round = 0; round < 3; ++round) {
      for (int change = 0; change < 2; ++change) b.increment(p2);
      far.update([&](Transaction& txn) { set(txn, r, get(txn, p)); });
    }
  }

  // How long the near one took.
  Duration write_during(const Action& distant_update) {
    auto distant = a.start(distant_update);
    pass(25ms);
    const Duration took = timed([&] { b.increment(p); });
    distant.get();
    return took;
  }

  Database far = connect_from_afar();
};

TEST_F(FarReaders, HaveTheirGraceInTheirFirstRun) {
  int runs = 0;
  const auto copy_p = [&](Transaction& txn) {
    ++runs;
    set(txn, r, get(txn, p));
  };
  EXPECT_LT(write_during([&] { far.update(copy_p); }), 40ms + moment);  // The far round trip.
  EXPECT_EQ(runs, 1);
  EXPECT_EQ(truth(r), "0");
}

TEST_F(FarReaders, LockIfNobodyWouldRunThemAgain) {
  write_during([&] {
    Transaction txn = far.begin();
    set(txn, r, get(txn, p) + " seen");
    txn.commit();
  });
  EXPECT_EQ(truth(r), "0 seen");
}

TEST_F(FarReaders, DoNotKeepLosing) {
  constexpr int edits = 12;
  int runs = 0;
  for (int edit = 0; edit < edits; ++edit) {
    for (int change = 0; change < 2; ++change) b.increment(p2);
    write_during([&] {
      far.update([&](Transaction& txn) {
        ++runs;
        set(txn, r, get(txn, p));
      });
    });
  }
  EXPECT_LE(runs, edits + 5);
}

TEST_F(OwnWaits, T26AQueueDoesNotOverruleAHolderThatIsQueuingItself) {
  constexpr std::size_t size = 16;
  std::deque<Actor> crowd;
  for (std::size_t i = 0; i < size; ++i) crowd.emplace_back(world, std::to_string(i));
  std::size_t runs = 0;
  std::vector<Pending<void>> updates;
  updates.reserve(size);
  for (std::size_t i = 0; i < size; ++i) {
    updates.push_back(crowd[i].start([&, i] {
      crowd[i].db.update([&](Transaction& txn) {
        ++runs;
        for (const ObjectId id : {objects.many[i / 2], p}) {
          txn.read_for_update(id);
          set(txn, id, "1");
        }
        pass(20ms);
      });
    }));
  }
  for (auto& update : updates) update.get();
  EXPECT_EQ(runs, size);
}

TEST_F(OwnWaits, TimeInAQueueExcusesNoLockThatWasTakenAfterIt) {
  stall_disk();
  auto first = a.start_write(p, "1");
  Transaction idler = b.db.begin();
  auto queued = b.start([&] { idler.read_for_update(p); });
  pass(500ms);
  resume_disk();
  queued.get();
  Transaction next = c.db.begin();
  EXPECT_LT(timed([&] { next.read_for_update(p); }), settings.first_patience + moment);
}

TEST_F(OwnWaits, T26ABusyLogHardlySlowsTheTurnsAtAnObject) {
  server.before_disk = [&](const SimDisk::Operation& /*any*/) {
    pass(1ms);
    return false;
  };
  std::deque<Actor> crowd;
  for (int i = 0; i < 10; ++i) crowd.emplace_back(world, std::to_string(i));
  const auto turns_beside = [&](std::size_t others) {
    int turns = 0;
    const Duration end = now() + 2s;
    std::vector<Pending<void>> loops;
    loops.reserve(6 + others);
    for (std::size_t i = 0; i < 6 + others; ++i) {
      loops.push_back(crowd[i].start([&, i] {
        const ObjectId id = i < 6 ? p : objects.many[i];
        for (; now() < end; turns += id == p ? 1 : 0) {
          crowd[i].db.update([&](Transaction& txn) {
            txn.read_for_update(id);
            set(txn, id, "1");
          });
          pass(1ms);
        }
      }));
    }
    for (auto& loop : loops) loop.get();
    return turns;
  };
  const int alone = turns_beside(0);
  EXPECT_GT(turns_beside(4), alone * 4 / 5);
  server.before_disk = nullptr;
}

}  // namespace
}  // namespace strake::sim
