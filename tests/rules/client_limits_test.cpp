#include "engine/cache/page_cache.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using ClientLimits = Stage;

// Absences are locked like any other read, and make the most ranges for the least work.
TEST_F(ClientLimits, AnUpdateMayReadMoreFromItsCacheThanOneMessageCanTell) {
  constexpr Serial reads = (limits::client_frame / sizeof(ObjectSet::Range)) + 1;
  Transaction txn = a.db.begin();
  set(txn, p, "1");
  const std::uint64_t sent = a.db.counters().messages_sent;
  for (Serial i = 0; i < reads; ++i) {
    ASSERT_FALSE(txn.contains(object_id(page_of(p), first_shared_serial + (2 * i))));
  }
  EXPECT_GT(a.db.counters().messages_sent, sent + 1);
  txn.commit();
  EXPECT_EQ(truth(p), "1");
}

class SharedPool : public Stage {
 protected:
  SharedPool()
      : Stage({.core = {.session_share = 16 * limits::kib, .session_pool = 100 * limits::kib}}) {}

  // Takes about 64 KB.
  Claim claim_scattered(Actor& actor) {
    std::vector<ObjectId> ids(1000);
    actor.db.update([&](Transaction& tx) {
      for (ObjectId& id : ids) {
        id = tx.create(file, {});
        tx.create(file, {});
      }
    });
    // One frame at a time, or it would ask again for a grant that came with its session's end.
    Route& route = actor.station.route;
    route.hold(to_client);
    auto claiming = actor.start([&] { return actor.db.claim(ids); });
    while (!claiming.done_within(moment)) route.pass(to_client, 1);
    route.release(to_client);
    return claiming.get();
  }

  // Its commit takes about 32 KB for each hundred.
  std::vector<ObjectId> fill_pages(Transaction& tx, std::size_t pages) {
    std::vector<ObjectId> ids(3 * pages);
    for (ObjectId& id : ids) id = tx.create(file, bytes_of(std::string(2000, 'x')));
    return ids;
  }
};

TEST_F(SharedPool, S6BoundsWhatAllSessionsKeep) {
  std::optional first = claim_scattered(a);
  const Claim second = claim_scattered(b);
  const Claim third = claim_scattered(c);
  pass(moment);
  EXPECT_FALSE(third.held());
  EXPECT_TRUE(first->held() && second.held());
  c.write({r}, "within its share");
  first.reset();
  EXPECT_TRUE(claim_scattered(c).held());
}

TEST_F(SharedPool, AW2RefusesACommitThatCouldNeverFitAndKeepsItsSession) {
  const Claim claim = a.db.claim(q);
  const auto create_pages = [&](std::size_t pages) {
    a.db.update([&](Transaction& tx) {
      set(tx, p, std::to_string(pages));
      fill_pages(tx, pages);
    });
  };
  create_pages(200);
  EXPECT_THROW(create_pages(600), LimitExceeded);
  EXPECT_EQ(truth(p), "200");
  EXPECT_TRUE(claim.held());
  EXPECT_EQ(a.db.counters().sessions, 1U);
}

TEST_F(SharedPool, BH1RerunsACommitThatFitsOnceAnotherHasLeftTheLog) {
  Transaction first = a.db.begin();
  fill_pages(first, 200);
  int runs = 0;
  std::optional<Pending<CommitNumber>> logged;
  a.db.update([&](Transaction& tx) {
    if (++runs == 2) resume_disk();
    set(tx, p, "saved");
    fill_pages(tx, 200);
    if (runs > 1) return;
    stall_disk();
    logged.emplace(a.start_commit(first));
  });
  EXPECT_NO_THROW(logged->get());
  EXPECT_GT(runs, 1);
  EXPECT_EQ(truth(p), "saved");
  EXPECT_EQ(a.db.counters().sessions, 1U);
}

// By size, it would lose to each of a stream of smaller ones.
TEST_F(SharedPool, BH1KeepsTheOldestOfCommitsThatDoNotFitTogether) {
  Transaction oldest = a.db.begin();
  set(oldest, p, "saved");
  fill_pages(oldest, 260);
  Transaction younger = a.db.begin();
  set(younger, q, "lost");
  fill_pages(younger, 150);
  b.retain({q});
  b.isolate();
  auto waiting = a.start_commit(younger);
  pass(5 * moment);
  ASSERT_FALSE(waiting.done());
  oldest.commit();
  EXPECT_THROW(waiting.get(), Unavailable);
  EXPECT_EQ(truth(p), "saved");
  EXPECT_EQ(truth(q), "0");
  b.rejoin();
}

