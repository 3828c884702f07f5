// The server takes no client's word, and what a client costs falls on it and on its account.
// Clients named "guest" have one read-only account, and those named "editor" one that can write.
#include <deque>
#include <numeric>

#include "coherence/copy_table.hpp"
#include "model/branch.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using protocol::Cause;

protocol::Disclosure views_from(protocol::Key first, std::size_t count) {
  protocol::Disclosure views{.anchored = std::vector<protocol::Key>(count)};
  std::iota(views.anchored.begin(), views.anchored.end(), first);
  return views;
}

protocol::PageObjects just(ObjectId id) { return {page_of(id), ObjectSet(serial_of(id))}; }

class Guests : public Stage {
 protected:
  Guests() : Stage({.core = {.fences = 100}}) {}

  RawClient guest{world, "guest"};
};

TEST_F(Guests, E20CannotAdoptIds) {
  Transaction creator = a.db.begin();
  const ObjectId id = creator.create(file, {});
  guest.ask(protocol::Ping{}, {.begun = {{1}}, .progress = {{.key = 1, .adopted = {just(id)}}}});
  EXPECT_NO_THROW(creator.commit());
}

TEST_F(Guests, E20CannotPassAWriterWithReadsOfPagesThatTheyNeverHad) {
  protocol::Key key = 0;
  const auto claim_to_have_read = [&] {
    guest.ask(protocol::Ping{});
    ++key;
    guest.ask(protocol::Ping{}, {.begun = {{.key = key, .retries = 5}},
                                 .progress = {{.key = key, .read = {just(p)}}}});
  };
  claim_to_have_read();
  auto write = a.start_write(p, "1");
  for (int i = 0; i < 5; ++i) {
    pass(settings.longest_patience / 4);
    claim_to_have_read();
  }
  EXPECT_TRUE(write.done());
}

TEST_F(Guests, CannotPassAWriterByTrades) {
  const IndexId index = a.db.update([](Transaction& txn) { return txn.create_index("keys"); });
  const PageId leaf = page_of(q);
  protocol::Key key = 0;
  const auto trade = [&] {
    guest.ask(protocol::Ping{});
    ++key;
    guest.ask(protocol::Ping{},
              {.begun = {{.key = key, .retries = 5}},
               .progress = {{.key = key,
                             .read = {{leaf, ObjectSet(tree::header_serial)}},
                             .trades = {{leaf, static_cast<PageId>(index), {1}}}}}});
  };
  trade();
  auto drop = a.start([&] { a.db.update([](Transaction& txn) { txn.drop_index("keys"); }); });
  for (int i = 0; i < 8; ++i) {
    pass(settings.longest_patience / 4);
    trade();
  }
  EXPECT_TRUE(drop.done());
}

TEST_F(Guests, E20CannotWinDeadlocksByTheAgeThatTheyState) {
  const auto read = [](ObjectId id) {
    return protocol::Fetch{.key = 1, .pages = {{.page = page_of(id), .objects = just(id).objects}}};
  };
  Transaction writer = a.db.begin();
  set(writer, p, "1");
  set(writer, q, "1");
  protocol::Fetch first = read(p);
  first.bulk = true;
  guest.ask(first, {.begun = {{.key = 1, .age = 1h, .retries = 5}}});
  auto commit = a.start_commit(writer);
  guest.send(read(q));
  EXPECT_FALSE(commit.conflicts());
}

TEST_F(Guests, E20PayForTheIdsThatTheyAskAbout) {
  std::optional<Actor> owner(std::in_place, world, "owner");
  TransactionId id = owner->db.new_transaction_id();
  const auto ask = [&](TransactionId about) {
    return cause_of(guest.ask(protocol::AskOutcome{about}));
  };
  const TransactionId first = owner->db.new_transaction_id();
  ASSERT_EQ(ask(first), std::nullopt);
  for (std::uint64_t i = 1; i < settings.fences; ++i) {
    ASSERT_EQ(ask(owner->db.new_transaction_id()), std::nullopt);
  }
  const TransactionId other = a.db.new_transaction_id();
  EXPECT_EQ(ask(other), Cause::unavailable);
  EXPECT_EQ(ask(first), std::nullopt);
  EXPECT_EQ(owner->db.outcome(id).outcome, Outcome::aborted);
  EXPECT_EQ(b.db.outcome(owner->db.new_transaction_id()).outcome, Outcome::aborted);
  owner.reset();
  pass(moment);
  EXPECT_EQ(ask(other), std::nullopt);
}

