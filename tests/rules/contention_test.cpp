#include <deque>

#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using Queues = PatientStage;

TEST_F(Queues, ServeWritersInTheOrderThatTheyCame) {
  Transaction holder = a.db.begin();
  holder.read_for_update(p);
  const auto append = [&](Actor& actor) {
    return actor.start([&] {
      actor.db.update([&](Transaction& txn) {
        set(txn, p, std::string(text_of(txn.read_for_update(p))) + actor.station.machine.name());
      });
    });
  };
  auto first = append(c);
  auto second = append(b);
  auto third = append(a);
  holder.abort();
  third.get();
  EXPECT_EQ(truth(p), "0cba");
}

// The tiny store would refuse so many grants of ids at once.
class Crowds : public Stage {
 protected:
  Crowds() : Stage({.store = {}}) {}
};

TEST_F(Crowds, H19OnOneAssemblyDoNotCollapseIntoReruns) {
  constexpr int adders = 200;
  constexpr int editors = 40;
  std::vector<ObjectId> neighbours(editors);
  a.db.update([&](Transaction& txn) {
    for (ObjectId& id : neighbours) id = txn.create_near(p, bytes_of("0"));
  });
  std::deque<Actor> crowd;
  for (int i = 0; i < adders + editors; ++i) crowd.emplace_back(world, std::to_string(i));

  int additions = 0;
  int edits = 0;
  const Duration together = now() + (adders + editors) * moment;
  std::vector<Pending<void>> updates;
  updates.reserve(crowd.size());
  for (int i = 0; i < adders + editors; ++i) {
    updates.push_back(crowd[i].start([&, i] {
      pass(together - now());
      crowd[i].db.update([&](Transaction& txn) {
        ++(i < editors ? edits : additions);
        if (i >= editors) txn.create_near(p, bytes_of("part"));
        const ObjectId id = i < editors ? neighbours[i] : p;
        set(txn, id, std::to_string(std::stoi(get(txn, id)) + 1));
      });
    }));
  }
  for (auto& update : updates) update.get();
  EXPECT_EQ(truth(p), std::to_string(adders));
  EXPECT_EQ(edits, editors);
  EXPECT_GT(additions, adders);  // They did meet.
  EXPECT_LT(additions, adders * 5);
}

// Any two that run together deadlock, and each time over another object.
class CrowdsOfScanners : public Crowds {
 protected:
  static constexpr int size = 150;

  // Gives how many runs it took for each to commit once.
  int runs_of(const std::function<void(Transaction&, int run)>& body) {
    std::deque<Actor> crowd;
    for (int i = 0; i < size; ++i) crowd.emplace_back(world, std::to_string(i));
    int runs = 0;
    const Duration together = now() + size * moment;
    std::deque<Pending<void>> updates;
    for (Actor& actor : crowd) {
      updates.push_back(actor.start([&] {
        pass(together - now());
        actor.db.update([&](Transaction& txn) { body(txn, runs++); });
      }));
    }
    for (auto& update : updates) update.get();
    return runs;
  }
};

TEST_F(CrowdsOfScanners, ThatAppendToAnIndexTakeTurns) {
  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("log"); });
  const auto append = [&](Transaction& txn, int run) {
    std::ignore = txn.scan(index, {}, Order::descending).next();
    pass(5ms);
    txn.bind(index, fmt::format("{:0200}", run), p);
  };
  EXPECT_LT(runs_of(append), 4 * size);
}

TEST_F(CrowdsOfScanners, ThatCreateInAFileTakeTurns) {
  const auto create = [&](Transaction& txn, int /*run*/) {
    std::ignore = txn.scan(file).next();
    pass(5ms);
    txn.create(file, bytes_of("part"));
  };
  EXPECT_LT(runs_of(create), 4 * size);
}

TEST_F(Crowds, E30PastAnObjectsCapacityStillGetItsThroughput) {
  constexpr Duration round_trip = 40ms;
  Workstation& station = world.add_workstation("far");
  station.route.least_delay = station.route.most_delay = round_trip / 2;
  Database far = world.connect(station, {.timeout = 2s});
  int saved = 0;
  std::vector<Pending<void>> edits;
  const Duration start = now();
  for (; now() - start < 10s; pass(6ms)) {
    edits.push_back(a.start([&] {
      try {
        Transaction txn = far.begin();
        txn.read_for_update(p);
        set(txn, p, "1");
        txn.commit();
        ++saved;
      } catch (const Error&) {  // NOLINT(bugprone-empty-catch): most are refused.
      }
    }));
  }
  EXPECT_GT(saved, 10s / round_trip * 3 / 4);
  for (auto& edit : edits) edit.get();
}

