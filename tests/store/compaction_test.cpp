// The space that pages take.
#include <gmock/gmock.h>

#include "store/pages/slabs.hpp"
#include "store/rewriting.hpp"

namespace strake::test {
namespace {

using Call = SimDisk::Operation::Kind;

TEST(StorePages, SpaceFollowsLiveDataUpAndDown) {
  Rig rig(1);
  for (PageId page = 0; page < 1000; ++page) rewrite(rig, page);
  for (int i = 0; i < 4000; ++i) rewrite(rig, rig.draw(1000));
  const StoreStatus churned = rig.store->status();
  EXPECT_LT(churned.disk_bytes, churned.live_bytes * 3 / 2);

  for (PageId page = 0; page < 1000; ++page) {
    if (page % 10 != 0) rig.commit(Rig::erase(object_id(page, 0)));
  }
  rig.idle();
  EXPECT_EQ(rig.store->status().live_bytes, churned.live_bytes / 10);
  EXPECT_LT(rig.store->status().disk_bytes, churned.disk_bytes / 4);
  rig.restart();
}

TEST(StorePages, CompactionWaitsForASlowDiskOnceForEachSlab) {
  const auto reads_to_compact = [](bool slow) {
    Rig rig(1, {.quiet_time = StoreOptions::tiny().quiet_time, .giving_back_interval = {}});
    const std::string half(30'000, 'x');
    for (PageId page = 0; page < 2000; ++page) rig.commit(Rig::put(object_id(page, 0), half));
    rig.idle();
    for (PageId page = 0; page < 2000; page += 2) rig.commit(Rig::erase(object_id(page, 0)));
    rig.options.memory_bytes = 1 << 20;
    rig.store = std::make_unique<Store>(rig.disk, rig.options, 1);
    rig.store->note_disk(slow ? DiskState::slow : DiskState::quick);
    int reads = 0;
    rig.disk.before = [&](const SimDisk::Operation& operation) {
      if (operation.kind == Call::read) ++reads;
      return false;
    };
    rig.idle();
    rig.disk.before = {};
    return reads;
  };
  EXPECT_LT(reads_to_compact(true), reads_to_compact(false));
}

StoreOptions with_backlog_of(std::uint64_t bytes) {
  StoreOptions options = roomy();
  options.memory_bytes = 64 << 20;
  options.min_tail_bytes = options.max_tail_bytes = bytes;
  return options;
}

TEST(StorePages, TheFirstWaveOfFoldingIsHardlyLargerThanWhatFollows) {
  constexpr PageId pages = 1000;
  constexpr int commits_per_spell = 200;
  for (const bool slow : {false, true}) {
    Rig rig(1, with_backlog_of(6 << 20));
    for (PageId page = 0; page < pages; ++page) {
      rig.commit(Rig::put(object_id(page, 0), std::string(4000, 'x')));
    }
    rig.idle();
    rig.store->note_disk(slow ? DiskState::slow : DiskState::quick);
    const auto most_written_in_a_spell = [&] {
      std::uint64_t most = 0;
      for (int spell = 0; spell < 16; ++spell) {
        const std::uint64_t before = rig.store->status().page_bytes_written;
        for (int i = 0; i < commits_per_spell; ++i) {
          rig.commit(Rig::put(object_id(rig.draw(pages), 1), std::string(3500, 'y')));
          rig.store->maintain();
        }
        most = std::max(most, rig.store->status().page_bytes_written - before);
      }
      return most;
    };
    const std::uint64_t at_first = most_written_in_a_spell();
    EXPECT_LT(at_first, most_written_in_a_spell() * 11 / 10) << slow;
    const std::uint64_t logged = commits_per_spell * 2 * block_size;  // Two blocks for each commit.
    EXPECT_LT(at_first, logged * 4 / 3) << slow;
  }
}

void expect_bounded_file_under_overload(const StoreOptions& options, DiskState disk, PageId pages) {
  Rig rig(1, options);
  rig.store->note_disk(disk);
  for (PageId page = 0; page < pages; ++page) {
    rig.commit(Rig::put(object_id(page, 0), std::string(4000, 'x')));
  }
  rig.idle();
  for (int step = 0; step < 10'000; ++step) {
    while (rig.try_append(Rig::put(object_id(rig.draw(pages), 1), "small")) == Admission::granted) {
      rig.flush_all();
    }
    rig.store->maintain();
  }
  const StoreStatus status = rig.store->status();
  EXPECT_LT(status.disk_bytes, status.live_bytes * 3 / 2);
}

TEST(StorePages, CompactionKeepsUpWhileTheBacklogStaysFull) {
  expect_bounded_file_under_overload(with_backlog_of(256 << 10), DiskState::quick, 1000);
}

TEST(StorePages, FoldingWaitsIfItWritesMoreThanCompactionFrees) {
  StoreOptions options = with_backlog_of(256 << 10);
  options.batch_bytes = options.slab_bytes;
  options.receipts_per_file = 1024;  // The list of their files counts as disk use too.
  expect_bounded_file_under_overload(options, DiskState::slow, 5000);
}

TEST(StorePages, RewritingOvergrowsTheFileButLettingGoDoesNot) {
  constexpr std::uint64_t slab = 64 << 10;
  storage::Slabs slabs(slab, 400 * slab, 0);
  slabs.finish_restoring();
  const auto write_slab = [&] {
    auto room = slabs.borrow(storage::Stream::cleaned, slab).value();
    room.used = slab;
    slabs.fill(room, slab, {});
    slabs.give_back(storage::Stream::cleaned, room);
  };
  for (int i = 0; i < 100; ++i) write_slab();
  for (int i = 0; i < 100; ++i) slabs.release({i * slab, slab / 8 * 7});
  EXPECT_FALSE(slabs.overgrown());
  for (int i = 0; i < 40; ++i) write_slab();
  EXPECT_FALSE(slabs.overgrown());
  for (int i = 0; i < 10; ++i) write_slab();
  EXPECT_TRUE(slabs.overgrown());
}

TEST(StorePages, CompactionWaitsUntilAPeakOfLiveBytesIsForgotten) {
  constexpr std::uint64_t slab = 64 << 10;
  storage::Slabs slabs(slab, 100 * slab, 0);
  for (int i = 0; i < 100; ++i) slabs.restore({i * slab, slab});
  slabs.finish_restoring();
  for (int i = 0; i < 100; ++i) slabs.release({i * slab, slab / 2});
  EXPECT_FALSE(slabs.pick_victim(false));
  EXPECT_TRUE(slabs.pick_victim(true));
  slabs.forget_peak(0.25);
  EXPECT_FALSE(slabs.pick_victim(false));
  slabs.forget_peak(0.5);
  EXPECT_TRUE(slabs.pick_victim(false));
  EXPECT_FALSE(slabs.overgrown());
}

TEST(StorePages, AFileThatHasShrunkIsCompactedBeforeItIsOvergrown) {
  constexpr std::uint64_t slab = 64 << 10;
  storage::Slabs slabs(slab, 400 * slab, 0);
  for (int i = 0; i < 400; ++i) slabs.restore({i * slab, slab});
  slabs.finish_restoring();
  for (int i = 100; i < 400; ++i) slabs.release({i * slab, slab});
  slabs.free(slabs.take_dead());
  while (slabs.begin_shrinking()) slabs.end_shrinking();
  ASSERT_TRUE(slabs.begin_growing());
  slabs.end_growing(400 * slab);
  for (int i = 0; !slabs.overgrown(); ++i) {
    auto room = slabs.borrow(storage::Stream::cleaned, slab).value();
    room.used = slab;
    slabs.fill(room, slab / 2, {});
    slabs.give_back(storage::Stream::cleaned, room);
    slabs.release({i * slab, slab / 2});
  }
  EXPECT_TRUE(slabs.pick_victim(false));
}

TEST(StorePages, AFileFullOfGarbageIsNotOvergrownAfterARestart) {
  constexpr std::uint64_t slab = 64 << 10;
  storage::Slabs slabs(slab, 100 * slab, 0);
  for (int i = 0; i < 100; ++i) slabs.restore({i * slab, slab / 4});
  slabs.finish_restoring();
  EXPECT_FALSE(slabs.overgrown());
  EXPECT_TRUE(slabs.pick_victim(false));
}

TEST(StorePages, SpaceGoesBackALittleAtATime) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 64 << 20;
  options.max_tail_bytes = 2 << 20;
  options.giving_back_interval = std::chrono::seconds(1);
  Rig rig(1, options);
  for (PageId page = 0; page < 1000; ++page) rewrite(rig, page);
  for (PageId page = 0; page < 1000; ++page) rig.commit(Rig::erase(object_id(page, 0)));

  const auto page_file = [&] { return rig.disk.contents("pages/images").size(); };
  const std::size_t pages_before = page_file();
  const std::size_t segments_before = rig.disk.list("log").size();
  std::uint64_t segments_removed = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (operation.kind == Call::remove && operation.name.starts_with("log/")) ++segments_removed;
    return false;
  };
  for (int round = 0; round < 100; ++round) {
    const std::uint64_t pages = page_file();
    rig.disk.pass_time(options.giving_back_interval);
    for (int i = 0; i < 50; ++i) rig.store->maintain();
    ASSERT_LE(std::exchange(segments_removed, 0), 1);
    ASSERT_LE(pages, page_file() + 8 * options.slab_bytes);
  }
  EXPECT_LT(page_file(), pages_before / 8);
  EXPECT_LT(rig.disk.list("log").size(), segments_before / 2);
}

}  // namespace
}  // namespace strake::test
