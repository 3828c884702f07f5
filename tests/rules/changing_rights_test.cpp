// A transaction has one set of rights, whatever is granted or taken away while it is open.
#include "base/steps.hpp"
#include "rules/limited_stage.hpp"
#include "rules/raw_client.hpp"

namespace strake::sim {
namespace {

using protocol::Cause;

class ChangingRights : public LimitedStage {
 protected:
  // Adds 1 to the object. In its first run, a colleague does too, after it has read that.
  void increment_beside_a_colleague(ObjectId id,
                                    const std::function<void(Transaction&)>& in_first_run) {
    bool first = true;
    sub.db.update([&](Transaction& txn) {
      const bool is_first = std::exchange(first, false);
      if (is_first) in_first_run(txn);
      const int value = std::stoi(get(txn, id));
      if (is_first) b.increment(id);
      set(txn, id, std::to_string(value + 1));
    });
  }

  // Two revisions, between which p's file has changed by more than one reply can tell.
  std::size_t make_wide_change() {
    constexpr std::size_t count = 80'000;
    std::ignore = a.db.create_revision("before");
    a.db.update([&](Transaction& txn) {
      for (std::size_t i = 0; i < count; ++i) txn.create(file, bytes_of("part"));
    });
    std::ignore = a.db.create_revision("after");
    return count;
  }

