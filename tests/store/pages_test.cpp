// Snapshots, hot and large pages, and the space that pages take.
#include <numeric>

#include <gmock/gmock.h>

#include "model/limits.hpp"
#include "store/maintenance/pacer.hpp"
#include "store/pages/slabs.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

using Call = SimDisk::Operation::Kind;

StoreOptions keeping_old_versions() {
  StoreOptions options = StoreOptions::tiny();
  options.old_version_bytes = 1 << 30;
  return options;
}

void rewrite(Rig& rig, PageId page) {
  const std::string value(6000, static_cast<char>(rig.draw(256)));
  ASSERT_EQ(rig.commit(Rig::put(object_id(page, 0), value)), Admission::granted);
  rig.store->maintain();
}

TEST(StoreSnapshots, H16IdleReaderKeepsOneVersionOfEachPageAndNoLog) {
  Rig rig(1, keeping_old_versions());
  for (PageId page = 0; page < 100; ++page) rewrite(rig, page);
  {
    const Snapshot idle = rig.store->newest();
    for (int i = 0; i < 2000; ++i) rewrite(rig, rig.draw(100));
    rig.settle();
    EXPECT_LT(rig.store->status().old_version_bytes, 100 * 7000);
    EXPECT_LT(rig.store->status().log_bytes, 2 * rig.options.max_tail_bytes);
    rig.verify(idle);
  }
  rig.settle();
  EXPECT_EQ(rig.store->status().old_version_bytes, 0);
}

TEST(StoreSnapshots, OldVersionsGoInFewStepsSinceEachMayWaitForTheDisk) {
  StoreOptions options = keeping_old_versions();
  options.memory_bytes = 64 << 20;
  Rig rig(1, options);
  const auto write_all = [&] {
    for (PageId page = 0; page < 5000; ++page) rig.commit(Rig::put(object_id(page, 0), "small"));
    rig.idle();
  };
  write_all();
  std::optional held = rig.store->newest();
  write_all();
  ASSERT_GT(rig.store->status().old_version_bytes, 0);
  held.reset();
  rig.store->maintain();
  EXPECT_EQ(rig.store->status().old_version_bytes, 0);
}

TEST(StoreSnapshots, OldVersionsGoLittleByLittleWhileTheCleanerFolds) {
  constexpr PageId pages = 5000;
  StoreOptions options = keeping_old_versions();
  options.memory_bytes = 64 << 20;
  Rig rig(1, options);
  const auto write_all = [&] {
    for (PageId page = 0; page < pages; ++page) rig.commit(Rig::put(object_id(page, 0), "small"));
    rig.idle();
  };
  write_all();
  std::optional held = rig.store->newest();
  write_all();
  PageId other = pages;
  const auto busy_step = [&] {
    for (int i = 0; i < 4; ++i) rig.commit(Rig::put(object_id(other++, 0), "small"));
    rig.store->maintain();
    return rig.store->status().old_version_bytes;
  };
  const std::uint64_t kept = busy_step();
  held.reset();
  EXPECT_GT(busy_step(), kept / 2);
  while (busy_step() > kept / 100) ASSERT_LT(other, 2 * pages);
}

TEST(StoreSnapshots, H16PastTheLimitTheOldestExpires) {
  Rig rig(1);
  for (PageId page = 0; page < 60; ++page) rewrite(rig, page);
  const Snapshot oldest = rig.store->newest();
  for (PageId page = 0; page < 35; ++page) rewrite(rig, page);
  const Snapshot younger = rig.store->newest();
  for (PageId page = 0; page < 30; ++page) rewrite(rig, page);
  rig.settle();

  EXPECT_TRUE(oldest.expired());
  EXPECT_THROW(std::ignore = rig.store->read(0, oldest, false), SnapshotExpired);
  EXPECT_LE(rig.store->status().old_version_bytes, rig.options.old_version_bytes);
  rig.verify(younger);
}

TEST(StoreSnapshots, Q3ABackupOutlastsTheLimitsOfOtherViews) {
  constexpr PageId pages = 1000;
  Rig rig(1);
  const auto write_all = [&] {
    for (PageId page = 0; page < pages; ++page) rewrite(rig, page);
  };
  write_all();  // Some of this is still unfolded when the backup begins.
  std::optional backup = rig.store->newest().for_backup();
  const Snapshot sharing = rig.store->newest();
  rewrite(rig, 0);
  const Snapshot view = rig.store->newest();
  write_all();
  write_all();
  rig.idle();

  EXPECT_TRUE(view.expired());
  ASSERT_FALSE(backup->expired());
  EXPECT_GT(rig.store->status().old_version_bytes, 4 * rig.options.old_version_bytes);
  rig.verify(*backup);
  backup.reset();
  rig.idle();
  EXPECT_TRUE(sharing.expired());
  EXPECT_EQ(rig.store->status().old_version_bytes, 0);
}

