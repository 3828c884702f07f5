// Recovery never takes damage, a read error or a shortened log for a torn tail.
#include <bit>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "store/log/writer.hpp"
#include "store/rig.hpp"
#include "store/state/root.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

class StoreLogEnd : public testing::Test {
 protected:
  static StoreOptions options() {
    StoreOptions options = StoreOptions::tiny();
    options.quiet_steps = 1000;
    options.min_tail_bytes = options.max_tail_bytes = options.memory_bytes = 8 << 20;
    return options;
  }

  void commit(std::size_t size) {
    ASSERT_EQ(rig.append(Rig::put(object_id(1, 0), std::string(size, ++letter))),
              Admission::granted);
    last_group = end();
    rig.flush_all();
  }
  [[nodiscard]] std::uint64_t end() {
    return storage::read_root(rig.disk).replay.resume.address + rig.store->status().log_bytes;
  }
  [[nodiscard]] std::string file_at(std::uint64_t address) const {
    return fmt::format("log/segment-{:016x}", address / rig.options.segment_bytes);
  }
  [[nodiscard]] std::span<std::byte> block_at(std::uint64_t address) {
    return std::span(rig.disk.contents(file_at(address)))
        .subspan(address % rig.options.segment_bytes, block_size);
  }
  void make_unreadable(std::uint64_t address) {
    rig.disk.make_unreadable(file_at(address), address % rig.options.segment_bytes);
  }
  void zero(std::uint64_t from, std::uint64_t to) {
    for (; from < to; from += block_size) std::ranges::fill(block_at(from), std::byte{});
  }

