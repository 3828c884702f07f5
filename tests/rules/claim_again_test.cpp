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

  // So that only the rules on telling and on heirs can refuse it.
  void expect_refused_though_read(ObjectId id) {
    a.read(id);
    expect_refused(id);
  }

  // The guide's way to save after a loss.
  void merge(std::initializer_list<ObjectId> ids) {
    for (const ObjectId id : ids) a.read(id);
    a.write(ids, "merged");
  }
  void on_another_thread(const Action& action) { a.start(action).get(); }

  Claim lost = a.db.claim(std::array{p, q});
};

TEST_F(ClaimAgain, AWiderClaimInheritsTheCheckUntilItHasCausedClaimLost) {
  const Claim wider = a.db.claim(std::array{p, q, r});
  EXPECT_TRUE(wider.held());
  a.write({r}, "A");
  expect_refused_though_read(p);
  merge({p, q});
}

TEST_F(ClaimAgain, ItInheritsTheCheckUntilHeldHasSaidFalse) {
  const Claim again = a.db.claim(p);
  EXPECT_FALSE(lost.held());
  merge({p});
  expect_refused_though_read(q);
}

TEST_F(ClaimAgain, ItNeedNotCoverAllOfALostClaimThatIsReleased) {
  const Claim again = a.db.claim(p);
  lost.release();
  expect_refused(p);
  merge({p, q});
}

TEST_F(ClaimAgain, ItKeepsTheCheckOfAClaimThatItIsAssignedTo) {
  lost = a.db.claim(std::array{p, r});
  lost = a.db.claim(std::array{p, p2, r});
  restart_server();
  lost = a.db.claim(std::array{p, r});
  expect_refused_though_read(p);
  merge({p, q});
}

TEST_F(ClaimAgain, ClaimLostFromAnOlderAndWiderClaimDoesNotTellOfALaterOne) {
  Claim of_p = a.db.claim(p);
  const Claim of_q = a.db.claim(q);
  lost = {};
  restart_server();
  b.write({p}, "B again");
  of_p = a.db.claim(p);
  expect_refused_though_read(q);
  expect_refused_though_read(p);
  merge({p});
}

TEST_F(ClaimAgain, AnInheritedCheckNeedsNoNewClaimOnceTheLastOfTheObjectHasGone) {
  Claim second = a.db.claim(std::array{p, q});
  const Claim third = a.db.claim(q);
  lost = {};
  second = {};
  expect_refused_though_read(q);
  merge({p});
}

TEST_F(ClaimAgain, TheLossOfTheHeirTellsOfTheEarlierLossToo) {
  const Claim second = a.db.claim(p);
  lost = {};
  restart_server();
  pass(2 * lease);
  EXPECT_FALSE(second.held());
  const Claim third = a.db.claim(p);
  merge({p});
}

TEST_F(ClaimAgain, BeingToldEndsNothingWithoutANewClaim) {
  EXPECT_FALSE(lost.held());
  expect_refused_though_read(p);
  expect_refused_though_read(p);
}

TEST_F(ClaimAgain, AClaimThatIsDroppedUnusedEndsNothing) {
  expect_refused_though_read(p);
  std::ignore = a.db.claim(p);
  expect_refused_though_read(p);
}

TEST_F(ClaimAgain, NorDoesOneThatIsInterruptedAtAnyStep) {
  expect_refused_though_read(p);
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
    expect_refused_though_read(p);
  }
  EXPECT_GT(interrupted, 0);
}

TEST_F(ClaimAgain, AMergeOutlastsTheNewClaimButExcusesNoLaterChange) {
  expect_refused_though_read(p);
  {
    const Claim dropped = a.db.claim(p);
    merge({p});
  }
  a.write({p}, "painted");
  restart_server();
  a.write({p}, "painted again");
  b.write({p}, "B again");
  expect_refused_though_read(p);
}

TEST_F(ClaimAgain, ReleasingTheClaimThatWasRefusedLeavesTheCheck) {
  Claim wider = a.db.claim(std::array{p, r});
  expect_refused_though_read(p);
  wider.release();
  expect_refused_though_read(p);
}

TEST_F(ClaimAgain, EitherOfTwoNewClaimsIsEnough) {
  EXPECT_FALSE(lost.held());
  for (const ObjectId id : {p, q}) {
    std::array claims{a.db.claim(id), a.db.claim(id)};
    claims.at(id == p ? 0 : 1) = {};
    merge({id});
  }
}

TEST_F(ClaimAgain, KA10EachChangedObjectStaysCheckedUntilItIsReadAgain) {
  EXPECT_FALSE(lost.held());
  lost = a.db.claim(std::array{p, q});
  expect_refused(p);
  expect_refused(p);
  merge({p});
  expect_refused(q);
  merge({q});
}