TEST_F(Crowds, E28ThatAreOverruledForOneLockAsTheyQueueForAnotherStillSave) {
  constexpr std::size_t teams = 200;
  std::vector<ObjectId> own(teams);
  a.db.update([&](Transaction& txn) {
    for (ObjectId& id : own) id = txn.create(file, bytes_of(std::string(1000, '0')));
  });
  std::deque<Actor> crowd;
  for (std::size_t i = 0; i < 2 * teams; ++i) crowd.emplace_back(world, std::to_string(i));
  const Duration start = now() + 2 * teams * moment;
  int saved = 0;
  std::vector<Pending<void>> loops;
  loops.reserve(crowd.size());
  for (std::size_t i = 0; i < crowd.size(); ++i) {
    loops.push_back(crowd[i].start([&, i] {
      while (now() < start + 6s) {
        crowd[i].db.update([&](Transaction& txn) {
          if (now() >= start + 6s) return;
          txn.read_for_update(own[i / 2]);
          txn.read_for_update(p);
          pass(40ms);
          set(txn, p, "1");
        });
        saved += now() > start + 3s && now() < start + 6s ? 1 : 0;
      }
    }));
  }
  for (auto& loop : loops) loop.get();
  EXPECT_GT(saved, 3s / 40ms / 2);
}

using Deadlocks = PatientStage;

TEST_F(Deadlocks, AreBrokenAtOnceAtTheYoungersCost) {
  Transaction older = a.db.begin();
  older.read_for_update(p);
  Transaction younger = b.db.begin();
  younger.read_for_update(q);
  auto loser = b.start([&] { younger.read_for_update(p); });
  EXPECT_LT(timed([&] { older.read_for_update(q); }), moment);
  EXPECT_TRUE(loser.conflicts());
  older.commit();
}

TEST_F(Deadlocks, DoNotCostARetryItsAge) {
  int runs = 0;
  auto veteran = b.start([&] {
    b.db.update([&](Transaction& txn) {
      if (++runs == 1) {
        pass(50ms);
        set(txn, r, "loser");
        return c.write({r}, "1");
      }
      txn.read_for_update(q);
      pass(200ms);
      txn.read_for_update(p);
    });
  });
  Transaction newcomer = a.db.begin();
  ASSERT_TRUE(scheduler.wait_until([&] { return runs == 2; }, 5s));
  newcomer.read_for_update(p);
  pass(100ms);
  EXPECT_THROW(newcomer.read_for_update(q), Conflict);
  veteran.get();
  EXPECT_EQ(runs, 2);
}

class Escalation : public PatientStage {
 protected:
  static ServerOptions few_locks() {
    ServerOptions options;
    options.core.locks_before_files = 5;
    return options;
  }
  Escalation() : PatientStage(few_locks()) {}
};

TEST_F(Escalation, LocksTheFileInsteadOfMorePages) {
  Transaction reader = a.db.begin();
  for (const ObjectId id : std::span(objects.many).subspan(1)) get(reader, id);
  a.exchange();
  EXPECT_LT(counter("locked_granules"), 8U);
  auto write = b.start_write(objects.many.back(), "1");
  EXPECT_LT(timed([&] { c.write({q}, "1"); }), 2 * moment);
  EXPECT_FALSE(write.done_within(100ms));
  reader.commit();
  EXPECT_TRUE(write.done_within(100ms));
}

using Patience = Stage;

TEST_F(Patience, LetsAQuickHolderFinish) {
  Transaction holder = a.db.begin();
  set(holder, q, get(holder, p));
  auto write = b.start_write(p, "1");
  EXPECT_FALSE(write.done());
  holder.commit();
  EXPECT_TRUE(write.done_within(moment));
}

TEST_F(Patience, CountsFromWhenTheLockWasGranted) {
  Transaction thinker = a.db.begin();
  get(thinker, p);
  a.exchange();
  pass(settings.first_patience);
  EXPECT_LT(timed([&] { b.write({p}, "1"); }), moment);
}

TEST_F(Patience, EndsInAConflictThatNamesTheObject) {
  Transaction thinker = a.db.begin();
  set(thinker, q, get(thinker, p));
  EXPECT_LT(timed([&] { b.write({p}, "1"); }), 100ms);
  EXPECT_THAT([&] { thinker.commit(); },
              testing::Throws<Conflict>(testing::Property(&Conflict::object, p)));
}

TEST_F(Patience, GrowsUntilASlowWriterGetsThrough) {
  auto slow = a.start([&] {
    a.db.update([&](Transaction& txn) {
      set(txn, q, "saw " + get(txn, p));
      pass(300ms);
    });
  });
  for (const Duration start = now(); !slow.done() && now() - start < 10s;) {
    EXPECT_LT(timed([&] { b.increment(p); }), 1s);
    pass(10ms);
  }
  EXPECT_TRUE(slow.done());
  slow.get();
}

