// What the store asks of a disk that the log needs too.
#include <gtest/gtest.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

using Call = SimDisk::Operation::Kind;

// Edits are scattered over pages that are all folded at first.
class BusyDisk : public testing::Test {
 protected:
  static constexpr PageId pages = 1500;

  struct Calls {
    int page_writes = 0;
    int page_file_growths = 0;
    int new_segments = 0;
    int fills = 0;
    int forces_of_new_names = 0;
  };

  static StoreOptions options() {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes = 256 << 20;
    options.min_tail_bytes = options.max_tail_bytes = 12 << 20;
    options.checkpoint_bytes = 512 << 10;
    options.old_version_bytes = 1 << 30;
    options.braking_time = StoreOptions().braking_time;
    options.steps_per_giving_back = 10;
    return options;
  }
  BusyDisk() {
    for (PageId page = 0; page < pages; ++page) {
      rig.commit(Rig::put(object_id(page, 0), std::string(4000, 'x')));
    }
    rig.idle();
    for (int step = 0; step < 5000; ++step) rig.store->maintain();  // The log's spares go.
  }

  // The clock stands still, so a commit that was slowed would not be granted.
  Calls edit(int commits) {
    Calls calls;
    bool after_new = false;
    rig.disk.before = [&](const SimDisk::Operation& operation) {
      const bool to_pages = operation.name == "pages/images";
      const bool is_new = operation.name.starts_with("log/segment-new");
      calls.page_writes += to_pages && operation.kind == Call::write ? 1 : 0;
      calls.page_file_growths += to_pages && operation.kind == Call::resize ? 1 : 0;
      calls.new_segments += is_new && operation.kind == Call::create ? 1 : 0;
      calls.fills += is_new && operation.kind == Call::write ? 1 : 0;
      calls.forces_of_new_names += after_new && operation.kind == Call::force_folder ? 1 : 0;
      after_new = is_new;
      return false;
    };
    for (; commits > 0; --commits) {
      const auto edit = Rig::put(object_id(rig.draw(pages), 1), std::string(3000, 'y'));
      EXPECT_EQ(rig.try_append(edit), Admission::granted);
      rig.flush_all();
      rig.settle();
    }
    rig.disk.before = nullptr;
    return calls;
  }
  [[nodiscard]] std::uint64_t backlog() const { return rig.store->status().backlog_bytes; }

  Rig rig{1, options()};
};

TEST_F(BusyDisk, NothingElseIsWrittenWhileTheLogStalls) {
  const Snapshot old = rig.store->newest();
  const Calls usual = edit(400);
  EXPECT_GT(usual.page_writes, 0);
  EXPECT_GT(usual.fills, 0);

  rig.store->note_disk({.stalling = true});
  const Calls stalled = edit(150);
  EXPECT_TRUE(rig.store->gives_way());
  EXPECT_EQ(stalled.page_writes, 0);
  EXPECT_GT(stalled.new_segments, 0);
  EXPECT_EQ(stalled.fills, 0);
  rig.verify(old);
}

TEST_F(BusyDisk, WorkGoesOnBeforeCommitsAreSlowedAndThenCatchesUpGently) {
  edit(3000);
  const std::uint64_t usual_backlog = backlog();
  const int usual_writes = edit(200).page_writes;

  rig.store->note_disk({.stalling = true});
  edit(3000);
  EXPECT_FALSE(rig.store->gives_way());
  EXPECT_GT(backlog(), usual_backlog * 11 / 10);

  rig.store->note_disk({});
  for (int spell = 0; spell < 10; ++spell) EXPECT_LT(edit(200).page_writes, usual_writes * 3 / 2);
  EXPECT_LT(backlog(), usual_backlog * 21 / 20);
  rig.store->note_disk({.stalling = true});
  EXPECT_TRUE(rig.store->gives_way());
  rig.restart();
}

TEST_F(BusyDisk, NothingGivesWayWhileTheCleanerIsBehind) {
  while (backlog() < rig.store->status().backlog_limit / 10 * 7) {
    rig.commit(Rig::put(object_id(rig.draw(pages), 1), std::string(3000, 'y')));
  }
  rig.store->maintain();
  rig.store->note_disk({.stalling = true});
  EXPECT_FALSE(rig.store->gives_way());
  rig.settle();
  edit(1);
}

TEST_F(BusyDisk, NoDebtLetsTheCleanerRestWhileCommitsAreSlowed) {
  rig.store->note_disk({.stalling = true});
  edit(1000);
  const std::uint64_t slowed_from = rig.store->status().backlog_limit / 4 * 3;
  while (backlog() <= slowed_from / 10 * 11) {
    rig.disk.set_now(rig.disk.now() + std::chrono::seconds(1));
    rig.store->make_room();
    rig.try_append(Rig::put(object_id(rig.draw(pages), 1), std::string(3000, 'y')));
    rig.flush_all();
  }
  rig.settle();
  EXPECT_LE(backlog(), slowed_from);
}

TEST_F(BusyDisk, ABusyStoreGrowsItsFilesInLargeSteps) {
  rig.store->note_disk({.slow = true});
  const Snapshot old = rig.store->newest();
  edit(400);
  const std::uint64_t before = rig.store->status().disk_bytes;
  const Calls calls = edit(600);
  EXPECT_GT(calls.new_segments, 3 * calls.forces_of_new_names);
  EXPECT_GT(rig.store->status().disk_bytes - before,
            calls.page_file_growths * 2 * rig.options.slab_bytes);
}

// Garbage then lies in the room that is kept for unfolded redo, and has to make way for it.
TEST_F(BusyDisk, WhatWasAdmittedIsFoldedThoughTheDiskThenFills) {
  edit(6000);
  const std::uint64_t live = rig.store->status().live_bytes;
  for (PageId page = pages;; ++page) {
    while (rig.store->make_room()) {
    }
    if (rig.try_append(Rig::put(object_id(page, 0), std::string(7000, 'z'))) != Admission::granted)
      break;
    rig.flush_all();
  }
  rig.disk.set_capacity(rig.disk.used_bytes());
  rig.idle();
  EXPECT_EQ(backlog(), 0);
  EXPECT_GT(rig.store->status().live_bytes, live);
  rig.restart();
}

TEST_F(BusyDisk, NoPowerCutWhileSegmentsAreAddedTogetherLosesAnything) {
  rig.store->note_disk({.slow = true});
  edit(500);
  int cuts = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (!operation.name.starts_with("log/segment-new") && operation.name != "log") return false;
    ++cuts;
    const auto disk = rig.disk.clone();
    disk->crash();
    const Store store(*disk, rig.options, 999);
    EXPECT_EQ(store.newest().commit(), rig.acknowledged());
    for (const std::string& name : disk->list("log"))
      EXPECT_FALSE(name.starts_with("log/segment-new"));
    return false;
  };
  while (cuts < 30) {
    rig.commit(Rig::put(object_id(rig.draw(pages), 1), std::string(3000, 'y')));
    rig.settle();
  }
  rig.disk.before = nullptr;
}

}  // namespace
}  // namespace strake::test
