// Check-outs against updates in flight, late messages and crashes.
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

// The stage's three actors are one account. Ana is another.
class CheckOutRules : public PatientStage {
 protected:
  explicit CheckOutRules(ServerOptions options = {}) : PatientStage(std::move(options)) {}

  Actor ana{world, "ana", limits::mib, "ana"};
};

TEST_F(CheckOutRules, AnOpenUpdateCannotCommitAfterwards) {
  Transaction txn = b.db.begin();
  set(txn, p, "in flight");
  b.exchange();
  ana.db.check_out(p);
  EXPECT_THROW(txn.commit(), Claimed);
}

TEST_F(CheckOutRules, NorCanACommitThatAwaitsACallback) {
  c.retain({p});
  c.isolate();
  Transaction txn = b.db.begin();
  set(txn, p, "certifying");
  auto commit = b.start_commit(txn);
  ana.db.check_out(file);
  ASSERT_FALSE(commit.done());
  EXPECT_THROW(commit.get(), Claimed);
  c.rejoin();
}

TEST_F(CheckOutRules, ALargeCommitInTheLogIsVisibleBeforeItReturns) {
  Transaction txn = b.db.begin();
  set(txn, p, std::string(4 * limits::redo_part, 'x'));
  RawClient raw(world, "raw", "ana");
  const LogPosition before = server.store().appended();
  const auto begun = [&] { return server.store().appended() > before; };
  stall_disk([&](const SimDisk::Operation& /*any*/) { return begun(); });
  auto commit = b.start_commit(txn);
  ASSERT_TRUE(scheduler.wait_until(begun, 10s));
  const protocol::CheckOut request{.subjects = {.files = {file}}};
  auto newest = ana.start([&] {
    std::ignore = raw.ask(protocol::ChangeCheckOuts{1, request});
    return server.store().newest().commit();
  });
  resume_disk();
  EXPECT_EQ(newest.get(), commit.get());
}

TEST_F(CheckOutRules, AnOwnerHearsOfABreakOnlyOnceItIsForced) {
  ana.db.check_out(p);
  const std::uint64_t number = b.db.check_outs().at(0).number;
  const auto save = [&] {
    Transaction txn = ana.db.begin();
    set(txn, p, "saved");
    txn.commit();
  };
  const LogPosition before = server.store().appended();
  const auto begun = [&] { return server.store().appended() > before; };
  stall_disk([&](const SimDisk::Operation& /*any*/) { return begun(); });
  auto breaking = b.start([&] { b.db.break_check_out(number); });
  ASSERT_TRUE(scheduler.wait_until(begun, 10s));
  EXPECT_THROW(save(), Conflict);
  resume_disk();
  breaking.get();
  EXPECT_THROW(save(), ClaimLost);
}

TEST_F(CheckOutRules, ADropThatWasUnderWayFails) {
  const FileId empty = b.db.update([](Transaction& txn) { return txn.create_file("empty"); });
  Transaction txn = b.db.begin();
  txn.drop_file("empty");
  ana.db.check_out(empty);
  EXPECT_THROW(txn.commit(), Claimed);
}

TEST_F(CheckOutRules, ASaveThatWasUnderWayIsToldOfTheBreak) {
  ana.db.check_out(p);
  Transaction txn = ana.db.begin();
  set(txn, p, "stale");
  ana.exchange();
  b.db.break_check_out(b.db.check_outs().at(0).number);
  EXPECT_THROW(txn.commit(), ClaimLost);
}

TEST_F(CheckOutRules, OthersRefusedWritesOverruleNoUpdateOfTheOwners) {
  ana.db.check_out(p);
  Transaction txn = ana.db.begin();
  set(txn, p, get(txn, p) + " edited");
  ana.exchange();
  pass(2 * settings.longest_patience);
  EXPECT_THROW(b.db.update([&](Transaction& other) { other.write(p, other.read_for_update(p)); }),
               Claimed);
  EXPECT_NO_THROW(txn.commit());
}

TEST_F(CheckOutRules, NothingIsAnsweredBeforeItIsDurable) {
  std::ignore = ana.read(p);
  stall_disk();
  auto taken = ana.start([&] { ana.db.check_out(p); });
  auto listed = b.start([&] { return b.db.check_outs(); });
  EXPECT_FALSE(taken.done_within(1s));
  EXPECT_FALSE(listed.done());
  resume_disk();
  taken.get();
  EXPECT_THAT(listed.get(), SizeIs(1));
}