TEST(StoreSnapshots, Q3ABackupGivesWayOnAFullDisk) {
  Rig rig(1);
  rig.disk.set_capacity(3 << 20);
  std::vector<Snapshot> held;
  for (int round = 0; round < 10; ++round) {
    for (PageId page = 0; page < 100; ++page) ASSERT_NO_FATAL_FAILURE(rewrite(rig, page));
    held.push_back(rig.store->newest().for_backup());
  }
  EXPECT_TRUE(held.front().expired());
  rig.verify(held.back());
}

// The disk has less room than other views may keep.
TEST(StoreSnapshots, AF5ABackupGetsNoCommitRefused) {
  for (const PageId pages : {100, 150, 200}) {
    SCOPED_TRACE(pages);
    Rig rig(pages, keeping_old_versions());
    rig.disk.set_capacity(3 << 20);
    for (PageId page = 0; page < pages; ++page) ASSERT_NO_FATAL_FAILURE(rewrite(rig, page));
    std::vector<Snapshot> held;
    for (int round = 0; round < 6; ++round) {
      held.push_back(rig.store->newest().for_backup());
      for (PageId page = 0; page < pages; ++page) ASSERT_NO_FATAL_FAILURE(rewrite(rig, page));
    }
    EXPECT_TRUE(held.front().expired());
  }
}

void expect_to_outlast_a_huge_commit(Rig& rig, const Snapshot& backup) {
  RedoBuilder huge;
  const std::string value(6000, 'x');
  for (PageId page = 200; page < 600; ++page) {
    huge.put(object_id(page, 0), Kind::plain, std::as_bytes(std::span(value)));
  }
  EXPECT_EQ(rig.commit({{huge.finish()}}), Admission::disk_full);
  rig.idle();
  ASSERT_FALSE(backup.expired());
  rig.verify(backup);
}

TEST(StoreSnapshots, AF5ABackupOutlastsACommitThatCouldNeverFit) {
  Rig rig(1, keeping_old_versions());
  rig.disk.set_capacity(3 << 20);
  for (PageId page = 0; page < 200; ++page) rewrite(rig, page);
  const Snapshot backup = rig.store->newest().for_backup();
  for (PageId page = 0; page < 10; ++page) rewrite(rig, page);
  rig.idle();
  expect_to_outlast_a_huge_commit(rig, backup);
}

TEST(StoreSnapshots, AJ4ABackupOutlastsACommitThatAnotherDiskRefuses) {
  Rig rig(1, keeping_old_versions());
  for (PageId page = 0; page < 20; ++page) rewrite(rig, page);
  const Snapshot backup = rig.store->newest().for_backup();
  for (PageId page = 0; page < 10; ++page) rewrite(rig, page);
  rig.idle();
  rig.disk.set_capacity(rig.disk.used_bytes("log") + 200'000, "log");
  expect_to_outlast_a_huge_commit(rig, backup);
}

// Its versions lie scattered among live ones, so their room comes back only with compaction.
// With no backup, this disk is too small to rewrite 220 pages.
TEST(StoreSnapshots, AJ8NoCommitIsRefusedWhileABackupsRoomComesBack) {
  for (const PageId pages : {150, 200, 210}) {
    for (const PageId seed : {1, 2, 3}) {
      SCOPED_TRACE(testing::Message() << pages << " pages, seed " << seed);
      Rig rig(seed, keeping_old_versions());
      rig.disk.set_capacity(2 << 20, "pages");
      for (PageId page = 0; page < pages; ++page) ASSERT_NO_FATAL_FAILURE(rewrite(rig, page));
      for (int round = 0; round < 8; ++round) {
        const Snapshot backup = rig.store->newest().for_backup();
        for (PageId i = 0; i < pages; ++i) ASSERT_NO_FATAL_FAILURE(rewrite(rig, rig.draw(pages)));
      }
    }
  }
}

// Slabs that are on their way back to the disk count neither there nor in the file.
TEST(StoreFullDisk, AP4NoCommitIsRefusedForRoomThatACleanerIsMoving) {
  constexpr PageId pages = 200;
  Rig rig(1, keeping_old_versions());
  for (PageId page = 0; page < pages; ++page) rewrite(rig, page);
  rig.idle();
  const std::uint64_t capacity = rig.disk.used_bytes("pages");
  rig.disk.set_capacity(capacity, "pages");
  RedoBuilder puts;
  const std::string value(6000, 'x');
  for (PageId page = 0; puts.size() + 12 * rig.options.slab_bytes < capacity; ++page) {
    puts.put(object_id(page, 0), Kind::plain, std::as_bytes(std::span(value)));
  }
  const Rig::Transaction nearly_all{{puts.finish()}};
  RedoBuilder erases;
  for (PageId page = 0; page < pages; ++page) erases.erase(object_id(page, 0));
  ASSERT_EQ(rig.commit({{erases.finish()}}), Admission::granted);

  int moves = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (operation.kind != Call::resize || operation.name != "pages/images") return false;
    if (rig.store->status().live_bytes > 0 || moves++ > 0) return false;
    rig.store->maintain();  // A second cleaner looks meanwhile.
    EXPECT_EQ(rig.store->admit(nearly_all.parts), Admission::later);
    return false;
  };
  rig.idle();
  rig.disk.before = nullptr;
  EXPECT_GT(moves, 0);
  EXPECT_EQ(rig.commit(nearly_all), Admission::granted);
}

