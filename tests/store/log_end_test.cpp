// The log's end: damage to its last group, and a log that has been shortened.
#include <gmock/gmock.h>

#include "store/log/group.hpp"
#include "store/log/writer.hpp"
#include "store/log_driver.hpp"
#include "store/rig.hpp"

namespace strake::test {
namespace {

using namespace std::chrono_literals;
using storage::sector_bytes;
using testing::HasSubstr;
using testing::ThrowsMessage;

class LogEnd : public testing::Test {
 protected:
  static StoreOptions options() {
    StoreOptions options = StoreOptions::tiny();
    options.quiet_time = std::chrono::hours(1);
    options.checkpoint_bytes = 8 << 20;
    options.min_tail_bytes = options.max_tail_bytes = options.memory_bytes = 8 << 20;
    return options;
  }

  [[nodiscard]] std::uint64_t end() const { return rig.store->progress().forced.address; }
  void commit(std::size_t size) { rig.commit(Rig::put(object_id(1, 0), std::string(size, 'x'))); }
  void damage(SimDisk& disk, std::uint64_t from, std::uint64_t to) {
    for (std::uint64_t address = from; address < to; ++address) {
      disk.log_byte(address, rig.options.segment_bytes) ^= std::byte(1 + rig.draw(255));
    }
  }
  [[nodiscard]] CommitNumber commits_in(SimDisk& disk) const {
    return Store(disk, rig.options, 1).newest().commit();
  }
  void expect_refusal(SimDisk& disk, const std::string& words) const {
    EXPECT_THAT([&] { std::ignore = commits_in(disk); }, ThrowsMessage<Corrupt>(HasSubstr(words)));
    EXPECT_THROW(Store::verify(disk, [](auto, auto) {}), Corrupt);
  }

