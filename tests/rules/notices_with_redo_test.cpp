// Notices that carry their redo: when a client asks for them, and what it makes of them.
#include "coherence/mailbox.hpp"
#include "engine/cache/cache_policy.hpp"
#include "rules/traffic_stage.hpp"

namespace strake::sim {
namespace {

// `cold` reads q, which takes an exchange, and only then learns that it wants p.
class NoticesWithRedo : public TrafficStage {
 protected:
  // The tiny store folds redo at once, and then has none to send.
  NoticesWithRedo() : TrafficStage(StoreOptions{.erase_log_bytes = 16 * limits::kib}) {}

  Cost read_after_an_exchange(const std::string& expected) {
    b.write({q}, noise(4));
    return cost_of_view(cold.db, [&](View& view) {
      get(view, q);
      EXPECT_EQ(get(view, p), expected);
    });
  }

  Cost change_and_read(const std::string& text) {
    b.write({p}, text);
    return read_after_an_exchange(text);
  }

  void learn() {
    for (int i = 0; i < 8; ++i) change_and_read(noise(1000));
  }
};

TEST_F(NoticesWithRedo, SpareTheSecondRoundTrip) {
  EXPECT_EQ(change_and_read("first").round_trips, 2U);
  learn();
  for (int i = 0; i < 100; ++i) EXPECT_EQ(change_and_read(noise(1000)).round_trips, 1U);
}

TEST_F(NoticesWithRedo, DoSoForAPageThatChangesManyTimesForEachUse) {
  learn();
  for (int i = 0; i < 20; ++i) {
    for (int other = 0; other < 20; ++other) b.write({p2}, noise(8));
    EXPECT_EQ(change_and_read(noise(1000)).round_trips, 1U);
  }
}

TEST_F(NoticesWithRedo, BringAPatchAsAPatch) {
  std::string drawing = noise(20'000);
  b.write({p}, drawing);
  Cost cost;
  for (std::size_t i = 0; i < 12; ++i) {
    const std::string tile = noise(100);
    b.db.update([&](Transaction& txn) { txn.patch(p, 1000 * i, bytes_of(tile)); });
    cost = read_after_an_exchange(drawing.replace(1000 * i, tile.size(), tile));
  }
  EXPECT_EQ(cost.round_trips, 1U);
  EXPECT_LT(cost.bytes, 1000U);
}

TEST_F(NoticesWithRedo, StopOnceWhatChangesIsNoLongerRead) {
  learn();
  Cost cost;
  for (int i = 0; i < 150; ++i) {
    b.write({p}, noise(1000));
    b.write({q}, noise(4));
    cost = cost_of_view(cold.db, [&](View& view) { get(view, q); });
  }
  EXPECT_LT(cost.bytes, 1000U);
}

using WaitingNotices = Stage;

TEST_F(WaitingNotices, LoseTheirRedoOnceTheStoreMayHaveFreedIt) {
  b.write({p}, "1");
  Store& store = server.store();
  const CommitNumber commit = store.newest().commit();
  ASSERT_TRUE(scheduler.wait_until([&] { return store.folded_through() >= commit; }, 1h));
  b.write({p}, "redo");
  ASSERT_EQ(store.newest().commit(), commit + 1);
  coherence::ChangeQueue queue;
  constexpr RedoPlace object{16, 4};  // It follows the headers of its page and its record.
  for (const CommitNumber each : {commit, commit + 1}) queue.add(0, each, ObjectSet(1), object);
  const std::array<PageId, 1> with_redo{0};
  coherence::RedoWish wish(store, with_redo, nullptr);
  const auto changes = queue.send_through(commit + 1, wish);
  EXPECT_EQ(changes.at(0).redo.size(), 0U);
  EXPECT_EQ(text_of(changes.at(1).redo.bytes()), "redo");
}

TEST_F(WaitingNotices, OfOneStateMayBePostedInAnyOrderOfPages) {
  coherence::ChangeQueue queue;
  coherence::RedoWish none;
  for (const CommitNumber commit : {2, 1, 4, 3}) queue.add(commit, commit, ObjectSet(1), {});
  EXPECT_EQ(queue.send_through(2, none).size(), 2U);
  EXPECT_EQ(queue.send_through(4, none).size(), 2U);
  queue.drop_through(2);
  EXPECT_EQ(queue.size(), 2U);
  queue.drop_through(4);
  EXPECT_EQ(queue.size(), 0U);
}

TEST_F(NoticesWithRedo, LeaveAnOlderViewItsState) {
  learn();
  change_and_read("old");
  View old = cold.db.begin_view();
  std::ignore = old.share();
  EXPECT_EQ(change_and_read("new").round_trips, 1U);
  EXPECT_EQ(get(old, p), "old");
}

TEST_F(NoticesWithRedo, DoNotHideAnUndoneEditFromALostClaim) {
  learn();
  change_and_read("0");
  const Claim claim = cold.db.claim(p);
  cold.reset(to_client);
  pass(10s);
  // The new session learns from p's neighbour.
  for (int i = 0; i < 8; ++i) {
    b.write({p2, q}, noise(1000));
    cold.db.view([&](View& view) { return get(view, q), get(view, p2); });
  }
  change_and_read("mistake");
  b.write({p}, "0");
  EXPECT_THROW(cold.write({p}, "mistake, painted"), ClaimLost);
}

// A copy that knows serial 1, which holds "own" since commit 5.
class N16 : public testing::Test {
 protected:
  static constexpr PageId page = 70;

  void notify(CommitNumber commit, RedoBuilder& builder) {
    const Redo redo = builder.finish();
    const PageRedo& changes = redo.pages().front();
    const protocol::Change notice{page, commit, changes.objects, Buffer::copy(changes.records)};
    client::PageCache::Changes notices{{page, &notice}};
    cache.take_changes(notices);
  }

  client::PageCache cache{limits::mib};
  client::PageCache::Copy& copy =
      *cache.merge({.page = page,
                    .version = 5,
                    .standing = protocol::Standing::unretained,
                    .covers = ObjectSet(1),
                    .content = Page::build(std::array{Object{1, Kind::plain, bytes_of("own")}})},
                   {});
  RedoBuilder theirs;
};

TEST_F(N16, EarlierRedoOnlyOutdates) {
  theirs.put(object_id(page, 1), Kind::plain, bytes_of("theirs"));
  notify(4, theirs);
  EXPECT_FALSE(copy.has(1));
}

TEST_F(N16, LaterRedoMakesTheCopyTooNewForEarlierStates) {
  theirs.put(object_id(page, 1), Kind::plain, bytes_of("theirs"));
  notify(7, theirs);
  EXPECT_EQ(text_of(copy.image.find(1).value().bytes), "theirs");
  EXPECT_TRUE(copy.valid_at(7));
  EXPECT_FALSE(copy.valid_at(6));
}

TEST_F(N16, APatchMakesNoObjectKnown) {
  theirs.patch(object_id(page, 1), 0, bytes_of("O"));
  theirs.patch(object_id(page, 2), 0, bytes_of("O"));
  notify(7, theirs);
  EXPECT_EQ(text_of(copy.image.find(1).value().bytes), "Own");
  EXPECT_FALSE(copy.has(2));
}

}  // namespace
}  // namespace strake::sim
