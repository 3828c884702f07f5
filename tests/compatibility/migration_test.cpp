// Cuts the power at each step of the first opening of an older format, and of importing accounts.
#include <gmock/gmock.h>

#include "base/buffer.hpp"
#include "store/recovery/ownership.hpp"
#include "store/recovery/stored_accounts.hpp"
#include "store/state/root.hpp"
#include "support/process.hpp"
#include "support/sim_disk.hpp"

namespace strake::test {
namespace {

class Migration : public testing::Test {
 protected:
  void load(const std::string& fixture) {
    const TempFolder folder;
    ASSERT_EQ(run({STRAKE_CMAKE, "-E", "chdir", folder.path(), STRAKE_CMAKE, "-E", "tar", "xf",
                   std::string(STRAKE_FIXTURES) + "/" + fixture + ".tar.xz"})
                  .code,
              0);
    for (const char* part : store_folders) {
      for (const auto& entry :
           std::filesystem::directory_iterator(folder.path() / "database" / part)) {
        const std::string name = part / entry.path().filename();
        const std::string text = read_file(entry);
        const auto file = old.create(name);
        ASSERT_TRUE(file->reserve(text.size()));
        copy_bytes(std::as_bytes(std::span(text)), old.contents(name).data());
        file->force();
      }
      old.force_folder(part);
    }
    if (fixture != "format-1") mark_as_original();
    newest = Store::verify(old, [](auto, auto) {});
    ASSERT_GT(newest, 0);
  }

  // As `strake adopt --current` does, which leaves the format as it is.
  void mark_as_original() {
    Store::adopt(old, std::nullopt);
    ASSERT_LT(storage::format_of(old), 7);
  }

  static void open_and_import(SimDisk& disk, std::uint64_t epoch) {
    Store store(disk, {}, epoch);
    if (store.accounts()) return;
    ASSERT_EQ(store.write_accounts({.revision = 7, .change = AccountsReplaced{{}, {{"ann"}}}}),
              Admission::granted);
  }

  // Says whether there was such a step.
  static bool cut_power_at(int step, SimDisk& disk) {
    disk.before = [&step](const SimDisk::Operation& operation) {
      using enum SimDisk::Operation::Kind;
      return operation.kind != examine && operation.kind != read && step-- == 0;
    };
    try {
      open_and_import(disk, 1);
    } catch (const DiskError&) {
      EXPECT_LT(step, 0);
    }
    disk.before = nullptr;
    disk.crash();
    return step < 0;
  }

  SimDisk old{1};
  CommitNumber newest = 0;
};

class EachStep : public Migration,
                 public testing::WithParamInterface<std::tuple<std::string, int>> {};

// The number is the copy of the root that an earlier power cut had torn, if any.
TEST_P(EachStep, APowerCutLosesNothingAndNeedsNoOperator) {
  const auto& [fixture, torn] = GetParam();
  load(fixture);
  if (torn >= 0) old.contents(storage::root_name)[(torn * block_size) + 30] ^= std::byte{1};
  int step = 0;
  for (bool cut = true; cut; ++step) {
    std::ignore = old.random();  // So that each clone tears in its own way.
    const auto disk = old.clone();
    cut = cut_power_at(step, *disk);
    EXPECT_TRUE(cut || stored_accounts(*disk));
    open_and_import(*disk, 2);
    const Store store(*disk, {}, 3);
    ASSERT_EQ(store.newest().commit(), newest) << step;
    EXPECT_TRUE(store.accounts().value().by_name.contains(fixture >= "format-4" ? "admin" : "ann"));
    EXPECT_EQ(storage::format_of(*disk), 7);
    EXPECT_TRUE(storage::read_root(*disk).parts_marked);
  }
  EXPECT_GT(step, 20);
}

INSTANTIATE_TEST_SUITE_P(Migration, EachStep,
                         testing::Combine(testing::Values("format-1", "format-3", "format-4",
                                                          "format-5", "format-6"),
                                          testing::Values(-1, 0, 1)));

TEST_F(Migration, NC3Format4IsLeftBehindEvenOnAFullDisk) {
  load("format-4");
  old.set_capacity(old.used_bytes());
  EXPECT_EQ(Store(old, {}, 1).newest().commit(), newest);
  EXPECT_EQ(storage::format_of(old), 7);
  old.contents(storage::root_name)[30] ^= std::byte{1};  // The second copy says so too.
  EXPECT_EQ(storage::format_of(old), 7);
}

TEST_F(Migration, AnOldCopyWrittenOverTheMigratedFolderIsNoticed) {
  load("format-1");
  const auto root = old.contents(storage::root_name);
  EXPECT_EQ(Store(old, {}, 1).newest().commit(), newest);
  old.contents(storage::root_name) = root;
  EXPECT_THROW(Store(old, {}, 2), CopiedFolder);
}

}  // namespace
}  // namespace strake::test
