#include "backup/restored_trail.hpp"

#include <gmock/gmock.h>

#include "model/limits.hpp"
#include "store/trail/search.hpp"
#include "support/sim_disk.hpp"

namespace strake::backup {
namespace {

constexpr CommitNumber restored_commits = 150'000;  // Their trail takes over 30 MiB.

// Gives the first commit of the trail, which must be whole from there on.
CommitNumber restore_trail_onto(std::uint64_t capacity) {
  SimDisk disk(1);
  disk.make_folder(trail::trail_folder);
  disk.set_capacity(capacity);
  RestoredTrail restored(disk);
  restored.skip_to({7, 0});
  WholeCommit commit;
  commit.note.bytes = encode(trail::Note{"ann", std::string(limits::label, 'x')});
  for (commit.number = 1; commit.number <= restored_commits; ++commit.number) restored.take(commit);
  restored.finish({8, 1});
  EXPECT_GT(disk.free_bytes(trail::trail_folder), capacity / 4) << "the pages need room too";

  trail::Trail kept(disk, {});
  kept.open(8, {1});
  const CommitNumber begins = kept.status().begins.commit;
  EXPECT_EQ(restored.warning().has_value(), begins > 0);
  CommitNumber last = begins;
  const trail::Reader reader{.select =
                                 [&](const trail::PackedEntry& entry) {
                                   EXPECT_EQ(entry.mark.commit, ++last);
                                   return std::nullopt;
                                 },
                             .crosses_histories = true};
  for (trail::Listing listing{.more = true}; listing.more;)
    listing = trail::list_after(kept, {listing.next, 1, 1}, reader);
  EXPECT_EQ(last, restored_commits);
  return begins + 1;
}

TEST(RestoredTrail, GivesUpItsOldestEntriesOnlyToFitTheDisk) {
  EXPECT_EQ(restore_trail_onto(100 * limits::mib), 1);
  EXPECT_THAT(restore_trail_onto(24 * limits::mib),
              testing::AllOf(testing::Gt(1), testing::Lt(restored_commits * 3 / 4)));
}

}  // namespace
}  // namespace strake::backup
