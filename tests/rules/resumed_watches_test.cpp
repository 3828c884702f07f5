// What becomes of a watch when its session ends.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using testing::ElementsAre;
using testing::Field;

class ResumedWatches : public PatientStage {
 protected:
  // A heartbeat tells the client a state, and the next shows that its news is whole up to there.
  void settle() { pass(settings.session_lease / 3); }
  void restart() {
    restart_server(Crash::kill);
    for (Actor* actor : {&a, &b}) actor->exchange();
  }
  void expect_only_later_changes(Watch& watch) {
    EXPECT_FALSE(watch.next(1s));
    b.write({p}, "later");
    const News news = watch.next(1s);
    EXPECT_FALSE(news.reread);
    EXPECT_THAT(news.changes, ElementsAre(Field(&strake::Change::object, p)));
  }
};

TEST_F(ResumedWatches, OneThatMissedNothingGoesOn) {
  for (const bool whole_file : {false, true}) {
    Watch watch = whole_file ? a.db.watch(file) : a.db.watch(p);
    restart();
    b.write({q}, "elsewhere");
    expect_only_later_changes(watch);
  }
}

TEST_F(ResumedWatches, ANeighboursChangesDoNotCount) {
  Watch watch = a.db.watch(p);
  b.write({p2}, "before");
  settle();
  restart();
  b.write({p2}, "after");
  expect_only_later_changes(watch);
}

TEST_F(ResumedWatches, NewsThatWasNotTakenIsKept) {
  Watch watch = a.db.watch(p);
  b.write({p}, "told");
  pass(settings.watch_interval);
  restart();
  EXPECT_THAT(watch.next().changes, ElementsAre(Field(&strake::Change::object, p)));
  expect_only_later_changes(watch);
}

TEST_F(ResumedWatches, AMissedChangeIsAReread) {
  for (const bool whole_file : {false, true}) {
    Watch watch = whole_file ? a.db.watch(file) : a.db.watch(p);
    restart();
    b.write({p}, "missed");
    EXPECT_TRUE(watch.next(1s).reread);
    expect_only_later_changes(watch);
  }
}

// The client hears of a later state, in a callback, before the news is due.
TEST_F(ResumedWatches, SoIsOneThatTheServerHadYetToTell) {
  Watch watch = a.db.watch(p);
  b.write({p}, "told");
  ASSERT_EQ(watch.next(1s).changes.size(), 1);
  a.retain({q});
  a.hold(to_server);
  b.write({p}, "untold");
  const auto callbacks = a.db.counters().callbacks;
  auto blocked = b.start_write(q, "recalled");
  ASSERT_GT(a.db.counters().callbacks, callbacks);
  ASSERT_FALSE(watch.next());
  restart_server(Crash::kill);
  a.rejoin();
  EXPECT_TRUE(watch.next(5s).reread);
}

TEST_F(ResumedWatches, ARefusalThatIsNotSeenUntilTheNextSessionIsStillAReread) {
  Watch watch = a.db.watch(p);
  restart();
  b.write({p}, "missed");
  EXPECT_FALSE(watch.next());
  settle();
  restart();
  EXPECT_TRUE(watch.next(1s).reread);
}

}  // namespace
}  // namespace strake::sim
