// Takes a database of format 1, written here byte by byte, to format 2. The compatibility tests
// open a real one.
#include <gtest/gtest.h>

#include "store/log/end_file.hpp"
#include "store/rig.hpp"
#include "store/state/root.hpp"

namespace strake::test {
namespace {

using namespace storage;

struct FirstRoot {
  std::array<char, 8> magic{'S', 'T', 'R', 'A', 'K', 'E', 'D', 'B'};
  std::uint32_t version = 1;
  std::array<std::uint64_t, 11> fields{};
};

struct FirstHeader {
  std::uint64_t history = 0;
  std::uint64_t epoch = 0;
  LogPoint begin;
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  std::uint64_t time = 0;
};

constexpr StoreOptions migrated_options = StoreOptions::tiny();
constexpr CommitNumber commits_in_old_log = 5;

void write_first_format(SimDisk& disk) {
  Store::create(disk, Rig::history, migrated_options);
  disk.remove(LogEndFile::name);
  disk.force_folder(state_folder);
  const Identity id = read_root(disk).identity;
  Blocks memory;
  const FirstRoot root{.fields = {id.history, id.salt, id.segment_bytes, id.slab_bytes}};
  for (const std::size_t copy : {0, 1}) {
    disk.open(root_name)->write_forced(copy * block_size, seal(memory, root, 0));
  }

  LogPoint end;
  const auto log = [&](const LogRecord& record) {
    const Buffer body = encode(std::vector{record});
    const FirstHeader header{id.history, 1, end, body.size(), checksum(body.bytes(), end.chain)};
    std::byte* const place = &disk.log_byte(end.address, id.segment_bytes);
    const Bytes frame = seal(memory, header, id.salt).first(frame_header + sizeof header);
    copy_bytes(body.bytes(), copy_bytes(frame, place));
    end = {end.address + round_up(frame.size() + body.size()), load<std::uint64_t>(place)};
  };
  log(EpochRecord{0, {1, 0}});
  for (CommitNumber commit = 1; commit <= commits_in_old_log; ++commit) {
    const auto put = Rig::put(object_id(1, commit), std::string(commit * 1000, 'x'));
    log(CommitRecord{{id.history, 1, 1, commit}, commit, put.parts[0]});
  }
}

void expect_to_open_whole(SimDisk& disk) {
  Store store(disk, migrated_options, disk.random());
  EXPECT_FALSE(awaits_migration(disk));
  ASSERT_EQ(store.newest().commit(), commits_in_old_log);
  EXPECT_EQ(store.read(1, store.newest(), false).count(), commits_in_old_log);
  EXPECT_EQ(store.outcome({Rig::history, 1, 1, 3}).commit, 3);
}

TEST(Migration, SurvivesAPowerCutAtEachStepWithEitherCopyOfTheRootDamaged) {
  struct Cut {};
  int struck = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    for (int step = 0, done = 0; done == 0; ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      SimDisk disk((seed * 100) + step);
      write_first_format(disk);
      if (seed % 3 < 2) disk.contents(root_name)[(seed % 3 * block_size) + 30] ^= std::byte{1};
      disk.before = [left = step](const SimDisk::Operation& operation) mutable {
        using Call = SimDisk::Operation::Kind;
        if (operation.kind != Call::examine && operation.kind != Call::read && left-- == 0)
          throw Cut();
        return false;
      };
      try {
        const Store first(disk, migrated_options, 2);
        done = 1;
      } catch (const Cut&) {
        ++struck;
      }
      disk.before = nullptr;
      disk.crash();
      ASSERT_NO_THROW(expect_to_open_whole(disk));
    }
  }
  EXPECT_GT(struck, 60 * 12);
}

TEST(Migration, VerifyingChangesNothing) {
  SimDisk disk(1);
  write_first_format(disk);
  EXPECT_EQ(Store::verify(disk, [](auto, auto) {}), commits_in_old_log);
  EXPECT_TRUE(awaits_migration(disk));
}

}  // namespace
}  // namespace strake::test