TEST_F(SharedPool, BH1KeepsTheOlderOfTwoUpdatesThatLockAsTheyRun) {
  const auto rewrite = [&](Transaction& tx, const std::vector<ObjectId>& ids) {
    for (const ObjectId id : ids) set(tx, id, get(tx, id).substr(1));
  };
  const auto spread = [&](Transaction& tx) { return fill_pages(tx, 220); };
  const auto first = b.db.update(spread);
  const auto second = b.db.update(spread);
  b.exchange();
  Transaction older = a.db.begin();
  rewrite(older, first);
  Transaction younger = a.db.begin();
  EXPECT_THROW(rewrite(younger, second), Unavailable);
  older.commit();
  a.db.update([&](Transaction& tx) { rewrite(tx, second); });
  EXPECT_EQ(a.db.counters().sessions, 1U);
}

TEST_F(SharedPool, BH1ACommitThatCannotFitBesideItsOwnClaimsIsNotRerun) {
  const Claim claim = claim_scattered(a);
  EXPECT_THROW(a.db.update([&](Transaction& tx) { fill_pages(tx, 200); }), LimitExceeded);
  EXPECT_TRUE(claim.held());
}

TEST_F(SharedPool, BN2DoesNotCountTheLocksOfACommitThatHasEnded) {
  const Claim claim = a.db.claim(q);
  Transaction first = a.db.begin();
  fill_pages(first, 320);
  Transaction second = b.db.begin();
  fill_pages(second, 120);
  stall_disk();
  auto logged = a.start_commit(first);
  pass(5 * moment);
  a.hold(to_server);  // Its next message would have it weighed again.
  resume_disk();
  logged.get();
  EXPECT_NO_THROW(second.commit());
  a.rejoin();
  a.exchange();
  EXPECT_TRUE(claim.held());
  EXPECT_EQ(a.db.counters().sessions, 1U);
}

// Together they would fit, if no other session drew on the pool.
TEST_F(SharedPool, BN3KeepsTheOlderOfTwoCommitsBesideAnothersClaims) {
  const Claim theirs = claim_scattered(b);
  const Claim mine = a.db.claim(r);
  Transaction older = a.db.begin();
  set(older, p, "saved");
  fill_pages(older, 140);
  Transaction younger = a.db.begin();
  set(younger, q, "lost");
  fill_pages(younger, 140);
  c.retain({q});
  c.isolate();
  auto waiting = a.start_commit(younger);
  pass(5 * moment);
  ASSERT_FALSE(waiting.done());
  EXPECT_NO_THROW(older.commit());
  EXPECT_THROW(waiting.get(), Unavailable);
  EXPECT_EQ(truth(p), "saved");
  EXPECT_EQ(truth(q), "0");
  EXPECT_TRUE(mine.held() && theirs.held());
  EXPECT_EQ(a.db.counters().sessions, 1U);
  c.rejoin();
}

TEST_F(SharedPool, BN3AbortsTheGreediestsCommitForAnotherSessionAndKeepsItsClaims) {
  const Claim claim = a.db.claim(r);
  Transaction wide = a.db.begin();
  set(wide, q, "lost");
  fill_pages(wide, 320);
  c.retain({q});
  c.isolate();
  auto waiting = a.start_commit(wide);
  pass(5 * moment);
  ASSERT_FALSE(waiting.done());
  b.db.update([&](Transaction& tx) { fill_pages(tx, 120); });
  EXPECT_THROW(waiting.get(), Unavailable);
  EXPECT_EQ(truth(q), "0");
  EXPECT_TRUE(claim.held());
  EXPECT_EQ(a.db.counters().sessions, 1U);
  c.rejoin();
}

