// The work of the core grows no faster than what clients ask of it. It is counted in steps.
#include <deque>

#include "base/steps.hpp"
#include "core/claims/claim_table.hpp"
#include "core/locks/lock_table.hpp"
#include "core/watches/topic.hpp"
#include "model/bucket.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using core::Granule;
using core::Lock;
using core::Locker;
using core::LockTable;
using protocol::Cause;

std::uint64_t steps_of(const Action& action) {
  const std::uint64_t before = steps_taken;
  action();
  return steps_taken - before;
}

// `steps(size)` gives the steps that a case of that size takes.
void expect_linear(int size, const std::function<std::uint64_t(int)>& steps) {
  const std::uint64_t few = steps(size);
  EXPECT_GT(few, 0U);
  EXPECT_LT(steps(10 * size), 15 * few);
}

class BoundedWork : public Stage {
 protected:
  BoundedWork()
      : Stage({.core = {.locks_before_files = 20, .waiting_requests = 64, .steps_per_turn = 500},
               .store = {}}) {}

  // One object on each of so many pages of one file.
  std::vector<ObjectId> spread(int pages) {
    return b.db.update([&](Transaction& txn) {
      std::vector<ObjectId> ids;
      while (std::ssize(ids) < pages) {
        const ObjectId id = txn.create(file, bytes_of(std::string(1900, 'x')));
        if (ids.empty() || page_of(id) != page_of(ids.back())) ids.push_back(id);
      }
      return ids;
    });
  }

  // The steps of a commit to 20 pages for each of `count` clients, after each has done `use`.
  std::uint64_t wide_commit(int count, const std::function<void(Actor&, ObjectId)>& use) {
    const std::vector<ObjectId> ids = spread(20 * count);
    pass(15s);
    std::deque<Actor> others;
    Transaction wide = b.db.begin();
    for (const ObjectId id : ids) set(wide, id, "1");
    b.exchange();
    for (int i = 0; i < count; ++i) others.emplace_back(world, std::to_string(i));
    for (std::size_t i = 0; Actor & other : others) {
      use(other, ids[20 * i]);
      other.station.route.least_delay = other.station.route.most_delay = 200us * ++i;
    }
    const std::uint64_t steps = steps_of([&] { wide.commit(); });
    reading.clear();
    return steps;
  }

  std::vector<Transaction> reading;
};

TEST_F(BoundedWork, NB9ManyUpdatesThatTradeForTheSameKeys) {
  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("keys"); });
  protocol::Trade trade{page_of(q), static_cast<PageId>(index)};
  while (trade.absent.size() < 50) trade.absent.push_back(trade.absent.size());
  expect_linear(20, [&](int count) {
    RawClient guest(world, "guest");
    return steps_of([&] {
      protocol::Disclosure ending;
      for (protocol::Key key = 1; std::cmp_less_equal(key, count); ++key) {
        guest.ask(protocol::Ping{},
                  {.begun = {{.key = key}},
                   .progress = {{.key = key,
                                 .read = {{trade.leaf, ObjectSet(tree::header_serial)}},
                                 .trades = {trade}}}});
        ending.ended.push_back(key);
      }
      EXPECT_EQ(cause_of(guest.ask(protocol::Ping{}, ending)), std::nullopt);
    });
  });
}

TEST_F(BoundedWork, E28AWideCommitAgainstManyReaders) {
  expect_linear(10, [&](int count) {
    return wide_commit(count, [&](Actor& actor, ObjectId id) {
      get(reading.emplace_back(actor.db.begin()), id);
      actor.exchange();
      pass(settings.longest_patience);
    });
  });
}

TEST_F(BoundedWork, E28AWideCommitAgainstManyCaches) {
  expect_linear(10, [&](int count) {
    return wide_commit(count, [](Actor& actor, ObjectId id) { actor.retain({id}); });
  });
}