TEST_F(Guests, E21AreSentTheirNoticesThoughTheyAskForNothing) {
  protocol::Disclosure views = views_from(1, 1000);
  views.ended = views.anchored;
  for (int i = 0; i < 10; ++i) guest.send({}, views);
  pass(100ms);
  EXPECT_GE(guest.anchors(), 9000U);
}

TEST_F(Guests, E21ShareALongReportThatIsAskedForOften) {
  guest.ask(protocol::Ping{}, views_from(1, 4000));
  for (int i = 0; i < 20; ++i) guest.send(protocol::AskStatus{});
  const auto last = std::get<protocol::Status>(guest.ask(protocol::AskStatus{}));
  const nlohmann::json shared = nlohmann::json::parse(last.json).at("counters");
  EXPECT_GE(counter("messages_sent") - shared.at("messages_sent").get<std::uint64_t>(), 20U);
}

TEST_F(Guests, U7ThatAreFarAwayDoNotRetainWhatOthersWrite) {
  Actor far(world, "guest far away");
  far.station.route.least_delay = far.station.route.most_delay = 150ms;
  int slow_saves = 0;
  for (int i = 0; i < 10; ++i) {
    for (const Duration start = now(); now() - start < 2s; pass(50ms)) far.read(p);
    slow_saves += timed([&] { a.increment(p); }) > 100ms ? 1 : 0;
  }
  EXPECT_EQ(slow_saves, 1);
}

TEST_F(Guests, U3CannotHaveAnotherAccountsViewExpire) {
  View check = a.db.begin_view();
  get(check, q);
  a.exchange();
  Actor greedy(world, "guest with many views");
  std::deque<View> views;
  for (int round = 0; round < 30; ++round) {
    b.db.update([&](Transaction& txn) {
      for (std::size_t i = 0; i < 3; ++i) set(txn, objects.many[i], std::to_string(round + 1));
    });
    get(views.emplace_back(greedy.db.begin_view()), q);
    greedy.exchange();
    pass(2s);
  }
  EXPECT_NO_THROW(EXPECT_EQ(get(check, objects.many[0]), "0"));
  EXPECT_THROW(get(views.front(), objects.many[0]), SnapshotExpired);
}

TEST_F(Guests, AA5NorByViewingWhatOtherAccountsView) {
  Actor greedy(world, "guest with many views");
  Actor second(world, "editor with the same views");
  std::deque<View> views;
  const auto view = [&](Actor& actor) {
    get(views.emplace_back(actor.db.begin_view()), q);
    actor.exchange();
  };
  view(a);
  view(greedy);
  for (int round = 0; round < 30; ++round) {
    b.db.update([&](Transaction& txn) {
      for (std::size_t i = 0; i < 3; ++i) set(txn, objects.many[i], std::to_string(round + 1));
    });
    view(greedy);
    view(second);
    pass(2s);
  }
  EXPECT_NO_THROW(EXPECT_EQ(get(views[0], objects.many[0]), "0"));
  EXPECT_THROW(get(views[2], objects.many[0]), SnapshotExpired);
}

using CopyTable = Stage;

TEST_F(CopyTable, E21CountsWhatARunOfItsOwnTakes) {
  coherence::CopyTable copies(server.store(), 800, {});
  const coherence::VisibleState visible;
  std::deque<coherence::Holder> holders;
  while (holders.size() < 8) {
    holders.emplace_back(1 + holders.size(), Role::read_write, visible,
                         coherence::MailboxLimits{.unseen_changes = 1}, Time());
  }
  protocol::PageReply reply;
  for (PageId run = 0; run < 800; ++run) {
    const coherence::CopyTable::Wish wish{64 * run, protocol::Keep::tracked, &reply};
    copies.track(holders[run % 8], {&wish, 1}, server.store().newest().commit(), Time());
  }
  EXPECT_GT(copies.size(), 0U);
  EXPECT_LE(copies.size(), 200U);
}

