// What is left of a lost claim's check once the program has let go of the claim.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

// a's claim on p and q has been lost, a has not been told so, and b has written p. The parameter
// says whether a calls release(), or destroys the claim.
class LetGoClaim : public Stage, public testing::WithParamInterface<bool> {
 protected:
  LetGoClaim() {
    restart_server();
    b.write({p}, "B");
  }

  static void let_go(Claim& claim) { GetParam() ? claim.release() : void(claim = {}); }
  void expect_refused(ObjectId id) {
    const std::string before = truth(id);
    EXPECT_THROW(a.write({id}, "draft"), ClaimLost);
    EXPECT_EQ(truth(id), before);
  }
  void on_another_thread(const Action& action) { a.start(action).get(); }

  Claim lost = a.db.claim(std::array{p, q});
};
INSTANTIATE_TEST_SUITE_P(, LetGoClaim, testing::Bool());

TEST_P(LetGoClaim, RefusesAnOldDraftUntilTheProgramHasBeenToldAndHasRead) {
  let_go(lost);
  a.write({q}, "A");
  expect_refused(p);
  expect_refused(p);
  a.read(p);
  a.write({p}, "merged");
}

TEST_P(LetGoClaim, AReadAloneExcusesNothing) {
  a.read(p);
  let_go(lost);
  a.read(p);
  const Claim again = a.db.claim(p);
  expect_refused(p);
}

TEST_P(LetGoClaim, ChangesAfterItDoNotCount) {
  let_go(lost);
  b.write({p, q}, "B again");
  a.write({q}, "A");
  expect_refused(p);
  a.read(p);
  b.write({p}, "B a third time");
  a.write({p}, "A");
}

TEST_P(LetGoClaim, WithNoSessionItCoversWhatComesBeforeTheNext) {
  a.isolate();
  pass(10s);
  let_go(lost);
  a.rejoin();
  a.read(r);
  b.write({q}, "B");
  a.write({q}, "A");
  expect_refused(p);
}

TEST_P(LetGoClaim, SoDoesOneWhoseLossHadNotBeenNoticed) {
  Claim claim = a.db.claim(r);
  a.isolate();
  auto letting_go = a.start([&] { let_go(claim); });
  restart_server();
  pass(2 * lease);
  b.write({r}, "B");
  a.rejoin();
  letting_go.get();
  expect_refused(r);
}

TEST_P(LetGoClaim, NothingIsKeptOfWhatNobodyChanged) {
  server.options.store.trail.bytes = 0;  // So a check could no longer tell.
  Claim claim = a.db.claim(r);
  a.reset(to_client);
  pass(10s);
  a.read(q);
  let_go(claim);
  restart_server();
  b.write({r}, "B");
  a.write({r}, "A");
}

TEST_P(LetGoClaim, ALoopThatBeginsAgainSavesOnItsSecondRoundOnAnyThreads) {
  on_another_thread([&] { expect_refused(p); });
  on_another_thread([&] { let_go(lost); });
  on_another_thread([&] { lost = a.db.claim(std::array{p, q}); });
  on_another_thread([&] { a.read(p); });
  on_another_thread([&] { a.write({p, q}, "edited again"); });
}

TEST_P(LetGoClaim, AThreadThatRenewsItDoesNotReadForTheEditor) {
  on_another_thread([&] {
    EXPECT_FALSE(lost.held());
    let_go(lost);
    lost = a.db.claim(p);
    a.read(p);
  });
  expect_refused(p);
}

TEST_P(LetGoClaim, NorDoesOneThatOnlyShowsTheObject) {
  let_go(lost);
  expect_refused(p);
  on_another_thread([&] { a.read(p); });
  expect_refused(p);
}

TEST_P(LetGoClaim, OneRefusalTellsOfAllThatStoodInTheSavesWay) {
  Claim of_r = a.db.claim(r);
  restart_server();
  b.write({r}, "B");
  let_go(lost);
  let_go(of_r);
  const auto edit = [&](Transaction& txn) {
    for (const ObjectId id : {p, r}) set(txn, id, get(txn, id) + ", painted");
  };
  EXPECT_THROW(a.db.update(edit), ClaimLost);
  a.db.update(edit);
  EXPECT_EQ(truth(r), "B, painted");
}

TEST_P(LetGoClaim, AnErasedObjectCanBeRevivedAfterOneRefusal) {
  b.db.update([&](Transaction& txn) { txn.erase(p); });
  let_go(lost);
  const auto revive = [&] { a.db.update([&](Transaction& txn) { txn.create_at(p, {}); }); };
  EXPECT_THROW(revive(), ClaimLost);
  revive();
}

TEST_P(LetGoClaim, AnAddPassesAndEndsNothing) {
  for (const std::size_t size : {8, 100'000}) {
    b.write({p}, std::string(size, 'B'));
    let_go(lost);
    const auto add = [&](Transaction& txn) { txn.add(p, 0, 1); };
    a.db.update([&](Transaction& txn) {
      add(txn);
      add(txn);
    });
    EXPECT_TRUE(truth(p).starts_with("DB"));
    const auto draft_and_adds = [&](Transaction& txn) {
      add(txn);
      set(txn, p, "an old draft");
      add(txn);
    };
    EXPECT_THROW(a.db.update(draft_and_adds), ClaimLost);
    a.write({p}, a.read(p));
    lost = a.db.claim(p);
    restart_server();
  }
}

TEST_P(LetGoClaim, AnEmptiedObjectCanBeReadByItsRange) {
  b.write({p}, "");
  let_go(lost);
  expect_refused(p);
  a.db.view([&](View& view) { return view.read_range(p, 0, {}); });
  a.write({p}, "merged");
}

TEST_P(LetGoClaim, ItDoesNotWaitForAnotherSession) {
  a.read(r);
  a.isolate();
  EXPECT_LT(timed([&] { let_go(lost); }), 9s);
  a.rejoin();
  expect_refused(p);
}

}  // namespace
}  // namespace strake::sim
