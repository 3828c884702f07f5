// What revisions cost, and what becomes of them when disks fill or rot.
#include <gmock/gmock.h>

#include "store/replica/replica.hpp"
#include "store/revision_rig.hpp"

namespace strake::test {
namespace {

using testing::ElementsAre;

class StoreRevision : public testing::Test {
 protected:
  static constexpr PageId first_page = 1000;
  static constexpr double rewritten_page = 6100;

  void rewrite(PageId page) {
    const std::string value(6000, static_cast<char>('a' + rig.draw(26)));
    ASSERT_EQ(rig.commit(Rig::put(object_id(page, 0), value)), Admission::granted);
    rig.store->maintain();
  }
  void create(std::uint32_t number) {
    ASSERT_EQ(rig.commit(creating_revision(number)), Admission::granted);
  }
  void drop(std::uint32_t number) {
    ASSERT_EQ(rig.commit(dropping_revision(number)), Admission::granted);
  }
  void rewrite_pages(PageId from, PageId until) {
    for (PageId page = from; page < until; ++page) rewrite(first_page + page);
    rig.idle();
  }
  // Each revision's bytes and own bytes, and then the total, in pages.
  [[nodiscard]] std::vector<long> sizes() const {
    const auto pages = [](std::uint64_t bytes) { return std::lround(bytes / rewritten_page); };
    const RevisionList list = rig.store->revisions();
    std::vector<long> all;
    for (const RevisionInfo& entry : list.all) {
      all.insert(all.end(), {pages(entry.bytes), pages(entry.own_bytes)});
    }
    all.push_back(pages(list.bytes));
    return all;
  }

