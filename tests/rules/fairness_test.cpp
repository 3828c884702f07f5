// Whoever takes more than a share of the server is the one who goes without.
#include <deque>
#include <numeric>

#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class Fairness : public Stage {
 protected:
  static constexpr std::size_t most_watched = 1000;

  static ServerOptions scarce() {
    ServerOptions options;
    options.core.watched = most_watched;
    options.core.watch_notes = 40;
    options.core.session_pool = 16 * limits::mib;
    options.core.small_redo_bytes = 2 * limits::mib;
    options.core.large_redo_bytes = 8 * limits::mib;
    return options;
  }
  Fairness() : Stage(scarce()) {}

  static bool is_done(const protocol::Reply& reply) {
    return std::holds_alternative<protocol::Done>(reply);
  }

  Redo redo_of(std::size_t bytes) {
    RedoBuilder redo;
    redo.put(r, Kind::plain, bytes_of(std::string(bytes, 'x')));
    return redo.finish();
  }

  // Uploads a part, and never commits.
  bool park(RawClient& client, protocol::Key key, std::size_t bytes) {
    return is_done(client.ask(protocol::Upload{key, redo_of(bytes)}, {.begun = {{.key = key}}}));
  }
};

TEST_F(Fairness, U1ParkedUploadsRefuseNobodysCommit) {
  RawClient greedy(world, "greedy", "importer");
  protocol::Key key = 0;
  while (park(greedy, ++key, 1000)) ASSERT_LT(key, 3000);
  Transaction txn = a.db.begin();
  set(txn, p, std::string(1500, 'a'));
  txn.commit();
}

TEST_F(Fairness, U1RoomThatIsTakenAndNotUsedGoesToAnother) {
  RawClient greedy(world, "greedy", "importer");
  for (protocol::Key key = 1; key <= 100; ++key) {
    greedy.send(protocol::TakeRoom{key, settings.large_redo_bytes}, {.begun = {{.key = key}}});
  }
  Transaction small = b.db.begin();
  set(small, p, "1");
  small.commit();
  Transaction large = a.db.begin();
  set(large, q, std::string(3 * limits::mib, 'x'));
  auto commit = a.start_commit(large);
  EXPECT_TRUE(commit.done_within(7s));
  commit.get();
  EXPECT_FALSE(greedy.closed());
}

TEST_F(Fairness, RedoMustKeepToItsRoom) {
  RawClient first(world, "first");
  ASSERT_TRUE(is_done(first.ask(protocol::TakeRoom{1, 100}, {.begun = {{.key = 1}}})));
  RawClient early(world, "early");
  early.send(protocol::TakeRoom{1, settings.large_redo_bytes}, {.begun = {{.key = 1}}});
  EXPECT_FALSE(is_done(early.ask(protocol::Upload{1, redo_of(10)})));
  EXPECT_FALSE(is_done(first.ask(protocol::Upload{1, redo_of(1000)})));
}

