#include "rules/raw_client.hpp"
#include "rules/stage.hpp"
#include "serving/descent.hpp"

namespace strake::sim {
namespace {

using testing::HasSubstr;
using Crowd = std::deque<Actor>;

class Hazard : public Stage {
 protected:
  Crowd crowd(std::size_t size) {
    Crowd actors;
    while (actors.size() < size) actors.emplace_back(world, fmt::format("x{}", actors.size()));
    return actors;
  }
};

using H1 = Hazard;

TEST_F(H1, AChangeDoesNotOvertakeAFetch) {
  a.hold(to_client);
  auto both =
      a.start([&] { return a.db.view([&](View& view) { return get(view, p) + get(view, q); }); });
  b.write({p, q}, "1");
  a.rejoin();
  EXPECT_THAT(both.get(), testing::AnyOf("00", "11"));
  EXPECT_EQ(a.read(p), "1");
}

using H2 = Hazard;

TEST_F(H2, NothingCachedBeforeARestartIsUsedUntilConfirmed) {
  a.retain({p, q});
  a.isolate();
  restart_server();
  b.write({p}, "1");
  auto read = a.start_read(p);
  a.rejoin();
  EXPECT_EQ(read.get(), "1");
}

TEST_F(H2, ACacheSurvivesAReconnect) {
  for (const ObjectId id : objects.many) a.read(id);
  restart_server();
  pass(2 * lease);
  const std::uint64_t before = a.db.counters().bytes_received;
  for (const ObjectId id : objects.many) EXPECT_EQ(a.read(id), "0");
  EXPECT_LT(a.db.counters().bytes_received - before, limits::page);
}

using H4 = Hazard;

TEST_F(H4, HoldersThatDoNotYieldDelayAWriterUnderASecond) {
  Crowd holders = crowd(100);
  for (Actor& holder : holders) holder.read(p);
  RawClient deaf(world, "deaf");
  deaf.fetch(page_of(p));
  Transaction thinker = a.db.begin();
  set(thinker, q, get(thinker, p));

  auto write = b.start_write(p, "1");
  const nlohmann::json during = status();
  EXPECT_THAT(during["lock_waits"].dump(), HasSubstr(R"(\"a\")"));
  EXPECT_TRUE(std::ranges::any_of(during["sessions"], [](const nlohmann::json& session) {
    return session["label"] == "deaf" && session["unanswered_callbacks"] == 1;
  }));
  EXPECT_TRUE(write.done_within(1s));
  EXPECT_THROW(thinker.commit(), Conflict);
  for (Actor& holder : holders) EXPECT_EQ(holder.read(p), "1");
}

using H5 = Hazard;

TEST_F(H5, AClientThatIsUploadingKeepsItsSessionAndAnswersCallbacks) {
  a.retain({p});
  a.station.route.least_delay = a.station.route.most_delay = 20ms;
  auto upload = a.start([&] {
    const std::string large(8 * limits::mib, 'u');
    a.db.update([&](Transaction& txn) { set(txn, q, large); });
  });
  EXPECT_LT(timed([&] { b.write({p}, "1"); }), lease / 2);
  EXPECT_FALSE(upload.done());
  upload.get();
  EXPECT_EQ(a.db.counters().sessions, 1U);
}

using H6 = Hazard;

TEST_F(H6, TheCopyTableFollowsTheLiveClients) {
  for (int wave = 0; wave < 3; ++wave) {
    Crowd visitors = crowd(40);
    for (Actor& visitor : visitors) visitor.db.begin_view().prefetch(objects.many);
    EXPECT_LE(counter("tracked_runs"), 2 * visitors.size());
    for (std::size_t i = 0; i < visitors.size(); i += 2)
      world.kill(visitors[i].station, i % 4 == 0);
    visitors.clear();
    pass(10s);
    EXPECT_EQ(counter("tracked_runs"), 0U);
  }
}

using H7 = Hazard;

TEST_F(H7, ASlowDiskEndsNoLease) {
  const Claim claim = c.db.claim(r);
  stall_disk();
  auto write = a.start_write(p, "1");
  for (int second = 0; second < 30; ++second) {
    EXPECT_EQ(b.read(q), "0");
    pass(1s);
  }
  resume_disk();
  write.get();
  EXPECT_TRUE(claim.held());
  for (const Actor* actor : {&a, &b, &c}) EXPECT_EQ(actor->db.counters().sessions, 1U);
}

TEST_F(H7, ClientsDistrustTheirCachesWhileTheServerIsFrozenAndThenResume) {
  a.retain({p});
  server.machine().pause();
  pass(lease);
  auto read = a.start_read(p);
  EXPECT_FALSE(read.done_within(30s));
  server.machine().resume();
  EXPECT_TRUE(read.done_within(5s));
  EXPECT_EQ(read.get(), "0");
}

using H8 = Hazard;

// Its next heartbeat arrives, and TCP then stalls for want of an acknowledgement.
TEST_F(H8, AHolderThatCanOnlySendLosesItsClaimWithinTenSeconds) {
  constexpr Duration distant_stall = 750ms;  // On a distant link, more can get through meanwhile.
  for (Actor& holder : crowd(5)) {
    pass(130ms);
    const Claim claim = holder.db.claim(p);
    holder.station.route.hold(to_client);
    const Duration cut = now();
    const std::uint64_t sent = holder.db.counters().messages_sent;
    while (holder.db.counters().messages_sent == sent) pass(moment);
    pass(moment);
    holder.station.route.hold(to_server);

    pass(cut + 10s - distant_stall - now());
    EXPECT_NO_THROW(b.write({p}, "1"));
    EXPECT_FALSE(claim.held());
  }
}

TEST_F(H8, AHolderThatReturnsFromAFreezeCannotCommitOrReadItsOldCopy) {
  const Claim claim = a.db.claim(p);
  Transaction txn = a.db.begin();
  set(txn, p, get(txn, p) + " and a");
  a.exchange();
  a.station.machine.pause();
  EXPECT_THROW(b.write({p}, "1"), Claimed);
  pass(10s - moment);
  b.write({p}, "1");
  pass(5s);

  a.station.machine.resume();
  EXPECT_FALSE(claim.held());
  EXPECT_EQ(a.read(p), "1");
  EXPECT_THROW(txn.commit(), Error);
  EXPECT_EQ(truth(p), "1");
}

TEST_F(H8, AWaiterThatIsCutOffBlocksNobodyAndCannotCommit) {
  Transaction holder = c.db.begin();
  holder.read_for_update(p);
  auto waiter = a.start([&] {
    Transaction txn = a.db.begin();
    set(txn, p, std::string(text_of(txn.read_for_update(p))) + " and a");
    txn.commit();
  });
  a.isolate();
  holder.abort();
  EXPECT_LT(timed([&] { b.write({p}, "1"); }), 10s);
  pass(15s);
  a.rejoin();
  EXPECT_THROW(waiter.get(), Error);
  EXPECT_EQ(a.read(p), "1");
}

using H9 = Hazard;

TEST_F(H9, ALostAcknowledgementHasOneAnswerBeforeAndAfterARestart) {
  Transaction txn = a.db.begin();
  const TransactionId id = txn.id();
  set(txn, p, "1");
  a.hold(to_client);
  auto commit = a.start_commit(txn);
  const Verdict before = b.db.outcome(id);
  restart_server();
  const Verdict after = b.db.outcome(id);
  EXPECT_EQ(before.outcome, Outcome::committed);
  EXPECT_EQ(after.outcome, Outcome::committed);
  EXPECT_EQ(after.commit.value(), before.commit.value());
}

TEST_F(H9, AnUpdateTakesEffectOnceWhicheverMessageIsLost) {
  int increments = 0;
  for (const Direction lost : {to_server, to_client}) {
    a.retain({p});
    a.station.route.connection()->sever(lost, false);
    a.increment(p);
    EXPECT_EQ(truth(p), std::to_string(++increments));
    pass(15s);
  }
}

class H16 : public Stage {
 protected:
  static ServerOptions small_limit() {
    ServerOptions options;
    options.store.old_version_bytes = 32 * limits::kib;
    return options;
  }
  H16() : Stage(small_limit()) {}
};

TEST_F(H16, AnIdleReaderCostsBoundedSpaceAndGetsAClearErrorPastTheLimit) {
  View idle = a.db.begin_view();
  ASSERT_EQ(get(idle, p), "0");
  pass(1min);
  EXPECT_THAT(status()["snapshots"].dump(), HasSubstr(R"(\"a\")"));
  for (int round = 0; round < 40; ++round) {
    for (const ObjectId id : objects.many) b.write({id}, std::string(900, 'A' + round));
  }
  EXPECT_LE(status()["store"]["old_version_bytes"], 2 * server.options.store.old_version_bytes);
  EXPECT_THROW(idle.read(objects.many.back()), SnapshotExpired);
}

TEST_F(H16, OL4AStateThatExpiresUnderADescentLeavesItsFetchAlone) {
  const Snapshot state = server.store().newest();
  for (int round = 0; round < 40; ++round) {
    for (const ObjectId id : objects.many) b.write({id}, std::string(900, 'A' + round));
  }
  ASSERT_TRUE(state.expired());
  serving::PageSource source(server.store(), nullptr, state, /*bulk=*/false, nullptr);
  protocol::Fetch fetch;
  fetch.pages.assign(2, {.page = page_of(q)});
  fetch.descent = {.from = page_of(p), .key = "key"};
  EXPECT_NO_THROW(serving::aim_at_leaf(source, fetch));
  EXPECT_EQ(fetch.pages.front().page, page_of(q));
}

using H17 = Hazard;

TEST_F(H17, ALongCheckFinishesOnOneStateWhileWritersCommit) {
  Actor checker(world, "checker", 16 * limits::kib);
  int runs = 0;
  auto check = checker.start([&] {
    return checker.db.view([&](View& view) {
      ++runs;
      std::string seen;
      for (const ObjectId id : objects.many) {
        seen += get(view, id) + get(view, p);
        view.release();
        pass(100s);
      }
      return seen;
    });
  });
  for (std::size_t i = 0; !check.done(); ++i) {
    const ObjectId id = objects.many[i % objects.many.size()];
    EXPECT_LT(timed([&] { b.write({p, id}, std::to_string(i + 1)); }), 100ms);
    pass(10s);
  }
  EXPECT_EQ(check.get(), std::string(2 * objects.many.size(), '0'));
  EXPECT_EQ(runs, 1);
}

}  // namespace
}  // namespace strake::sim