  Rig rig{1};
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

TEST_F(StoreRevision, ADropEndsItsReadersAndSparesASnapshotOfTheSameState) {
  rewrite_pages(0, 10);
  create(1);
  const Snapshot reader = state_of_revision(rig, 1);
  const Snapshot other = rig.store->newest();
  rewrite_pages(0, 10);
  drop(1);
  rewrite_pages(0, 40);
  EXPECT_FALSE(rig.store->open_revision({"1"}));
  EXPECT_THROW(std::ignore = rig.store->read(first_page, reader, false), SnapshotExpired);
  EXPECT_EQ(rig.store->status().kept_image_bytes, 0);
  rig.verify(other);
}

// Otherwise each image would keep a whole slab from being used again.
TEST_F(StoreRevision, KeptImagesAreCompacted) {
  constexpr PageId pages = 200;
  for (std::uint32_t number = 1; number <= 40; ++number) {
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
  for (std::uint32_t number = 1; number <= 40; ++number) rig.verify(state_of_revision(rig, number));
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
    const StoreStatus status = rig.store->status();
    warned |= status.revision_bytes > status.revision_limit / 5 * 4;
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

// The disk has room for about a hundred more pages.
class StoreRevisionShortOfRoom : public StoreRevision {
 protected:
  StoreRevisionShortOfRoom() {
    RedoBuilder redo;
    for (PageId page = 0; page < 400; ++page) redo.erase(object_id(first_page + page, 1));
    touch_all.push_back(redo.finish());
    rewrite_pages(0, 400);
    rig.disk.set_capacity(rig.disk.used_bytes() + 700'000);
    rig.idle();
  }

  std::vector<Redo> touch_all;  // It adds nothing to any page.
};

TEST_F(StoreRevisionShortOfRoom, OneCountsFromWhenItIsAdmitted) {
  ASSERT_EQ(rig.append(creating_revision(1)), Admission::granted);
  ASSERT_THAT(rig.store->revisions().all, testing::IsEmpty());
  EXPECT_NE(rig.store->admit(touch_all), Admission::granted);
}

TEST_F(StoreRevisionShortOfRoom, OneNeedsRoomForTheCommitsThatItOvertakes) {
  ASSERT_EQ(rig.store->admit(touch_all), Admission::granted);
  ASSERT_FALSE(rig.store->status().disk_full);
  const std::array overtaken{&std::as_const(touch_all).front()};
  EXPECT_NE(rig.store->admit(creating_revision(1).parts, {}, overtaken), Admission::granted);
}

// A stored page that a revision has, and of which nothing is in memory.
class StoreRevisionRot : public StoreRevision {
 protected:
  StoreRevisionRot() {
    rig.commit(Rig::put(object_id(first_page, 0), "!doomed"));
    create(1);
    rewrite_pages(1, 61);
    rig.reopen();
  }

  void set_bad(bool bad) {
    const std::string_view from = bad ? "!doomed" : "?doomed";
    auto& images = rig.disk.contents("pages/images");
    while (const auto found = std::ranges::search(images, std::as_bytes(std::span(from)))) {
      found.front() ^= std::byte{'!' ^ '?'};
    }
  }

  void change_and_fold(std::string value) {
    rig.commit(Rig::put(object_id(first_page, 1), std::move(value)));
    rewrite_pages(1, 61);
  }

  [[nodiscard]] std::string damage() const { return rig.store->status().damage; }
  [[nodiscard]] bool is_whole_in(std::uint32_t revision) const {
    return rig.store->read(first_page, state_of_revision(rig, revision), false).whole();
  }
};

TEST_F(StoreRevisionRot, LB1IsFoundBeforeACopyThoughThePresentPageIsKnownToBeDamaged) {
  change_and_fold("new");
  rig.store.reset();
  set_bad(true);
  Store member(rig.disk, rig.options, AsMember{});
  ASSERT_FALSE(member.read(first_page, member.newest(), false).whole());
  rig.disk.sleeper = [&](Duration span) { rig.disk.set_now(rig.disk.now() + span); };
  for (const auto source = member.replica().begin_copy(block_size); !source->check_some();) {
  }
  EXPECT_EQ(member.replica().pages().wanted(10, false).size(), 2);
}

TEST_F(StoreRevisionRot, DamageToAKeptImageIsReportedAndSparesThePresent) {
  rig.commit(Rig::erase(object_id(first_page, 0)));
  change_and_fold("new");
  set_bad(true);
  rig.store.reset();
  EXPECT_THROW(Store::verify(rig.disk, [](auto, auto) {}), Corrupt);
  rig.restart();
  EXPECT_FALSE(is_whole_in(1));
  change_and_fold("newer");
  set_bad(false);
  rig.verify(state_of_revision(rig, 1));
  set_bad(true);
  drop(1);
  rig.store.reset();
  EXPECT_NO_THROW(Store::verify(rig.disk, [](auto, auto) {}));
}

TEST_F(StoreRevisionRot, VerifyReadsABaseThatOnlyUnfoldedRedoHasReplaced) {
  RedoBuilder redo;
  redo.clear(first_page);
  rig.commit({{redo.finish()}});
  set_bad(true);
  rig.store.reset();
  EXPECT_THROW(Store::verify(rig.disk, [](auto, auto) {}), Corrupt);
}

TEST_F(StoreRevisionRot, TheScrubFindsItAndTheStatusTellsUntilItPassesOrIsDropped) {
  const auto scrub = [&] {
    for (int step = 0; step < 100; ++step) {
      rig.disk.set_now(rig.disk.now() + std::chrono::minutes(1));
      rig.settle();
    }
  };
  rig.commit(Rig::erase(object_id(first_page, 0)));
  change_and_fold("new");
  set_bad(true);
  scrub();
  EXPECT_THAT(damage(), testing::StartsWith("revision \"1\" has lost a page"));
  rig.restart();
  rig.idle();
  EXPECT_THAT(damage(), testing::StartsWith("revision \"1\" has lost a page"));
  set_bad(false);
  rig.idle();
  EXPECT_EQ(damage(), "");
  rig.restart();
  rig.verify(state_of_revision(rig, 1));

  set_bad(true);
  scrub();
  EXPECT_NE(damage(), "");
  drop(1);
  EXPECT_EQ(damage(), "");
}

TEST_F(StoreRevisionRot, AVersionThatWasFoldedWhileItsPageFailedIsWholeOnceThatPasses) {
  set_bad(true);
  drop(1);
  rig.commit(Rig::put(object_id(first_page, 1), "in the revision"));
  create(2);
  change_and_fold("later");
  ASSERT_FALSE(is_whole_in(2));
  set_bad(false);
  for (int round = 0; round < 4; ++round) change_and_fold("mended");
  rig.restart();
  for (int round = 0; round < 4; ++round) change_and_fold("long after");
  rig.verify(state_of_revision(rig, 2));
}

}  // namespace
}  // namespace strake::test
