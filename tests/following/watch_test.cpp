#include <thread>

#include "following/fixture.hpp"
#include "model/limits.hpp"

namespace strake::test {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;

class Watching : public TwoConnections {
 protected:
  static std::vector<Change> changes_through(Watch& watch, CommitNumber last) {
    std::vector<Change> changes;
    while (changes.empty() || changes.back().commit < last) {
      const News news = watch.next(hang_time);
      if (news.changes.empty()) throw std::runtime_error("a change was not told");
      changes.insert(changes.end(), news.changes.begin(), news.changes.end());
    }
    return changes;
  }

  std::vector<ObjectId> create_many(std::size_t count) {
    return writer.update([&](Transaction& tx) {
      std::vector<ObjectId> ids(count);
      for (ObjectId& id : ids) id = tx.create(file, bytes_of("rivet"));
      return ids;
    });
  }

  void expect_reread_and_then_changes(Watch& watch) {
    const News news = watch.next(hang_time);
    EXPECT_TRUE(news.reread);
    EXPECT_TRUE(news.changes.empty());
    const CommitNumber later = write(bolt, "later");
    EXPECT_THAT(changes_through(watch, later), ElementsAre(Change{later, bolt}));
  }
};

TEST_F(Watching, TellsOnlyOfWatchedObjectsAndOnlyOfCommits) {
  write(bolt, "before");
  Watch watch = reader.watch(bolt);
  write(nut, "a neighbour");
  {
    Transaction aborted = writer.begin();
    aborted.write(bolt, bytes_of("never"));
  }
  EXPECT_FALSE(watch.next());
  const CommitNumber written = write(bolt, "after");
  const CommitNumber erased = commit([&](Transaction& tx) { tx.erase(bolt); });
  EXPECT_THAT(changes_through(watch, erased),
              ElementsAre(Change{written, bolt}, Change{erased, bolt}));
}

TEST_F(Watching, AFileIncludesNewObjectsAndTellsOfEachChangeOnce) {
  Watch watch = reader.watch(std::array{bolt, bolt}, std::array{file, file});
  commit([&](Transaction& tx) { tx.create(tx.create_file("other"), bytes_of("elsewhere")); });
  ObjectId washer{};
  const CommitNumber number = commit([&](Transaction& tx) {
    tx.write(bolt, bytes_of("longer bolt"));
    washer = tx.create(file, bytes_of("washer"));
  });
  EXPECT_THAT(changes_through(watch, number),
              ElementsAre(Change{number, bolt}, Change{number, washer}));
}

TEST_F(Watching, SeesOwnCommitsAndPatchesToLargeObjects) {
  write(bolt, std::string(5 << 20, 'b'));
  Watch watch = writer.watch(bolt);
  const CommitNumber number =
      commit([&](Transaction& tx) { tx.patch(bolt, 3 << 20, bytes_of("thread")); });
  EXPECT_THAT(changes_through(watch, number), ElementsAre(Change{number, bolt}));
}

TEST_F(Watching, AViewAfterTheNewsSeesIt) {
  Watch watch = reader.watch(bolt);
  for (int round = 0; round < 5; ++round) {
    const std::jthread editor([&] { write(bolt, std::to_string(round)); });
    ASSERT_TRUE(watch.next(hang_time));
    EXPECT_EQ(reader.view([&](View& view) { return std::string(text_of(view.read(bolt))); }),
              std::to_string(round));
  }
}

TEST_F(Watching, ConcurrentCommitsComeInOrder) {
  const std::vector<ObjectId> ids = create_many(4);
  Watch watch = reader.watch(file);
  std::vector<Change> expected(ids.size() * 50);
  {
    std::vector<std::jthread> editors;
    editors.reserve(ids.size());
    editors.reserve(ids.size());
    for (std::size_t editor = 0; editor < ids.size(); ++editor) {
      editors.emplace_back([&, editor] {
        for (std::size_t i = editor; i < expected.size(); i += ids.size()) {
          expected[i] = {write(ids[editor], std::to_string(i)), ids[editor]};
        }
      });
    }
  }
  std::ranges::sort(expected, {}, &Change::commit);
  EXPECT_THAT(changes_through(watch, expected.back().commit), ElementsAreArray(expected));
}

TEST_F(Watching, OneThatIsNotAskedFallsBehindAndLeavesTheServer) {
  Watch watch = reader.watch(file);
  while (status()["counters"]["watches"] > 0) {
    create_many(limits::watch_backlog / 4);
    std::ignore = reader.status_json();
  }
  expect_reread_and_then_changes(watch);
}

TEST_F(Watching, ACommitPastTheBacklogIsAReread) {
  Watch watch = reader.watch(file);
  create_many(2 * limits::watch_backlog + 2);
  expect_reread_and_then_changes(watch);
  // The server gives a watch up when its news is due, which may be after the commit has returned.
  EXPECT_EQ(status()["counters"]["watch_lapses"], 1);
}

TEST_F(Watching, ARestartIsAReread) {
  Watch watch = reader.watch(bolt);
  server.kill();
  EXPECT_FALSE(watch.next(std::chrono::milliseconds(50)));
  server.start();
  writer.update([&](Transaction& tx) { tx.write(bolt, bytes_of("unheard")); });
  expect_reread_and_then_changes(watch);
}

TEST_F(Watching, OutlivesItsDatabaseAndEndsWithItself) {
  std::optional<Watch> watch = Database::connect(server.add_user("viewer", "read-only")).watch(nut);
  const CommitNumber number = write(nut, "tight");
  EXPECT_THAT(changes_through(*watch, number), ElementsAre(Change{number, nut}));
  watch.reset();
  EXPECT_TRUE(eventually([&] { return status()["counters"]["watches"] == 0; }));
}

TEST_F(Watching, RefusesWhatCannotBeWatched) {
  EXPECT_THROW(std::ignore = reader.watch(FileId{1}), NotFound);
  EXPECT_THROW(std::ignore = reader.watch(FileId{999}), NotFound);
  EXPECT_THROW(std::ignore = reader.watch(ObjectId{}), NotFound);
  EXPECT_THROW(std::ignore = reader.watch(std::vector(limits::watched + 1, bolt)), LimitExceeded);

  std::vector<Watch> watches;
  while (watches.size() < limits::watches) watches.push_back(reader.watch(bolt));
  EXPECT_THROW(std::ignore = reader.watch(bolt), LimitExceeded);
  watches.pop_back();
  Watch last = reader.watch(bolt);
  const Watch moved = std::move(last);
  EXPECT_THROW(std::ignore = last.next(), Misuse);  // NOLINT(bugprone-use-after-move)
}

}  // namespace
}  // namespace strake::test