TEST(StoreSnapshots, AJ6ABackupYieldsOnlyOnceNoViewSharesItsState) {
  constexpr PageId pages = 200;
  Rig rig(pages, keeping_old_versions());
  rig.disk.set_capacity(3 << 20);
  for (PageId page = 0; page < pages; ++page) ASSERT_NO_FATAL_FAILURE(rewrite(rig, page));
  std::optional view = rig.store->newest();
  const Snapshot backup = view->for_backup().for_backup();
  const std::string value(6000, 'x');
  Admission last = Admission::granted;
  for (PageId page = 0; page < pages && last == Admission::granted; ++page) {
    RedoBuilder redo;
    redo.put(object_id(page, 0), Kind::plain, std::as_bytes(std::span(value)));
    last = rig.commit({{redo.finish()}});
  }
  EXPECT_EQ(last, Admission::disk_full);
  ASSERT_FALSE(view->expired());
  rig.verify(*view);

  view.reset();
  rig.idle();
  for (PageId page = 0; page < pages; ++page) ASSERT_NO_FATAL_FAILURE(rewrite(rig, page));
  EXPECT_TRUE(backup.expired());
}

TEST(StoreSnapshots, N2AnOlderViewKeepsWhatItSharesWithAnotherUsersViews) {
  for (const PageId scale : {1, 10}) {
    StoreOptions options = StoreOptions::tiny();
    options.old_version_bytes *= scale;
    options.memory_bytes *= scale;
    Rig rig(1, options);
    const PageId pages = 60 * scale;
    for (PageId page = 0; page < pages; ++page) rewrite(rig, page);
    std::vector<Snapshot> views;
    PageId page = 0;
    while (views.size() < 3) {
      views.push_back(rig.store->newest());
      while (page < 10 * scale * views.size()) rewrite(rig, page++);
    }
    views[0].note_viewers({{views[0].commit()}, {views[1].commit(), views[2].commit()}});
    for (; page < pages && !views[0].expired(); rig.idle()) rewrite(rig, page++);

    EXPECT_TRUE(views[0].expired());
    ASSERT_FALSE(views[1].expired() || views[2].expired()) << scale;
    rig.verify(views[1]);
  }
}

TEST(StoreSnapshots, H16OldVersionsGiveWayOnAFullDisk) {
  StoreOptions options = StoreOptions::tiny();
  options.old_version_bytes = 4 << 20;
  Rig rig(1, options);
  rig.disk.set_capacity(3 << 20);
  std::vector<Snapshot> held;
  for (int round = 0; round < 10; ++round) {
    for (PageId page = 0; page < 100; ++page) ASSERT_NO_FATAL_FAILURE(rewrite(rig, page));
    held.push_back(rig.store->newest());
  }
  EXPECT_TRUE(held.front().expired());
  rig.verify(held.back());
}

// No old version is allowed, and the owner has yet to take any of a hundred states.
class StoreQueuedStates : public testing::Test {
 protected:
  StoreQueuedStates() {
    rig.owner_lags = true;
    for (int i = 0; i < 100; ++i) {
      rewrite(rig, 1);
      queue.push_back(rig.store->newest());
    }
  }

  static StoreOptions without_old_versions() {
    StoreOptions options = StoreOptions::tiny();
    options.old_version_bytes = 0;
    return options;
  }