class Shares : public Stage {
 protected:
  static constexpr std::size_t seats = 24;

  Shares()
      : Stage({.core = {.watched = 100,
                        .sessions = seats,
                        .session_share = 16 * limits::kib,
                        .session_pool = 100 * limits::kib}}) {}

  static std::ptrdiff_t open(const std::deque<RawClient>& clients) {
    return std::ranges::count(clients, false, &RawClient::closed);
  }
};

TEST_F(Shares, U3OfMemoryAreTakenFromTheGreedyAccount) {
  std::deque<RawClient> guests;
  for (int i = 0; i < 8; ++i)
    guests.emplace_back(world, "guest").ask(protocol::Ping{}, views_from(1, 14));
  RawClient editor(world, "editor");
  editor.ask(protocol::Ping{}, views_from(1, 20));
  pass(moment);
  EXPECT_FALSE(editor.closed());
  EXPECT_LT(open(guests), 8);
}

TEST_F(Shares, E21OfManySessionsDoNotAddUpWithoutBound) {
  std::deque<RawClient> guests;
  for (int i = 0; i < 20; ++i)
    guests.emplace_back(world, "guest").ask(protocol::Ping{}, views_from(1, 8));
  pass(moment);
  EXPECT_EQ(open(guests), 2 * settings.session_pool / settings.session_share);
}

TEST_F(Shares, Q5CountTheLocksThatAFetchIsYetToTake) {
  ObjectSet scattered;
  for (Serial serial = 0; serial < 20'000; serial += 2) scattered.add(serial);
  RawClient guest(world, "guest");
  stall_disk();
  auto write = a.start_write(p, "1");
  guest.send(protocol::Fetch{.key = 1,
                             .pages = {{.page = page_of(p), .objects = just(p).objects},
                                       {.page = page_of(q), .objects = scattered}}},
             {.begun = {{1}}});
  guest.send(protocol::Ping{});
  pass(moment);
  EXPECT_TRUE(guest.closed());
  resume_disk();
}

TEST_F(Shares, E21ChargeAdoptionsToTheAdopter) {
  a.db.update([&](Transaction& txn) { txn.create_near(p, {}); });
  a.hold(to_client);
  RawClient adopter(world, "editor");
  adopter.send({}, {.begun = {{1}}});
  for (int i = 0; i < 3000; ++i)
    adopter.send({}, {.progress = {{.key = 1, .adopted = {just(p2)}}}});
  EXPECT_EQ(cause_of(adopter.ask(protocol::Commit{.key = 1, .sequence = 1})), Cause::conflict);
  pass(2s);
  a.rejoin();
  a.write({p}, "1");
  EXPECT_EQ(a.db.counters().sessions, 1U);
}

TEST_F(Shares, U3OfWatchesAreTakenFromTheGreedyAccount) {
  protocol::TakeWatch wide;
  for (PageId page = 0; page < 10; ++page) wide.objects.push_back({page, ObjectSet(1)});
  RawClient guest(world, "guest");
  for (wide.key = 1; wide.key <= 10; ++wide.key) ASSERT_EQ(cause_of(guest.ask(wide)), std::nullopt);
  EXPECT_EQ(cause_of(guest.ask(wide)), Cause::limit_exceeded);
  EXPECT_EQ(cause_of(RawClient(world, "editor").ask(wide)), std::nullopt);
  EXPECT_EQ(counter("watch_lapses"), 1U);
}

TEST_F(Shares, U3OfConnectionsAreTakenFromTheGreedyAccount) {
  std::deque<RawClient> guests;
  std::deque<RawClient> editors;
  for (std::size_t i = 0; i < seats; ++i) guests.emplace_back(world, "guest");
  EXPECT_EQ(open(guests), seats - 3);
  for (int i = 0; i < 10; ++i) editors.emplace_back(world, "editor");
  for (int i = 0; i < 10; ++i) guests.emplace_back(world, "guest");
  const RawClient administrator(world, "operator");
  pass(moment);
  EXPECT_EQ(open(editors), 10);
  EXPECT_FALSE(administrator.closed());
  EXPECT_EQ(open(guests), seats - 14);
}

}  // namespace
}  // namespace strake::sim
