// The rules for caches that the server keeps.
#include "base/probe.hpp"
#include "coherence/mailbox.hpp"
#include "rules/cache_stage.hpp"
#include "rules/raw_client.hpp"

namespace strake::sim {
namespace {

using protocol::Keep;
using protocol::Standing;

// Has a view send `fetch`.
protocol::Pages view_pages(RawClient& client, protocol::Fetch fetch) {
  fetch.key = 99;
  protocol::Reply reply = client.ask(std::move(fetch), {.anchored = {99}});
  client.send({}, {.ended = {99}});
  return std::get<protocol::Pages>(std::move(reply));
}

Standing track(RawClient& client, ObjectId id) {
  const protocol::PageRequest page{.page = page_of(id), .keep = Keep::tracked};
  return view_pages(client, {.pages = {page}}).pages.at(0).standing;
}

using N1 = RaceStage;

TEST_F(N1, NoViewSeesACommitBeforeItsNoticesArePosted) {
  at_every_latch([&](const std::string& text) {
    Actor reader(world, "reader");
    favour(reader, {q});
    auto write = interrupt([&] { return b.start([&] { b.write({p, q}, text); }); });
    reader.db.view([&](View& view) {
      const std::string first = get(view, p);
      EXPECT_EQ(get(view, q), first);
    });
    write.get();
  });
}

using N2 = RaceStage;

TEST_F(N2, AnAcknowledgementBringsTheWritersCopyUpToDate) {
  a.retain({p});
  a.write({p}, "1");
  const std::uint64_t sent = a.db.counters().messages_sent;
  EXPECT_EQ(a.read(p), "1");
  EXPECT_EQ(a.db.counters().messages_sent, sent);
}

TEST_F(N2, NoOtherReplyCarriesAnAcknowledgementBeforeItsCommitIsVisible) {
  at_every_latch([&](const std::string& text) {
    Actor writer(world, "writer");
    View other = writer.db.begin_view();
    ASSERT_EQ(get(other, r), "0");
    auto write = interrupt([&] { return writer.start_write(p, text); });
    auto fetch = writer.start([&] { get(other, q); });
    if (write.done()) {
      EXPECT_EQ(a.read(p), text);
    }
    write.get();
    fetch.get();
  });
}

class SmallMailbox : public RaceStage {
 protected:
  SmallMailbox() : RaceStage({.core = {.signing_key = "simulated", .unseen_changes = 2}}) {}