TEST_F(Patience, E31RunsFromTheLockOnThatObject) {
  Transaction slow = a.db.begin();
  get(slow, p2);
  a.exchange();
  pass(1s);
  slow.read_for_update(p);
  auto write = b.start_write(p, "2");
  EXPECT_FALSE(write.done());
  set(slow, p, "1");
  EXPECT_NO_THROW(slow.commit());
  write.get();
}

TEST_F(Patience, E31IsNotRenewedByLocksOnNeighbours) {
  Transaction slow = a.db.begin();
  slow.read_for_update(p2);
  pass(100ms);
  slow.read_for_update(p);
  EXPECT_LT(timed([&] { b.write({p, p2}, "1"); }), moment);
}

TEST_F(Patience, E30DoesNotIncludeTheHoldersRoundTrip) {
  constexpr int editors = 20;
  std::deque<Actor> far;
  for (int i = 0; i < editors; ++i) {
    Route& route = far.emplace_back(world, std::to_string(i)).station.route;
    route.least_delay = route.most_delay = 20ms;
  }
  pass(5s);
  int runs = 0;
  for (int round = 0; round < 3; ++round) {
    runs = 0;
    std::vector<Pending<void>> edits;
    edits.reserve(editors);
    for (Actor& actor : far) {
      edits.push_back(actor.start([&] {
        actor.db.update([&](Transaction& txn) {
          ++runs;
          set(txn, p, std::to_string(std::stoi(std::string(text_of(txn.read_for_update(p)))) + 1));
        });
      }));
    }
    for (auto& edit : edits) edit.get();
  }
  // Their links slowed down after they connected, which each may find out by losing once.
  EXPECT_EQ(runs, editors);
  EXPECT_EQ(truth(p), std::to_string(3 * editors));
}

TEST_F(Patience, E60LeavesAViewIfNothingWasWritten) {
  Transaction thinker = a.db.begin();
  thinker.read_for_update(p);
  b.write({p, q}, "1");
  pass(moment);
  EXPECT_EQ(get(thinker, q) + get(thinker, p), "00");
  EXPECT_THROW(set(thinker, p, "2"), Conflict);
}

TEST_F(Patience, E60LetsAReaderCommitWhoseCommitCrossedTheNews) {
  Transaction thinker = a.db.begin();
  get(thinker, p);
  a.exchange();
  a.hold(to_client);
  b.write({p}, "1");
  auto commit = a.start_commit(thinker);
  a.rejoin();
  EXPECT_FALSE(commit.conflicts());
}

TEST_F(Patience, IsNotSpentOnAnIdleClientsCache) {
  a.retain({p});
  pass(2 * lease);
  EXPECT_LT(timed([&] { b.write({p}, "1"); }), moment);
  EXPECT_EQ(counter("callbacks"), 0U);
}

using Claims = Stage;

TEST_F(Claims, KeepWritersOutAtOnceAndSayWho) {
  const Claim claim = a.db.claim(p, "rudder redesign");
  const auto named = testing::Throws<Claimed>(
      testing::Property(&Claimed::holder, testing::HasSubstr("rudder redesign")));
  EXPECT_LT(timed([&] { EXPECT_THAT([&] { b.write({p}, "1"); }, named); }), moment);
  EXPECT_THAT([&] { (void)b.db.claim(p); }, named);
  EXPECT_EQ(b.read(p), "0");
  b.write({p2}, "1");
}

TEST_F(Claims, OutlastTransactionsAndPatience) {
  Claim claim = a.db.claim(p);
  a.write({p}, "1");
  Transaction thinker = a.db.begin();
  set(thinker, p, get(thinker, p) + "0");
  pass(1min);
  EXPECT_THROW(b.write({p}, "2"), Claimed);
  EXPECT_THROW(b.increment(p), Claimed);
  Transaction other = b.db.begin();
  other.read_for_update(p);
  other.abort();
  thinker.commit();
  claim.release();
  pass(moment);
  b.write({p}, "2");
}

TEST_F(Claims, StopAWriterThatHasNotYetCommitted) {
  Transaction writer = b.db.begin();
  set(writer, p, "1");
  b.exchange();
  const Claim claim = a.db.claim(p);
  EXPECT_THROW(writer.commit(), Claimed);
}

TEST_F(Claims, WaitForAWriterThatIsInTheLog) {
  stall_disk();
  auto write = b.start_write(p, "1");
  auto claim = a.start([&] { return a.db.claim(p); });
  EXPECT_FALSE(claim.done());
  resume_disk();
  EXPECT_TRUE(claim.get().held());
  EXPECT_EQ(a.read(p), "1");
}

}  // namespace
}  // namespace strake::sim