TEST_F(CheckOutRules, EachChangeOutlastsAPowerCut) {
  ana.db.check_out(std::array{p, p2}, std::array{file}, "hull");
  ana.db.check_in(p2);
  ana.db.check_in(file);
  ana.db.check_out(q);
  b.db.break_check_out(2);
  ana.db.check_out(r);
  ana.db.check_in(r);
  const std::vector<CheckOut> before = b.db.check_outs();
  restart_server();
  EXPECT_EQ(b.db.check_outs(), before);
  EXPECT_THROW(b.write({p}, "no"), Claimed);
  b.write({p2, q, r}, "yes");
  EXPECT_THROW(ana.write({q}, "stale"), ClaimLost);
  ana.db.check_out(r);
  EXPECT_EQ(b.db.check_outs().back().number, 4) << "no number is given twice";
}

TEST_F(CheckOutRules, AClaimFromBeforeARestartIsNotTrustedBesideIt) {
  const Claim claim = b.db.claim(p);
  ASSERT_TRUE(claim.held());
  b.isolate();
  restart_server(Crash::kill);
  const Duration restarted = now();
  ana.db.check_out(p);
  EXPECT_GE(now() - restarted, lease);
  b.rejoin();
  EXPECT_THROW(b.write({p}, "stale"), ClaimLost);
}

TEST_F(CheckOutRules, ACheckInThatArrivesLateUndoesNothing) {
  ana.db.check_out(p);
  ana.exchange();
  Route& route = ana.station.route;
  const Duration usual = route.most_delay;
  route.least_delay = route.most_delay = 3s;
  auto checked_in = ana.start([&] { ana.db.check_in(p); });
  route.least_delay = route.most_delay = usual;
  route.connection()->sever(to_client, /*tell=*/true);
  ASSERT_TRUE(checked_in.done_within(2s));
  ana.db.check_out(p);
  pass(4s);
  EXPECT_THAT(b.db.check_outs(), SizeIs(1));
}

TEST_F(CheckOutRules, ForgedRequestsTakeNothing) {
  const auto ask = [&](protocol::Subjects subjects) {
    RawClient raw(world, "raw");
    return std::get<protocol::Failure>(
               raw.ask(protocol::ChangeCheckOuts{1, protocol::CheckOut{"", std::move(subjects)}}))
        .cause;
  };
  using protocol::Cause;
  constexpr Cause ended = Cause::unavailable;  // As a RawClient reports the end of its session.
  EXPECT_EQ(ask({.files = {tree_file}}), Cause::not_found);
  EXPECT_EQ(ask({.files = {FileId{999}}}), Cause::not_found);
  EXPECT_EQ(ask({.objects = {{0, ObjectSet(1)}}}), Cause::not_found);
  EXPECT_EQ(ask({.objects = {{PageId{1} << 30, ObjectSet(1)}}}), Cause::not_found);
  EXPECT_EQ(ask({.objects = {{page_of(p), ObjectSet::all()}}}), ended);
  EXPECT_EQ(ask({.objects = {{page_of(p), {}}}}), ended);
  EXPECT_EQ(ask({.files = {file, file}}), ended);
  EXPECT_THAT(b.db.check_outs(), IsEmpty());
}

class ScarceCheckOuts : public CheckOutRules {
 protected:
  ScarceCheckOuts() : CheckOutRules(scarce()) {}

 private:
  static ServerOptions scarce() {
    ServerOptions options;
    options.core.checked_out = 140;
    return options;
  }
};

TEST_F(ScarceCheckOuts, AGreedyAccountLeavesRoomForOthers) {
  for (std::size_t i = 0; i < 4; ++i) b.db.check_out(objects.many[i]);
  EXPECT_THROW(c.db.check_out(objects.many[4]), LimitExceeded);
  EXPECT_NO_THROW(c.db.check_out(objects.many[0])) << "it has that one already";
  ana.db.check_out(p);
  c.db.check_in(std::span(objects.many).first(2));
  EXPECT_NO_THROW(c.db.check_out(objects.many[4]));
}

}  // namespace
}  // namespace strake::sim
