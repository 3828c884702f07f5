// The rules for caches that a client keeps.
#include <ranges>

#include "engine/cache/page_cache.hpp"
#include "engine/session/session.hpp"
#include "rules/cache_stage.hpp"
#include "rules/raw_client.hpp"

namespace strake::sim {
namespace {

protocol::PageReply tracked_part(ObjectId id) {
  return {.page = page_of(id),
          .standing = protocol::Standing::unretained,
          .covers = ObjectSet(serial_of(id))};
}

using N8 = Stage;

TEST_F(N8, APageThatIsEvictedWhileItIsAskedForIsNotTrustedAfterwards) {
  Actor small(world, "small", 32 * limits::kib);
  small.retain({p});
  // p is now cached but not retained, since a commit that was about to change it aborted.
  RawClient slow(world, "slow");
  slow.fetch(page_of(p));
  Transaction doomed = b.db.begin();
  const TransactionId id = doomed.id();
  set(doomed, p, "never");
  auto commit = b.start_commit(doomed);
  c.db.outcome(id);
  pass(2 * lease);

  small.hold(to_client);
  constexpr int floods = 3;
  for (int i = 0; i < floods; ++i)
    small.start([&] { small.db.begin_view().prefetch(objects.many); });
  auto lock = small.start([&] { small.db.update([&](Transaction& txn) { get(txn, p); }); });
  small.station.route.pass(to_client, floods);
  pass(moment);
  small.rejoin();
  lock.get();
  small.exchange();

  b.write({p}, "2");
  EXPECT_EQ(small.read(p), "2");
}

TEST_F(N8, APartIsNotCachedUntilTheServerHasSeenItsPagesEviction) {
  client::PageCache cache(0);
  ASSERT_NE(cache.merge(tracked_part(p), {}), nullptr);
  cache.trim();
  cache.note_seen(4);
  EXPECT_EQ(cache.merge(tracked_part(p), {}), nullptr);
  ASSERT_THAT(cache.take_evicted(5), testing::ElementsAre(page_of(p)));
  cache.note_seen(4);
  EXPECT_EQ(cache.merge(tracked_part(p), {}), nullptr);
  cache.note_seen(5);
  EXPECT_NE(cache.merge(tracked_part(p), {}), nullptr);
}

TEST_F(N8, APartIsNotRetainedUntilTheServerHasSeenThatAllWereGivenUp) {
  client::PageCache cache(limits::mib);
  protocol::PageReply part = tracked_part(p);
  part.standing = protocol::Standing::retained;
  cache.release_all(5);
  cache.note_seen(4);
  EXPECT_EQ(cache.merge(part, {})->standing, protocol::Standing::unretained);
  cache.note_seen(5);
  EXPECT_EQ(cache.merge(part, {})->standing, protocol::Standing::retained);
}

TEST_F(N8, AClientThatHasGivenUpAllItRetainedIsToldOfChangesAndNotCalledBack) {
  const std::vector ids(objects.many.begin(), objects.many.begin() + 10);
  a.retain(ids);
  const std::uint64_t before = counter("callbacks");
  for (const ObjectId id : ids) b.write({id}, "1");
  EXPECT_EQ(counter("callbacks"), before + 6);
  for (const ObjectId id : ids | std::views::reverse) EXPECT_EQ(a.read(id), "1");
}

using N9 = RaceStage;

TEST_F(N9, AnOutdatedObjectIsUnknownAndNotAbsent) {
  favour(a, {p, p2});
  const ObjectId born = b.db.update([&](Transaction& txn) {
    set(txn, p, "1");
    return txn.create_near(p, bytes_of("new"));
  });
  ASSERT_EQ(page_of(born), page_of(p));
  View view = a.db.begin_view();
  view.prefetch(objects.many);
  EXPECT_EQ(next_read(view, born), "new");
  EXPECT_EQ(next_read(view, p), "1");
}

TEST_F(N9, AMergeRaisesTheCopysVersion) {
  favour(a, {p});
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, q), "0");
  b.write({p}, "1");
  ASSERT_EQ(a.read(p), "1");
  EXPECT_EQ(get(view, p), "0");
}