  Rig rig{1, without_old_versions()};
  std::vector<Snapshot> queue;
};

TEST_F(StoreQueuedStates, StatesOnTheirWayToTheOwnerNeverExpire) {
  rig.settle();
  for (const Snapshot& state : queue) rig.verify(state);
}

TEST(StoreSnapshots, W1TheOwnersStateOutlivesGroupsThatAreIndexedTogether) {
  StoreOptions options = StoreOptions::tiny();
  options.old_version_bytes = 0;
  Rig rig(1, options);
  rewrite(rig, 1);
  const Snapshot visible = rig.store->newest();
  for (const char* value : {"first", "second"}) {
    rig.append(Rig::put(object_id(1, 1), value));
    ASSERT_TRUE(rig.store->force());
  }
  const auto on_its_way = rig.store->index();
  rig.idle();
  ASSERT_FALSE(visible.expired());
  rig.verify(visible);
}

TEST(StoreSnapshots, W1AVersionThatIsGoneCountsAsChanged) {
  StoreOptions options = StoreOptions::tiny();
  options.old_version_bytes = 0;
  Rig rig(1, options);
  rewrite(rig, 1);
  const Snapshot old = rig.store->newest();
  rewrite(rig, 1);
  rewrite(rig, 2);
  rig.idle();
  ASSERT_TRUE(old.expired());
  EXPECT_GT(rig.store->version(1, old), old.commit());
}

