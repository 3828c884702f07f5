// A read of maintenance that takes as long as a bad sector's, while the disk fills.
#include <gtest/gtest.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

// A restart has left the images of far more pages than fit in memory.
class StoreSlowRead : public testing::Test {
 protected:
  static constexpr PageId first_page = 1000;
  static constexpr PageId pages = 400;

  StoreSlowRead() {
    for (PageId page = first_page; page < first_page + pages; ++page) {
      rig.commit(Rig::put(object_id(page, 0), std::string(6000, 'f')));
      rig.store->maintain();
    }
    rig.idle();
    rig.reopen();
    rig.idle();
  }
  void TearDown() override { rig.disk.before = nullptr; }

  // Changes pages until maintenance makes a read of that kind, and does `meanwhile` during it.
  void during_a_read(bool of_a_slab, const std::function<void()>& meanwhile) {
    bool maintaining = false;
    bool done = false;
    rig.disk.before = [&](const SimDisk::Operation& operation) {
      if (maintaining && operation.kind == SimDisk::Operation::Kind::read &&
          operation.name == "pages/images" &&
          (operation.reads.front().into.size() == rig.options.slab_bytes) == of_a_slab &&
          !std::exchange(done, true)) {
        meanwhile();
      }
      return false;
    };
    for (int i = 0; i < 2000 && !done; ++i) {
      const ObjectId id = object_id(first_page + rig.draw(pages), 1);
      ASSERT_EQ(rig.commit(Rig::put(id, std::string(1000, 'g'))), Admission::granted);
      maintaining = true;
      rig.settle();
      maintaining = false;
    }
    rig.disk.before = nullptr;
    EXPECT_TRUE(done);
  }

  void expect_a_refusal() {
    rig.disk.set_capacity(rig.disk.used_bytes());
    RedoBuilder redo;
    const std::vector<std::byte> bytes(6000);
    for (PageId page = 0; page < 2 * pages; ++page) {
      redo.put(object_id(5000 + page, 0), Kind::plain, bytes);
    }
    const Rig::Transaction too_large{{redo.finish()}};
    Admission answer = Admission::later;
    for (int steps = 0; answer == Admission::later && steps < 100; ++steps) {
      rig.store->maintain();
      answer = rig.try_append(too_large);
    }
    EXPECT_EQ(answer, Admission::disk_full);
    rig.disk.set_capacity(1 << 30);
  }

  Rig rig{1};
};

TEST_F(StoreSlowRead, CompactionDelaysNoRefusal) {
  during_a_read(true, [&] { expect_a_refusal(); });
  rig.restart();
}

TEST_F(StoreSlowRead, FoldingDelaysNoRefusal) {
  during_a_read(false, [&] { expect_a_refusal(); });
  rig.restart();
}

}  // namespace
}  // namespace strake::test