TEST_F(BoundedWork, Q6DroppingAFileThatManyCache) {
  const std::vector<ObjectId> ids = spread(100);
  pass(15s);
  std::deque<Actor> others;
  for (int i = 0; i < 60; ++i) {
    others.emplace_back(world, std::to_string(i)).db.view([&](View& view) { view.prefetch(ids); });
  }
  View earlier = others.front().db.begin_view();
  EXPECT_EQ(get(earlier, q), "0");
  server.take_longest_turn();
  b.db.update([&](Transaction& txn) {
    for (const auto& [name, id] : txn.files()) {
      if (id == file) return txn.drop_file(std::string(name));
    }
  });
  EXPECT_LT(server.take_longest_turn(), 3 * settings.steps_per_turn);
  for (const ObjectId id : ids) EXPECT_TRUE(earlier.contains(id));
  for (Actor& other : others) {
    other.db.view([&](View& view) {
      for (const ObjectId id : ids) EXPECT_FALSE(view.contains(id));
    });
  }
}

TEST_F(BoundedWork, Q6ACopyThatIsFetchedDuringAWideCommitIsOutdatedToo) {
  const std::vector<ObjectId> ids = spread(100);
  std::deque<Actor> others;
  for (int i = 0; i < 20; ++i) {
    others.emplace_back(world, std::to_string(i)).db.view([&](View& view) { view.prefetch(ids); });
  }
  Transaction wide = b.db.begin();
  for (const ObjectId id : ids) set(wide, id, "1");
  stall_disk();
  auto commit = b.start_commit(wide);
  pass(2 * lease);
  for (Actor& other : others) EXPECT_EQ(other.read(ids.back()).size(), 1900U);
  resume_disk();
  commit.get();
  for (Actor& other : others) EXPECT_EQ(other.read(ids.back()), "1");
}

TEST_F(BoundedWork, Q6AWideCommitCertifiesAndReleasesItsLocksInSlices) {
  server.take_longest_turn();
  const std::vector<ObjectId> ids = spread(5000);
  b.write({ids.front(), ids.back()}, "1");
  EXPECT_EQ(a.read(ids.back()), "1");
  pass(moment);
  EXPECT_LT(server.take_longest_turn(), 5 * settings.steps_per_turn);
  EXPECT_EQ(counter("locked_granules"), 0U);
}

TEST(BoundedTables, Q6LocksThatAreYetToBeFreedHinderNobody) {
  LockTable table;
  Locker wide(1);
  Locker next(2);
  const Lock lock = Lock::writing(ObjectSet(1));
  for (PageId page = 0; page < 10; ++page) {
    EXPECT_TRUE(table.acquire(wide, Granule::of(page), lock, {}));
  }
  table.await_certification(wide);
  table.certify(wide);
  EXPECT_FALSE(table.acquire(next, Granule::of(PageId{0}), lock, {}));
  std::ignore = LockTable::watch(next);
  EXPECT_FALSE(table.release(wide, 1));
  EXPECT_THAT(table.take_woken(), testing::ElementsAre(next.id()));
  for (PageId page = 0; page < 10; ++page) {
    EXPECT_FALSE(table.overwritten(next, page, ObjectSet(1)));
    EXPECT_TRUE(table.acquire(next, Granule::of(page), lock, {}));
  }
  EXPECT_TRUE(table.release(wide));
  Locker third(3);
  EXPECT_FALSE(table.acquire(third, Granule::of(PageId{5}), lock, {}));
  for (Locker* locker : {&third, &next}) table.release(*locker);
  EXPECT_EQ(table.size(), 0U);
}

TEST_F(BoundedWork, E28AndE29AnUpdateOverManyFiles) {
  Actor roomy(world, "roomy", 64 * limits::mib);
  expect_linear(40, [&](int count) {
    std::vector<ObjectId> ids(count);
    roomy.db.update([&](Transaction& txn) {
      for (int i = 0; i < count; ++i) {
        ids[i] = txn.create(txn.create_file(fmt::format("{} of {}", i, count)), bytes_of("0"));
      }
    });
    roomy.db.view([&](View& view) { view.prefetch(ids); });
    return steps_of([&] {
      Transaction txn = roomy.db.begin();
      for (const ObjectId id : ids) get(txn, id);
      txn.read_for_update(q);
      txn.commit();
    });
  });
  EXPECT_EQ(roomy.db.counters().sessions, 1U);
}

