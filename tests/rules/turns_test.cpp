// Objects that many updates read and then write.
#include <deque>

#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class Turns : public PatientStage {
 protected:
  // Reads `first` if there is one, then p, and raises p after a thought. Counts its runs.
  Pending<void> start_raising(Actor& actor, std::optional<ObjectId> first = {}) {
    return actor.start([&, first] {
      actor.db.update([&](Transaction& txn) {
        ++runs;
        if (first) txn.read(*first);
        const int present = std::stoi(get(txn, p));
        pass(4 * moment);
        set(txn, p, std::to_string(present + 1));
      });
    });
  }

  // Three raise it at once. Says how many reruns that took.
  int race(std::optional<ObjectId> first = {}) {
    runs = 0;
    std::array racers{start_raising(a, first), start_raising(b, first), start_raising(c, first)};
    for (auto& racer : racers) racer.get();
    raised += 3;
    return runs - 3;
  }

  // Whether an update's plain read of p waits while a holds its write lock.
  bool queues(Actor& actor) {
    Transaction holder = a.db.begin();
    holder.read_for_update(p);
    auto reader = actor.start([&] { actor.db.update([&](Transaction& txn) { txn.read(p); }); });
    const bool waited = !reader.done_within(10 * moment);
    holder.abort();
    reader.get();
    return waited;
  }

  void contest() {
    EXPECT_GT(race(), 0);
    race();
  }

  int runs = 0;
  int raised = 0;
  Actor reader{world, "reader"};
};

TEST_F(Turns, T16EndTheRerunsOfPlainReaders) {
  contest();
  for (int round = 0; round < 10; ++round) EXPECT_EQ(race(), 0);
  EXPECT_EQ(truth(p), std::to_string(raised));
}

TEST_F(Turns, AreTakenEvenWithTheObjectInTheCache) {
  contest();
  for (int round = 0; round < 10; ++round) {
    pass(lease / 2);
    for (Actor* actor : {&a, &b, &c}) actor->read(p);
    EXPECT_EQ(race(p2), 0);
  }
  EXPECT_EQ(truth(p), std::to_string(raised));
}

TEST_F(Turns, SpendNoTimeOnCallingBackNewcomers) {
  contest();
  const std::uint64_t callbacks = counter("callbacks");
  std::deque<Actor> newcomers;
  for (int round = 0; round < 4; ++round) {
    std::array racers{start_raising(a),
                      start_raising(newcomers.emplace_back(world, std::to_string(round))),
                      start_raising(b)};
    for (auto& racer : racers) racer.get();
    EXPECT_EQ(race(), 0);
  }
  EXPECT_EQ(counter("callbacks"), callbacks);
}

TEST_F(Turns, AreNotTakenAtAnObjectThatNobodyHasLost) {
  for (Actor* actor : {&a, &b, &c, &a}) actor->increment(p);
  EXPECT_FALSE(queues(reader));
}

TEST_F(Turns, NeverKeepAMereReaderWaiting) {
  contest();
  EXPECT_FALSE(queues(reader));
  EXPECT_EQ(race(), 0);
  EXPECT_FALSE(queues(reader));
}

TEST_F(Turns, KeepAWriterThatHasTakenToReadingWaitingOnlyOnce) {
  contest();
  EXPECT_TRUE(queues(b));
  EXPECT_FALSE(queues(b));
}

TEST_F(Turns, AreNotTakenAtAnObjectThatIsMostlyRead) {
  std::deque<Actor> readers;
  for (int round = 0; round < 6; ++round) {
    std::array racers{start_raising(a), start_raising(b)};
    for (auto& racer : racers) racer.get();
    EXPECT_FALSE(queues(readers.emplace_back(world, "reader " + std::to_string(round)))) << round;
  }
}

TEST_F(Turns, NeverKeepAViewOrANeighbourWaiting) {
  contest();
  Transaction holder = a.db.begin();
  holder.read(p);
  EXPECT_LT(timed([&] { reader.read(p); }), moment);
  EXPECT_LT(timed([&] { b.increment(p2); }), 10 * moment);
}

TEST_F(Turns, EndWhenTheContestDoes) {
  contest();
  pass(protocol::contested_for + 1s);
  EXPECT_FALSE(queues(b));
}

TEST_F(Turns, LeaveAnOverruledReaderFreeToReadOn) {
  contest();
  Transaction slow = c.db.begin();
  const std::string before = get(slow, p);
  b.increment(p);
  EXPECT_EQ(get(slow, q), "0");
  EXPECT_EQ(get(slow, p), before);
  slow.commit();
}

TEST_F(Turns, DoNotMakeAnUpdateWaitForTheOneThatEnclosesIt) {
  contest();
  c.db.update([&](Transaction& outer) {
    outer.read(p);
    c.db.update([&](Transaction& inner) { set(inner, q, get(inner, p)); });
  });
  EXPECT_EQ(truth(q), std::to_string(raised));
}

class NestedTurns : public Turns {
 protected:
  void expect_inner_read_passes(const std::function<void(Transaction&)>& take_turn) {
    contest();
    // c's turn comes in a relay, which holds readers back.
    auto first = start_raising(a);
    pass(moment);
    auto nested = c.start([&] {
      c.db.update([&](Transaction& outer) {
        take_turn(outer);
        c.db.update([&](Transaction& inner) { set(inner, q, get(inner, p)); });
      });
    });
    pass(moment);
    auto last = start_raising(b);
    first.get();
    nested.get();
    last.get();
    EXPECT_EQ(truth(p), std::to_string(raised + 2));
  }
};

