// Objects that nearly every update reads, and few write.
#include <deque>

#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

// No wait here ends because a certifier relents, or a holder is overruled.
class PopularStage : public PatientStage {
 protected:
  PopularStage()
      : PatientStage({.core = {.longest_bar = 1h,
                               .patience_for_expected = 10 * moment,
                               .jam = 4,
                               .flowing = 2,
                               .creep = 300ms},
                      .store = {}}) {}
};

using AwaitedReaders = PopularStage;

TEST_F(AwaitedReaders, ReadOnAmongWhatTheirCertifierWrites) {
  Transaction reader = a.db.begin();
  reader.read(p);
  auto write = b.start([&] { b.write({p, q}, "1"); });
  set(reader, r, get(reader, q) + " seen");
  reader.commit();
  EXPECT_TRUE(write.done_within(moment));
  EXPECT_EQ(truth(r), "0 seen");
  EXPECT_EQ(counter("deadlocks"), 0U);
}

TEST_F(AwaitedReaders, OpenNoWayForOthers) {
  Transaction reader = a.db.begin();
  reader.read(p);
  auto write = b.start([&] { b.write({p, q}, "1"); });
  reader.read(q);
  auto later = c.start([&] { return c.db.update([&](Transaction& txn) { return get(txn, q); }); });
  EXPECT_FALSE(later.done());
  reader.commit();
  EXPECT_EQ(later.get(), "1");
}

class BusyAreas : public Stage {
 protected:
  BusyAreas() : Stage({.store = {}}) {}

  // Reads the header and twelve groups, and writes five of those and perhaps the header.
  void edit(Actor& actor, Dice& dice) {
    std::vector<ObjectId> used;
    for (int group = 0; group < 12; ++group) {
      const auto some = std::span(ids_).subspan(dice.below(groups) * members, members);
      used.insert(used.end(), some.begin(), some.end());
    }
    const bool changes_header = dice.percent(20);
    actor.db.update([&](Transaction& txn) {
      txn.read(ids_.back());
      txn.prefetch(used);
      for (const ObjectId id : used) txn.read(id);
      pass(1ms);
      for (const ObjectId id : std::span(used).first(5 * members)) set(txn, id, "1");
      if (changes_header) set(txn, ids_.back(), "1");
    });
  }

 private:
  static constexpr std::size_t groups = 48;
  static constexpr std::size_t members = 4;

  const std::vector<ObjectId> ids_ = c.db.update([&](Transaction& txn) {
    const FileId area = txn.create_file("area");
    std::vector<ObjectId> made((groups * members) + 1);
    for (ObjectId& id : made) id = txn.create(area, bytes_of(std::string(1000, '0')));
    return made;
  });
};

TEST_F(BusyAreas, LetAWholeCrowdFinish) {
  constexpr int size = 400;
  std::deque<Actor> crowd;
  for (int i = 0; i < size; ++i) crowd.emplace_back(world, std::to_string(i));
  const Duration start = now() + (moment * (size + 1));
  std::vector<Pending<void>> updates;
  updates.reserve(size);
  for (int i = 0; i < size; ++i) {
    updates.push_back(crowd[i].start([&, i] {
      pass(start - now());
      Dice dice(i);
      for (int round = 0; round < 3; ++round) edit(crowd[i], dice);
    }));
  }
  for (auto& update : updates) EXPECT_FALSE(update.conflicts());
  EXPECT_LT(now() - start, 3 * size * 3ms);
}

class Relays : public Stage {
 protected:
  Relays() : Stage({.store = {}}) {}
};

// With readers between every two, each writer would take as long as a reader thinks.
TEST_F(Relays, LetAQueueOfWritersGoFasterThanItsReaders) {
  constexpr int size = 10;
  constexpr Duration thought = 3ms;
  std::deque<Actor> crowd;
  for (int i = 0; i < 2 * size; ++i) crowd.emplace_back(world, std::to_string(i));
  const Duration start = now() + 2 * size * moment;
  const auto is_on = [&] { return now() < start + 1s; };
  int writes = 0;
  int reads = 0;
  std::vector<Pending<void>> loops;
  loops.reserve(crowd.size());
  for (int i = 0; i < size; ++i) {
    loops.push_back(crowd[i].start([&, i] {
      for (pass(start - now()); is_on(); ++writes) {
        crowd[i].db.update([&](Transaction& txn) {
          txn.read_for_update(p);
          set(txn, p, "1");
        });
      }
    }));
    loops.push_back(crowd[size + i].start([&, i] {
      for (pass(start - now()); is_on(); ++reads) {
        crowd[size + i].db.update([&](Transaction& txn) {
          const std::string seen = get(txn, p);
          pass(thought);
          set(txn, objects.many[i], seen);
        });
      }
    }));
  }
  for (auto& loop : loops) loop.get();
  RecordProperty("writes", writes);
  RecordProperty("reads", reads);
  EXPECT_GT(writes, 1s / thought);
  EXPECT_GT(reads, writes);
}

