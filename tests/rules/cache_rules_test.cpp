#include "rules/cache_stage.hpp"
#include "rules/raw_client.hpp"

namespace strake::sim {
namespace {

using protocol::Standing;

using C4 = Stage;

TEST_F(C4, AnotherThreadsFetchDoesNotShowAViewANewerPage) {
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, p), "0");
  b.write({p, q}, "1");
  pass(15s);
  a.retain({q});
  EXPECT_EQ(get(view, q), "0");
}

TEST_F(C4, AnotherThreadsCommitAnchorsAView) {
  a.retain({p, q});
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, p), "0");
  a.write({p, q}, "1");
  EXPECT_EQ(next_read(view, q), "0");
}

TEST_F(C4, AViewDoesNotBorrowAnExchangeThatWasSentBeforeItBegan) {
  a.retain({p});
  pass(2 * lease);
  a.hold(to_client);
  auto earlier = a.start_read(p);
  b.write({p}, "1");
  a.station.route.pass(to_client, 1);
  pass(moment);
  auto later = a.start_read(p);
  a.rejoin();
  EXPECT_EQ(later.get(), "1");
}

using C6 = PatientStage;

TEST_F(C6, ACallbackAnswerNamesWhatAnUpdateHasRead) {
  a.retain({p});
  Transaction reader = a.db.begin();
  ASSERT_EQ(get(reader, p), "0");
  auto write = b.start_write(p, "1");
  EXPECT_FALSE(write.done_within(100ms));
  reader.abort();
  EXPECT_TRUE(write.done_within(100ms));
}

TEST_F(C6, ACommitNamesWhatTheClientsOtherThreadsHaveRead) {
  a.retain({p});
  Transaction first = a.db.begin();
  Transaction second = a.db.begin();
  for (Transaction* txn : {&first, &second}) set(*txn, p, get(*txn, p) + "+");
  auto one = a.start_commit(first);
  auto other = a.start_commit(second);
  EXPECT_NE(one.conflicts(), other.conflicts());
}

TEST_F(C6, AnEvictionNamesWhatAnUpdateHasRead) {
  Actor small(world, "small", 16 * limits::kib);
  small.retain({p});
  Transaction reader = small.db.begin();
  ASSERT_EQ(get(reader, p), "0");
  for (const ObjectId id : objects.many) small.read(id);
  auto write = b.start_write(p, "1");
  EXPECT_FALSE(write.done_within(100ms));
}

TEST_F(C6, NamesOfFinishedTransactionsLockNothing) {
  RawClient late(world, "late");
  late.ask(protocol::Ping{}, {.begun = {{.key = 1}}});
  late.ask(protocol::Ping{}, {.ended = {1}});
  late.ask(protocol::Ping{}, {.progress = {{1, {{page_of(p), ObjectSet::all()}}}}});
  EXPECT_EQ(counter("locked_granules"), 0U);
}

using C9 = Stage;

TEST_F(C9, AClientDoesNotTrustThePagesOfItsUnansweredCommit) {
  a.retain({p});
  a.hold(to_client);
  auto write = a.start_write(p, "1");
  ASSERT_EQ(b.read(p), "1");
  auto read = a.start_read(p);
  a.rejoin();
  EXPECT_EQ(read.get(), "1");
}

TEST_F(C9, NorDoesAnUpdateThatHasMadeAnExchange) {
  b.write({p}, "1");
  ASSERT_EQ(a.read(p), "1");
  Transaction writer = a.db.begin();
  set(writer, p, "2");
  Transaction reader = a.db.begin();
  stall_disk();
  auto commit = a.start_commit(writer);
  ASSERT_EQ(get(reader, q), "0");
  auto read = a.start([&] { return next_read(reader, p); });
  resume_disk();
  EXPECT_EQ(read.get(), "2");
}

using C10 = Stage;

TEST_F(C10, ChangesApplyBeforeTheLeaseThatComesWithThem) {
  a.retain({p, q});
  pass(2 * lease);
  b.write({p, q}, "1");
  a.read(r);
  EXPECT_EQ(a.read(p), "1");
  EXPECT_EQ(a.read(q), "1");
}

TEST_F(C10, ChangesApplyBeforeTheSnapshotThatComesWithThem) {
  b.write({p, q}, "1");
  ASSERT_EQ(a.read(p), "1");
  b.write({p, q}, "2");
  View view = a.db.begin_view();
  EXPECT_EQ(get(view, q), "2");
  EXPECT_EQ(get(view, p), "2");
}

