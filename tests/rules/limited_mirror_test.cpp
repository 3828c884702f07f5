// A limited account's mirror is told to read again when what it may read changes.
#include "rules/limited_stage.hpp"

namespace strake::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LimitedMirror : public LimitedStage {
 protected:
  // Follows the trail to its end, one entry at a time. Gives the objects that it was told of.
  std::vector<ObjectId> follow(std::span<const FileId> files = {}) {
    std::vector<ObjectId> told;
    for (bool more = true; more;) try {
        const TrailPage page = sub.db.commits(position, files, 1);
        for (const TrailEntry& entry : page.entries)
          told.insert(told.end(), entry.objects.begin(), entry.objects.end());
        position = TrailPosition::parse(page.next.to_string());
        more = page.more;
      } catch (const TrailGap& gap) {
        ++rereads;
        position = gap.next();
      }
    return told;
  }
  // Whether that makes it read again.
  bool stops_at(const GrantChange& event) {
    change(event);
    follow();
    return std::exchange(rereads, 0) > 0;
  }

  TrailPosition position = sub.db.position();
  unsigned rereads = 0;
};

TEST_F(LimitedMirror, ReadsAgainAfterAGrantAndMissesNoCommitAroundIt) {
  grant(Right::read, q);
  position = sub.db.position();
  a.write({q}, "1");
  grant(Right::read, p);
  a.write({p}, "1");
  EXPECT_THAT(follow(), ElementsAre(q, p));
  EXPECT_EQ(rereads, 1);
}

TEST_F(LimitedMirror, ReadsAgainForWhatChangedWhileARightWasAway) {
  grant(Right::read, p);
  position = sub.db.position();
  ungrant(Right::read, p);
  a.write({p}, "1");
  EXPECT_THAT(follow(), IsEmpty());
  EXPECT_EQ(rereads, 1);
  grant(Right::read, p);
  restart_server();
  follow();
  EXPECT_EQ(rereads, 2);
}

TEST_F(LimitedMirror, IsStoppedOnlyByWhatConcernsItsAccount) {
  const std::string other = "limited-other";
  EXPECT_FALSE(stops_at(GrantGiven{on_file_of(p, Right::read, other)}));
  EXPECT_FALSE(stops_at(GrantGiven{on_file_of(p, Right::add)}));
  EXPECT_FALSE(stops_at(GroupJoined{"the", {other}}));
  EXPECT_FALSE(stops_at(GrantGiven{on_file_of(q, Right::read, "the")}));
  EXPECT_TRUE(stops_at(GroupJoined{"the", {"a", account, "z"}}));
  EXPECT_TRUE(stops_at(GrantGiven{on_file_of(r, Right::write, "the")}));
  EXPECT_TRUE(stops_at(GrantTaken{on_file_of(r, Right::add, "the")}));
  EXPECT_FALSE(stops_at(GroupLeft{"the", {other}}));
  EXPECT_TRUE(stops_at(GroupLeft{"the", {account}}));
  EXPECT_TRUE(stops_at(GroupJoined{"the", {account}}));
  EXPECT_TRUE(stops_at(GroupDropped{"the"}));
}

TEST_F(LimitedMirror, ReadsAgainOnlyOnceForManyGrants) {
  for (const ObjectId id : {p, q, r}) {
    grant(Right::read, id);
    a.write({id}, "1");
    a.write({id}, "2");
  }
  EXPECT_THAT(follow(), ElementsAre(p, p, q, q, r, r));
  EXPECT_EQ(rereads, 1);
}

TEST_F(LimitedMirror, OneThatBeginsAtTheBeginningPassesEarlierGrants) {
  for (const ObjectId id : {q, r}) {
    a.write({id}, "1");
    grant(Right::read, id);
  }
  position = {};
  EXPECT_THAT(follow(), ElementsAre(q, r, q, r));
  EXPECT_EQ(rereads, 0);
}

// It is denied aloud while it lacks a right, and so misses nothing.
TEST_F(LimitedMirror, OneOfNamedFilesIsNeverStopped) {
  grant(Right::read, p);
  ungrant(Right::read, p);
  a.write({p}, "1");
  grant(Right::read, p);
  EXPECT_THAT(follow({&file, 1}), ElementsAre(p));
  EXPECT_EQ(rereads, 0);
}

}  // namespace
}  // namespace strake::sim
