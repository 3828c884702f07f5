// What a short timeout does to an update's reruns. Time is simulated, so no stall can use it up.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class ShortTimeout : public Stage {
 protected:
  void add_one(Transaction& txn) {
    ++runs;
    set(txn, p, std::to_string(std::stoi(get(txn, p)) + 1));
  }

  Workstation& station = world.add_workstation("hasty");
  Database hasty = world.connect(station, {.cache_bytes = limits::mib, .timeout = 1s});
  int runs = 0;
};

TEST_F(ShortTimeout, NeverCutsOneAttemptShort) {
  hasty.update([&](Transaction& txn) {
    if (runs == 0) {
      pass(1100ms);
      txn.read(p);
      b.increment(p);
    }
    add_one(txn);
  });
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(truth(p), "2");
}

TEST_F(ShortTimeout, AllowsARerunAfterALossThatEndsALongerAttempt) {
  hasty.update([&](Transaction& txn) {
    add_one(txn);
    if (runs > 1) return;
    pass(1100ms);
    station.route.connection()->sever(to_server, false);  // The commit is lost.
    scheduler.spawn(station.machine, [this] {
      pass(moment);
      station.route.connection()->sever(to_client, true);
    });
  });
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(truth(p), "1");
}

TEST_F(ShortTimeout, NB3IsNotUsedUpByTheInterruptionOfAnotherCall) {
  hasty.update([&](Transaction& txn) {
    add_one(txn);
    if (runs > 1) return;
    pass(1100ms);
    server.stop(Crash::kill);
    pass(moment);
    station.interrupted = true;
    EXPECT_THROW(std::ignore = hasty.status_json(), Unavailable);
    station.interrupted = false;
    a.start([this] {
      pass(100ms);
      start_server();
    });
  });
  EXPECT_EQ(truth(p), "1");
}

TEST_F(ShortTimeout, NB6IsNotBlamedForAnInterruption) {
  Transaction txn = hasty.begin();
  station.interrupted = true;
  EXPECT_THROW(get(txn, p), Unavailable);
  station.interrupted = false;
  EXPECT_THAT([&] { txn.commit(); },
              testing::ThrowsMessage<Unavailable>(testing::HasSubstr("interrupted")));
}

TEST_F(ShortTimeout, LeavesTheDoubtToTheCallerIfTheServerStaysAway) {
  const auto lose_the_acknowledgement = [&](Transaction& txn) {
    add_one(txn);
    station.route.hold(to_client);
    scheduler.spawn(station.machine, [this] {
      pass(moment);
      station.route.connection()->sever(to_client, true);
      station.route.hold(to_server);
      station.route.release(to_client);
    });
  };
  try {
    hasty.update(lose_the_acknowledgement);
    ADD_FAILURE() << "the update returned";
  } catch (const OutcomeUnknown& doubt) {
    EXPECT_FALSE(doubt.retryable());
    EXPECT_EQ(a.db.outcome(doubt.id()).outcome, Outcome::committed);
  }
  EXPECT_EQ(runs, 1);
}

}  // namespace
}  // namespace strake::sim
