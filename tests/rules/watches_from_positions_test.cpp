// Watches that begin at a position in the trail.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class WatchesFromPositions : public PatientStage {
 protected:
  using Changes = std::vector<strake::Change>;

  void write(ObjectId id) {
    const auto done = b.db.update_numbered(
        [&](Transaction& txn) { set(txn, id, std::to_string(++writes_)); }, {.label = "edit"});
    if (id == p) made.push_back({done.commit.value(), id});
  }
  // Until it has had no news for a second.
  void drain(Watch& watch) {
    while (const News news = watch.next(1s)) {
      EXPECT_FALSE(news.reread);
      for (const strake::Change& change : news.changes) {
        EXPECT_EQ(news.author(change).label, "edit");
        told.push_back(change);
      }
      position = news.position;
    }
  }

  // The position is kept, but `a` has read a later commit, which is not.
  void undo_a_commit_that_was_read() {
    auto earlier = server.disk().clone();
    write(p);
    ASSERT_EQ(a.read(p), std::to_string(writes_));
    server.stop(Crash::kill);
    server.replace_disk(std::move(earlier));
    Store::adopt(server.disk(), 77);
    server.options.core.lineage = Lineage().successor(9);
    start_server();
    for (Actor* actor : {&a, &b}) actor->exchange();
  }

  TrailPosition position = a.db.position();
  Changes made;
  Changes told;

 private:
  int writes_ = 0;
};

TEST_F(WatchesFromPositions, TellOfTheCommitsSinceAndThenOfNewOnes) {
  for (const ObjectId id : {p, p2, q, p}) write(id);
  Watch watch = a.db.watch(p, {.after = position});
  write(p);
  drain(watch);
  write(p);
  drain(watch);
  EXPECT_EQ(told, made);
  EXPECT_EQ(position, a.db.position());
}

TEST_F(WatchesFromPositions, NeedNoRereadAfterAPowerCut) {
  Watch watch = a.db.watch(file, {.after = position});
  for (int round = 0; round < 4; ++round) {
    write(p);
    if (round % 2 == 0) drain(watch);
    write(p);
    restart_server();
    write(q);
    write(p);
    drain(watch);
  }
  EXPECT_EQ(told, made);
}

TEST_F(WatchesFromPositions, MissAndRepeatNothingWhileAWriterGoesOnAndConnectionsBreak) {
  auto writing = b.start([&] {
    for (int i = 0; i < 2500; ++i) write(p);
  });
  for (int round = 0; !writing.done(); ++round) {
    pass(round * 7ms);
    Watch watch = a.db.watch(p, {.within = round % 2 * 200ms, .after = position});
    for (int call = 0; call < round % 5; ++call) {
      const News news = watch.next(round % 3 * 1ms);
      EXPECT_FALSE(news.reread);
      told.insert(told.end(), news.changes.begin(), news.changes.end());
      position = news.position;
      if (round % 7 == 0) a.reset(to_client);
    }
  }
  writing.get();
  Watch watch = a.db.watch(p, {.after = position});
  drain(watch);
  EXPECT_TRUE(told == made) << told.size() << " of " << made.size();
}

TEST_F(WatchesFromPositions, SayRereadForObjectsThatADropErasedMeanwhile) {
  b.db.update([&](Transaction& txn) {
    for (const auto& [name, id] : txn.files()) {
      if (id == file) return txn.drop_file(std::string(name));
    }
  });
  Watch watch = a.db.watch(p, {.after = position});
  const News news = watch.next(1s);
  EXPECT_TRUE(news.reread);
  EXPECT_EQ(news.position, a.db.position());
  EXPECT_FALSE(watch.next(1s));
}

TEST_F(WatchesFromPositions, RefuseAPositionOfAnotherHistory) {
  EXPECT_THROW(std::ignore = a.db.watch(p, {.after = {position.history + 1, position.commit}}),
               HistoryDiscarded);
}

TEST_F(WatchesFromPositions, CanBeginWhereAPlainWatchLeftOff) {
  {
    Watch plain = a.db.watch(p);
    write(p);
    drain(plain);
  }
  write(p);
  Watch watch = a.db.watch(p, {.after = position});
  drain(watch);
  EXPECT_EQ(told, made);
}

TEST_F(WatchesFromPositions, SayRereadInANewHistoryThatKeptTheirPosition) {
  Watch open = a.db.watch(p, {.after = position});
  drain(open);
  undo_a_commit_that_was_read();
  Watch later = a.db.watch(p, {.after = position});
  for (Watch* watch : {&open, &later}) {
    const News news = watch->next(5s);
    EXPECT_TRUE(news.reread);
    EXPECT_EQ(news.position, a.db.position());
    EXPECT_FALSE(watch->next(1s));
  }
}

TEST_F(WatchesFromPositions, AMirrorGetsAllThatWasKeptAndIsThenStoppedAtTheNewHistory) {
  write(p);
  const TrailPosition kept = a.db.position();
  undo_a_commit_that_was_read();
  write(q);
  const TrailPage page = a.db.commits(position);
  ASSERT_THAT(page.entries, testing::ElementsAre(testing::Field(&TrailEntry::position, kept)));
  EXPECT_TRUE(page.more);
  try {
    std::ignore = a.db.commits(page.next, {&file, 1});
    FAIL() << "it has passed into the new history";
  } catch (const TrailGap& gap) {
    EXPECT_THAT(a.db.commits(gap.next()).entries,
                testing::ElementsAre(testing::Field(&TrailEntry::objects, std::vector{q})));
  }
}

TEST_F(WatchesFromPositions, AllNewsOfAPlainWatchHasAPosition) {
  {
    Watch plain = a.db.watch(p);
    position = plain.next().position;
    EXPECT_EQ(position, a.db.position());
    write(p);
    drain(plain);
    position = plain.next(1s).position;
  }
  write(p);
  Watch watch = a.db.watch(p, {.after = position});
  drain(watch);
  EXPECT_EQ(told, made);
}

TEST_F(WatchesFromPositions, AQuietWatchsPositionKeepsUpWithOtherCommits) {
  for (const TrailPosition after : {position, TrailPosition()}) {
    Watch watch = a.db.watch(p, {.after = after});
    drain(watch);
    write(q);
    const News news = watch.next(8s);
    EXPECT_FALSE(news);
    EXPECT_EQ(news.position, b.db.position());
  }
}

TEST_F(WatchesFromPositions, KnowTheirConnectionsOwnCommitsInTheTrail) {
  a.write({p}, "before it began");
  write(p);
  a.write({p}, "again");
  Watch watch = a.db.watch(p, {.after = position});
  const auto is_own = [](bool own) { return testing::Field(&Author::own, own); };
  EXPECT_THAT(watch.next(1s).authors,
              testing::ElementsAre(is_own(true), is_own(false), is_own(true)));
}

}  // namespace
}  // namespace strake::sim
