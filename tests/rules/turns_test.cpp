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

TEST_F(Turns, AreNotTakenAtAnObjectThatNobodyHasLost) {
  for (Actor* actor : {&a, &b, &c, &a}) actor->increment(p);
  EXPECT_FALSE(queues(reader));
}

TEST_F(Turns, KeepAMereReaderWaitingAtMostOnce) {
  contest();
  EXPECT_TRUE(queues(reader));
  EXPECT_EQ(race(), 0);
  EXPECT_FALSE(queues(reader));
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
  EXPECT_FALSE(queues(reader));
}

TEST_F(Turns, LeaveAnOverruledReaderFreeToReadOn) {
  contest();
  Transaction slow = reader.db.begin();
  const std::string before = get(slow, p);
  b.increment(p);
  EXPECT_EQ(get(slow, q), "0");
  EXPECT_EQ(get(slow, p), before);
  slow.commit();
}

TEST_F(Turns, DoNotMakeAnUpdateWaitForTheOneThatEnclosesIt) {
  contest();
  reader.db.update([&](Transaction& outer) {
    outer.read(p);
    reader.db.update([&](Transaction& inner) { set(inner, q, get(inner, p)); });
  });
  EXPECT_EQ(truth(q), std::to_string(raised));
}

}  // namespace
}  // namespace strake::sim