TEST_F(Fairness, U3AGreedyAccountsViewsCostNoEditorItsSession) {
  std::vector<ObjectId> scattered(10'000);  // More than any one of the guest's sessions holds.
  a.db.update([&](Transaction& txn) {
    for (ObjectId& id : scattered) {
      id = txn.create(file, {});
      txn.create(file, {});
    }
  });
  std::deque<RawClient> guests;
  do {
    ASSERT_LT(guests.size(), 100);
    std::vector<protocol::Key> views(200);
    std::iota(views.begin(), views.end(), 1);
    guests.emplace_back(world, "guest", "guest").ask(protocol::Ping{}, {.anchored = views});
    pass(moment);
  } while (!guests.back().closed());

  const Claim claim = a.db.claim(scattered);
  a.write({p}, "1");
  EXPECT_TRUE(claim.held());
  EXPECT_EQ(a.db.counters().sessions, 1);
}

class U2 : public Stage {
 protected:
  U2() {
    server.before_disk = [this](const SimDisk::Operation& operation) {
      if (operation.name.starts_with("log")) pass(2ms);
      return false;
    };
  }

  // Says whether a mebibyte more reaches the log.
  bool log_grows() {
    const auto logged = [&] { return server.store().status().log_bytes_written; };
    const std::uint64_t before = logged();
    return scheduler.wait_until([&] { return logged() > before + limits::mib; }, 10s);
  }

  const std::string large = std::string(8 * limits::mib, 'x');
};

TEST_F(U2, ASmallCommitPassesLargeOnes) {
  Transaction small = c.db.begin();
  Transaction one = a.db.begin();
  Transaction other = b.db.begin();
  set(one, q, large);
  set(other, r, large);
  auto first = a.start_commit(one);
  auto second = b.start_commit(other);
  ASSERT_TRUE(log_grows());
  set(small, p, "small");
  small.commit();
  EXPECT_FALSE(first.done() || second.done());
  first.get();
  second.get();
}

TEST_F(U2, SoDoNewIdsAndClaimsAndOutcomesThatItDoesNotConcern) {
  Transaction one = a.db.begin();
  set(one, q, large);
  auto commit = a.start_commit(one);
  ASSERT_TRUE(log_grows());
  const CommitNumber before = server.store().newest().commit();
  Transaction small = c.db.begin();
  small.create_near(p, {});
  small.create(file, {});
  EXPECT_TRUE(c.db.claim(p).held());
  EXPECT_EQ(c.db.outcome(c.db.new_transaction_id()).outcome, Outcome::aborted);
  EXPECT_EQ(server.store().newest().commit(), before);
  commit.get();
}

TEST_F(U2, ButNotThoseThatItDoes) {
  Transaction one = a.db.begin();
  const TransactionId id = one.id();
  set(one, q, large);
  auto commit = a.start_commit(one);
  ASSERT_TRUE(log_grows());
  auto asked = b.start([&] { EXPECT_EQ(b.db.outcome(id).outcome, Outcome::committed); });
  const Claim claim = c.db.claim(q);
  EXPECT_EQ(c.db.view([&](View& view) { return view.size(q); }), large.size());
  asked.get();
  commit.get();
}

class Fences : public Stage {
 protected:
  static constexpr std::size_t most_fences = 3000;
  Fences() : Stage({.core = {.fences = most_fences, .session_pool = 100 * limits::kib}}) {}

  // Says whether it was answered.
  static bool ask(RawClient& client, TransactionId id, std::uint64_t ahead) {
    id.sequence += ahead;
    return std::holds_alternative<Verdict>(client.ask(protocol::AskOutcome{id}));
  }
};

TEST_F(Fences, U3AreChargedToTheAccountThatAsks) {
  const TransactionId id = a.db.new_transaction_id();
  RawClient guest(world, "guest", "guest");
  for (std::size_t i = 0; i < most_fences; ++i) ASSERT_TRUE(ask(guest, id, 1000 + i));
  a.write({p}, "1");
  EXPECT_EQ(a.db.counters().sessions, 1);

  EXPECT_FALSE(ask(guest, id, 999));
  EXPECT_TRUE(ask(guest, id, 1000)) << "an answer never changes";
  EXPECT_EQ(b.db.outcome(id).outcome, Outcome::aborted);
  const TransactionId next = b.db.new_transaction_id();
  EXPECT_FALSE(ask(guest, next, 0));
  std::ignore = Database(std::move(a.db));
  pass(moment);
  EXPECT_TRUE(ask(guest, next, 0));
}

TEST_F(Fairness, U3AGreedyAccountsWatchesMakeRoomForAnothers) {
  RawClient greedy(world, "greedy", "guest");
  for (protocol::Key key = 1; key <= most_watched; ++key) {
    ASSERT_TRUE(is_done(greedy.ask(protocol::TakeWatch{.key = key, .files = {FileId{99}}})));
  }
  Watch watch = a.db.watch(p);
  b.write({p}, "1");
  EXPECT_EQ(watch.next(1s).changes.size(), 1);
  EXPECT_FALSE(is_done(greedy.ask(protocol::TakeWatch{.key = 5000, .files = {file}})));
}

TEST_F(Fairness, U3AGreedyAccountsWatchesDoNotDiluteAnothersNews) {
  RawClient greedy(world, "greedy", "guest");
  for (protocol::Key key = 1; key <= 500; ++key) {
    ASSERT_TRUE(is_done(greedy.ask(protocol::TakeWatch{.key = key, .files = {file}})));
  }
  Actor late{world, "late"};  // Its turn for news comes after the greedy one's.
  Watch watch = late.db.watch(p);
  b.write({p}, "1");
  EXPECT_FALSE(watch.next(1s).reread);
  EXPECT_GT(counter("watch_lapses"), 0);
}

}  // namespace
}  // namespace strake::sim
