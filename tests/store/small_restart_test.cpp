// A start with less memory than the changes of its log take.
#include <gtest/gtest.h>

#include "store/backlog.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

class StoreSmallRestart : public testing::Test {
 protected:
  static constexpr std::uint64_t commits = 100;
  static constexpr PageId pages = 100;

  static StoreOptions options() {
    StoreOptions options = StoreOptions::tiny();
    options.quiet_time = std::chrono::hours(1);
    options.min_tail_bytes = options.max_tail_bytes = options.memory_bytes = 16 << 20;
    return options;
  }

  StoreSmallRestart() {
    rig.churn(30);
    for (Serial commit = 0; commit < commits; ++commit) {
      Rig::Transaction transaction;
      RedoBuilder redo;
      for (PageId page = 2000; page < 2000 + pages; ++page) {
        const ObjectId id = object_id(page, commit % 3);
        redo.put(id, Kind::plain, bytes_of(*(transaction.writes[id] = std::to_string(commit))));
      }
      transaction.parts.push_back(redo.finish());
      rig.commit(transaction);
    }
    rig.options.memory_bytes = commits * pages * storage::Backlog::change_overhead / 4;
  }

  Rig rig{1, options()};
};

TEST_F(StoreSmallRestart, U4ItFoldsWhatItHasNoRoomFor) {
  const std::uint64_t tail = rig.store->status().backlog_bytes;
  rig.restart();
  EXPECT_LT(rig.store->status().backlog_bytes, tail / 4);
  rig.idle();
  rig.restart();
}

TEST_F(StoreSmallRestart, APowerCutAtAnyOfItsWritesLosesNothing) {
  rig.store.reset();
  for (int failing = 0; !rig.store; ++failing) {
    rig.disk.before = [left = failing](const SimDisk::Operation& operation) mutable {
      return operation.kind == SimDisk::Operation::Kind::write && left-- == 0;
    };
    try {
      rig.store = std::make_unique<Store>(rig.disk, rig.options, 1);
    } catch (const DiskError&) {
      rig.disk.crash();
    }
  }
  rig.disk.before = {};
  rig.restart();
}

TEST_F(StoreSmallRestart, AFullDiskDoesNotPreventIt) {
  rig.disk.set_capacity(rig.disk.used_bytes());
  rig.restart();
}

}  // namespace
}  // namespace strake::test