TEST_F(N9, AnUntrackedPartLeavesTheCacheAsItWas) {
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, q), "0");
  b.write({p}, "1");
  a.retain({p});
  ASSERT_EQ(get(view, p), "0");
  const std::uint64_t sent = a.db.counters().messages_sent;
  EXPECT_EQ(a.read(p), "1");
  EXPECT_EQ(a.db.counters().messages_sent, sent);
}

TEST_F(N9, APartRevivesOnlyWhatItCoversOfADroppedCopy) {
  client::PageCache cache(limits::mib);
  ASSERT_TRUE(cache.merge(tracked_part(p), {})->has(serial_of(p)));
  cache.untrack_all(1);
  const client::PageCache::Copy* copy = cache.merge(tracked_part(p2), {});
  EXPECT_TRUE(copy->has(serial_of(p2)));
  EXPECT_FALSE(copy->has(serial_of(p)));
}

using N10 = Stage;

TEST_F(N10, AViewNamesNoBaseThatIsNewerThanItsSnapshot) {
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, q), "0");
  b.write({p}, "1");
  ASSERT_EQ(a.read(p), "1");
  EXPECT_EQ(get(view, p), "0");
}

TEST_F(N10, ARefreshConfirmsNothingThatHasChangedOrBeenErased) {
  a.retain({p, p2});
  a.hold(to_server);
  for (const Direction way : {to_server, to_client}) a.station.route.connection()->sever(way, true);
  b.db.update([&](Transaction& txn) {
    set(txn, p, "1");
    txn.erase(p2);
  });
  a.rejoin();
  pass(15s);
  ASSERT_EQ(a.read(q), "0");  // The old copy is confirmed along with this.
  EXPECT_THROW(a.read(p2), NotFound);
  EXPECT_EQ(a.read(p), "1");
}

// b keeps writing p's page, so a tracks it but does not retain it.
class Unretained : public PatientStage {
 protected:
  Unretained() {
    for (const char* text : {"w", "x", "y", "z", "1"}) {
      b.write({p, p2, q}, text);
      EXPECT_EQ(a.read(p), text);
    }
  }
};

using N11 = Unretained;

TEST_F(N11, AnUpdateBorrowsNoExchangeThatWasSentBeforeItBegan) {
  b.write({p}, "2");
  Transaction txn = a.db.begin();
  EXPECT_EQ(next_read(txn, p), "2");
}

TEST_F(N11, AnUpdateThatReadsAnOutdatedNeighbourSeesOneStateAndFails) {
  Transaction txn = a.db.begin();
  ASSERT_EQ(get(txn, p), "1");
  b.write({p2, q}, "2");
  ASSERT_EQ(get(txn, p2), "1");
  EXPECT_EQ(next_read(txn, q), "failed");
  EXPECT_THROW((set(txn, r, "1"), txn.commit()), Conflict);
}

TEST_F(N11, NorCanItCommitIfItReadsNothingMore) {
  for (const bool writes : {true, false}) {
    const std::string before = a.read(p2);
    Transaction txn = a.db.begin();
    txn.prefetch(std::array{p, r});
    b.write({p2}, before + "+");
    ASSERT_EQ(get(txn, p2), before);
    if (writes) set(txn, p, "copy of " + before);
    EXPECT_THROW(txn.commit(), Conflict);
  }
}

TEST_F(N11, OfAFetchedPartItGoesOnReadingOnlyWhatItLocked) {
  Transaction txn = a.db.begin();
  ASSERT_EQ(get(txn, p), "1");
  b.write({p2, q}, "2");
  ASSERT_EQ(get(txn, q), "2");
  EXPECT_EQ(next_read(txn, p2), "2");
}

