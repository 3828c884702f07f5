// What becomes of a claim when its connection breaks or the server restarts.
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using testing::Property;
using testing::Throws;

class LostClaims : public Stage {
 protected:
  // Both ends see the connection close, and the client cannot come back until it rejoins.
  static void reset(Actor& actor) {
    for (const Direction direction : {to_server, to_client}) {
      actor.station.route.connection()->sever(direction, true);
    }
  }
  // Runs `meanwhile` once the server has freed a's claims, and then lets a come back.
  void while_a_is_away(const Action& meanwhile) {
    reset(a);
    pass(moment);
    a.isolate();
    pass(2 * lease);
    meanwhile();
    a.rejoin();
  }
  static auto loses(ObjectId id) { return Throws<ClaimLost>(Property(&ClaimLost::object, id)); }
};

using W2 = LostClaims;

TEST_F(W2, ASaveDoesNotOverwriteWhatWasWrittenWhileTheClaimWasLost) {
  Claim claim = a.db.claim(std::array{p, q});
  while_a_is_away([&] { b.write({q}, "b's"); });
  int runs = 0;
  const auto save = [&] {
    a.db.update([&](Transaction& txn) {
      ++runs;
      set(txn, q, "a's");
    });
  };
  EXPECT_THAT(save, loses(q));
  EXPECT_EQ(runs, 1);
  EXPECT_THAT([&] { a.write({p}, "a's"); }, loses(q));
  EXPECT_THAT([&] { a.db.update([&](Transaction& txn) { txn.erase(q); }); }, loses(q));
  EXPECT_FALSE(claim.held());
  EXPECT_EQ(truth(q), "b's");

  b.write({q}, "0");  // The lost claim keeps nobody out, and does not come back.
  EXPECT_THAT(save, loses(q));
  a.write({r}, "unclaimed");
  claim.release();
  save();
}

TEST_F(W2, SwallowingTheErrorCommitsNothing) {
  const Claim claim = a.db.claim(p);
  while_a_is_away([&] { b.write({p}, "b's"); });
  const auto save = [&](Transaction& txn) {
    set(txn, r, "half");
    EXPECT_THROW(set(txn, p, "a's"), ClaimLost);
  };
  EXPECT_THROW(a.db.update(save), ClaimLost);
  EXPECT_EQ(truth(r), "0");
}

TEST_F(W2, AClaimIsTakenAgainUnaskedThoughANeighbourAndItsHolderHaveWritten) {
  const Claim claim = a.db.claim(p, "bilge line");
  a.write({p}, "first save");
  while_a_is_away([&] { b.write({p2}, "neighbour"); });
  pass(2s);
  EXPECT_THROW(b.write({p}, "b's"), Claimed);
  EXPECT_TRUE(claim.held());
  a.write({p}, "second save");
}

TEST_F(W2, ChangesAreJudgedAcrossRestarts) {
  const Claim kept = a.db.claim(p);
  const Claim lost = a.db.claim(q);
  a.isolate();
  restart_server(Crash::kill);
  b.write({p2, q}, "b's");
  restart_server(Crash::kill);
  a.rejoin();
  a.write({p}, "a's");
  EXPECT_THAT([&] { a.write({q}, "a's"); }, loses(q));
}

TEST_F(W2, EveryPageOfAWideClaimIsCompared) {
  const auto ids = a.db.update([&](Transaction& txn) {
    std::vector<ObjectId> made(400);
    for (ObjectId& id : made) id = txn.create(file, bytes_of(std::string(1500, '-')));
    return made;
  });
  const Claim claim = a.db.claim(ids);
  while_a_is_away([] {});
  a.write({ids.front()}, "a's");
  while_a_is_away([&] { b.db.update([&](Transaction& txn) { txn.erase(ids.back()); }); });
  EXPECT_THAT([&] { a.write({ids.front()}, "a's"); }, loses(ids.back()));
}

TEST_F(W2, ManyClaimsAreTakenAgain) {
  const auto ids = a.db.update([&](Transaction& txn) {
    std::vector<ObjectId> made(9000);  // More than a session may have requests waiting.
    for (ObjectId& id : made) id = txn.create(file, bytes_of(std::string(100, '-')));
    return made;
  });
  std::vector<Claim> claims;
  claims.reserve(ids.size());
  for (const ObjectId id : ids) claims.push_back(a.db.claim(id));
  while_a_is_away([] {});
  a.write({ids.back()}, "a's");
  EXPECT_TRUE(std::ranges::all_of(claims, &Claim::held));
  EXPECT_EQ(a.db.counters().sessions, 2U);
}

