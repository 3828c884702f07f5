#include <poll.h>
#include <unistd.h>

#include "following/fixture.hpp"

namespace strake::test {
namespace {

bool becomes_readable(int descriptor, std::chrono::milliseconds wait = hang_time) {
  pollfd polled{.fd = descriptor, .events = POLLIN};
  return poll(&polled, 1, static_cast<int>(wait.count())) == 1;
}

// As an event loop would: it asks only when the descriptor says so.
News polled_news(Watch& watch) {
  while (becomes_readable(watch.descriptor())) {
    if (News news = watch.next()) return news;
  }
  throw std::runtime_error("the descriptor did not tell");
}

using WatchDescriptor = TwoConnections;

TEST_F(WatchDescriptor, IsReadableFromTheNewsUntilItIsTaken) {
  Watch watch = reader.watch(bolt);
  const int descriptor = watch.descriptor();
  EXPECT_FALSE(becomes_readable(descriptor, {}));
  for (int round = 0; round < 3; ++round) {
    const CommitNumber number = write(bolt, "tighter");
    ASSERT_TRUE(becomes_readable(descriptor));
    EXPECT_TRUE(becomes_readable(descriptor, {}));
    EXPECT_THAT(watch.next().changes, testing::ElementsAre(Change{number, bolt}));
    EXPECT_FALSE(becomes_readable(descriptor, {}));
  }
  EXPECT_EQ(watch.descriptor(), descriptor);
}

TEST_F(WatchDescriptor, ShowsNewsThatCameBeforeIt) {
  Watch watch = writer.watch(bolt);
  write(bolt, "own news comes with the acknowledgement");
  EXPECT_TRUE(becomes_readable(watch.descriptor(), {}));
}

TEST_F(WatchDescriptor, LeadsThroughARestart) {
  Watch watch = reader.watch(bolt);
  std::ignore = watch.descriptor();
  server.kill();
  server.start();
  writer.update([&](Transaction& tx) { tx.write(bolt, bytes_of("unheard")); });
  EXPECT_TRUE(polled_news(watch).reread);
  const CommitNumber number = write(bolt, "heard");
  EXPECT_THAT(polled_news(watch).changes, testing::ElementsAre(Change{number, bolt}));
}

TEST_F(WatchDescriptor, LeadsToTheErrorOfARevokedAccount) {
  Watch watch = Database::connect(server.add_user("guest", "read-only")).watch(bolt);
  std::ignore = watch.descriptor();
  ASSERT_EQ(run_strake({"user", "revoke", server.folder(), "guest"}).code, 0);
  EXPECT_THROW(polled_news(watch), Denied);
}

TEST_F(WatchDescriptor, ACopyBecomesReadableWhenTheWatchEnds) {
  const int copy = dup(reader.watch(bolt).descriptor());
  EXPECT_TRUE(becomes_readable(copy, {}));
  close(copy);
}

}  // namespace
}  // namespace strake::test