  // The prefetch lets the view use whatever is tracked.
  std::string read_tracked(ObjectId id) {
    return a.db.view([&](View& view) {
      view.prefetch(objects.many);
      return get(view, id);
    });
  }
};

using N3 = SmallMailbox;

TEST_F(N3, ANoticeLeavesTheRestOfItsPageTracked) {
  favour(a, {p, p2});
  b.write({p}, "1");
  a.exchange();
  b.write({p2}, "1");
  EXPECT_EQ(read_tracked(p2), "1");
}

TEST_F(N3, ANoticeOfAWholePageSparesReadsThatTheServerHasLocked) {
  favour(a, {p, p2});
  Transaction txn = a.db.begin();
  ASSERT_EQ(get(txn, p), "0");
  a.exchange();
  const auto& dropped = probes().at("copy dropped for a client that is behind");
  const std::uint64_t before = dropped;
  for (const char* text : {"1", "2", "3", "4"}) b.write({p2}, text);
  ASSERT_GT(dropped, before);
  EXPECT_EQ(get(txn, p2), "4");
  set(txn, p, "mine");
  txn.commit();
  EXPECT_EQ(truth(p), "mine");
}

TEST_F(N3, AClientThatIsFarBehindIsToldThatWholePagesAreDropped) {
  favour(a, {p, p2});
  pass(2 * lease);
  a.isolate();
  for (const char* text : {"1", "2", "3"}) b.write({p}, text);
  b.write({p2}, "1");
  a.rejoin();
  EXPECT_EQ(read_tracked(p2), "1");
}

TEST_F(N3, OneWideCommitDoesNotPutAClientBehind) {
  coherence::VisibleState visible;
  coherence::Mailbox mailbox(visible, {.unseen_changes = 4}, {});
  const auto stays_tracked = [&](PageId page, CommitNumber commit) {
    const PageRedo redo{.page = page, .objects = ObjectSet(1)};
    const coherence::Mailbox::Notice notice{.redo = &redo, .holders = 1};
    return mailbox.post_notices({&notice, 1}, 1, commit) == 1;
  };
  for (PageId page = 0; page < 100; ++page) ASSERT_TRUE(stays_tracked(page, 1));
  for (const CommitNumber commit : {2, 3, 4}) EXPECT_TRUE(stays_tracked(99, commit));
  using Reads = std::vector<protocol::PageObjects>;
  EXPECT_EQ(mailbox.overwritten(Reads{{99, ObjectSet(2)}}), std::nullopt);
  for (PageId page = 0; page < 100; ++page) ASSERT_FALSE(stays_tracked(page, 5));
}

TEST_F(N3, AReplyNeverDemotesARetainedCopy) {
  RawClient holder(world, "holder");
  ASSERT_EQ(holder.fetch(page_of(p)), Standing::retained);
  EXPECT_EQ(track(holder, p), Standing::retained);
}

using N4 = RaceStage;

TEST_F(N4, APageIsNotRetainedWhileACommitToItIsUnforced) {
  stall_disk();
  auto write = b.start_write(p, "1");
  EXPECT_EQ(a.read(p), "0");
  EXPECT_EQ(a.read(p), "0");
  resume_disk();
  write.get();
  EXPECT_EQ(a.read(p), "1");
}

TEST_F(N4, APageIsNotRetainedByAClientThatOwesAnAnswerForIt) {
  RawClient debtor(world, "debtor");
  ASSERT_EQ(debtor.fetch(page_of(p)), Standing::retained);
  Transaction txn = b.db.begin();
  const TransactionId id = txn.id();
  set(txn, p, "1");
  auto commit = b.start_commit(txn);
  ASSERT_EQ(c.db.outcome(id).outcome, Outcome::aborted);
  EXPECT_EQ(debtor.fetch(page_of(p)), Standing::unretained);
}

TEST_F(N4, ARenewalDuringTheForceRestoresNothing) {
  a.retain({p});
  pass(2 * lease);
  stall_disk();
  auto write = b.start_write(p, "1");
  a.read(q);
  a.hold(to_client);
  resume_disk();
  write.get();
  auto read = a.start_read(p);
  a.rejoin();
  EXPECT_EQ(read.get(), "1");
}

TEST_F(N4, ACertifierOutwaitsARecallThatAnotherSent) {
  a.retain({p, p2});
  a.isolate();
  auto first = b.start_write(p, "1");
  auto second = c.start_write(p2, "1");
  EXPECT_FALSE(second.done_within(lease / 2));
  EXPECT_TRUE(second.done_within(lease));
}

TEST_F(N4, NoGrantOrRenewalSlipsPastACertifier) {
  at_every_latch([&](const std::string& text) {
    Actor lapsed(world, "lapsed");
    Actor newcomer(world, "newcomer");
    lapsed.retain({p});
    pass(2 * lease);
    auto write = interrupt([&] { return b.start_write(p, text); });
    lapsed.start_read(q);
    newcomer.start_read(p);
    write.get();
    EXPECT_EQ(lapsed.read(p), text);
    EXPECT_EQ(newcomer.read(p), text);
  });
}

using N5 = RaceStage;

TEST_F(N5, AnUpdatesFetchIsGatheredOnceItsLocksAreGranted) {
  stall_disk();
  auto write = b.start_write(p, "1");
  Transaction txn = a.db.begin();
  auto read = a.start([&] { return next_read(txn, p); });
  resume_disk();
  EXPECT_EQ(read.get(), "1");
}

TEST_F(N5, NoRecallOrNoticeOvertakesItsPageOrRidesWithIt) {
  at_every_latch([&](const std::string& text) {
    Actor reader(world, "reader");
    auto read = interrupt([&] { return reader.start_read(p); });
    b.write({p}, text);
    read.get();
    EXPECT_EQ(reader.read(p), text);
  });
}

TEST_F(N5, AMessageCarriesTheNoticesUpToItsStateAndNoneLater) {
  coherence::VisibleState visible;
  coherence::Mailbox mailbox(visible, {.unseen_changes = 8}, {});
  const auto commit = [&](ObjectId id) {
    b.write({id}, "1");
    Snapshot state = server.store().newest();
    const PageRedo redo{.page = page_of(id)};
    const coherence::Mailbox::Notice notice{.redo = &redo, .holders = 1};
    EXPECT_EQ(mailbox.post_notices({&notice, 1}, 1, state.commit()), 1U);
    return state;
  };
  const Snapshot first = commit(p);
  const Snapshot second = commit(q);
  for (const Snapshot& state : {first, second}) {
    visible.advance(state, {});
    coherence::RedoWish none;
    const protocol::ServerMessage message = mailbox.compose(0, none).value();
    EXPECT_EQ(message.visible, state.commit());
    EXPECT_THAT(message.notices.changes,
                testing::ElementsAre(testing::Field(&protocol::Change::commit, state.commit())));
  }
}

using N6 = Stage;

TEST_F(N6, AnOldVersionStaysPrivateToItsView) {
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, p), "0");
  b.write({q}, "1");
  pass(15s);
  EXPECT_EQ(get(view, q), "0");
  EXPECT_EQ(a.read(q), "1");
}

