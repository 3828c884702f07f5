// What claiming an object again does to the check of a lost claim on it.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

// a's claim on p and q has been lost, a has not been told so, and b has written both.
class ClaimAgain : public Stage {
 protected:
  ClaimAgain() {
    restart_server();
    b.write({p, q}, "B");
  }

  void expect_refused(ObjectId id) {
    const std::string before = truth(id);
    EXPECT_THROW(a.write({id}, "draft"), ClaimLost);
    EXPECT_EQ(truth(id), before);
  }

  Claim lost = a.db.claim(std::array{p, q});
};

TEST_F(ClaimAgain, AWiderClaimInheritsTheCheckUntilItHasCausedClaimLost) {
  const Claim wider = a.db.claim(std::array{p, q, r});
  EXPECT_TRUE(wider.held());
  a.write({r}, "A");
  expect_refused(p);
  a.write({p, q}, "merged");
}

TEST_F(ClaimAgain, ItInheritsTheCheckUntilHeldHasSaidFalse) {
  const Claim again = a.db.claim(p);
  EXPECT_FALSE(lost.held());
  a.write({p}, "merged");
  expect_refused(q);
}

TEST_F(ClaimAgain, ItInheritsTheCheckUntilTheLostClaimIsReleased) {
  const Claim again = a.db.claim(p);
  lost.release();
  a.write({p, q}, "A");
}

TEST_F(ClaimAgain, ItKeepsTheCheckOfAClaimThatItIsAssignedTo) {
  lost = a.db.claim(std::array{p, r});
  lost = a.db.claim(std::array{p, p2, r});
  restart_server();
  lost = a.db.claim(std::array{p, r});
  a.write({q}, "no longer claimed");
  expect_refused(p);
  a.write({p}, "merged");
}

TEST_F(ClaimAgain, ClaimLostFromAnOlderAndWiderClaimDoesNotTellOfALaterOne) {
  Claim of_p = a.db.claim(p);
  const Claim of_q = a.db.claim(q);
  lost = {};
  restart_server();
  b.write({p}, "B again");
  of_p = a.db.claim(p);
  expect_refused(q);
  expect_refused(p);
  a.write({p}, "merged");
}

TEST_F(ClaimAgain, AnInheritedCheckEndsWithTheLastClaimOfTheObject) {
  Claim second = a.db.claim(std::array{p, q});
  const Claim third = a.db.claim(q);
  lost = {};
  second = {};
  a.write({p}, "A");
  expect_refused(q);
}

TEST_F(ClaimAgain, TheLossOfTheHeirTellsOfTheEarlierLossToo) {
  const Claim second = a.db.claim(p);
  restart_server();
  pass(2 * lease);
  EXPECT_FALSE(second.held());
  const Claim third = a.db.claim(p);
  a.write({p}, "merged");
}

TEST_F(ClaimAgain, BeingToldEndsNothingWithoutANewClaim) {
  EXPECT_FALSE(lost.held());
  expect_refused(p);
  expect_refused(p);
}

TEST_F(ClaimAgain, AClaimThatIsDroppedUnusedEndsNothing) {
  expect_refused(p);
  std::ignore = a.db.claim(p);
  expect_refused(p);
}

TEST_F(ClaimAgain, NorDoesOneThatIsInterruptedAtAnyStep) {
  expect_refused(p);
  a.station.route.least_delay = a.station.route.most_delay = 10ms;
  int interrupted = 0;
  for (Duration delay = 0ms; delay < 100ms; delay += 5ms) {
    auto claiming = a.start([&] { std::ignore = a.db.claim(std::array{p, r}); });
    pass(delay);
    a.station.interrupted = true;
    try {
      claiming.get();
    } catch (const Unavailable&) {
      ++interrupted;
    }
    a.station.interrupted = false;
    expect_refused(p);
  }
  EXPECT_GT(interrupted, 0);
}

TEST_F(ClaimAgain, ASaveOrAReleaseOfTheNewClaimEndsTheCheckForGood) {
  expect_refused(p);
  {
    const Claim dropped = a.db.claim(p);
    a.write({p}, "merged");
  }
  a.db.claim(q).release();
  b.write({p, q}, "B again");
  a.write({p, q}, "unchecked");
}

TEST_F(ClaimAgain, ReleasingTheClaimThatWasRefusedLeavesTheCheck) {
  Claim wider = a.db.claim(std::array{p, r});
  expect_refused(p);
  wider.release();
  expect_refused(p);
}

TEST_F(ClaimAgain, EitherOfTwoNewClaimsIsEnough) {
  EXPECT_FALSE(lost.held());
  for (const ObjectId id : {p, q}) {
    std::array claims{a.db.claim(id), a.db.claim(id)};
    claims.at(id == p ? 0 : 1) = {};
    a.write({id}, "merged");
  }
}

TEST_F(ClaimAgain, AnInheritedCheckPassesWhatNobodyElseHasChanged) {
  Claim quiet = a.db.claim(r);
  restart_server();
  quiet = a.db.claim(std::array{r, p2});
  a.write({r}, "1");
  a.write({r, p2}, "2");
}

TEST_F(ClaimAgain, ARerunIsCheckedThoughTheClaimWasReleasedDuringTheCommit) {
  Claim claim = a.db.claim(p2);
  restart_server();
  a.retain({p2});
  a.hold(to_server);
  auto save = a.start_write(p2, "draft");
  claim.release();
  a.reset(to_server);
  b.write({p2}, "B");
  a.reset(to_client);
  a.rejoin();
  EXPECT_THROW(save.get(), ClaimLost);
  EXPECT_EQ(truth(p2), "B");
  a.write({p2}, "unchecked");
}

TEST_F(ClaimAgain, ARerunIsCheckedThoughTheReleaseCameBeforeTheLossWasNoticed) {
  Claim claim = a.db.claim(p2);
  a.retain({p2});
  a.isolate();
  auto save = a.start_write(p2, "draft");
  auto release = a.start([&] { claim.release(); });
  restart_server();
  pass(2 * lease);
  b.write({p2}, "B");
  a.rejoin();
  release.get();
  EXPECT_THROW(save.get(), ClaimLost);
  EXPECT_EQ(truth(p2), "B");
  a.write({p2}, "unchecked");
}

TEST_F(ClaimAgain, ARerunIsNotCheckedAgainstAClaimThatWasHeldUntilItsRelease) {
  Claim claim = a.db.claim(p2);
  int runs = 0;
  a.db.update([&](Transaction& txn) {
    if (++runs == 2) {
      claim.release();
      b.write({p2}, "B");
      restart_server();
    }
    set(txn, p2, "A");
    if (runs == 1) {
      set(txn, r, "A");
      a.hold(to_client);
      b.write({r}, "B");  // So the commit begins, and loses a conflict.
      a.rejoin();
    }
  });
  EXPECT_GT(runs, 1);
  EXPECT_EQ(truth(p2), "A");
}

}  // namespace
}  // namespace strake::sim
