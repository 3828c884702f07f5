// Saves on the connection that took a check-out, once that has ended without a check-in.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class ForgottenCheckOut : public Stage {
 protected:
  void forget(CheckOutNumber number) {
    c.db.forget_check_out(number);
    b.write({p, p2}, "B");
  }

  void save(ObjectId id) {
    Transaction txn = ana.begin();
    set(txn, id, "draft");
    txn.commit();
  }

  void expect_refused(ObjectId id) {
    EXPECT_THAT([&] { ana.update([&](Transaction& txn) { set(txn, id, "draft"); }); },
                testing::Throws<ClaimLost>(testing::Property(&ClaimLost::object, id)));
    EXPECT_EQ(truth(id), "B");
  }

  Database connect(Workstation& at) {
    return world.connect(at, {.account = "ana", .cache_bytes = limits::mib, .timeout = 5s});
  }

  Workstation& station = world.add_workstation("ana");
  Database ana = connect(station);
  Database other_tool = connect(world.add_workstation("tool"));
};

TEST_F(ForgottenCheckOut, KA11RefusesSavesUntilItIsCheckedIn) {
  const CheckOutNumber number = ana.check_out(p);
  forget(number);
  restart_server();
  expect_refused(p);
  expect_refused(p);
  save(p2);
  EXPECT_THROW(ana.check_in(number), NotFound);
  save(p);
}

TEST_F(ForgottenCheckOut, KA11CheckingOutAgainExcusesOnlyWhatThatCovers) {
  forget(ana.check_out(std::array{p, p2}));
  ana.check_in(ana.check_out(p));
  save(p);
  expect_refused(p2);
  std::ignore = ana.check_out(file);
  save(p2);
}