  // Damages each block in turn of last groups that take one block, several, and several files.
  template <class Damage>
  void expect_last_group_to_survive(Damage damage) {
    for (const std::size_t size : {10, 9000, 60'000}) {
      for (std::uint64_t offset = 0; offset < storage::LogWriter::room_for(size);
           offset += block_size) {
        commit(size);
        damage(last_group + offset);
        EXPECT_EQ(Store::verify(rig.disk, [](auto, auto) {}), rig.acknowledged());
        rig.restart();
        rig.restart();  // The group is no longer the last, so it must have been repaired on disk.
        ASSERT_FALSE(HasFailure()) << "byte " << offset << " of a commit of " << size;
      }
    }
  }

  Rig rig{1, options()};
  std::uint64_t last_group = 0;
  char letter = 0;
};

TEST_F(StoreLogEnd, W6TheLastCommitSurvivesAFlippedBit) {
  expect_last_group_to_survive([&](auto address) { block_at(address)[90] ^= std::byte{1}; });
}

TEST_F(StoreLogEnd, W6TheLastCommitSurvivesTheLossOfAnyWholeBlock) {
  expect_last_group_to_survive(
      [&](auto address) { std::ranges::fill(block_at(address), std::byte{0xee}); });
}

TEST_F(StoreLogEnd, E23TheLastCommitSurvivesAnUnreadableBlock) {
  expect_last_group_to_survive([&](auto address) { make_unreadable(address); });
}

TEST_F(StoreLogEnd, E23AnUnreadableBlockPastTheEndIsPassedOver) {
  for (const std::uint64_t blocks : {0, 1, 2, 17}) {
    commit(10);
    make_unreadable(end() + (blocks * block_size));
    rig.restart();
  }
}

TEST_F(StoreLogEnd, E4AReadErrorIsNeverATornTail) {
  commit(9000);
  const auto whole = rig.disk.clone();
  const std::uint64_t blocks = (end() - last_group) / block_size;
  for (std::uint64_t first = 0; first < blocks; ++first) {
    for (std::uint64_t second = 0; second < first; ++second) {
      const auto disk = whole->clone();
      for (const auto block : {first, second}) {
        disk->make_unreadable(file_at(0), last_group + (block * block_size));
      }
      EXPECT_THROW(Store(*disk, rig.options, 1), DiskError) << first << " and " << second;
    }
  }
}

TEST_F(StoreLogEnd, E4AnUnreadableGroupBeforeTheLastIsReportedAsSuch) {
  commit(10);
  make_unreadable(last_group);
  commit(10);
  EXPECT_THAT([&] { rig.restart(); }, ThrowsMessage<DiskError>(HasSubstr(file_at(0))));
}

TEST_F(StoreLogEnd, E4AReadErrorThatPassesLeavesNoTrace) {
  for (const std::size_t size : {10, 9000}) {
    commit(size);
    rig.store->cap_log();
  }
  for (int second = 1; second < 40; ++second) {
    const auto disk = rig.disk.clone();
    // The first failure has the file read again by the block.
    disk->before = [second, reads = -1](const SimDisk::Operation& operation) mutable {
      if (operation.kind != SimDisk::Operation::Kind::read || !operation.name.starts_with("log/"))
        return false;
      ++reads;
      return reads == 0 || reads == second;
    };
    try {
      EXPECT_EQ(Store(*disk, rig.options, 1).newest().commit(), 2) << second;
    } catch (const DiskError& error) {
      EXPECT_THAT(error.what(), HasSubstr(file_at(0)));
    }
    disk->before = nullptr;
    EXPECT_EQ(Store(*disk, rig.options, 2).newest().commit(), 2) << second;
  }
}

TEST_F(StoreLogEnd, E23EitherCopyOfTheRootMayBeUnreadable) {
  for (const std::uint64_t offset : {std::size_t{0}, block_size, std::size_t{0}}) {
    commit(10);
    rig.disk.make_unreadable(storage::root_name, offset);
    rig.restart();
  }
  for (const auto offset : {std::size_t{0}, block_size})
    rig.disk.make_unreadable(storage::root_name, offset);
  EXPECT_THROW(rig.restart(), DiskError);
}

TEST_F(StoreLogEnd, W11ALogShorterThanAtTheStopIsRefused) {
  commit(10);
  rig.store->close();
  zero(last_group, end());
  EXPECT_THAT([&] { rig.restart(); }, ThrowsMessage<Corrupt>(HasSubstr("gone further")));
}

TEST_F(StoreLogEnd, W11ALogShorterThanASecondAgoIsRefused) {
  commit(10);
  rig.disk.set_now(rig.disk.now() + 1s);
  rig.store->maintain();
  zero(last_group, end());
  EXPECT_THAT([&] { rig.restart(); }, ThrowsMessage<Corrupt>(HasSubstr("gone further")));
}

TEST_F(StoreLogEnd, W6NoDamageToAnAcknowledgedGroupPassesForATear) {
  commit(9000);
  rig.disk.crash();
  const std::uint64_t blocks = (end() - last_group) / block_size;
  for (unsigned lost = 1; lost < 1U << blocks; ++lost) {
    if (std::has_single_bit(lost)) continue;  // It is rebuilt.
    const auto disk = rig.disk.clone();
    for (std::uint64_t block = 0; block < blocks; ++block) {
      if ((lost >> block & 1) == 0) continue;
      std::fill_n(&disk->contents(file_at(0))[last_group + (block * block_size)], block_size,
                  std::byte{});
    }
    const auto refused = ThrowsMessage<Corrupt>(HasSubstr("gone further"));
    EXPECT_THAT([&] { Store::verify(*disk, [](auto, auto) {}); }, refused) << lost;
    EXPECT_THAT([&] { Store(*disk, rig.options, 1); }, refused) << lost;
  }
}

TEST_F(StoreLogEnd, W11TheEndIsRecordedThoughNoNameHasRoom) {
  rig.disk.set_most_names(0);
  commit(10);
  zero(last_group, end());
  EXPECT_THAT([&] { rig.restart(); }, ThrowsMessage<Corrupt>(HasSubstr("gone further")));
}

TEST_F(StoreLogEnd, W11AMoveToAnotherDiskKeepsTheLogsEnd) {
  commit(10);
  zero(last_group, end());
  const auto moved = rig.disk.copy();
  Store::adopt(*moved, {});
  EXPECT_THAT([&] { Store(*moved, rig.options, 1); },
              ThrowsMessage<Corrupt>(HasSubstr("gone further")));
}

TEST_F(StoreLogEnd, E14AShorterHeaderOfAnUnreleasedFormatIsRefused) {
  const storage::Root root = storage::read_root(rig.disk);
  const auto fields = encode(storage::GroupHeader{root.identity.history, 1});
  SimDisk disk(1);  // The same salt as the rig's.
  Store::create(disk, Rig::history, rig.options);
  const auto header = std::span(disk.contents(file_at(0))).first(storage::group_header);
  copy_bytes(fields.bytes(), &header[storage::frame_header]);
  storage::seal(header, fields.size() - 8, root.identity.salt);

  const auto before = disk.contents(file_at(0));
  const auto refused = ThrowsMessage<Corrupt>(HasSubstr("never released"));
  EXPECT_THAT([&] { Store::verify(disk, [](auto, auto) {}); }, refused);
  EXPECT_THAT([&] { Store(disk, rig.options, 1); }, refused);
  EXPECT_EQ(disk.contents(file_at(0)), before);
}

TEST_F(StoreLogEnd, M6NoGroupOutgrowsTheRoomReservedForIt) {
  for (std::size_t size = block_size - 160; size < block_size - 120; ++size) {
    const auto transaction = Rig::put(object_id(1, 0), std::string(size, 'x'));
    rig.append(transaction);
    const std::uint64_t before = end();
    rig.flush_all();
    EXPECT_EQ(end() - before, storage::LogWriter::room_for(transaction.parts[0].size())) << size;
  }
}

}  // namespace
}  // namespace strake::test
