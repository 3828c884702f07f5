// The owners of pages outlast checkpoints that run beside the commits that name them.
#include <gtest/gtest.h>

#include "store/rig.hpp"
#include "store/state/journal.hpp"

namespace strake::test {
namespace {

using namespace storage;

class CheckpointedOwners : public testing::Test {
 protected:
  static constexpr ExtentIndex extent = system_files;
  static constexpr PageId page = extent * extent_pages;
  static constexpr Owner uploader{Owner::Kind::upload, 7};
  static constexpr Owner chunk{Owner::Kind::chunk, object_id(page, record_serial)};

  void take_extent_and_name_owner() {
    ASSERT_EQ(rig->store->admit({}), Admission::granted);
    rig->store->append_extent(extent, {chunk_file, 2});
    RedoBuilder redo;
    add_order(redo, {page, uploader});
    ASSERT_EQ(rig->commit({{redo.finish()}}), Admission::granted);
  }

  // To the checkpoint of a store that is closed.
  void append_to_journal(std::vector<JournalEntry> entries) {
    Root root = read_root(rig->disk);
    const auto file = rig->disk.open(journal_name(root.journal));
    JournalWriter journal(*file, root);
    for (JournalEntry& entry : entries) journal.add(std::move(entry));
    root.journal_bytes = journal.finish().value();
    write_root(*rig->disk.open(root_name), root);
  }

  [[nodiscard]] Owner owner_of(PageId id) const { return rig->store->owners().owner_of(id); }

  std::unique_ptr<Rig> rig = std::make_unique<Rig>(1);
};

TEST_F(CheckpointedOwners, ThoseOfAnExtentThatIsTakenDuringACheckpointAreKept) {
  // At each of the checkpoint's operations on the disk in turn.
  int step = 0;
  for (bool reached = true; reached; ++step) {
    rig = std::make_unique<Rig>(1);
    int left = step;
    rig->disk.before = [&](const SimDisk::Operation& operation) {
      if (operation.name.starts_with("state/journal") && left-- == 0) take_extent_and_name_owner();
      return false;
    };
    ASSERT_EQ(rig->store->checkpoint(), Admission::granted);
    rig->disk.before = nullptr;
    reached = left < 0;
    if (!reached) take_extent_and_name_owner();
    rig->idle();
    ASSERT_EQ(rig->store->checkpoint(), Admission::granted);
    ASSERT_EQ(rig->store->status().checkpoint, 1);
    rig->reopen();
    EXPECT_EQ(owner_of(page), uploader) << step;
  }
  EXPECT_GT(step, 2);
}

// Release 0.5.0 could write owners ahead of their extent. After a start it then wrote the extent's
// owners without them.
TEST_F(CheckpointedOwners, ThoseThatAnEarlierReleaseLostAreFoundInItsJournal) {
  rig->store.reset();
  append_to_journal({std::vector<ExtentOwners>{{extent, {uploader}}},
                     std::vector<ExtentRecord>{{extent, {chunk_file, 2}}},
                     std::vector<ExtentOwners>{{extent, {Owner(), chunk}}}});
  rig->reopen();
  EXPECT_EQ(owner_of(page), uploader);
  EXPECT_EQ(owner_of(page + 1), chunk);
}

}  // namespace
}  // namespace strake::test
