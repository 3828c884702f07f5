#include "store/new_history.hpp"

#include <gmock/gmock.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

TEST(NewHistory, W4BeginsOnlyWithDrawnIdsWhereverThePowerIsCut) {
  int cuts = 0;
  for (bool finished = false; !finished && !HasFailure(); ++cuts) {
    SCOPED_TRACE(cuts);
    Rig rig(5);
    rig.churn(20);
    rig.flush_all();
    rig.store.reset();
    rig.disk.before = [left = cuts](const SimDisk::Operation& operation) mutable {
      using enum SimDisk::Operation::Kind;
      return operation.kind != examine && operation.kind != read && left-- <= 0;
    };
    try {
      begin_new_history(rig.disk, rig.options);
      finished = true;
    } catch (const DiskError&) {
      finished = false;
    }
    rig.disk.before = nullptr;
    rig.disk.crash();
    rig.store = std::make_unique<Store>(rig.disk, rig.options, 1);
    rig.verify(rig.store->newest());
    EXPECT_EQ(rig.store->newest().commit(), rig.acknowledged());
    const bool renewed = rig.store->history() != Rig::history;
    EXPECT_TRUE(renewed || !finished);
    EXPECT_TRUE(!renewed || is_drawn(id_origin(rig.store->recovered_extents())));
  }
  EXPECT_GT(cuts, 5);
}

TEST(NewHistory, W4NeverGoesBackToSerialsThatWereHandedOut) {
  std::vector<Extent> extents{{tree_file, system_pages},
                              {chunk_file, system_pages},
                              {FileId{2}, 1},
                              {FileId{3}, 1, std::numeric_limits<Serial>::max()}};
  for (std::uint64_t generation = 0; generation < 1000; ++generation) {
    for (const auto& [index, drawn] : draw_ids(extents, generation)) {
      if (index >= system_files) {
        EXPECT_GE(drawn.next_serial, extents[index].next_serial);
      }
      extents[index] = drawn;
    }
    EXPECT_TRUE(is_drawn(id_origin(extents)));
  }
}

}  // namespace
}  // namespace strake::test