class Jams : public PopularStage {
 protected:
  static constexpr std::size_t size = 12;

  // A crowd comes to read p while a change to it cannot be forced.
  Jams() {
    for (std::size_t i = 0; i < size; ++i) crowd.emplace_back(world, std::to_string(i));
    stall_disk();
    updates.push_back(b.start_write(p, "1"));
    for (std::size_t i = 0; i < size; ++i) {
      updates.push_back(crowd[i].start([this, i] {
        crowd[i].db.update([&](Transaction& txn) { set(txn, objects.many[i], get(txn, p)); });
      }));
    }
  }

  void TearDown() override {
    resume_disk();
    for (auto& update : updates) update.get();
    for (std::size_t i = 0; i < size; ++i) EXPECT_EQ(truth(objects.many[i]), "1");
    Transaction later = a.db.begin();
    EXPECT_LT(timed([&] { later.read_for_update(p); }), moment);
  }

  std::deque<Actor> crowd;
  std::vector<Pending<void>> updates;
};

TEST_F(Jams, KeepTheirBacklogOutOfTheLockTable) {
  EXPECT_LE(status().at("lock_waits").size(), settings.jam + 1);
}

TEST_F(Jams, AreNamedInTheStatusWhileTheyLast) {
  const nlohmann::json during = status().at("admission");
  EXPECT_EQ(during.at("limit"), "contention");
  const std::size_t waiting = during.at("reasons").at("contention").at("waiting");
  EXPECT_GE(waiting, 1U);
  EXPECT_LE(waiting, size - settings.jam);
  resume_disk();
  ASSERT_TRUE(updates.back().done_within(2 * moment));
  const nlohmann::json after = status().at("admission");
  EXPECT_EQ(after.at("limit"), "none");
  EXPECT_EQ(after.at("reasons").at("contention").at("held"), size - settings.jam);
}

TEST_F(Jams, EndAsSoonAsTheirCauseDoes) {
  resume_disk();
  EXPECT_TRUE(updates.back().done_within(2 * moment));
}

TEST_F(Jams, HoldBackNoUpdateOfOtherPagesAndNoView) {
  Transaction other = a.db.begin();
  EXPECT_LT(timed([&] { other.read(q); }), moment);
  EXPECT_LT(timed([&] { c.read(p); }), moment);
}

TEST_F(Jams, HoldBackNoUpdateThatHasLocks) {
  Transaction started = a.db.begin();
  started.read(q);
  EXPECT_LT(timed([&] { started.read(p2); }), moment);
}

TEST_F(Jams, StarveNobodyHoweverLongTheyLast) {
  auto neighbour = a.start([&] {
    Transaction txn = a.db.begin();
    return get(txn, p2);
  });
  EXPECT_FALSE(neighbour.done());
  EXPECT_TRUE(neighbour.done_within(static_cast<int>(size) * settings.creep));
}

TEST_F(Jams, KE5NotEvenIfRerunsKeepComing) {
  auto neighbour = a.start([&] {
    Transaction txn = a.db.begin();
    return get(txn, p2);
  });
  RawClient loser(world, "loser");
  // They come as fast as the line creeps.
  for (protocol::Key key = 1; key <= size + (1s / settings.creep) && !neighbour.done(); ++key) {
    loser.send(
        protocol::Fetch{.key = key, .pages = {{page_of(p2), ObjectSet(serial_of(p2)), true}}},
        {.begun = {{.key = key, .retries = 1}}});
    pass(settings.creep);
  }
  EXPECT_TRUE(neighbour.done());
}

TEST_F(Jams, OutliveASessionThatLeavesTheLine) {
  crowd[size - 2].reset(Direction::to_server);
  pass(moment);
}

class ExpectedReads : public PopularStage {
 protected:
  // It begins an update that fetches q, and expects to read p.
  protocol::Reply begin() {
    return raw.ask(fetch_of(q), {.begun = {{.key = 1, .round_trip = {}, .expected = just(p)}}});
  }
  static protocol::Fetch fetch_of(ObjectId id) {
    return {.key = 1, .pages = {{page_of(id), ObjectSet(serial_of(id)), true, protocol::Keep::no}}};
  }
  static std::vector<protocol::PageObjects> just(ObjectId id) {
    return {{page_of(id), ObjectSet(serial_of(id))}};
  }