TEST_F(N6, APageIsNotTrackedWhileAChangeToItIsBeingForced) {
  RawClient reader(world, "reader");
  stall_disk();
  auto write = b.start_write(p, "1");
  pass(moment);
  EXPECT_EQ(track(reader, p), Standing::untracked);
  EXPECT_EQ(track(reader, q), Standing::unretained);
  resume_disk();
  write.get();
  EXPECT_EQ(track(reader, p), Standing::unretained);
}

TEST_F(N6, AGuessIsTrackedButNeverRetained) {
  RawClient guesser(world, "guesser");
  const protocol::Pages reply =
      view_pages(guesser, {.follow_bytes = 4096, .pages = {{.page = page_of(p)}}, .siblings = {q}});
  ASSERT_EQ(reply.followed.size(), 1U);
  EXPECT_EQ(reply.followed[0].standing, Standing::unretained);
}

using N7 = RaceStage;

TEST_F(N7, AMessagesReadsAreLockedBeforeItsEvictionsTakeEffect) {
  at_every_latch([&](const std::string& text) {
    RawClient reader(world, "reader");
    ASSERT_EQ(track(reader, p), Standing::unretained);
    pass(moment);
    interrupt([&] {
      reader.send({}, {.begun = {{.key = 1}},
                       .progress = {{1, {{page_of(p), ObjectSet(serial_of(p))}}}},
                       .evicted = {page_of(p)}});
      pass(moment);
    });
    auto write = b.start_write(p, text);
    const bool written = write.done_within(2 * interruption);
    const protocol::Reply reply = reader.ask(protocol::Fetch{.key = 1});
    EXPECT_EQ(std::holds_alternative<protocol::Failure>(reply), written);
    reader.send({}, {.ended = {1}});
    write.get();
  });
}

TEST_F(N7, AViewIsAnchoredBeforeItsAnswerLetsAWriterGoOn) {
  at_every_latch([&](const std::string& text) {
    Actor reader(world, "reader");
    reader.retain({p});
    View view = reader.db.begin_view();
    const std::string before = get(view, p);
    reader.hold(to_server);
    auto write = b.start([&] { b.write({p, q}, text); });
    interrupt([&] {
      reader.rejoin();
      pass(moment);
    });
    write.get();
    EXPECT_EQ(next_read(view, q), before);
  });
}

