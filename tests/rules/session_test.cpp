// What one message from the server leaves in the cache.
#include "engine/session/session.hpp"

#include <gtest/gtest.h>
#include <strake/text.hpp>

namespace strake::client {
namespace {

// A copy of state 10, and a commit of the session's own to it that is about to be acknowledged.
// The parameter is how many commits lie between that and the one that drops the copy.
class OwnCommit : public testing::TestWithParam<CommitNumber> {
 protected:
  static constexpr PageId page = 600;

  OwnCommit() {
    RedoBuilder redo;
    redo.put(object_id(page, 0), Kind::plain, bytes_of("own"));
    const auto call = std::make_shared<Call>(Call{.parts = {redo.finish()}});
    std::ignore = session.ask(protocol::Commit{}, call, nullptr, Time());
  }

  void acknowledge(CommitNumber own, CommitNumber dropped_by) {
    std::ignore = session.receive({.seen = 1,
                                   .visible = 20,
                                   .notices = {.changes = {{page, dropped_by, ObjectSet::all()}}},
                                   .answers = {{1, protocol::Committed{own}}}},
                                  Time());
  }

  PageCache cache{limits::mib};
  Session session{cache, {}, Time()};
  PageCache::Copy& copy = *cache.merge(
      {.page = page, .version = 10, .standing = Standing::unretained, .covers = ObjectSet::all()},
      {});
};

INSTANTIATE_TEST_SUITE_P(N9, OwnCommit, testing::Values(0, 3));

TEST_P(OwnCommit, VoidsACopyThatAnEarlierCommitDropped) {
  acknowledge(13 + GetParam(), 12);
  EXPECT_LE(copy.version, copy.current_through);
  EXPECT_TRUE(copy.known.empty());
}

TEST_P(OwnCommit, GoesIntoACopyThatALaterCommitDrops) {
  acknowledge(12, 13 + GetParam());
  EXPECT_EQ(copy.version, 12U);
  EXPECT_EQ(copy.current_through, 12 + GetParam());
  EXPECT_TRUE(copy.known.is_all() && copy.image.find(0));
}

}  // namespace
}  // namespace strake::client