  RawClient raw{world, "raw"};
};

TEST_F(ExpectedReads, DelayAWriterBrieflyAndCostTheirUpdateNothing) {
  begin();
  auto write = b.start_write(p, "1");
  EXPECT_FALSE(write.done());
  EXPECT_TRUE(write.done_within(settings.patience_for_expected + moment));
  EXPECT_EQ(cause_of(raw.ask(fetch_of(r))), std::nullopt);
  EXPECT_EQ(counter("overrulings"), 0U);
}

using N17 = ExpectedReads;

TEST_F(N17, ExpectedReadsKeepTheirLocksOnceFetched) {
  begin();
  raw.ask(fetch_of(p));
  EXPECT_FALSE(b.start_write(p, "1").done_within(settings.first_patience / 2));
}

TEST_F(N17, ExpectedReadsKeepTheirLocksIfTheFirstFetchNamesThem) {
  raw.ask(fetch_of(p), {.begun = {{.key = 1, .round_trip = {}, .expected = just(p)}}});
  EXPECT_FALSE(b.start_write(p, "1").done_within(settings.first_patience / 2));
}

TEST_F(N17, ExpectedReadsKeepTheirLocksOnceFetchedAfterAWait) {
  begin();
  stall_disk();
  auto write = c.start_write(r, "1");
  protocol::Fetch fetch = fetch_of(r);
  fetch.pages.push_back(fetch_of(p).pages.front());
  fetch.pages.back().objects.add(serial_of(p2));
  raw.send(fetch);
  pass(moment);
  ASSERT_EQ(status().at("lock_waits").size(), 1U);
  resume_disk();
  write.get();
  EXPECT_FALSE(b.start_write(p, "1").done_within(settings.first_patience / 2));
}

TEST_F(N17, ExpectedReadsKeepTheirLocksOnceDisclosed) {
  begin();
  raw.ask(protocol::Ping{}, {.progress = {{.key = 1, .read = just(p)}}});
  EXPECT_FALSE(b.start_write(p, "1").done_within(settings.first_patience / 2));
}

TEST_F(ExpectedReads, WaitOnlySoLongForASlowCommit) {
  stall_disk();
  auto write = b.start_write(p, "1");
  const Duration waited = timed([&] { EXPECT_EQ(cause_of(begin()), std::nullopt); });
  EXPECT_GE(waited, settings.first_patience);
  EXPECT_LT(waited, settings.first_patience + moment);
  resume_disk();
}

TEST_F(ExpectedReads, CauseNoDeadlock) {
  Transaction writer = b.db.begin();
  writer.read_for_update(r);
  set(writer, r, "1");
  set(writer, p, "1");
  begin();
  auto for_update = fetch_of(r);
  for_update.for_update = true;
  raw.send(for_update);
  pass(moment);
  EXPECT_LT(timed([&] { writer.commit(); }), moment);
  EXPECT_EQ(counter("deadlocks"), 0U);
}

TEST_F(ExpectedReads, PastTheirLimitEndTheSession) {
  protocol::Begin greedy{.key = 1};
  for (PageId page = 0; page <= limits::expected_pages; ++page)
    greedy.expected.push_back({page_of(p) + page, ObjectSet(1)});
  raw.ask(fetch_of(q), {.begun = {greedy}});
  EXPECT_TRUE(scheduler.wait_until([&] { return raw.closed(); }, 1s));
}

TEST_F(ExpectedReads, SpareAnUpdateThatReadsFromItsCacheWhatItsLastOnesRead) {
  const auto work = [&](Transaction& txn) {
    txn.read_for_update(q);
    set(txn, q, get(txn, p));
  };
  for (int round = 0; round < 6; ++round) {
    b.increment(p);
    for (int edit = 0; edit < 2; ++edit) a.db.update(work);
  }
  const auto trips = a.db.counters().round_trips;
  Transaction edit = a.db.begin();
  work(edit);
  ASSERT_EQ(a.db.counters().round_trips, trips + 1);
  const std::uint64_t callbacks = counter("callbacks");
  auto write = b.start_write(p, "1");
  ASSERT_EQ(counter("callbacks"), callbacks);
  EXPECT_FALSE(a.start_commit(edit).conflicts());
  EXPECT_TRUE(write.done());
}

}  // namespace
}  // namespace strake::sim
