// A store that takes its log from another member.
#include <gmock/gmock.h>

#include "store/replica/replica.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

TEST(StoreFollowing, KF2SkipsResentCommitsThatItsCheckpointHolds) {
  StoreOptions options = StoreOptions::tiny();
  options.segment_bytes *= 4;
  Rig rig(1, options);
  const ObjectId id = object_id(Rig::nth_page(1), 0);
  rig.commit(Rig::put(id, "held"));
  rig.idle();
  ASSERT_EQ(rig.store->checkpoint(), Admission::granted);
  rig.commit(Rig::put(id, "later"));
  rig.store.reset();

  // Replay begins before the commit that is held, as for the first part of a large one.
  storage::Root root = storage::read_root(rig.disk);
  ASSERT_EQ(root.replay.commit, 1);
  root.replay.resume = {};
  storage::write_root(*rig.disk.open(storage::root_name), root);
  const OldLog log = Store(rig.disk, options, AsMember{}).replica().read_log({}, 1 << 20);
  const std::span segment(rig.disk.contents("log/segment-0000000000000000"));
  std::ranges::fill(segment.subspan(log.groups.at(0).size()), std::byte{});

  Store standby(rig.disk, options, AsMember{.in_doubt = true, .may_lose_end = true});
  storage::LogPipeline& own = standby.replica().log();
  for (const Buffer& group : std::span(log.groups).subspan(1)) {
    ASSERT_EQ(own.accept(group.bytes(), false).result, Acceptance::Result::accepted);
  }
  while (own.force()) {
  }
  ASSERT_TRUE(own.note_durable(own.progress().forced));
  std::ignore = own.index();
  EXPECT_EQ(standby.newest().commit(), 2);
}

}  // namespace
}  // namespace strake::test