TEST_F(StoreQueuedStates, CommitsDoNotWaitForAStateThatCannotExpire) {
  rig.idle();
  rig.disk.set_capacity(rig.disk.used_bytes());
  rig.settle();
  // The page file may have room in hand, up to the limit on unfolded redo.
  Admission admission = Admission::granted;
  for (PageId page = 2; page < 7 && admission == Admission::granted; ++page)
    admission = rig.commit(Rig::put(object_id(page, 0), std::string(20'000, 'x')));
  EXPECT_EQ(admission, Admission::disk_full);
}

TEST(StoreSnapshots, OldRedoStaysOnDiskWhenMemoryIsShort) {
  StoreOptions options = keeping_old_versions();
  options.memory_bytes = 1 << 20;
  Rig rig(1, options);
  std::vector<Snapshot> held;
  for (int i = 0; i < 40; ++i) {
    rig.churn(10);
    held.push_back(rig.store->newest());
  }
  rig.settle();
  EXPECT_GT(rig.store->status().old_version_bytes, 2 * rig.options.memory_bytes);
  for (const Snapshot& state : held) rig.verify(state);
}

TEST(StoreSnapshots, OldRedoLeavesCurrentPagesInMemory) {
  constexpr PageId pages = 1000;
  StoreOptions options = keeping_old_versions();
  options.memory_bytes = 14 << 20;
  options.max_tail_bytes = 4 << 20;
  Rig rig(1, options);
  for (PageId page = 0; page < pages; ++page) rewrite(rig, page);

  std::deque<Snapshot> held;
  for (int i = 0; i < 4000; ++i) {
    if (i % 500 == 0) held.push_back(rig.store->newest());
    if (held.size() > 6) held.pop_front();
    rig.commit(Rig::put(object_id(rig.draw(pages), 1), std::string(1500, static_cast<char>(i))));
    rig.store->maintain();
  }
  for (PageId page = 0; page < pages; ++page) {
    ASSERT_TRUE(rig.store->try_read(page, rig.store->newest(), true)) << page;
  }
  for (const Snapshot& state : held) rig.verify(state);
}

// Pages that hold a small object beside a large one, with too little memory for any old redo.
class StoreKeptLog : public testing::Test {
 protected:
  static constexpr PageId pages = 200;

  static StoreOptions options() {
    StoreOptions options = keeping_old_versions();
    options.memory_bytes = 4 << 20;
    options.max_tail_bytes = 1 << 20;
    return options;
  }

  void SetUp() override {
    for (PageId page = 0; page < pages; ++page) rewrite(rig, page);
    rig.idle();
  }

  void edit(int times) {
    for (int i = 0; i < times; ++i) {
      const std::string value(3000, static_cast<char>(rig.draw(256)));
      rig.commit(Rig::put(object_id(rig.draw(pages), 1), value));
      rig.store->maintain();
    }
  }

  [[nodiscard]] std::uint64_t log_on_disk() {
    return rig.disk.list("log").size() * rig.options.segment_bytes;
  }

  Rig rig{1, options()};
};

TEST_F(StoreKeptLog, H16ASnapshotKeepsNoLogFromAfterItBegan) {
  edit(500);
  {
    const Snapshot held = rig.store->newest();
    edit(5000);
    rig.idle();
    EXPECT_GT(log_on_disk(), rig.options.max_tail_bytes / 2);
    EXPECT_LT(log_on_disk(), rig.options.max_tail_bytes * 3 / 2);
    rig.verify(held);
  }
  rig.idle();
  EXPECT_EQ(rig.store->status().old_version_bytes, 0);
  EXPECT_LT(log_on_disk(), rig.options.max_tail_bytes / 2);
}

TEST_F(StoreKeptLog, AScanReadsEachCommitOnceAndOpensEachSegmentOnce) {
  constexpr PageId pages_per_commit = 8;
  const std::vector value(3000, std::byte{'y'});
  const auto edit_neighbours = [&](PageId first) {
    RedoBuilder redo;
    for (PageId page = first; page < first + pages_per_commit; ++page) {
      redo.put(object_id(page, 1), Kind::plain, value);
    }
    rig.commit({{redo.finish()}});
  };
  for (PageId first = 0; first < pages; first += pages_per_commit) edit_neighbours(first);
  const Snapshot held = rig.store->newest();
  std::vector<PageId> all(pages);
  std::iota(all.begin(), all.end(), 0);
  const std::vector<Page> before = rig.store->read(all, held, /*bulk=*/true);
  for (int round = 0; round < 8; ++round) {
    for (PageId first = 0; first < pages; first += pages_per_commit) edit_neighbours(first);
  }
  rig.idle();

  std::size_t reads = 0;
  std::multiset<std::string> opened;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (!operation.name.starts_with("log/")) return false;
    reads += operation.reads.size();
    if (operation.kind == Call::examine) opened.insert(operation.name);
    return false;
  };
  const std::vector<Page> after = rig.store->read(all, held, /*bulk=*/true);
  rig.disk.before = nullptr;
  ASSERT_GT(opened.size(), 1);
  EXPECT_LE(reads, pages / pages_per_commit + opened.size());
  for (const std::string& name : opened) ASSERT_EQ(opened.count(name), 1) << name;
  for (PageId page = 0; page < pages; ++page) {
    EXPECT_TRUE(std::ranges::equal(after[page].encoded().bytes(), before[page].encoded().bytes()));
  }
}

TEST_F(StoreKeptLog, ManySnapshotsCostLittleWriting) {
  const auto written_while = [&](std::size_t snapshots) {
    const std::uint64_t before = rig.store->status().page_bytes_written;
    std::deque<Snapshot> held;
    for (int i = 0; i < 1000; ++i) {
      held.push_back(rig.store->newest());
      if (held.size() > snapshots) held.pop_front();
      edit(3);
    }
    for (const Snapshot& state : held) rig.verify_page(rig.draw(pages), state);
    return rig.store->status().page_bytes_written - before;
  };
  const std::uint64_t without = written_while(0);
  EXPECT_LT(written_while(100), without * 3 / 2);
}

TEST_F(StoreKeptLog, SnapshotsGiveWayBeforeCommitsMustWaitForRoom) {
  rig.options.old_version_bytes = 48 << 20;  // On a short disk, enough for one snapshot.
  rig.restart();
  rig.disk.set_capacity(12 << 20);
  std::vector<Snapshot> held;
  int waits = 0;
  for (int i = 0; i < 6000; ++i) {
    if (i % 500 == 0) held.push_back(rig.store->newest());
    const auto edit = Rig::put(object_id(rig.draw(pages), 1), std::string(1500, 'x'));
    if (rig.try_append(edit) != Admission::granted) ++waits;
    rig.flush_all();
    rig.store->maintain();
  }
  EXPECT_EQ(waits, 0);
  EXPECT_TRUE(held.front().expired());
  rig.verify(held.back());
}

TEST_F(StoreKeptLog, S4DamagedRedoIsNeverServed) {
  edit(500);
  const Snapshot held = rig.store->newest();
  edit(1000);
  rig.idle();
  for (const std::string& name : rig.disk.list("log")) {
    auto& bytes = rig.disk.contents(name);
    for (std::size_t at = 1000; at < bytes.size(); at += block_size) bytes[at] ^= std::byte{1};
  }
  EXPECT_THAT([&] { rig.verify(held); },
              testing::ThrowsMessage<Corrupt>(testing::HasSubstr("log/segment-")));
  rig.verify(rig.store->newest());
}

TEST(StorePages, CacheYieldsToTheRestOfTheHeap) {
  static std::uint64_t heap_bytes = 0;
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 4 << 20;
  options.measure_heap = [] { return std::optional(HeapUse{heap_bytes}); };
  Rig rig(1, options);
  const auto cached_pages = [&] {
    int count = 0;
    for (PageId page = 0; page < 200; ++page) {
      if (rig.store->try_read(page, rig.store->newest(), true)) ++count;
    }
    return count;
  };
  for (PageId page = 0; page < 200; ++page) rewrite(rig, page);
  rig.idle();
  EXPECT_EQ(cached_pages(), 200);
  heap_bytes = options.memory_bytes;
  rig.idle();
  EXPECT_LT(cached_pages(), 50);
  heap_bytes = 0;
}

TEST(StoreSnapshots, MayOutliveTheStore) {
  Rig rig(1);
  const Snapshot state = rig.store->newest();
  rig.store.reset();
  EXPECT_FALSE(state.expired());
}

TEST(StorePages, LargeObjectIsRewrittenWithoutEverWaiting) {
  Rig rig(1, {});
  const auto transaction = Rig::put(object_id(1, 0), std::string(limits::stored_object, 'x'));
  for (int i = 0; i < 200; ++i) {
    ASSERT_EQ(rig.try_append(transaction), Admission::granted);
    if (i % 4 == 0) rig.flush();
    rig.store->maintain();
  }
}

TEST(StorePages, S2OnlyAPageThatWouldPassItsLimitIsRefused) {
  Rig rig(1);
  const std::string chunk(limits::stored_object, 'x');
  RedoBuilder redo;
  for (Serial serial = 0; serial < 62; ++serial) {
    redo.put(object_id(1, serial), Kind::plain, std::as_bytes(std::span(chunk)));
  }
  Rig::Transaction nearly_full{{redo.finish()}};
  for (Serial serial = 0; serial < 62; ++serial) nearly_full.writes[object_id(1, serial)] = chunk;
  ASSERT_EQ(rig.commit(nearly_full), Admission::granted);
  rig.restart();

  // The second must wait for the first, which is not even forced yet, to be measured.
  EXPECT_EQ(rig.append(Rig::put(object_id(1, 62), chunk)), Admission::granted);
  EXPECT_EQ(rig.append(Rig::put(object_id(1, 63), chunk)), Admission::page_too_large);
  EXPECT_EQ(rig.commit(Rig::erase(object_id(1, 0))), Admission::granted);
  EXPECT_EQ(rig.commit(Rig::put(object_id(1, 63), chunk)), Admission::granted);
  rig.restart();
}

TEST(StorePages, WithMemoryToSpareNothingIsRead) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 64 << 20;
  Rig rig(1, options);
  rig.settle();
  rig.disk.before = [](const SimDisk::Operation& operation) {
    EXPECT_NE(operation.kind, Call::read);
    return false;
  };
  for (PageId i = 0; i < 500; ++i) rewrite(rig, i % 50);
  rig.verify(rig.store->newest());
  EXPECT_GT(rig.store->status().page_bytes_written, 0);
}

TEST(StorePages, BulkReadsLeaveTheCacheAndRestartsWarmIt) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 64 << 20;
  Rig rig(1, options);
  for (PageId page = 0; page < 50; ++page) rewrite(rig, page);
  rig.store = std::make_unique<Store>(rig.disk, options, 1);
  Store& store = *rig.store;
  const auto cached = [&](PageId page) {
    return store.try_read(page, store.newest(), true).has_value();
  };

  std::ignore = store.read(0, store.newest(), true);
  std::ignore = store.read(1, store.newest(), false);
  EXPECT_FALSE(cached(0));
  EXPECT_TRUE(cached(1));
  rig.settle();
  for (PageId page = 0; page < 50; ++page) EXPECT_TRUE(cached(page));
}