TEST_F(NestedTurns, NeverMakeAReadAMisuse) {
  expect_inner_read_passes([&](Transaction& outer) { outer.read(p); });
}

// A rerun asks so by itself, for an object that it has lost.
TEST_F(NestedTurns, NorIfTheTurnWasAskedFor) {
  expect_inner_read_passes([&](Transaction& outer) { outer.read_for_update(p); });
}

// A turn takes a round trip, which here is longer than a holder's patience.
using DistantTurns = Stage;

TEST_F(DistantTurns, GoAsFastAsTheLinkAllows) {
  std::deque<Actor> far;
  for (int i = 0; i < 6; ++i) {
    Route& route = far.emplace_back(world, std::to_string(i)).station.route;
    route.least_delay = route.most_delay = 20ms;
  }
  int saves = 0;
  const auto edit_for = [&](Duration span) {
    const Duration end = now() + span;
    std::vector<Pending<void>> editors;
    editors.reserve(far.size());
    for (Actor& actor : far) {
      editors.push_back(actor.start([&] {
        for (; now() < end; ++saves) actor.increment(p);
      }));
    }
    for (auto& editor : editors) editor.get();
  };
  edit_for(3s);
  const int before = saves;
  const std::uint64_t overrulings = counter("overrulings");
  edit_for(5s);
  EXPECT_GE(saves - before, 5 * 20);
  EXPECT_EQ(counter("overrulings"), overrulings);
  EXPECT_EQ(truth(p), std::to_string(saves));
}

// Updates that have lost twice, and then take their time over a third run.
class Reruns : public Stage {
 protected:
  // In each of its first two runs it reads `lost`, and writes it if `writes`, and c then changes
  // it. Its third run writes `own`, and holds its locks for `thought`.
  Pending<void> start_losing(Actor& actor, ObjectId lost, bool writes, ObjectId own,
                             Duration thought) {
    return actor.start([=, this, &actor] {
      int run = 0;
      actor.db.update([&](Transaction& txn) {
        ++runs;
        if (++run <= 2) {
          txn.read(lost);
          set(txn, writes ? lost : own, "1");
          txn.read(objects.many.at(run));
          c.increment(lost);
          return;
        }
        txn.read_for_update(own);
        most_at_once = std::max(most_at_once, ++at_once);
        pass(thought);
        --at_once;
        set(txn, own, "1");
      });
    });
  }

  // Both lose on one page, and go on to write in different files.
  void lose_together(bool writes, Duration thought) {
    auto first = start_losing(a, p, writes, q, thought);
    auto second = start_losing(b, p2, writes, r, thought);
    first.get();
    second.get();
  }

  int runs = 0;
  int at_once = 0;
  int most_at_once = 0;
};

TEST_F(Reruns, OfWritersThatLostInOneNeighbourhoodGoOneAtATime) {
  lose_together(true, 100ms);
  EXPECT_EQ(runs, 6);
  EXPECT_EQ(most_at_once, 1);
}

TEST_F(Reruns, OfThoseThatMerelyReadWhatTheyLostDoNotQueue) {
  lose_together(false, 100ms);
  EXPECT_EQ(runs, 6);
  EXPECT_EQ(most_at_once, 2);
}

TEST_F(Reruns, ThatHaveQueuedOutwaitReadersAsTheyCommit) {
  Actor slow(world, "slow reader");
  // Which of its locks a transaction certifies first depends on their pages.
  for (int round = 0; round < 24; ++round) {
    const auto lost = c.db.update([&](Transaction& txn) {
      const FileId fresh = txn.create_file(std::to_string(round));
      return std::array{txn.create(fresh, bytes_of("0")), txn.create(fresh, bytes_of("0"))};
    });
    b.write({r}, "0");
    auto first = start_losing(a, lost[0], true, q, 50ms);
    pass(moment);
    auto second = start_losing(b, lost[1], true, r, 10ms);
    first.get();
    Transaction reading = slow.db.begin();
    reading.read(r);
    slow.exchange();
    second.get();
    EXPECT_EQ(truth(r), "1");
  }
}

TEST_F(Reruns, ThatTakeLongLoseTheirTurnButNotTheirWork) {
  lose_together(true, 2s);
  EXPECT_EQ(runs, 6);
  EXPECT_EQ(most_at_once, 2);
}

// The order of a committer's waits follows a hash of its locks, so this tries many neighbourhoods.
TEST_F(Reruns, ThatHaveQueuedOverruleAnIdleReaderAtTheirCommit) {
  Actor reader(world, "reader");
  for (int round = 0; round < 16; ++round) {
    const auto [one, other] = c.db.update([&](Transaction& txn) {
      const ObjectId made = txn.create(txn.create_file(std::to_string(round)), bytes_of("0"));
      return std::pair(made, txn.create_near(made, bytes_of("0")));
    });
    std::array idle{reader.db.begin(), reader.db.begin()};
    idle[0].read(q);
    idle[1].read(r);
    runs = 0;
    auto first = start_losing(a, one, true, q, 20ms);
    auto second = start_losing(b, other, true, r, 20ms);
    first.get();
    second.get();
    ASSERT_EQ(runs, 6);
    for (Transaction& late : idle) EXPECT_THROW((set(late, p, "1"), late.commit()), Conflict);
  }
  EXPECT_EQ(most_at_once, 1);
}

}  // namespace
}  // namespace strake::sim