TEST_F(N11, ANoticeUnpinsItsImageOfThePage) {
  Transaction txn = a.db.begin();
  ASSERT_EQ(get(txn, r), "0");
  ASSERT_EQ(get(txn, p), "1");
  b.write({p2, q}, "2");
  ASSERT_EQ(get(txn, q), "2");
  EXPECT_EQ(next_read(txn, p2), "2");
}

TEST_F(N11, ItsFetchLocksWhatItNames) {
  Transaction txn = a.db.begin();
  ASSERT_EQ(get(txn, q), "1");
  EXPECT_FALSE(b.start_write(q, "2").done_within(100ms));
}

using N12 = Stage;

TEST_F(N12, AViewThatReadUnderABrokenLockFailsBeforeItsNextRead) {
  a.retain({p});
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, p), "0");
  a.isolate();
  b.write({p, q}, "1");
  a.rejoin();
  EXPECT_EQ(next_read(view, q), "failed");
}

TEST_F(N12, AnUpdateThatReadUnderABrokenLockFailsBeforeItsNextRead) {
  a.retain({p});
  a.isolate();
  Transaction txn = a.db.begin();
  ASSERT_EQ(get(txn, p), "0");
  b.write({p, q}, "1");
  a.rejoin();
  EXPECT_EQ(next_read(txn, q), "failed");
}

TEST_F(N12, AViewThatWasPinnedBeforeTheBreakReadsOn) {
  a.retain({p});
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, p), "0");
  a.exchange();
  a.isolate();
  b.write({p, q}, "1");
  a.rejoin();
  EXPECT_EQ(next_read(view, q), "0");
}

TEST_F(N12, AViewReadsOnIfTheNoticeComesWithAnOlderSnapshot) {
  a.retain({p});
  View view = a.db.begin_view();
  ASSERT_EQ(get(view, p), "0");
  b.write({p, q}, "1");
  EXPECT_EQ(next_read(view, q), "0");
}

// Whether an update fails when one message overrules it and says that a page changed before that.
// It has read that page from its cache, and disclosed the read in message 1.
bool fails_when_overruled(protocol::MessageNumber seen_before) {
  constexpr PageId page = 0x400;
  client::PageCache cache(limits::page);
  client::Session session(cache, {}, {});
  client::Footprint update;
  update.key = 1;
  update.locking = true;
  session.attach(update);
  update.holds[page].locked.add(0);
  update.holds[page].undisclosed.add(0);
  update.undisclosed_pages = {page};
  std::ignore = session.tell({}, {});

  std::ignore = session.receive({.seen = seen_before, .visible = 1}, {});
  protocol::ServerMessage overruling{.seen = 1, .visible = 4};
  overruling.notices.changes = {{page, 2, ObjectSet::all()}};
  overruling.notices.losses = {{update.key, {protocol::Cause::conflict, "overruled"}, 3}};
  std::ignore = session.receive(overruling, {});
  return update.failure.has_value();
}

TEST_F(N12, ANoticeOfAWholePageFailsAReadThatMayHaveBeenDisclosedAfterAnOverruling) {
  EXPECT_TRUE(fails_when_overruled(0));
  EXPECT_FALSE(fails_when_overruled(1));
}

TEST_F(N12, ANoticeFailsAnUpdateWhoseDisclosureIsStillOnItsWay) {
  b.write({p}, "1");
  ASSERT_EQ(a.read(p), "1");
  Transaction txn = a.db.begin();
  ASSERT_EQ(get(txn, r), "0");
  a.hold(to_server);
  auto fetch = a.start_read(q);
  ASSERT_EQ(get(txn, p), "1");
  a.start([&] { a.exchange(); });
  b.write({p, q}, "2");
  a.station.route.pass(to_server, 1);
  ASSERT_EQ(fetch.get(), "2");
  auto read = a.start([&] { return next_read(txn, q); });
  a.rejoin();
  EXPECT_EQ(read.get(), "failed");
}

}  // namespace
}  // namespace strake::sim
