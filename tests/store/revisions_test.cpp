// What revisions cost, and what becomes of them when disks fill or rot.
#include <gmock/gmock.h>

#include "store/revision_rig.hpp"
#include "store/state/journal.hpp"

namespace strake::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr PageId first_page = 1000;
constexpr double rewritten_page = 6100;

class StoreRevision : public testing::Test {
 protected:
  void create(Serial number) {
    ASSERT_EQ(rig.commit(creating_revision(number)), Admission::granted);
  }
  void drop(Serial number) { ASSERT_EQ(rig.commit(dropping_revision(number)), Admission::granted); }
  void rewrite_pages(PageId from, PageId until) {
    for (PageId page = from; page < until; ++page) rewrite(rig, first_page + page);
    rig.idle();
  }
  // Each revision's bytes and own bytes, and then the total, in pages.
  [[nodiscard]] std::vector<long> sizes() const {
    const auto pages = [](std::uint64_t bytes) { return std::lround(bytes / rewritten_page); };
    const RevisionList list = rig.store->revisions();
    std::vector<long> all;
    for (const RevisionEntry& entry : list.entries) {
      all.insert(all.end(), {pages(entry.bytes), pages(entry.own_bytes)});
    }
    all.push_back(pages(list.space.bytes));
    return all;
  }

  Rig rig{1, roomy()};
};

TEST_F(StoreRevision, CostsOnlyThePagesThatDiffer) {
  rewrite_pages(0, 100);
  create(1);
  rig.idle();
  EXPECT_THAT(sizes(), ElementsAre(0, 0, 0));

  const StoreStatus before = rig.store->status();
  for (int round = 0; round < 30; ++round) rewrite_pages(0, 10);
  const StoreStatus after = rig.store->status();
  EXPECT_THAT(sizes(), ElementsAre(10, 10, 10));
  EXPECT_NEAR(after.kept_image_bytes / rewritten_page, 10, 0.1);
  EXPECT_EQ(after.live_bytes, before.live_bytes);
  EXPECT_EQ(after.old_version_bytes, 0) << "it holds no log and no memory";
  EXPECT_LT(after.log_bytes, rig.options.segment_bytes);
  rig.verify(state_of_revision(rig, 1));
}

TEST_F(StoreRevision, SharedPagesAreCountedOnceAndFreedWithTheLastRevision) {
  rewrite_pages(0, 20);
  create(1);
  rewrite_pages(0, 2);
  create(2);
  rewrite_pages(0, 5);
  create(3);
  rewrite_pages(0, 9);
  const auto expected = ElementsAre(9, 2, 9, 2, 9, 5, 16);
  EXPECT_THAT(sizes(), expected);
  rig.restart();
  EXPECT_THAT(sizes(), expected);

  drop(2);
  EXPECT_THAT(sizes(), ElementsAre(9, 5, 9, 5, 14));
  rig.idle();
  EXPECT_THAT(sizes(), ElementsAre(9, 5, 9, 5, 14));
  EXPECT_NEAR(rig.store->status().kept_image_bytes / rewritten_page, 14, 0.1);
  drop(3);
  rig.idle();
  EXPECT_THAT(sizes(), ElementsAre(9, 9, 9));
  rig.verify(state_of_revision(rig, 1));
}

TEST_F(StoreRevision, ListsOnlyThePagesThatChangedBetweenTwo) {
  rewrite_pages(0, 20);
  create(1);
  create(2);
  rewrite_pages(3, 5);
  create(3);
  rewrite_pages(0, 20);
  const auto between = [&](Serial from, Serial to) {
    return rig.store
        ->changed_pages(state_of_revision(rig, from).commit(), state_of_revision(rig, to).commit(),
                        0, 100)
        .value();
  };
  EXPECT_THAT(between(1, 2), IsEmpty());
  EXPECT_THAT(between(1, 3), ElementsAre(first_page + 3, first_page + 4));
  drop(2);
  rig.idle();
  EXPECT_THAT(between(1, 3), ElementsAre(first_page + 3, first_page + 4));
}

TEST_F(StoreRevision, AReaderOutlastsTheDropUntilTheDiskIsShort) {
  rewrite_pages(0, 10);
  create(1);
  const Snapshot reader = state_of_revision(rig, 1);
  drop(1);
  rewrite_pages(0, 10);
  EXPECT_FALSE(rig.store->open_revision({"1"}));
  rig.verify(reader);

  rig.disk.set_capacity(rig.disk.used_bytes());
  rig.idle();
  EXPECT_THROW(std::ignore = rig.store->read(first_page, reader, false), SnapshotExpired);
  EXPECT_FALSE(rig.store->changed_pages(reader.commit(), rig.acknowledged(), 0, 100));
  EXPECT_EQ(rig.store->status().kept_image_bytes, 0);
}