using C11 = Stage;

TEST_F(C11, AnOverruledReaderReadsOnInItsOwnState) {
  Transaction thinker = a.db.begin();
  ASSERT_EQ(get(thinker, p), "0");
  b.write({p, q}, "1");
  EXPECT_EQ(next_read(thinker, q), "0");
  EXPECT_THROW((set(thinker, r, "1"), thinker.commit()), Conflict);
}

TEST_F(C11, ATransactionInTheLogIsNeverOverruled) {
  Transaction txn = a.db.begin();
  set(txn, p, "1");
  stall_disk();
  auto commit = a.start_commit(txn);
  auto increment = b.start([&] { b.increment(p); });
  pass(3 * settings.longest_patience);
  resume_disk();
  EXPECT_FALSE(commit.conflicts());
  increment.get();
  EXPECT_EQ(truth(p), "2");
}

using C12 = Stage;

TEST_F(C12, ClosingAConnectionFreesNoRetainedLock) {
  a.retain({p});
  a.hold(to_client);
  a.station.route.connection()->sever(to_server, true);
  pass(moment);
  b.write({p}, "1");
  auto read = a.start_read(p);
  a.rejoin();
  EXPECT_EQ(read.get(), "1");
}

TEST_F(C12, AGoodbyeFreesThemAtOnce) {
  Actor(world, "leaver").retain({p});
  EXPECT_LT(timed([&] { b.write({p}, "1"); }), lease / 10);
}

TEST_F(C12, AReconnectEndsAnUnanchoredView) {
  a.retain({p});
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, p), "0");
  a.hold(to_server);
  for (const Direction way : {to_server, to_client}) a.station.route.connection()->sever(way, true);
  b.write({p, q}, "1");
  a.rejoin();
  pass(15s);
  a.retain({q});
  EXPECT_EQ(next_read(view, q), "failed");
}

using C13 = Stage;

TEST_F(C13, AClientThatRenewsButNeverAnswersDelaysAWriterOneLease) {
  RawClient deaf(world, "deaf");
  ASSERT_EQ(deaf.fetch(page_of(p)), Standing::retained);
  auto write = b.start_write(p, "1");
  for (int renewal = 0; renewal < 11; ++renewal) {
    EXPECT_TRUE(renewal == 10 || !write.done());
    deaf.ask(protocol::Ping{});
    pass(lease / 10);
  }
  EXPECT_TRUE(write.done());
}

// A certifier lets a reader pass whom it awaits itself, so these cycles have two certifiers.
class C14 : public PatientStage {
 protected:
  C14() : PatientStage({.core = {.longest_bar = 1h}}) {}

  // The writer of q awaits the writer of p, who awaits p's readers.
  std::array<Pending<CommitNumber>, 2> start_writers() {
    c.write({q, r}, "1");  // So that nobody retains them.
    auto of_p = b.start([&] {
      Transaction txn = b.db.begin();
      set(txn, p, get(txn, r));
      return txn.commit();
    });
    auto of_q = c.start([&] {
      Transaction txn = c.db.begin();
      set(txn, q, "2");
      set(txn, r, "2");
      return txn.commit();
    });
    return {std::move(of_p), std::move(of_q)};
  }
};

TEST_F(C14, AHeldBackReaderIsAnEdgeOfTheWaitsForGraph) {
  Transaction reader = a.db.begin();
  ASSERT_EQ(get(reader, p), "0");
  a.exchange();
  const auto commits = start_writers();
  ASSERT_FALSE(commits[1].done());

  // Only the queue keeps this read from the lock that it wants.
  EXPECT_LT(timed([&] { next_read(reader, q); }), 100ms);
  EXPECT_EQ(counter("deadlocks"), 1U);
}

TEST_F(C14, DetectionRunsWhenAnAnswerCreatesLocks) {
  RawClient late(world, "late");
  late.fetch(page_of(p));
  const auto commits = start_writers();
  // It queues behind the certifier for q, and only then tells of its read of p.
  late.send(protocol::Fetch{.key = 1, .pages = {{.page = page_of(q), .objects = ObjectSet::all()}}},
            {.begun = {{.key = 1}}});
  pass(moment);
  ASSERT_EQ(counter("deadlocks"), 0U);
  late.send({}, {.progress = {{1, {{page_of(p), ObjectSet::all()}}}}});
  pass(moment);
  EXPECT_EQ(counter("deadlocks"), 1U);
}

}  // namespace
}  // namespace strake::sim
