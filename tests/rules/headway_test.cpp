// A timeout does not run while a slow link carries a request or its reply, and does otherwise.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class SlowLink : public Stage {
 protected:
  static constexpr Duration timeout = 1s;
  static constexpr Duration crossing = 3 * timeout;

  // What is sent that way from now on arrives after `crossing`, and then `next` happens.
  void slow_down(Direction direction, Action next = [] {}) {
    station.route.hold(direction);
    station.trickling[direction] = true;
    scheduler.spawn(station.machine, [this, direction, next = std::move(next)] {
      pass(crossing);
      station.trickling[direction] = false;
      next();
      station.route.release(direction);
    });
  }

  // How long a commit waits for an answer that does not come.
  Duration time_to_give_up() {
    Transaction txn = hasty.begin();
    set(txn, p, "1");
    stall_disk();
    const Duration waited = timed([&] { EXPECT_THROW(txn.commit(), OutcomeUnknown); });
    resume_disk();
    return waited;
  }

  Workstation& station = world.add_workstation("hasty");
  Database hasty = world.connect(station, {.cache_bytes = limits::mib, .timeout = timeout});
};

TEST_F(SlowLink, T1EveryKindOfCallWaitsForItEitherWay) {
  const Claim claim = hasty.claim(r);
  const std::vector<Action> calls{
      [&] { std::ignore = hasty.watch(p); },
      [&] { std::ignore = hasty.claim(q); },
      [&] { std::ignore = hasty.status_json(); },
      [&] { EXPECT_TRUE(claim.held()); },
      [&] { hasty.view([&](View& view) { EXPECT_EQ(get(view, r), "0"); }); },
      [&] { hasty.update([&](Transaction& txn) { set(txn, p, "1"); }); }};
  for (const Direction direction : {to_server, to_client}) {
    for (const Action& call : calls) {
      pass(2s);  // Its read lease ends.
      slow_down(direction);
      EXPECT_GE(timed(call), crossing);
    }
  }
  EXPECT_EQ(hasty.counters().sessions, 1U);
}

TEST_F(SlowLink, T1ARepeatedRequestHasTheTimeThatTheLinkTook) {
  slow_down(to_server, [&] { station.route.connection()->sever(to_client, true); });
  EXPECT_NO_THROW(std::ignore = hasty.status_json());
  EXPECT_EQ(hasty.counters().sessions, 2U);
}

TEST_F(SlowLink, AM2ButNotForGoodOnALinkThatKeepsBreaking) {
  const std::vector<Action> calls{[&] { std::ignore = hasty.watch(p); },
                                  [&] { std::ignore = hasty.claim(q); },
                                  [&] { std::ignore = hasty.status_json(); }};
  for (const Action& call : calls) {
    hasty.view([&](View& view) { std::ignore = get(view, q); });  // A claim reads it first.
    bool waiting = true;
    int breaks = 0;
    station.route.hold(to_server);
    scheduler.spawn(station.machine, [&] {
      while (waiting && breaks < 20) {
        station.route.hold(to_server);
        station.trickling[to_server] = true;
        pass(crossing);
        station.trickling[to_server] = false;
        const std::uint64_t sessions = hasty.counters().sessions;
        ++breaks;
        station.route.connection()->sever(to_server, true);
        station.route.connection()->sever(to_client, true);
        station.route.release(to_server);
        while (hasty.counters().sessions == sessions) pass(station.route.least_delay / 2);
      }
    });
    EXPECT_THROW(call(), Unavailable);
    EXPECT_EQ(breaks, 4);
    waiting = false;
    pass(2 * crossing);
  }
}

TEST_F(SlowLink, T1SoHasAClaimThatIsToldToTryAgain) {
  const Claim ending = a.db.claim(p);
  hasty.view([&](View& view) { std::ignore = get(view, p); });
  scheduler.spawn(station.machine, [&] {
    pass(crossing - lease / 4);
    a.retain({q});
    a.reset(to_server);
  });
  slow_down(to_server);
  EXPECT_GT(timed([&] { std::ignore = hasty.claim(p); }), crossing + lease / 4);
}

TEST_F(SlowLink, TheTimeoutRunsOnceItStops) {
  for (const Direction direction : {to_server, to_client}) {
    slow_down(direction, [&] { pass(2 * timeout); });
    const Duration waited =
        timed([&] { EXPECT_THROW(std::ignore = hasty.status_json(), Unavailable); });
    EXPECT_GT(waited, crossing);
    EXPECT_LT(waited, crossing + timeout + moment);
    pass(2 * timeout);
  }
}

TEST_F(SlowLink, OtherRepliesDoNotPutOffATimeout) {
  bool busy = true;
  station.trickling[to_client] = true;
  scheduler.spawn(station.machine, [&] {
    for (; busy; pass(moment)) std::ignore = hasty.status_json();
  });
  EXPECT_LT(time_to_give_up(), timeout + 4 * moment);
  busy = false;
  pass(1s);
}

TEST_F(SlowLink, EndlessNewsPutsItOffOnlyUntilTheNextPing) {
  station.trickling[to_client] = true;
  EXPECT_LT(time_to_give_up(), timeout + 1100ms);
}

}  // namespace
}  // namespace strake::sim