TEST_F(ClaimAgain, KA10ReleasingTheNewClaimDoesNotStandForARead) {
  expect_refused(p);
  a.db.claim(p).release();
  expect_refused(p);
}

TEST_F(ClaimAgain, KA10EveryWayToReadTheBytesCounts) {
  std::array<std::byte, 1> first{};
  const std::array<Action, 4> reads{
      [&] { a.db.view([&](View& view) { std::ignore = view.find(p); }); },
      [&] { a.db.view([&](View& view) { std::ignore = view.read_range(p, 0, first); }); },
      [&] { a.db.view([&](View& view) { return std::ranges::distance(view.scan(file)); }); },
      [&] { a.db.update([&](Transaction& txn) { std::ignore = txn.read_for_update(p); }); }};
  std::string edit;
  for (const std::size_t size : {1U, 100'000U}) {
    for (const Action& read : reads) {
      restart_server();
      b.write({p}, edit.append(size, 'B'));
      lost = a.db.claim(p);
      expect_refused(p);
      read();
      a.write({p}, "merged");
    }
  }
}

TEST_F(ClaimAgain, KA10NothingElseCounts) {
  const Revision old = b.db.create_revision("old");
  b.write({p}, "B again");
  EXPECT_FALSE(lost.held());
  const Claim again = a.db.claim(p);
  const auto read_old = [&] { a.db.view([&](View& view) { get(view, p); }, old); };
  read_old();
  const auto save = [&](Transaction& txn) {
    txn.prefetch({&p, 1});
    EXPECT_TRUE(txn.contains(p));
    txn.patch(p, txn.size(p), bytes_of("draft"));
    set(txn, p, "draft");
    get(txn, p);
  };
  EXPECT_THROW(a.db.update(save), ClaimLost);
  a.read(p);
  read_old();  // As a merge may, for the version that both edits began with.
  a.db.update(save);
}

TEST_F(ClaimAgain, KA10AnErasedObjectCanBeRevivedOnlyAfterARelease) {
  b.db.update([&](Transaction& txn) { txn.erase(p); });
  const auto revive = [&] { a.db.update([&](Transaction& txn) { txn.create_at(p, {}); }); };
  EXPECT_THROW(revive(), ClaimLost);
  EXPECT_THROW(std::ignore = a.db.claim(p), NotFound);
  lost.release();
  revive();
}

TEST_F(ClaimAgain, KA10OnlyTheThreadThatClaimsOrSavesCanReadForIt) {
  on_another_thread([&] { expect_refused(p); });
  const Claim again = a.db.claim(std::array{p, q});
  on_another_thread([&] { a.read(p); });
  expect_refused(p);
  on_another_thread([&] { expect_refused(p); });
  on_another_thread([&] { merge({p}); });
  a.read(q);
  on_another_thread([&] { a.write({q}, "merged"); });
}

TEST_F(ClaimAgain, KA10AThreadThatWasToldMayLeaveTheMergeToAnother) {
  expect_refused(p);
  Claim again;
  on_another_thread([&] {
    again = a.db.claim(p);
    a.read(p);
  });
  a.write({p}, "merged");
}

TEST_F(ClaimAgain, KA10AnotherThreadsClaimExcusesOnlyItself) {
  Claim panel;
  on_another_thread([&] {
    panel = a.db.claim(p);
    a.reset(to_client);
    pass(1s);
    EXPECT_FALSE(panel.held());
    panel = a.db.claim(p);
    a.read(p);
  });
  a.read(p);
  expect_refused(p);
}

TEST_F(ClaimAgain, KA10AnotherThreadsMergeLeavesTheEditorsDraftChecked) {
  Claim panel;
  on_another_thread([&] {
    expect_refused(p);
    panel = a.db.claim(p);
    merge({p});
    a.write({p}, "merged, and painted");
  });
  expect_refused(p);
  expect_refused(p);
  lost = a.db.claim(p);
  expect_refused(p);
  merge({p});
}

TEST_F(ClaimAgain, KA10TheLossOfAnHeirTellsNoClaimThatStillLives) {
  const Claim second = a.db.claim(p);
  restart_server();
  pass(2 * lease);
  EXPECT_FALSE(second.held());
  const Claim third = a.db.claim(p);
  expect_refused_though_read(p);
  merge({p});
}

TEST_F(ClaimAgain, MD2AThreadThatRenewsTheClaimDoesNotReadForTheEditor) {
  on_another_thread([&] {
    EXPECT_FALSE(lost.held());
    lost = a.db.claim(p);
    a.read(p);
  });
  expect_refused(p);
  a.db.view([&](View& view) { return view.read_range(p, 0, {}); });
  expect_refused(p);
  merge({p});
}

TEST_F(ClaimAgain, MD3ASaveThatIsRefusedEndsNoCheck) {
  EXPECT_FALSE(lost.held());
  {
    const Claim again = a.db.claim(std::array{p, q});
    a.read(p);
    EXPECT_THROW(a.write({p, q}, "draft"), ClaimLost);
  }
  b.write({p}, "B again");
  expect_refused(p);
}

TEST_F(ClaimAgain, MD7AfterTheClaimsThreadHasMergedAnyMaySave) {
  on_another_thread([&] { expect_refused(p); });
  const Claim again = a.db.claim(p);
  a.read(p);
  for (const char* text : {"merged", "painted"}) {
    on_another_thread([&] { a.write({p}, text); });
    EXPECT_EQ(truth(p), text);
  }
}

TEST_F(ClaimAgain, MG6AnotherThreadsMergeExcusesNoThirdOne) {
  Claim panel;
  on_another_thread([&] {
    expect_refused(p);
    panel = a.db.claim(p);
    merge({p});
  });
  on_another_thread([&] {
    expect_refused(p);
    merge({p});
  });
}

TEST_F(ClaimAgain, MG6AThreadThatRenewsTheClaimExcusesTheEditorAtNoLoss) {
  for (const char* edit : {"B again", "B a third time", "B at last"}) {
    on_another_thread([&] {
      a.read(r);
      EXPECT_FALSE(lost.held());
      lost = a.db.claim(p);
      a.read(p);
    });
    expect_refused_though_read(p);
    merge({p});
    restart_server();
    b.write({p}, edit);
  }
}

TEST_F(ClaimAgain, ND1AnEarlierReadDoesNotExcuseTheUndoOfItsMerge) {
  EXPECT_FALSE(lost.held());
  lost = a.db.claim(p);
  merge({p});
  for (const bool told : {false, true}) {
    restart_server();
    b.write({p}, "B");
    a.read(r);
    EXPECT_FALSE(told && lost.held());
    lost = a.db.claim(p);
    expect_refused(p);
    merge({p});
  }
}

TEST_F(ClaimAgain, NG2NorDoesItExcuseADraftOfAChangeThatWasUndoneSince) {
  a.read(p);
  b.write({p}, "B again");
  on_another_thread([&] { a.read(p); });
  b.write({p}, "B");
  EXPECT_FALSE(lost.held());
  lost = a.db.claim(p);
  on_another_thread([&] { expect_refused(p); });
  expect_refused(p);
  merge({p});
}

TEST_F(ClaimAgain, KB4TwoCallsAtOnceLeaveTheCheckWhereverOneIsInterrupted) {
  expect_refused(p);
  a.station.route.least_delay = a.station.route.most_delay = 10ms;
  int interrupted = 0;
  for (Duration delay = 0ms; delay < 100ms; delay += 5ms) {
    pass(2 * lease);  // So that each call must ask before it reads.
    const auto claim = [&] { return a.db.claim(p); };
    auto first = a.start(claim);
    auto second = a.start(claim);
    pass(delay);
    a.station.interrupted = true;
    std::vector<Claim> taken;
    for (auto* claiming : {&first, &second}) {
      try {
        taken.push_back(claiming->get());
      } catch (const Unavailable&) {
        ++interrupted;
      }
    }
    a.station.interrupted = false;
    expect_refused(p);
    taken.clear();
    expect_refused(p);
  }
  EXPECT_GT(interrupted, 0);
  lost = a.db.claim(p);
  merge({p});
}

TEST_F(ClaimAgain, KB4AClaimThatIsLostAsItsCallEndsIsChecked) {
  a.station.route.least_delay = a.station.route.most_delay = 10ms;
  int lost_in_the_call = 0;
  for (Duration delay = 0ms; delay < 100ms; delay += 5ms) {
    a.read(r);
    auto claiming = a.start([&] { return a.db.claim(r); });
    pass(delay);
    const bool returned = claiming.done();
    restart_server();
    const Claim claim = claiming.get();
    try {
      b.increment(r);
    } catch (const Claimed&) {
      continue;
    }
    lost_in_the_call += returned ? 0 : 1;
    expect_refused_though_read(r);
  }
  EXPECT_GT(lost_in_the_call, 0);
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
  auto release = a.start([&] { claim.release(); });
  a.reset(to_server);
  b.write({p2}, "B");
  a.reset(to_client);
  a.rejoin();
  release.get();
  EXPECT_THROW(save.get(), ClaimLost);
  EXPECT_EQ(truth(p2), "B");
  merge({p2});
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
  merge({p2});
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