// Neither session draws as much as is lacking.
TEST_F(SharedPool, BT2AbortsTheUpdatesOfSeveralSessionsAndKeepsTheirClaims) {
  Actor one{world, "editor"};
  Actor two{world, "editor"};
  const Claim first_claim = one.db.claim(p);
  const Claim second_claim = two.db.claim(r);
  Transaction first = one.db.begin();
  Transaction second = two.db.begin();
  set(first, objects.many.front(), "lost");
  set(second, objects.many.back(), "lost");
  fill_pages(first, 180);
  fill_pages(second, 180);
  c.retain({objects.many.front(), objects.many.back()});
  c.isolate();
  auto first_commit = one.start_commit(first);
  auto second_commit = two.start_commit(second);
  pass(5 * moment);
  ASSERT_FALSE(first_commit.done() || second_commit.done());
  a.db.update([&](Transaction& tx) { fill_pages(tx, 270); });
  EXPECT_THROW(first_commit.get(), Unavailable);
  EXPECT_THROW(second_commit.get(), Unavailable);
  EXPECT_TRUE(first_claim.held() && second_claim.held());
  c.rejoin();
}

TEST_F(SharedPool, BT2AbortsTheUpdateOfASmallerSessionRatherThanEndALargerOne) {
  Actor claimer{world, "editor"};
  Actor saver{world, "editor"};
  const Claim claim = claim_scattered(claimer);
  Transaction txn = saver.db.begin();
  set(txn, objects.many.front(), "lost");
  fill_pages(txn, 150);
  c.retain({objects.many.front()});
  c.isolate();
  auto commit = saver.start_commit(txn);
  pass(5 * moment);
  ASSERT_FALSE(commit.done());
  a.db.update([&](Transaction& tx) { fill_pages(tx, 150); });
  EXPECT_THROW(commit.get(), Unavailable);
  pass(2 * lease);
  EXPECT_TRUE(claim.held());
  c.rejoin();
}

TEST_F(SharedPool, NB8CountsAllThatAWaitingRequestCarries) {
  constexpr std::size_t padding = 200 * limits::kib;
  RedoBuilder redo;
  redo.put(p, Kind::plain, {});
  const std::array<protocol::Request, 2> requests{
      protocol::Fetch{.key = 1,
                      .pages = {{page_of(p), ObjectSet(serial_of(p))}},
                      .descent = {{.key = std::string(padding, 'k'), .keys = 1}}},
      protocol::Commit{1, 1, redo.finish(), {{.dropped_files = std::vector<FileId>(padding)}}}};
  stall_disk();
  auto write = b.start_write(p, "1");
  for (const protocol::Request& request : requests) {
    RawClient hoarder(world, "hoarder");
    hoarder.send(request, {.begun = {{.key = 1}}});
    pass(5 * moment);
    EXPECT_EQ(counter("open_transactions"), 1U);
  }
  resume_disk();
  write.get();
}

TEST_F(SharedPool, BT3AbortsACommitThatCouldEnterTheLogAtOnceAndKeepsItsSession) {
  std::vector<ObjectId> ids(140);  // One on each page.
  a.db.update([&](Transaction& tx) {
    for (ObjectId& id : ids) {
      id = tx.create(file, bytes_of("0"));
      for (int i = 0; i < 4; ++i) std::ignore = tx.reserve(file, 2000);
    }
  });
  const Claim theirs = claim_scattered(b);
  const Claim others = claim_scattered(c);
  const Claim mine = a.db.claim(r);
  // From its cache, the update tells of no lock before its commit.
  a.retain(ids);
  Transaction wide = a.db.begin();
  for (const ObjectId id : ids) set(wide, id, "lost");
  EXPECT_THROW(wide.commit(), Unavailable);
  EXPECT_EQ(truth(ids.front()), "0");
  EXPECT_TRUE(mine.held() && theirs.held() && others.held());
  EXPECT_EQ(a.db.counters().sessions, 1U);
}

class Prefetch : public Stage {
 protected:
  static constexpr Duration round_trip = 40ms;

  Prefetch() { a.station.route.least_delay = a.station.route.most_delay = round_trip / 2; }

  std::int64_t round_trips(std::span<const ObjectId> some) {
    View view = a.db.begin_view();
    return timed([&] { view.prefetch(some); }) / round_trip;
  }

  const std::vector<ObjectId> ids = b.db.update([&](Transaction& tx) {
    std::vector<ObjectId> made(3000);  // On 1,000 pages.
    for (ObjectId& id : made) id = tx.create(file, bytes_of(std::string(2000, 'x')));
    return made;
  });
};