TEST_F(BoundedWork, E28AMessageMayNotNameAPageTwice) {
  const std::vector<protocol::PageObjects> twice{{page_of(p), ObjectSet(1)},
                                                 {page_of(p), ObjectSet(3)}};
  RawClient reader(world, "guest");
  reader.ask(protocol::Ping{}, {.begun = {{1}}, .progress = {{.key = 1, .read = twice}}});
  EXPECT_TRUE(reader.closed());
  RawClient watcher(world, "guest");
  watcher.ask(protocol::TakeWatch{1, twice});
  EXPECT_TRUE(watcher.closed());
}

using QueuedWriters = PatientStage;

TEST_F(QueuedWriters, B1MayGoOnWritingWhileTheyWait) {
  RawClient writer(world, "writer");
  Transaction holder = a.db.begin();
  holder.read_for_update(p);
  writer.send({}, {.begun = {{1}}});
  for (Serial i = 0; i < settings.waiting_requests + 10; ++i) {
    writer.send({},
                {.progress = {{.key = 1, .written = {{page_of(p), ObjectSet(serial_of(p) + i)}}}}});
  }
  EXPECT_EQ(cause_of(writer.ask(protocol::Ping{})), std::nullopt);
  holder.abort();
  EXPECT_EQ(cause_of(writer.ask(protocol::Commit{.key = 1, .sequence = 1})), std::nullopt);
}

// Each holds a lock that `teammates` want, and queues for one that all want.
std::uint64_t steps_of_a_last_arrival(int crowd, int teammates) {
  LockTable table;
  std::deque<Locker> lockers;
  const auto take = [&](Locker& locker, int page) {
    return table.acquire(locker, Granule::of(static_cast<PageId>(page)),
                         Lock::writing(ObjectSet(1)), {});
  };
  for (int i = 1; i <= crowd; ++i) {
    EXPECT_TRUE(take(lockers.emplace_back(i), i));
    EXPECT_EQ(take(lockers.back(), 0), i == 1);
  }
  Locker& last = lockers.back();
  for (int i = 1; i <= teammates; ++i) EXPECT_FALSE(take(lockers.emplace_back(crowd + i), crowd));
  const std::uint64_t steps =
      steps_of([&] { EXPECT_TRUE(LockTable::find_deadlock(last).empty()); });
  EXPECT_FALSE(take(lockers.front(), crowd));
  EXPECT_FALSE(LockTable::find_deadlock(lockers.front()).empty());
  for (Locker& locker : lockers) table.release(locker);
  return steps;
}

TEST(BoundedTables, E28ACrowdThatTakesTwoLocks) {
  EXPECT_EQ(steps_of_a_last_arrival(1000, 3), steps_of_a_last_arrival(100, 3));
  expect_linear(100, [](int crowd) { return steps_of_a_last_arrival(crowd, crowd); });
}

TEST(BoundedTables, E28WatchersThatLeave) {
  struct Reader {
    std::size_t place = 0;
    std::optional<std::uint64_t> behind;
  };
  RedoBuilder builder;
  builder.erase(object_id(1, 1));
  const Redo redo = builder.finish();
  const auto fall_behind = [](Reader& reader, std::uint64_t from) { reader.behind = from; };
  for (const bool changes : {false, true}) {
    expect_linear(100, [&](int count) {
      core::Topic<Reader> topic;
      std::vector<Reader> readers(count);
      for (Reader& reader : readers) {
        topic.wait(&reader);
        if (changes) topic.append(redo.pages().front(), 1, {}, fall_behind);
      }
      return steps_of([&] {
        for (const Reader& reader : readers) {
          EXPECT_FALSE(topic.unread());
          reader.behind ? topic.release(*reader.behind) : topic.stop_waiting(&reader);
        }
        EXPECT_TRUE(topic.unread());
      });
    });
  }
}