class N13 : public Stage {
 protected:
  // a has read p from its cache, and its commit of q is stuck in the network.
  Pending<CommitNumber> commit_in_flight() {
    a.retain({p, q});
    a.isolate();
    Transaction txn = a.db.begin();
    set(txn, q, "copy of " + get(txn, p));
    return a.start_commit(txn);
  }
};

TEST_F(N13, ACommitAbortsIfWhatItReadWasOverwrittenInFlight) {
  auto commit = commit_in_flight();
  b.write({p}, "1");
  a.rejoin();
  EXPECT_TRUE(commit.conflicts());
}

TEST_F(N13, ItAbortsEvenIfTheOverwriteIsNotYetForced) {
  auto commit = commit_in_flight();
  pass(2 * lease);
  stall_disk();
  auto write = b.start_write(p, "1");
  a.rejoin();
  pass(moment);
  resume_disk();
  EXPECT_TRUE(commit.conflicts());
}

TEST_F(N13, ItSurvivesAWriteToAnotherObjectOfThePage) {
  auto commit = commit_in_flight();
  b.write({p2}, "1");
  a.rejoin();
  EXPECT_FALSE(commit.conflicts());
}

TEST_F(N13, AReadThatStandsBecomesALock) {
  a.retain({p});
  Transaction reader = a.db.begin();
  ASSERT_EQ(get(reader, p), "0");
  a.exchange();
  EXPECT_FALSE(b.start_write(p, "1").done_within(settings.first_patience / 2));
}

// The winner is of the loser's own session, so no notice of its commit warns the loser.
using N14 = Stage;

TEST_F(N14, AWriterHearsOfItsLossBeforeItCanSeeTheWinnersCommit) {
  a.retain({p, q, r});
  Transaction loser = a.db.begin();
  set(loser, r, get(loser, r) + get(loser, p));
  a.write({p, q}, "1");
  EXPECT_EQ(next_read(loser, q), "failed");
}

TEST_F(N14, AReaderHearsOfItsSnapshotBeforeItCanSeeTheWinnersCommit) {
  a.retain({p, q});
  Transaction loser = a.db.begin();
  ASSERT_EQ(get(loser, p), "0");
  a.write({p, q}, "1");
  EXPECT_EQ(next_read(loser, q), "0");
}

using N15 = RaceStage;

TEST_F(N15, AStateIsPinnedAsItIsChosen) {
  at_every_latch([&](const std::string& text) {
    Actor reader(world, "reader");
    View view = reader.db.begin_view();
    auto read = interrupt([&] { return reader.start([&] { return next_read(view, p); }); });
    b.write({p, q}, text);
    const std::string first = read.get();
    b.write({p, q}, text + "+");
    pass(1s);  // The store drops the versions that nobody has pinned.
    EXPECT_NE(first, "failed");
    EXPECT_EQ(next_read(view, q), first);
  });
}

TEST_F(N15, AJoinerPinsTheOwnersStateForItself) {
  std::optional<View> owner = a.db.begin_view();
  const std::string token = owner->share();
  b.write({p}, "1");
  View joiner = c.db.begin_view(token);
  owner.reset();
  b.write({p}, "2");
  pass(15s);
  EXPECT_EQ(next_read(joiner, p), "0");
}

using MailboxBounds = SmallMailbox;

TEST_F(MailboxBounds, AClientThatNeverAdmitsToSeeingNoticesStopsBeingTracked) {
  RawClient deaf(world, "deaf");
  deaf.admits_horizon = false;
  for (const char* text : {"1", "2", "3"}) {
    ASSERT_EQ(track(deaf, p), Standing::unretained);
    b.write({p}, text);
  }
  EXPECT_EQ(track(deaf, p), Standing::untracked);
  deaf.admits_horizon = true;
  EXPECT_EQ(track(deaf, p), Standing::unretained);
}

}  // namespace
}  // namespace strake::sim
