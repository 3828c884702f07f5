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

}  // namespace
}  // namespace strake::sim