core::ClaimTable::Claim claim_of(PageId page, Serial serial) {
  return {.holder = std::to_string(serial), .objects = {{page, ObjectSet(serial)}}};
}

TEST(BoundedTables, Q6ManyClaimsOnOnePage) {
  expect_linear(300, [](int count) {
    core::ClaimTable table;
    return steps_of([&] {
      for (int key = 0; key < count; ++key)
        EXPECT_FALSE(table.take({1, key}, claim_of(1, key % 30)));
      EXPECT_EQ(table.obstacle(2, 1, ObjectSet(7)).value().holder, "7");
      EXPECT_FALSE(table.obstacle(2, 1, ObjectSet(30)));
      table.release({1, 7});
      EXPECT_TRUE(table.obstacle(2, 1, ObjectSet(7)));
      table.release_all(1);
      EXPECT_FALSE(table.obstacle(2, 1, ObjectSet::all()));
    });
  });
}

TEST(BoundedTables, E41ClaimsOfOneObjectEachReachTheLimit) {
  core::ClaimTable table;
  for (Serial key = 0; key < limits::claimed_objects; ++key) {
    ASSERT_FALSE(table.take({1, key}, claim_of(key / 30, key)));
  }
  EXPECT_EQ(table.take({1, limits::claimed_objects}, claim_of(0, 99)).value().cause,
            Cause::limit_exceeded);
}

TEST(BoundedTables, R3ClaimsOfUploadsHaveALimitOfTheirOwn) {
  core::ClaimTable table;
  const auto take = [&](Serial key) {
    core::ClaimTable::Claim claim = claim_of(key / 30, key);
    claim.of_upload = true;
    return table.take({1, key}, std::move(claim));
  };
  for (Serial key = 0; key < limits::claimed_objects; ++key) ASSERT_FALSE(take(key));
  EXPECT_EQ(take(limits::claimed_objects).value().cause, Cause::limit_exceeded);
  EXPECT_EQ(table.ranges_of(1), limits::claimed_objects);
  table.release({1, 0});
  EXPECT_FALSE(take(limits::claimed_objects));
}

class LockLimit : public Stage {
 protected:
  static constexpr std::size_t limit = 50;

  LockLimit() : Stage({.core = {.locked_ranges = limit}}) {}

  const std::vector<ObjectId> ids = b.db.update([&](Transaction& txn) {
    std::vector<ObjectId> made(4 * limit);
    for (ObjectId& id : made) id = txn.create(file, bytes_of("0"));
    return made;
  });
};

TEST_F(LockLimit, E41CountsRunsAndNotRequests) {
  Transaction txn = a.db.begin();
  for (const ObjectId id : ids) {
    txn.read_for_update(id);
    set(txn, id, "1");
  }
  EXPECT_NO_THROW(txn.commit());
}

TEST_F(LockLimit, E41RefusesOneRunTooManyAndTheUpdateCarriesOn) {
  Transaction txn = a.db.begin();
  for (std::size_t i = 0; i < limit; ++i) txn.read_for_update(ids[2 * i]);
  EXPECT_THROW(txn.read_for_update(ids[2 * limit]), LimitExceeded);
  txn.read_for_update(ids[1]);
  txn.read_for_update(ids[2 * limit]);
  set(txn, ids[0], "1");
  txn.commit();
  EXPECT_EQ(truth(ids[0]), "1");
}

TEST_F(LockLimit, E41WidensReadsThatHaveHappenedAndRefusesACommit) {
  pass(15s);
  a.retain({ids[0]});
  Transaction txn = a.db.begin();
  for (std::size_t i = 0; i < ids.size(); i += 2) get(txn, ids[i]);
  a.exchange();
  for (std::size_t i = 0; i < ids.size(); i += 2) set(txn, ids[i], "1");
  a.exchange();
  EXPECT_NO_THROW(get(txn, q));
  EXPECT_THROW(txn.commit(), LimitExceeded);
}

}  // namespace
}  // namespace strake::sim
