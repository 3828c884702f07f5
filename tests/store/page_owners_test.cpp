#include "store/state/page_owners.hpp"

#include <thread>

#include <gtest/gtest.h>

namespace strake::storage {
namespace {

constexpr FileId parts{2};
constexpr ObjectId a_stub = object_id(2 * extent_pages, 5);
constexpr Resource of_parts{Resource::Kind::file, 2};

void obey(PageOwners& owners, OwnerOrder order) {
  RedoBuilder redo;
  add_order(redo, order);
  owners.obey(redo.finish().pages().front());
}

std::unique_ptr<PageOwners> with_a_file() {
  auto owners = std::make_unique<PageOwners>();
  owners->note_extent(0, {tree_file, system_pages});
  owners->note_extent(1, {chunk_file, extent_pages});
  owners->note_extent(2, {parts, 1});
  return owners;
}

TEST(OwnersOfPages, ACheckpointTakesOnlyTheExtentsThatChanged) {
  const auto owners = with_a_file();
  owners->note_extent(3, {chunk_file, 2});
  obey(*owners, {300, {Owner::Kind::upload, 7}});
  obey(*owners, {3 * extent_pages + 1, {Owner::Kind::chunk, object_id(300, record_serial)}});
  const PageOwners::Changes first = owners->changes_after(0);
  std::vector<ExtentOwners> saved;
  saved.reserve(first.extents.size());
  for (const ExtentIndex index : first.extents) saved.push_back(owners->of_extent(index));
  obey(*owners, {300, {Owner::Kind::published, a_stub}});
  obey(*owners, {3 * extent_pages + 1, {Owner::Kind::nobody, 0}});
  const PageOwners::Changes second = owners->changes_after(first.through);
  EXPECT_EQ(second.extents.size(), 1);

  const auto restarted = with_a_file();
  restarted->note_extent(3, {chunk_file, 2});
  for (const ExtentOwners& of_extent : saved) restarted->restore(of_extent);
  EXPECT_EQ(restarted->resource_of(3 * extent_pages + 1), (Resource{Resource::Kind::upload, 7}));
  for (const ExtentIndex index : second.extents) restarted->restore(owners->of_extent(index));
  EXPECT_EQ(restarted->resource_of(3 * extent_pages + 1), of_parts);
}

TEST(OwnersOfPages, OtherThreadsReadThemWhileTheyGrow) {
  constexpr ExtentIndex extents = 5000;  // More than one block of them.
  const auto owners = with_a_file();
  const auto follow = [&] {
    for (ExtentIndex index = 3; index < extents; ++index) {
      Resource found;
      while ((found = owners->resource_of(index * extent_pages)) == Resource()) {
        std::this_thread::yield();
      }
      EXPECT_EQ(found, of_parts);
      if (index % 1000 == 0) {
        EXPECT_GE(owners->changes_after(0).extents.size(), index - 2);
      }
    }
  };
  const std::jthread one(follow);
  const std::jthread other(follow);
  for (ExtentIndex index = 3; index < extents; ++index) {
    owners->note_extent(index, {chunk_file, 1});
    obey(*owners, {index * extent_pages, {Owner::Kind::chunk, a_stub}});
  }
}

TEST(OwnersOfPages, NoThreadSeesHalfOfAChangeOfOwner) {
  constexpr PageId end = 100 * extent_pages;
  constexpr Owner uploader(Owner::Kind::upload, 7);
  constexpr Owner heir(Owner::Kind::published, a_stub);
  const auto owners = with_a_file();
  for (PageId page = 3 * extent_pages; page < end; ++page) {
    owners->note_extent(extent_of(page), {chunk_file, extent_pages});
    obey(*owners, {page, uploader});
  }
  const std::jthread reader([&] {
    for (PageId page = 3 * extent_pages; page < end; ++page) {
      Owner found;
      while ((found = owners->owner_of(page)) == uploader) std::this_thread::yield();
      EXPECT_EQ(found, heir);
    }
  });
  for (PageId page = 3 * extent_pages; page < end; ++page) obey(*owners, {page, heir});
}

}  // namespace
}  // namespace strake::storage