TEST(StoreRevisionCost, StoringItsVersionsReadsNothingWhileTheyFitInMemory) {
  StoreOptions options = roomy();
  options.memory_bytes = options.min_tail_bytes = options.max_tail_bytes = 16 << 20;
  Rig rig(1, options);
  const auto rewrite_all = [&] {
    for (PageId page = 0; page < 60; ++page) rewrite(rig, first_page + (page % 20));
  };
  rewrite_all();
  rig.idle();
  int reads = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    reads += operation.kind == SimDisk::Operation::Kind::read && operation.name.starts_with("log/");
    return false;
  };
  rewrite_all();
  rig.commit(creating_revision(1));
  rewrite_all();
  rig.idle();
  EXPECT_EQ(reads, 0);
  EXPECT_GT(rig.store->status().kept_image_bytes, 0);
  EXPECT_EQ(rig.store->status().old_version_bytes, 0);
}

// Otherwise each image would keep a whole slab from being used again.
TEST_F(StoreRevision, KeptImagesAreCompacted) {
  constexpr PageId pages = 200;
  for (Serial number = 1; number <= 40; ++number) {
    rewrite_pages(number, number + 1);
    rewrite_pages(pages, pages + 4);  // These share its slab.
    for (PageId page = pages; page < pages + 4; ++page) {
      rig.commit(Rig::erase(object_id(first_page + page, 0)));
    }
    create(number);
    rewrite_pages(number, number + 1);
  }
  const StoreStatus status = rig.store->status();
  EXPECT_LT(status.disk_bytes, 2 * (status.live_bytes + status.kept_image_bytes) + 300'000);
  rig.restart();
  for (Serial number = 1; number <= 40; ++number) rig.verify(state_of_revision(rig, number));
}

TEST_F(StoreRevision, AFullDiskRefusesCommitsAndKeepsItUntilItIsDropped) {
  constexpr PageId pages = 400;
  rewrite_pages(0, pages);
  create(1);
  rig.disk.set_capacity(rig.disk.used_bytes() + 700'000);
  rig.idle();
  // Such a change adds nothing to its page, but leaves the old one behind.
  const auto shrink = [&](PageId page) {
    return rig.commit(Rig::put(object_id(first_page + page, 0), std::string(5000, 's')));
  };
  PageId changed = 0;
  bool warned = false;
  for (; changed < pages && shrink(changed) == Admission::granted; ++changed) {
    const auto [bytes, limit] = rig.store->status().revision_space;
    warned |= bytes >= limit / 5 * 4;
  }
  ASSERT_LT(changed, pages);
  EXPECT_TRUE(warned) << "the limit must show what the disk has room for";
  EXPECT_EQ(shrink(changed), Admission::disk_full);
  rig.idle();
  rig.restart();
  rig.verify(state_of_revision(rig, 1));

  drop(1);
  rig.idle();
  for (; changed < pages; ++changed) ASSERT_EQ(shrink(changed), Admission::granted);
}

TEST_F(StoreRevision, DamageToAKeptImageIsReportedAndSparesThePresent) {
  const ObjectId id = object_id(first_page, 0);
  const std::string old(3000, '#');
  rig.commit(Rig::put(id, old));
  create(1);
  rig.commit(Rig::put(id, "new"));
  rig.churn(30);
  rig.idle();
  rig.store.reset();
  auto& file = rig.disk.contents("pages/images");
  for (std::byte& byte : file) {
    if (std::all_of(&byte, std::min(&byte + 2000, &file.back()),
                    [](std::byte next) { return next == std::byte{'#'}; })) {
      byte = std::byte{'!'};
    }
  }
  EXPECT_THROW(Store::verify(rig.disk, [](auto, auto) {}), Corrupt);
  rig.restart();
  EXPECT_THROW(std::ignore = rig.store->read(first_page, state_of_revision(rig, 1), false),
               Corrupt);
  drop(1);
  rig.churn(100);
  rig.idle();
  rig.restart();
}

// A fold can come between a checkpoint's copy of the page table and its copy of the kept rows.
TEST_F(StoreRevision, AKeptRowIsIgnoredIfTheCheckpointLacksItsPagesWholeExtent) {
  constexpr PageId far = 50'000;
  rewrite_pages(0, 1);
  create(1);
  rig.idle();
  rig.store.reset();

  storage::Root root = storage::read_root(rig.disk);
  {
    const auto file = rig.disk.open(storage::journal_name(root.journal));
    storage::JournalWriter journal(*file, root);
    constexpr std::uint64_t anothers_location = 8;
    journal.add(std::vector<storage::KeptRow>{{first_page + far, {{1, anothers_location}}}});
    root.journal_bytes = journal.finish().value();
  }
  ++root.checkpoints;
  storage::write_root(*rig.disk.open(storage::root_name), root);

  rig.restart(/*power_loss=*/false);
  rewrite_pages(far, far + 1);
  rig.idle();
  rig.verify_page(first_page + far, state_of_revision(rig, 1));
}

}  // namespace
}  // namespace strake::test
