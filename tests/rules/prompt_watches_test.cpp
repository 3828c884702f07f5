// How soon a watch tells, and whose the commits are.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class PromptWatches : public Stage {
 protected:
  static constexpr int saves = 100;

  explicit PromptWatches(ServerOptions options = {}) : Stage(std::move(options)) {}

  // How many pieces of news each watch makes of a drag, at 60 saves a second.
  std::vector<int> frames_of_a_drag(std::span<Watch> watches) {
    std::vector<int> frames(watches.size());
    std::vector<std::size_t> changes(watches.size());
    for (int frame = 0; frame < saves + 20; ++frame) {
      if (frame < saves) b.write({p}, std::to_string(frame));
      pass(16ms);
      for (std::size_t i = 0; i < watches.size(); ++i) {
        const News news = watches[i].next();
        frames[i] += news ? 1 : 0;
        changes[i] += news.changes.size();
      }
    }
    EXPECT_THAT(changes, testing::Each(saves));
    return frames;
  }
};

TEST_F(PromptWatches, EachTellsAsSoonAsItAsked) {
  Actor d(world, "d");
  std::array watches{a.db.watch(p, {.within = 0ms}), c.db.watch(file, {.within = 50ms}),
                     d.db.watch(p, {.within = std::chrono::milliseconds::max()})};
  const std::vector<int> frames = frames_of_a_drag(watches);
  EXPECT_EQ(frames[0], saves);
  EXPECT_GT(frames[1], saves / 4);
  EXPECT_LT(frames[1], saves / 2);
  EXPECT_LT(frames[2], saves / 6);
  EXPECT_THROW(std::ignore = a.db.watch(p, {.within = -1ms}), Misuse);
}

TEST_F(PromptWatches, KE13TheDefaultLeavesTimeForTheNewsToBeHeldUp) {
  Watch watch = a.db.watch(p);
  a.station.route.least_delay = a.station.route.most_delay = 40ms;
  for (int round = 0; round < 3; ++round) {
    b.write({p}, "first");
    ASSERT_TRUE(watch.next(1s));
    b.write({p}, "second");
    // It could have been saved as the first news left.
    EXPECT_TRUE(watch.next(200ms - 40ms));
  }
}

TEST_F(PromptWatches, OneIsNotHeldUpByASlowOneOfItsConnection) {
  const Watch slow = a.db.watch(q);
  Watch prompt = a.db.watch(p, {.within = 0ms});
  for (int round = 0; round < 10; ++round) {
    b.write({q}, "slow");
    b.write({p}, "prompt");
    EXPECT_TRUE(prompt.next(4ms));
  }
}

TEST_F(PromptWatches, TheAuthorIsKnownThoughItLeftBeforeTheForce) {
  Watch watch = a.db.watch(p);
  Transaction txn = b.db.begin();
  set(txn, p, "last words");
  stall_disk();
  auto commit = b.start_commit(txn);
  b.isolate();
  pass(2 * settings.session_lease);
  resume_disk();
  const News news = watch.next(1s);
  ASSERT_EQ(news.changes.size(), 1);
  EXPECT_FALSE(news.author(news.changes[0]).account.empty());
  b.rejoin();
  EXPECT_THROW(commit.get(), OutcomeUnknown);
}

TEST_F(PromptWatches, AnUpdateKnowsItsNumberThoughTheAcknowledgementWasLost) {
  Watch watch = a.db.watch(p);
  stall_disk();
  auto update = b.start(
      [&] { return b.db.update_numbered([&](Transaction& txn) { set(txn, p, "1"); }).commit; });
  b.isolate();
  resume_disk();
  pass(2 * settings.session_lease);
  b.rejoin();
  EXPECT_EQ(update.get(), watch.next().changes.at(0).commit);
}

class ScarcePromptWatches : public PromptWatches {
 protected:
  ScarcePromptWatches() : PromptWatches(scarce()) {}

 private:
  static ServerOptions scarce() {
    ServerOptions options;
    options.core.early_news = 4;
    return options;
  }
};

TEST_F(ScarcePromptWatches, PastTheirShareTheyWaitAndLoseNothing) {
  std::array watches{a.db.watch(p, {.within = 0ms}), c.db.watch(p, {.within = 0ms})};
  EXPECT_THAT(frames_of_a_drag(watches), testing::Each(testing::Lt(saves / 2)));
}

}  // namespace
}  // namespace strake::sim
