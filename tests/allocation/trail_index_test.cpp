// An array of many megabytes needs fresh memory, for which a full heap must split its huge pages.
#include <gtest/gtest.h>

#include "allocation/failing_new.hpp"
#include "store/trail/search.hpp"
#include "support/sim_disk.hpp"

namespace strake::test {
namespace {

TEST(TrailIndex, OfHalfAMillionChangesIsSortedWithNoLargeArray) {
  constexpr CommitNumber commits = 500;
  constexpr PageId pages = 1000;
  const auto nth_page = [](PageId n) { return (system_files * extent_pages) + (n * 1021); };
  SimDisk disk(1);
  disk.make_folder("pages");
  trail::Trail trail(disk, {});
  trail.open(7, {});
  for (CommitNumber commit = 1; commit <= commits; ++commit) {
    trail::Entry entry{.position = {7, commit}};
    const Serial serial = commit % 100 == 0 ? 3 : 1;
    for (PageId n = 0; n < pages; ++n)
      entry.items.push_back({trail::Item::Kind::objects, nth_page(n), serial, serial});
    trail.add(entry);
  }
  trail.continue_at({8, commits});  // This completes the volume.
  ASSERT_TRUE(trail.save());

  std::size_t largest = 0;
  sim::before_allocation = [&](std::size_t size) { largest = std::max(largest, size); };
  while (trail.index_some() == storage::Progress::some) {
  }
  sim::before_allocation = nullptr;
  EXPECT_LE(largest, 2 << 20);

  ASSERT_EQ(trail.shelf().volumes.at(0).indexes.size(), 1);
  for (PageId n = 0; n < pages; n += 37) {
    const ObjectId id = object_id(nth_page(n), 3);
    EXPECT_EQ(trail::list_changes(trail, {{}, commits, 10}, id).entries.size(), 5) << n;
  }
}

}  // namespace
}  // namespace strake::test