TEST_F(ForgottenCheckOut, KA11OfAFileRefusesOnlySavesInThatFile) {
  forget(ana.check_out(file));
  ana.update([&](Transaction& txn) {
    set(txn, q, std::string(100'000, 'q'));
    txn.bind("q", q);
  });
  expect_refused(p);
  EXPECT_THROW(ana.update([](Transaction& txn) { txn.drop_file("p"); }), ClaimLost);
  std::ignore = ana.check_out(p);
  save(p);
  expect_refused(p2);
  std::ignore = ana.check_out(file);
  save(p2);
}

TEST_F(ForgottenCheckOut, KA11ASingleAttemptIsToldToo) {
  forget(ana.check_out(file));
  EXPECT_THROW(save(p), ClaimLost);
}

TEST_F(ForgottenCheckOut, KA11OneThatAnotherToolCheckedInRefusesNothing) {
  other_tool.check_in(ana.check_out(p));
  other_tool.check_in(ana.check_out(file));
  save(p);
}

TEST_F(ForgottenCheckOut, MD1NorDoesItAfterARestartOrAmongMany) {
  for (std::size_t i = 0; i < 600; ++i) {
    const ObjectId part = ana.update([&](Transaction& txn) { return txn.create(file, {}); });
    other_tool.check_in(ana.check_out(part));
  }
  other_tool.check_in(ana.check_out(q));
  restart_server();
  pass(20s);
  save(q);
  ana.update([](Transaction& txn) { txn.drop_file("p"); });
}

TEST_F(ForgottenCheckOut, MD1TheNewestAreKeptOnceThereAreTooMany) {
  other_tool.check_in(ana.check_out(r));
  save(r);  // So it has heard of that one.
  for (int i = 0; i < 4100; ++i) b.db.check_in(c.db.check_out(q));
  forget(ana.check_out(p));
  other_tool.check_in(ana.check_out(p2));
  restart_server();
  for (int i = 0; i < 10; ++i) b.db.check_in(c.db.check_out(q));
  restart_server();
  expect_refused(p);
  save(p2);
  save(r);
  EXPECT_THAT(c.db.check_outs(), testing::IsEmpty());
}

TEST_F(ForgottenCheckOut, MG2RefusesSavesHoweverManyAreForgottenAfterIt) {
  forget(ana.check_out(p));
  for (int i = 0; i < 4100; ++i) c.db.forget_check_out(other_tool.check_out(q));
  restart_server();
  expect_refused(p);
}

TEST_F(ForgottenCheckOut, MG7DoesNotRefuseWhatARequiredOneCovers) {
  for (const bool wider : {true, false}) {
    const CheckOutNumber first = wider ? ana.check_out(std::array{p, q}) : ana.check_out(file);
    forget(first);
    const CheckOutNumber again = wider ? ana.check_out(file) : ana.check_out(p);
    const auto save_under_it = [&](ObjectId id) {
      ana.update([&](Transaction& txn) {
        txn.require_check_out(again);
        set(txn, id, "merged");
      });
    };
    save_under_it(p);
    EXPECT_THROW(save_under_it(wider ? q : p2), ClaimLost);
    save_under_it(p);
    ana.check_in(again);
    EXPECT_THROW(ana.check_in(first), NotFound);
  }
}

TEST_F(ForgottenCheckOut, ND2ACheckInThatWasNotAnsweredCountsOnlyIfItCommitted) {
  for (const auto& [lost, id] : {std::pair(to_server, p), std::pair(to_client, p2)}) {
    const CheckOutNumber number = ana.check_out(id);
    station.route.hold(lost);
    EXPECT_THROW(ana.check_in(number), OutcomeUnknown);
    restart_server();
    station.route.release(lost);
    pass(20s);
  }
  const std::vector<CheckOut> standing = c.db.check_outs();
  ASSERT_EQ(standing.size(), 1U);
  forget(standing.front().number);
  save(p2);
  expect_refused(p);
}

TEST_F(ForgottenCheckOut, ND3ASaveElsewhereTellsTheProgramNothing) {
  forget(ana.check_out(file));
  ana.update([&](Transaction& txn) { set(txn, q, "note"); });
  ana.check_in(ana.check_out(p));
  expect_refused(p);
}

TEST_F(ForgottenCheckOut, ND5TheRequiredOneMayBeAnotherTools) {
  forget(ana.check_out(std::array{p, q}));
  const CheckOutNumber again = other_tool.check_out(file);
  const auto save_under_it = [&](ObjectId id) {
    ana.update([&](Transaction& txn) {
      set(txn, id, "merged");
      txn.require_check_out(again);
    });
  };
  save_under_it(p);
  EXPECT_THROW(save_under_it(q), ClaimLost);
}

TEST_F(ForgottenCheckOut, AnotherToolsIsLookedUpOnlyOnce) {
  std::ignore = ana.check_out(file);
  const auto trips_under = [&](CheckOutNumber number) {
    Transaction txn = ana.begin();
    txn.require_check_out(number);
    set(txn, q, "draft");
    const std::uint64_t before = ana.counters().round_trips;
    txn.commit();
    return ana.counters().round_trips - before;
  };
  EXPECT_EQ(trips_under(ana.check_out(q)), 1U);
  const CheckOutNumber theirs = other_tool.check_out(q);
  EXPECT_EQ(trips_under(theirs), 2U);
  EXPECT_EQ(trips_under(theirs), 1U);
}

TEST_F(ForgottenCheckOut, ND7ThoseThatOthersCheckedInDoNotPileUp) {
  for (int i = 0; i < 1200; ++i) {
    const FileId block =
        b.db.update([&](Transaction& txn) { return txn.create_file(std::to_string(i)); });
    other_tool.check_in(ana.check_out(block));
  }
  const std::uint64_t before = ana.counters().bytes_received;
  save(p);  // The answer names each that the connection still kept.
  EXPECT_LT(ana.counters().bytes_received - before, sizeof(CheckOutNumber) * 500);
}

TEST_F(ForgottenCheckOut, AnOwnCheckInFailsNoCommitThatCrossesIt) {
  const CheckOutNumber number = ana.check_out(file);
  Transaction txn = ana.begin();
  set(txn, p, "draft");
  station.route.hold(to_client);
  auto checking_in = a.start([&] { ana.check_in(number); });
  auto saving = a.start([&] { txn.commit(); });
  station.route.release(to_client);
  checking_in.get();
  saving.get();
  EXPECT_EQ(truth(p), "draft");
}

TEST_F(ForgottenCheckOut, MD8CheckingOutItsFileUnawaresExcusesNothing) {
  forget(ana.check_out(p));
  ana.check_in(ana.check_out(file));
  expect_refused(p);
}

TEST_F(ForgottenCheckOut, MD8NorDoesAnotherToolsCheckInOfABrokenOne) {
  const CheckOutNumber number = ana.check_out(p);
  c.db.break_check_out(number);
  b.write({p}, "B");
  other_tool.check_in(number);
  expect_refused(p);
  std::ignore = ana.check_out(p);
  save(p);
}

TEST_F(ForgottenCheckOut, MD10ACheckOutBesideAFilesTakesOneRoundTrip) {
  std::ignore = ana.check_out(file);
  const std::uint64_t before = ana.counters().round_trips;
  std::ignore = ana.check_out(q);
  EXPECT_EQ(ana.counters().round_trips, before + 1);
}

TEST_F(ForgottenCheckOut, KA11OneThatWasNotAnsweredCountsOnlyIfItWasTaken) {
  for (const auto& [lost, id] : {std::pair(to_server, p2), std::pair(to_client, p)}) {
    station.route.hold(lost);
    EXPECT_THROW(std::ignore = ana.check_out(id), OutcomeUnknown);
    restart_server();
    station.route.release(lost);
    pass(20s);
  }
  const std::vector<CheckOut> taken = c.db.check_outs();
  ASSERT_EQ(taken.size(), 1U);
  forget(taken.front().number);
  save(p2);
  expect_refused(p);
}

TEST_F(ForgottenCheckOut, KA11IsFoundAmongMany) {
  const FileId other = ana.view([](View& view) { return view.file("q").value(); });
  for (std::size_t i = 0; i < limits::required_check_outs / 2; ++i)
    std::ignore = ana.check_out(other);
  const CheckOutNumber last = ana.check_out(p);
  save(p);
  forget(last);
  expect_refused(p);
}

}  // namespace
}  // namespace strake::sim