  Rig rig{1, options()};
};

TEST_F(LogEnd, W6ACommitSurvivesAnyOneDamagedSectorOfItsGroup) {
  for (const std::size_t size : {1, 300, 3400, 9000, 60'000}) {
    const std::uint64_t begin = end();
    commit(size);
    for (std::uint64_t sector = begin; sector < end(); sector += sector_bytes) {
      const std::uint64_t byte = sector + rig.draw(sector_bytes);
      for (const auto& [from, to] : {std::pair(byte, byte + 1), {sector, sector + sector_bytes}}) {
        const auto copy = rig.disk.clone();
        damage(*copy, from, to);
        Store store(*copy, rig.options, 1);
        ASSERT_EQ(store.newest().commit(), rig.acknowledged()) << size << " at " << from - begin;
        const Page page = store.read(1, store.newest(), false);
        EXPECT_TRUE(std::ranges::equal(page[0].bytes, std::vector(size, std::byte{'x'})));
      }
    }
  }
}

TEST_F(LogEnd, W6AMendedGroupIsReportedAndOutlastsRestarts) {
  commit(5000);
  damage(rig.disk, end() - 6000, end() - 5999);
  for (int i = 0; i < 3; ++i) {
    rig.restart();
    EXPECT_EQ(rig.store->status().mended_groups, 1);
    EXPECT_EQ(rig.store->read_log().commits.size(), 1);
  }
}

TEST(LogRot, W6RandomWorkSurvivesRotInTheLastGroupAtEachRestart) {
  for (std::uint64_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    Rig rig(seed);
    for (int restarts = 0; restarts < 8; ++restarts) {
      const Snapshot recovered = rig.store->newest();  // It may need the mended redo.
      rig.churn(30);
      if (!recovered.expired()) rig.verify(recovered);
      const std::uint64_t begin = rig.store->progress().forced.address;
      rig.commit(rig.random_transaction());
      const std::uint64_t size = rig.store->progress().forced.address - begin;
      rig.disk.log_byte(begin + size - 1 - rig.draw(size), rig.options.segment_bytes) ^=
          std::byte{8};
      rig.restart();
    }
  }
}

TEST_F(LogEnd, W11ALogThatIsShorterThanItsRecordedEndIsRefused) {
  for (int i = 0; i < 20; ++i) commit(100);
  ASSERT_TRUE(rig.store->record_log_end());
  for (std::uint64_t from = 0; from < end(); from += block_size) {
    const auto copy = rig.disk.clone();
    for (auto at = from; at < end(); ++at) copy->log_byte(at, rig.options.segment_bytes) = {};
    expect_refusal(*copy, "the log ends here");
  }
}

TEST_F(LogEnd, W11AnEarlierCopyOfASegmentIsRefused) {
  commit(100);
  const std::string name = rig.disk.list("log").front();
  const auto earlier = rig.disk.contents(name);
  commit(100);
  rig.store->record_log_end();
  rig.disk.contents(name) = earlier;
  expect_refusal(rig.disk, name);
}

TEST_F(LogEnd, W11AnotherLogOfTheSameLengthIsRefused) {
  const auto other = rig.disk.clone();
  std::ignore = commits_in(*other);
  commit(100);
  rig.store->record_log_end();
  const std::string name = rig.disk.list("log").front();
  rig.disk.contents(name) = other->contents(name);
  expect_refusal(rig.disk, "another group was once here");
}

class DrivenLogEnd : public LogEnd, public LogDriver::Host {
 protected:
  Time now() override { return clock; }
  void wake_writer() override {}
  void wake_indexer() override {}
  void publish(Forced /*forced*/) override {}

  // Whether a start would notice that the last group is gone.
  [[nodiscard]] bool end_is_guarded() {
    const auto copy = rig.disk.clone();
    damage(*copy, end() - block_size, end());
    try {
      return commits_in(*copy) == rig.acknowledged();
    } catch (const Corrupt&) {
      return true;
    }
  }
  void pass(Duration span) {
    clock += span;
    driver.maintain();
  }

  Time clock;
  LogDriver driver{*rig.store, *this};
};

TEST_F(DrivenLogEnd, W11ItIsRecordedSoonAfterTheLastCommit) {
  commit(100);
  pass(1ms);
  EXPECT_FALSE(end_is_guarded());
  pass(LogDriver::quiet_before_record);
  EXPECT_TRUE(end_is_guarded());
}

TEST_F(DrivenLogEnd, W11ItIsRecordedOnceASecondUnderLoad) {
  int recorded = 0;
  for (int i = 0; i < 60; ++i) {
    commit(100);
    pass(50ms);
    recorded += static_cast<int>(end_is_guarded());
  }
  EXPECT_EQ(recorded, 3);
}

TEST_F(DrivenLogEnd, W11AfterAStopEitherCopyIsEnough) {
  commit(100);
  driver.finish();
  auto& file = rig.disk.contents("state/log-end");
  for (const std::size_t copy : {0, 1}) {
    file[copy * block_size] ^= std::byte{1};
    EXPECT_TRUE(end_is_guarded());
    EXPECT_EQ(commits_in(*rig.disk.clone()), 1);
    file[copy * block_size] ^= std::byte{1};
  }
  std::ranges::fill(file, std::byte{});
  expect_refusal(rig.disk, "state/log-end");
}

TEST(LogRoom, M6ARecordNeverTakesMoreThanItReserves) {
  for (std::size_t size = 0; size < 3 * block_size; ++size) {
    const Redo redo = Rig::put(object_id(1, 0), std::string(size, 'x')).parts[0];
    const std::vector<storage::LogRecord> records{storage::CommitRecord{{}, 1, redo}};
    ASSERT_EQ(storage::LogWriter::room_for(redo.size()),
              storage::group_size(encoded_size(records)));
  }
}

TEST(LoggedAccounts, W17TheNewestOutliveCheckpointsAndRestarts) {
  Rig rig(1);
  for (int round = 0; round < 12; ++round) {
    const std::string text(round * 3000 + 1, static_cast<char>('a' + round));
    while (rig.store->append_accounts({text}) != Admission::granted) rig.store->maintain();
    for (int i = 0; i < 2; ++i) {
      rig.churn(40);
      rig.idle();
      rig.restart();
      ASSERT_EQ(rig.store->accounts().text, text);
    }
  }
}

}  // namespace
}  // namespace strake::test
