// Large pages, and the cache of pages.
#include <gmock/gmock.h>

#include "model/limits.hpp"
#include "store/rewriting.hpp"

namespace strake::test {
namespace {

using Call = SimDisk::Operation::Kind;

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

TEST(StorePages, AVersionFromDiskIsBuiltOnce) {
  StoreOptions options = StoreOptions::tiny();
  options.memory_bytes = 64 << 20;
  Rig rig(1, options);
  rewrite(rig, 1);
  rig.idle();
  rig.commit(Rig::put(object_id(1, 1), "unfolded"));
  rig.store = std::make_unique<Store>(rig.disk, options, 1);
  Store& store = *rig.store;

  ASSERT_FALSE(store.try_read(1, store.newest(), false));
  const Page first = store.read(1, store.newest(), false);
  const Page second = store.read(1, store.newest(), false);
  EXPECT_TRUE(first.same_as(second));
}

TEST(StorePages, ImageThatMovesDuringAReadIsFoundAgain) {
  Rig rig(1, roomy());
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
  for (int measurements = 0; measurements < 50; ++measurements) rig.store->maintain();
  EXPECT_LT(cached_pages(), 50);
  heap_bytes = 0;
}

}  // namespace
}  // namespace strake::test