TEST_F(W2, OneByteOfALargeObjectCounts) {
  a.write({p}, std::string(300'000, 'x'));
  const auto patch = [&](Actor& actor, const char* text) {
    actor.db.update([&](Transaction& txn) { txn.patch(p, 200'000, bytes_of(text)); });
  };
  const Claim claim = a.db.claim(p);
  patch(a, "a");
  while_a_is_away([] {});
  patch(a, "A");
  while_a_is_away([&] { patch(b, "b"); });
  EXPECT_THAT([&] { patch(a, "a"); }, loses(p));
  EXPECT_EQ(truth(p).at(200'000), 'b');
}

TEST_F(W2, TheHoldersOwnUnansweredCommitIsNoChangeWhetherOrNotItArrived) {
  const Claim claim = a.db.claim(p);
  for (const Direction lost : {to_client, to_server}) {
    Transaction txn = a.db.begin();
    set(txn, p, get(txn, p) + "+");
    a.hold(lost);
    auto commit = a.start_commit(txn);
    reset(a);
    a.rejoin();
    EXPECT_THROW(commit.get(), OutcomeUnknown);
    EXPECT_TRUE(claim.held());
  }
  EXPECT_EQ(truth(p), "0+");
}

TEST_F(W2, UndoingTheHoldersUnansweredCommitIsAChange) {
  const Claim claim = a.db.claim(p);
  Transaction txn = a.db.begin();
  set(txn, p, "a's");
  a.hold(to_client);
  auto commit = a.start_commit(txn);
  while_a_is_away([&] { b.write({p}, "0"); });
  EXPECT_THAT([&] { a.write({p}, "more"); }, loses(p));
}

TEST_F(W2, AnotherHoldersClaimIsInTheWayForAsLongAsItLasts) {
  const Claim claim = a.db.claim(p);
  Claim theirs;
  while_a_is_away([&] { theirs = b.db.claim(p); });
  EXPECT_THAT([&] { a.write({p}, "a's"); }, loses(p));
  EXPECT_FALSE(claim.held());
  theirs.release();
  a.write({p}, "a's");
}

TEST_F(W2, TheHoldersOldSessionIsNotInItsWay) {
  Claim claim = a.db.claim(p);
  a.station.route.connection()->sever(to_server, false);
  a.station.route.connection()->sever(to_client, true);
  EXPECT_LT(timed([&] { a.write({p}, "a's"); }), 2 * lease);
  claim.release();
  b.write({p}, "b's");
}

using W3 = LostClaims;

class OneHolder : public LostClaims {
 protected:
  // b claims p as soon as it can. By then a, which has heard nothing, must have stopped trusting.
  void expect_one_holder(const Claim& first) {
    Claim second;
    while (!second.held()) {
      try {
        second = b.db.claim(p);
      } catch (const Claimed&) {
        pass(moment);
      }
    }
    EXPECT_FALSE(first.held());
  }
};

TEST_F(OneHolder, W3WhenOnlyTheServersSideIsReset) {
  const Claim claim = a.db.claim(p);
  a.station.route.connection()->sever(to_client, false);
  a.station.route.connection()->sever(to_server, true);
  expect_one_holder(claim);
}

TEST_F(OneHolder, W3WhenTheServerRestartsUnseen) {
  const Claim claim = a.db.claim(p);
  a.isolate();
  restart_server(Crash::kill);
  expect_one_holder(claim);
}

TEST_F(W3, TheServerRefusesACommitUnderAClaimThatItDoesNotHave) {
  RawClient raw(world, "raw");
  RedoBuilder redo;
  redo.put(p, Kind::plain, bytes_of("unclaimed"));
  const protocol::Reply reply =
      raw.ask(protocol::Commit{.key = 1, .sequence = 1, .last_part = redo.finish(), .claims = {2}},
              {.begun = {{.key = 1}}});
  EXPECT_THAT(reply, testing::VariantWith<protocol::Failure>(
                         testing::Field(&protocol::Failure::cause, protocol::Cause::claim_lost)));
  EXPECT_EQ(truth(p), "0");
}

TEST_F(W3, HeldAsksOnlyOnceTheReadLeaseHasRunOut) {
  const Claim claim = a.db.claim(p);
  EXPECT_EQ(timed([&] { EXPECT_TRUE(claim.held()); }), 0s);
  pass(1min);
  a.isolate();
  pass(lease);
  auto held = a.start([&] { return claim.held(); });
  EXPECT_FALSE(held.done());
  a.rejoin();
  EXPECT_TRUE(held.get());
}

TEST_F(W3, AClaimOutlivesItsConnectionByNoMoreThanTheReadLease) {
  const Claim claim = a.db.claim(p);
  world.kill(a.station, true);
  pass(moment);
  EXPECT_THROW(b.write({p}, "1"), Claimed);
  pass(settings.read_lease_with_margin());
  b.write({p}, "1");
}

}  // namespace
}  // namespace strake::sim