TEST(StorePages, ImageThatMovesDuringAReadIsFoundAgain) {
  Rig rig(1, keeping_old_versions());
  for (PageId page = 0; page <= 200; ++page) rewrite(rig, page);
  rig.idle();
  rig.store = std::make_unique<Store>(rig.disk, rig.options, 1);

  RedoBuilder redo;
  for (PageId page = 0; page <= 200; ++page) {
    if (page != 180) redo.erase(object_id(page, 0));
  }
  rig.commit({{redo.finish()}});

  // While the read of the only page left waits, the cleaner catches up and the file shrinks.
  int reads = 0;
  bool overtaking = false;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (overtaking || operation.kind != Call::read || ++reads > 1) return false;
    overtaking = true;
    rig.idle();
    overtaking = false;
    return false;
  };
  rig.verify_page(180, rig.store->newest());
  EXPECT_EQ(reads, 2);
}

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
    Rig rig(1, {.quiet_steps = 10});
    const std::string half(30'000, 'x');
    for (PageId page = 0; page < 2000; ++page) rig.commit(Rig::put(object_id(page, 0), half));
    rig.idle();
    for (PageId page = 0; page < 2000; page += 2) rig.commit(Rig::erase(object_id(page, 0)));
    rig.options.memory_bytes = 1 << 20;
    rig.store = std::make_unique<Store>(rig.disk, rig.options, 1);
    rig.store->note_disk({.slow = slow});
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
  StoreOptions options = keeping_old_versions();
  options.memory_bytes = 64 << 20;
  options.min_tail_bytes = options.max_tail_bytes = bytes;
  return options;
}

