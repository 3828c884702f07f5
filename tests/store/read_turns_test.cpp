// The order of the reads that commits wait for.
#include <gtest/gtest.h>

#include "store/pages/read_orders.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

using storage::ReadOrders;

Redo patch_of(PageId first, PageId count) {
  RedoBuilder redo;
  for (PageId page = first; page < first + count; ++page) {
    redo.patch(object_id(page, 0), 0, std::array{std::byte{'!'}});
  }
  return redo.finish();
}

TEST(StoreReadTurns, AL1ASmallPatchPassesAWideOnesReads) {
  Rig rig(1);
  // A restart replays the last few into memory.
  for (PageId page = 2000; page <= 2400; ++page) rig.commit(Rig::put(object_id(page, 0), "cold"));
  rig.idle();
  rig.reopen();
  const Redo wide = patch_of(2000, 300);
  PageChecks for_wide;
  ASSERT_EQ(rig.store->check_readable(wide, for_wide), Admission::page_awaited);

  for (const PageId page : {2300, 2299}) {  // The second is the wide one's too.
    const Redo small = patch_of(page, 1);
    PageChecks for_small;
    ASSERT_EQ(rig.store->check_readable(small, for_small), Admission::page_awaited);
    EXPECT_TRUE(rig.store->read_for_commits());
    EXPECT_EQ(rig.store->check_readable(small, for_small), Admission::granted);
  }
  EXPECT_EQ(rig.store->check_readable(wide, for_wide), Admission::page_awaited);
  while (rig.store->read_for_commits()) {
  }
  EXPECT_EQ(rig.store->check_readable(wide, for_wide), Admission::granted);
}

TEST(StoreReadTurns, AL1AWideCommitsSlowReadsKeepFourThreads) {
  ReadOrders orders;
  const auto wide = orders.new_queue();
  for (PageId page = 1; page <= 1000; ++page) orders.order(page, wide);
  std::array<ReadOrders::Batch, 4> slow;
  for (auto& batch : slow) batch = orders.begin();
  EXPECT_TRUE(orders.begin().pages.empty());

  orders.order(5000, orders.new_queue());
  const auto small = orders.begin();
  EXPECT_EQ(small.pages.size(), 1U);
  EXPECT_TRUE(small.pages.contains(5000));
  orders.end(slow.front());
  EXPECT_EQ(orders.begin().pages.size(), 32U);
}

}  // namespace
}  // namespace strake::test