  // How many changes it lists. `meanwhile` comes after the first.
  std::size_t compare_revisions(Action meanwhile) {
    const auto count = [&](View& view) {
      std::size_t listed = 0;
      for ([[maybe_unused]] const Difference& change : view.changes({"before"})) {
        if (++listed == 1 && meanwhile) std::exchange(meanwhile, nullptr)();
      }
      return listed;
    };
    return sub.db.view(count, Revision{"after"});
  }
};

TEST_F(ChangingRights, AGrantWhileAFetchWaitsLosesNoUpdate) {
  grant(Right::read, q);
  stall_disk();
  auto writer = a.start_write(q, "1");  // The fetch waits for this.
  auto edit = sub.start([&] {
    increment_beside_a_colleague(p, [&](Transaction& txn) { txn.prefetch(std::array{q, p}); });
  });
  start_change(GrantGiven{on_file_of(p, Right::write)});
  pass(moment);
  resume_disk();
  edit.get();
  EXPECT_EQ(truth(p), "2");
}

TEST_F(ChangingRights, AGrantAfterADeniedPrefetchLosesNoUpdate) {
  increment_beside_a_colleague(p2, [&](Transaction& txn) {
    txn.prefetch(std::array{p, p2});
    grant(Right::write, p);
    std::ignore = txn.read(p);
  });
  EXPECT_EQ(truth(p2), "2");
}

// Whatever its library takes to be locked.
TEST_F(ChangingRights, AnUpdateThatWasDeniedALockCannotCommitAfterAGrant) {
  grant(Right::write, q);
  RawClient raw(world, "raw", account);
  raw.ask(protocol::Fetch{.key = 1, .pages = {{page_of(p), ObjectSet(serial_of(p))}}},
          {.begun = {{1}}});
  grant(Right::read, p);
  RedoBuilder redo;
  redo.put(q, Kind::plain, bytes_of("from a stale read"));
  EXPECT_EQ(cause_of(raw.ask(protocol::Commit{1, 1, redo.finish()})), Cause::conflict);
  EXPECT_EQ(truth(q), "0");
}

TEST_F(ChangingRights, AGrantCostsNothingToOtherUpdates) {
  grant(Right::write, q);
  Actor other(world, "other", limited("limited other"));
  change(GrantGiven{on_file_of(r, Right::write, "limited other")});
  Transaction denied = other.db.begin();
  EXPECT_THROW(get(denied, p), Denied);
  set(denied, r, "1");
  Transaction allowed = sub.db.begin();
  set(allowed, q, "1");
  grant(Right::write, p);
  set(allowed, p, "1");
  allowed.commit();
  denied.commit();
}

TEST_F(ChangingRights, AnUpdateThatAColleagueHasOverruledStillTakesAGrant) {
  grant(Right::read, q);
  Transaction txn = sub.db.begin();
  std::ignore = get(txn, q);
  a.write({q}, "1");
  grant(Right::read, p);
  EXPECT_EQ(get(txn, p), "0");
}

TEST_F(ChangingRights, AViewKeepsTheRightsThatItBeganWith) {
  View view = sub.db.begin_view();
  EXPECT_THROW(get(view, p), Denied);
  grant(Right::read, p);
  EXPECT_THROW(get(view, p), Denied);
  EXPECT_EQ(sub.read(p), "0");
}

TEST_F(ChangingRights, AComparisonGainsNoFilePartWay) {
  const FileId later = a.db.update([](Transaction& txn) { return txn.create_file("later"); });
  grant(Right::read, p);
  const auto add_one = [&](FileId to) {
    return a.db.update([&](Transaction& txn) { return txn.create(to, bytes_of("part")); });
  };
  const ObjectId unseen = add_one(later);
  const std::size_t count = make_wide_change();
  a.db.drop_revision({"after"});
  // These lie beyond the rest.
  a.db.update([&](Transaction& txn) {
    for (int i = 0; i < 2000; ++i) txn.create(later, bytes_of(std::string(1500, '-')));
  });
  std::ignore = a.db.create_revision("after");
  EXPECT_EQ(compare_revisions([&] { grant(Right::read, unseen); }), count);
}

TEST_F(ChangingRights, ALostRightEndsAViewOfARevision) {
  grant(Right::read, p);
  grant(Right::read, q);
  std::ignore = a.db.create_revision("first");
  View view = sub.db.begin_view(Revision{"first"});
  ungrant(Right::read, p);
  EXPECT_THROW(get(view, q), SnapshotExpired);
}

TEST_F(ChangingRights, AComparisonIsRunAgainAfterALostRight) {
  grant(Right::read, p);
  make_wide_change();
  EXPECT_EQ(compare_revisions([&] { ungrant(Right::read, p); }), 0);
}

TEST_F(ChangingRights, AComparisonIsRunAgainThoughItsClientNeverHeardOfTheLoss) {
  grant(Right::read, p);
  make_wide_change();
  const auto lose_unheard = [&] {
    sub.isolate();
    ungrant(Right::read, p);
    restart_server();
    sub.reset(to_client);
    sub.rejoin();
  };
  EXPECT_EQ(compare_revisions(lose_unheard), 0);
}

TEST_F(ChangingRights, AViewOfARevisionEndsThoughItsClientNeverHeardOfTheLoss) {
  grant(Right::read, p);
  grant(Right::read, q);
  std::ignore = a.db.create_revision("first");
  View view = sub.db.begin_view(Revision{"first"});
  sub.isolate();
  ungrant(Right::read, p);
  sub.reset(to_client);
  sub.rejoin();
  EXPECT_THROW(get(view, q), SnapshotExpired);
}

TEST_F(ChangingRights, AComparisonReadsOnThroughARestartIfTheRightsAreTheSame) {
  grant(Right::read, p);
  const std::size_t count = make_wide_change();
  View view = sub.db.begin_view(Revision{"after"});
  std::size_t listed = 0;
  for ([[maybe_unused]] const Difference& change : view.changes({"before"})) {
    if (++listed == 1) restart_server(Crash::kill);
  }
  EXPECT_EQ(listed, count);
}

// A library of 0.5.0 does not say which rights it had.
TEST_F(ChangingRights, AComparisonOfUnknownRightsDoesNotGoOnInAnotherSession) {
  const Revision revision = a.db.create_revision("first");
  RawClient raw(world, "raw", account);
  const auto ask = [&](auto request) {
    return cause_of(raw.ask(protocol::RevisionRequest(request)));
  };
  ask(protocol::JoinRevision{1, revision});
  ask(protocol::JoinRevision{2, revision});
  const protocol::Compare rest{.from = 1, .to = 2, .first = page_of(q)};
  EXPECT_EQ(ask(rest), Cause::snapshot_expired);
  EXPECT_EQ(ask(protocol::Compare{.from = 1, .to = 2}), std::nullopt);
  EXPECT_EQ(ask(rest), std::nullopt);
}

TEST_F(ChangingRights, AGrantCostsWhatItChanges) {
  constexpr std::uint64_t files = 200;
  std::vector<std::string> names(20);
  std::ranges::generate(names, [n = 0]() mutable { return fmt::format("limited-{}", n++); });
  change(GroupJoined{"welders", names});
  for (std::uint64_t id = 1000; id < 1000 + files; ++id)
    change(GrantGiven{{"welders", {Resource::Kind::file, id}, Right::read}});
  std::deque<Actor> members;
  for (const std::string& name : names) members.emplace_back(world, name, limited(name));
  const auto steps_of_grant_to = [&](const std::string& who) {
    const std::uint64_t before = steps_taken;
    change(GrantGiven{on_file_of(p, Right::read, who)});
    return steps_taken - before;
  };
  EXPECT_LT(steps_of_grant_to(account), files);
  EXPECT_LT(steps_of_grant_to(names[0]), files);
  EXPECT_LT(steps_of_grant_to("welders"), 2 * files);
  EXPECT_EQ(members.back().read(p), "0");
}

TEST_F(ChangingRights, AGroupsMemberKeepsItsSessionIfItHasTheRightOfItsOwn) {
  Actor other(world, "other", limited("limited other"));
  change(GroupJoined{"welders", {account, "limited other"}});
  change(GrantGiven{on_file_of(p, Right::write, "welders")});
  grant(Right::write, p);
  Transaction kept = sub.db.begin();
  set(kept, p, "1");
  Transaction lost = other.db.begin();
  set(lost, p2, "1");
  change(GroupDropped{"welders"});
  kept.commit();
  EXPECT_THROW(lost.commit(), Unavailable);
  EXPECT_THROW(other.read(p), Denied);
}

}  // namespace
}  // namespace strake::sim