TEST(StorePages, TheFirstWaveOfFoldingIsHardlyLargerThanWhatFollows) {
  constexpr PageId pages = 1000;
  constexpr int commits_per_spell = 200;
  for (const bool slow : {false, true}) {
    Rig rig(1, with_backlog_of(18 << 20));  // The cleaner's target is 12 MiB.
    for (PageId page = 0; page < pages; ++page) {
      rig.commit(Rig::put(object_id(page, 0), std::string(11'500, 'x')));
    }
    rig.idle();
    rig.store->note_disk({.slow = slow});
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
    EXPECT_LT(at_first, commits_per_spell * 2 * block_size * 4 / 3)
        << slow;  // A commit logs two blocks.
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
    while (rig.store->status().backlog_bytes < rig.options.max_tail_bytes / 16 * 15) {
      rig.commit(Rig::put(object_id(rig.draw(pages), 1), "small"));
    }
    rig.store->maintain();
  }
  const StoreStatus status = rig.store->status();
  EXPECT_LT(status.disk_bytes, status.live_bytes * 3 / 2);
}

TEST(StorePages, CompactionKeepsUpWhileTheBacklogStaysFull) {
  expect_bounded_file_under_overload(with_backlog_of(256 << 10), {}, 1000);
}

TEST(StorePages, FoldingWaitsIfItWritesMoreThanCompactionFrees) {
  StoreOptions options = with_backlog_of(256 << 10);
  options.batch_bytes = options.slab_bytes;
  options.receipts_per_file = 1024;  // The list of their files counts as disk use too.
  expect_bounded_file_under_overload(options, {.slow = true}, 5000);
}

// Little log changes many pages, so checkpoints are rare and one fold may rewrite most of the file.
TEST(StorePages, AH1WideCommitsLeaveTheFileWithinItsBound) {
  for (const PageId pages : {1300, 1340, 1380, 1420}) {
    StoreOptions options = with_backlog_of(4 << 20);
    options.checkpoint_bytes = options.max_tail_bytes;
    options.batch_bytes = 2 * options.slab_bytes;
    options.steps_per_giving_back = StoreOptions().steps_per_giving_back;
    Rig rig(1, options);
    for (PageId page = 0; page < pages; ++page) {
      rig.commit(Rig::put(object_id(page, 0), std::string(4000, 'x')));
    }
    rig.idle();
    for (int commit = 0; commit < 600; ++commit) {
      RedoBuilder redo;
      for (PageId page = rig.draw(20); page < pages; page += 1 + rig.draw(20)) {
        redo.put(object_id(page, 1), Kind::plain, {});
      }
      rig.commit({{redo.finish()}});
    }
    EXPECT_LE(rig.disk.contents("pages/images").size(), rig.store->status().live_bytes * 3 / 2)
        << "with " << pages << " pages";
  }
}

// Pages of 4,000 bytes, all folded, whose backlog may be twice as large as they are.
class StoreRoomyDisk : public testing::Test {
 protected:
  static constexpr PageId pages = 2000;

  static StoreOptions options() {
    StoreOptions options = with_backlog_of(16 << 20);
    options.min_tail_bytes = 256 << 10;
    return options;
  }
  static Rig::Transaction rewrite(PageId page) {
    return Rig::put(object_id(page, 0), std::string(4000, 'x'));
  }
  StoreRoomyDisk() {
    for (PageId page = 0; page < pages; ++page) rig.commit(rewrite(page));
    rig.idle();
  }

  Rig rig{1, options()};
};

TEST_F(StoreRoomyDisk, BD1ALargeSaveDoesNotLowerTheLimitForOthers) {
  const std::uint64_t limit = rig.store->status().backlog_limit;
  Rig::Transaction save;
  for (PageId page = pages; page < pages + pages / 4; ++page)
    save.parts.push_back(rewrite(page).parts.front());
  ASSERT_EQ(rig.commit(save), Admission::granted);
  rig.store->maintain();
  EXPECT_GE(rig.store->status().backlog_limit, limit);
}

TEST_F(StoreRoomyDisk, BD2RewritesMayLagAsFarAsAnyRedo) {
  for (PageId page = 0; page < pages; ++page) {
    ASSERT_EQ(rig.commit(rewrite(page)), Admission::granted);
    const StoreStatus status = rig.store->status();
    ASSERT_GT(status.backlog_limit, status.live_bytes);
  }
}

TEST_F(StoreRoomyDisk, BD3ThePageFileKeepsRoomInHandAfterALoad) {
  const auto room_in_hand = [&] {
    return rig.disk.contents("pages/images").size() - rig.store->status().live_bytes;
  };
  EXPECT_GE(room_in_hand(), rig.store->status().live_bytes / 3);
  for (PageId page = 0; page < pages / 2; ++page) rig.commit(rewrite(page));
  rig.store->maintain();
  EXPECT_GE(room_in_hand(), rig.store->status().live_bytes);  // Twice what those may add.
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

TEST(StorePages, GarbageMayLieInRoomThatTheFileKeepsAnyway) {
  constexpr std::uint64_t slab = 64 << 10;
  storage::Slabs slabs(slab, 200 * slab, 0);
  for (int i = 0; i < 160; ++i) slabs.restore({i * slab, slab / 2});
  slabs.finish_restoring();
  EXPECT_TRUE(slabs.pick_victim(false));
  slabs.note_reserved(100 * slab);
  EXPECT_FALSE(slabs.pick_victim(false));
  EXPECT_TRUE(slabs.pick_victim(true));

  while (!slabs.pick_victim(false)) {
    auto room = slabs.borrow(storage::Stream::cleaned, slab).value();
    room.used = slab;
    slabs.fill(room, block_size, {});
    slabs.give_back(storage::Stream::cleaned, room);
  }
  EXPECT_GE(slabs.usage().free, 4 * slab) << "it begins before the file must grow";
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

TEST(StorePages, FoldingInAHurryLeavesNoDebt) {
  const StoreOptions options;
  constexpr std::uint64_t limit = 1 << 30;
  storage::Reclaimer reclaimer(0);
  storage::Backlog backlog({}, reclaimer);
  storage::Pacer pacer(options, backlog);
  pacer.note_disk(/*slow=*/true);
  const auto allowed_after = [&](std::uint64_t new_log, std::uint64_t folded) {
    storage::Backlog::Entry entry;
    entry.changes.push_back({1, 1});
    entry.weight = new_log;
    backlog.add(entry);
    return pacer.allows(limit, folded);
  };
  EXPECT_FALSE(allowed_after(limit / 4, limit));
  EXPECT_TRUE(allowed_after(limit / 16, limit));
}

TEST(StorePages, SpaceGoesBackALittleAtATime) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 64 << 20;
  options.max_tail_bytes = 2 << 20;
  options.steps_per_giving_back = 50;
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
    for (std::uint64_t i = 0; i < options.steps_per_giving_back; ++i) rig.store->maintain();
    ASSERT_LE(std::exchange(segments_removed, 0), 1);
    ASSERT_LE(pages, page_file() + 8 * options.slab_bytes);
  }
  EXPECT_LT(page_file(), pages_before / 8);
  EXPECT_LT(rig.disk.list("log").size(), segments_before / 2);
}

TEST_F(StoreKeptLog, E24AHotPageAtASnapshotTakesFewReads) {
  const auto count = [&](int times) {
    for (int i = 0; i < times; ++i) {
      rig.append(Rig::put(object_id(pages, i % 32), std::to_string(i)));
      if (i % 50 == 0) rig.flush_all();
    }
    rig.flush_all();
  };
  edit(300);
  std::vector<Snapshot> held{rig.store->newest()};
  edit(300);  // Takes the memory that there is for old redo.
  for (const int times : {500, 3, 5, 5, 400}) {
    count(times);
    held.push_back(rig.store->newest());
  }
  count(600);
  edit(2000);
  rig.idle();
  for (const Snapshot& state : held) {
    int reads = 0;
    rig.disk.before = [&](const SimDisk::Operation& operation) {
      reads += operation.kind == Call::read ? 1 : 0;
      return false;
    };
    rig.verify_page(pages, state);
    rig.disk.before = nullptr;
    EXPECT_LT(reads, 20);
  }
}

}  // namespace
}  // namespace strake::test
