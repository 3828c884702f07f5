// What one message from the server leaves in the cache.
#include "engine/session.hpp"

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

// An update that has just read, without the mutex, as many objects as the parameter says.
class MarkedReads : public testing::TestWithParam<Serial> {
 protected:
  static constexpr PageId page = 600;

  MarkedReads() {
    session.attach(update);
    std::vector<Object> objects(8);
    for (Serial serial = 0; serial < 8; ++serial) objects[serial].serial = serial;
    const Part& part = update.holds[page].part.emplace(Part::whole(Page::build(objects)));
    update.marks.open(page, part, 0);
    for (Serial slot = 1; slot < GetParam(); ++slot) EXPECT_TRUE(update.marks.mark(slot));
  }

  PageCache cache{limits::mib};
  Session session{cache, {}, Time()};
  Footprint update{.key = 1, .locking = true};
};

using MarkedReadsAndNotices = MarkedReads;
INSTANTIATE_TEST_SUITE_P(N12, MarkedReadsAndNotices, testing::Values(1, 5));

TEST_P(MarkedReadsAndNotices, ANoticeOfOneFailsTheUpdateAndOfItsNeighbourDoesNot) {
  const auto notice = [&](Serial serial) {
    std::ignore = session.receive({.notices = {.changes = {{page, 1, ObjectSet(serial)}}}}, Time());
  };
  notice(GetParam());
  EXPECT_FALSE(update.failure);
  notice(GetParam() - 1);
  EXPECT_TRUE(update.failure);
}

using MarkedReadsAndMessages = MarkedReads;
INSTANTIATE_TEST_SUITE_P(C6, MarkedReadsAndMessages, testing::Values(1, 5));

TEST_P(MarkedReadsAndMessages, AnyMessageDisclosesThemAndRefusesMore) {
  const protocol::ClientMessage message = session.tell({}, Time());
  ObjectSet read;
  read.add({0, GetParam() - 1});
  ASSERT_EQ(message.disclosure.progress.size(), 1U);
  EXPECT_EQ(message.disclosure.progress[0].read.at(0).objects, read);
  EXPECT_FALSE(update.marks.mark(GetParam()));
}

}  // namespace
}  // namespace strake::client