TEST_F(Prefetch, TakesOneRoundTripEvenIfItIsAConnectionsFirst) {
  EXPECT_EQ(round_trips(std::span(ids).first(600)), 1);
  EXPECT_EQ(round_trips(std::span(ids).subspan(600)), 1);
}

class MovingIn : public Prefetch {
 protected:
  MovingIn() {
    a.db.update([&](Transaction& tx) { return tx.create_near(q, bytes_of("a habit")); });
  }

  std::int64_t round_trips_to_create(Transaction& txn) {
    return timed([&] { created = txn.create_near(area.front(), bytes_of("new")); }) / round_trip;
  }

  const std::span<const ObjectId> area = std::span(ids).subspan(1500, 12);
  ObjectId created{};
};

TEST_F(MovingIn, BringsIdsWithThePages) {
  Transaction txn = a.db.begin();
  EXPECT_EQ(timed([&] { txn.prefetch(area); }) / round_trip, 1);
  EXPECT_EQ(round_trips_to_create(txn), 0);
  txn.commit();
  EXPECT_EQ(page_of(created), page_of(area.front()));
  EXPECT_EQ(truth(created), "new");
}

TEST_F(MovingIn, LeavesUnusedIdsForTheNextUpdate) {
  a.db.update([&](Transaction& tx) {
    tx.prefetch(area);
    set(tx, q, "1");
  });
  Transaction txn = a.db.begin();
  txn.prefetch(area.first(1));
  EXPECT_EQ(round_trips_to_create(txn), 0);
}

TEST_F(MovingIn, IsNotShownByAGlance) {
  Transaction txn = a.db.begin();
  txn.prefetch(area.first(2));
  EXPECT_EQ(round_trips_to_create(txn), 1);
}

TEST_F(MovingIn, CostsNothingForASessionThatHasNotCreated) {
  Transaction txn = c.db.begin();
  const std::uint64_t sent = c.db.counters().messages_sent;
  txn.prefetch(area);
  EXPECT_EQ(c.db.counters().messages_sent, sent + 1);
}

TEST_F(Prefetch, IsPacedOnceAPageHasComeSlowly) {
  a.hold(to_client);
  auto read = a.start_read(ids.front());
  pass(2 * round_trip);
  a.rejoin();
  read.get();
  EXPECT_GT(round_trips(ids), 1);
}

class ColdReads : public Prefetch {
 protected:
  Actor cold{world, "cold", 64 * limits::mib};
};

TEST_F(ColdReads, ThatKeepMissingAmongNeighboursFetchTheRest) {
  View view = cold.db.begin_view();
  for (std::size_t i = 0; i < ids.size(); ++i) {
    ASSERT_EQ(view.read(ids[i * 1237 % ids.size()]).size(), 2000);
  }
  EXPECT_LT(cold.db.counters().messages_sent, 200);
  EXPECT_LT(cold.db.counters().page_misses, 1050);
}

TEST_F(ColdReads, OfAnIndexFetchManyLeavesAtOnceAndNoneBeyondTheRange) {
  const auto key = [](int number) { return fmt::format("{:0100}", number); };
  const IndexId index = b.db.update([&](Transaction& tx) {
    const IndexId made = tx.create_index("long keys");
    for (int number = 0; number < 20'000; ++number) tx.bind(made, key(number), p);
    return made;
  });
  const auto scan = [&](int from, int before) {
    View view = cold.db.begin_view();
    for (const auto& binding : view.scan(index, {key(from), key(before)})) {
      ASSERT_EQ(binding.key, key(from++));
    }
    EXPECT_EQ(from, before);
  };
  scan(0, 10'000);
  const Counters half = cold.db.counters();
  EXPECT_LT(half.messages_sent, half.page_misses / 4);
  scan(10'000, 20'000);
  EXPECT_GT(cold.db.counters().page_misses, half.page_misses * 19 / 10);
}

TEST_F(ClientLimits, TheServerForgetsAnOutdatedCopyOnceItIsEvicted) {
  client::PageCache cache(0);
  const protocol::PageReply reply{.page = page_of(p), .standing = protocol::Standing::unretained};
  cache.outdate(*cache.merge(reply, {}), ObjectSet(serial_of(p)));
  cache.trim();
  EXPECT_THAT(cache.take_evicted(1), testing::ElementsAre(page_of(p)));
}

}  // namespace
}  // namespace strake::sim
