// What recovery makes of a log that is torn, damaged or reused.
#include <bit>

#include <gmock/gmock.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

using Call = SimDisk::Operation::Kind;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Each commit is one group of a block and its parity, and nothing is cleaned.
class StoreLog : public testing::Test {
 protected:
  static constexpr std::uint64_t group = 2 * block_size;
  static StoreOptions options() {
    StoreOptions options = StoreOptions::tiny();
    options.quiet_steps = 1000;
    options.min_tail_bytes = options.max_tail_bytes = options.memory_bytes = 8 << 20;
    return options;
  }

  void SetUp() override {
    for (char c = 'a'; c < 'u'; ++c) rig.commit(Rig::put(object_id(1, c), std::string(3000, c)));
  }

  void expect_refusal(const std::string& place) {
    EXPECT_THAT([&] { rig.restart(); }, ThrowsMessage<Corrupt>(HasSubstr(place)));
  }

  Rig rig{1, options()};
  const std::string second = "log/segment-0000000000000001";
  const std::string last_written = "log/segment-0000000000000002";
};

TEST_F(StoreLog, H11AnyBlocksOfTheLastGroupMayBeMissing) {
  std::unique_ptr<SimDisk> unmarked;  // As it is until the group is known to be whole.
  rig.append(Rig::put(object_id(1, 0), std::string(5000, 'z')));  // In blocks 10 to 12.
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (operation.kind == Call::rename) unmarked = rig.disk.clone();
    return false;
  };
  rig.flush();
  rig.disk.before = nullptr;
  ASSERT_TRUE(unmarked);
  for (unsigned missing = 1; missing < 8; ++missing) {
    const auto copy = unmarked->clone();
    for (const unsigned block : {0, 1, 2}) {
      if ((missing >> block & 1) == 0) continue;
      std::fill_n(&copy->contents(last_written)[(10 + block) * block_size], block_size,
                  std::byte{});
    }
    const Store store(*copy, rig.options, 1);
    EXPECT_EQ(store.newest().commit(), std::has_single_bit(missing) ? 21 : 20) << missing;
  }
}

TEST_F(StoreLog, H11DamageToTheLastCommitIsNamedOnceTheLogIsCapped) {
  rig.store->cap_log();
  rig.disk.contents(last_written)[(8 * block_size) + 2000] ^= std::byte{1};
  expect_refusal(last_written + " is damaged at byte 32768");
}

TEST_F(StoreLog, H11DamageToALaterBlockOfAGroupIsNamed) {
  rig.commit(Rig::put(object_id(1, 0), std::string(5000, 'z')));  // In blocks 10 to 12.
  rig.store->cap_log();
  rig.disk.contents(last_written)[(11 * block_size) + 500] ^= std::byte{1};
  expect_refusal(last_written + " is damaged at byte 40960");
}

TEST_F(StoreLog, H11ACapIsWrittenOnceAndMayBeTorn) {
  const std::uint64_t before = rig.store->status().log_bytes_written;
  rig.store->cap_log();
  rig.store->cap_log();
  EXPECT_EQ(rig.store->status().log_bytes_written, before + group);
  for (const auto block : {10, 11})
    rig.disk.contents(last_written)[block * block_size] ^= std::byte{1};
  rig.restart();
  EXPECT_EQ(rig.store->newest().commit(), 20);
}

TEST_F(StoreLog, H11DamagedRecordBeforeTheTailIsNamed) {
  rig.disk.contents(second)[group + 2000] ^= std::byte{1};
  expect_refusal(second + " is damaged at byte 8192");
}

TEST_F(StoreLog, H11DamagedHeaderBeforeTheTailIsNamed) {
  rig.disk.contents(second)[group + 20] ^= std::byte{1};
  expect_refusal(second + " is damaged at byte 8192");
}

TEST_F(StoreLog, H11BlankSegmentIsNamed) {
  std::ranges::fill(rig.disk.contents(second), std::byte{});
  expect_refusal(second + " is damaged at byte 0");
}

TEST_F(StoreLog, H11SegmentShortenedBetweenGroupsIsNamed) {
  rig.disk.open(last_written)->truncate(2 * group);
  rig.disk.open(last_written)->force();
  expect_refusal(last_written + " is damaged at byte 16384");
}

TEST_F(StoreLog, H11AnyMissingSegmentThatWasWrittenIsNamed) {
  for (const std::string& name : rig.disk.list("log")) {
    if (name > last_written) break;
    if (!name.starts_with("log/segment-")) continue;
    const auto copy = rig.disk.clone();
    copy->remove(name);
    EXPECT_THAT([&] { Store(*copy, rig.options, 1); }, ThrowsMessage<Corrupt>(HasSubstr(name)));
  }
}

TEST_F(StoreLog, H11MissingEndOfTheLogIsNoticed) {
  for (const std::string& name : rig.disk.list("log")) {
    if (name >= last_written) rig.disk.remove(name);
  }
  rig.disk.force_folder("log");
  expect_refusal(last_written + " is missing");
}

TEST_F(StoreLog, S4RefusedStartChangesNothing) {
  rig.disk.contents(second)[group + 2000] ^= std::byte{1};
  rig.disk.before = [](const SimDisk::Operation& operation) {
    EXPECT_THAT(operation.kind, testing::AnyOf(Call::examine, Call::read)) << operation.name;
    return false;
  };
  expect_refusal(second);
  rig.disk.before = nullptr;
  rig.disk.contents(second)[group + 2000] ^= std::byte{1};
  rig.restart();
}

TEST_F(StoreLog, S1NothingUnforcedIsVisible) {
  const ObjectId id = object_id(2, 0);
  rig.append(Rig::put(id, "new"));
  int checks = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    if (operation.kind != Call::force) return false;
    ++checks;
    EXPECT_EQ(rig.store->newest().commit(), 20);
    EXPECT_EQ(rig.store->try_read(2, rig.store->newest(), false)->count(), 0);
    EXPECT_EQ(rig.store->outcome(rig.id_of(21)).outcome, Outcome::aborted);
    return false;
  };
  rig.flush();
  EXPECT_EQ(checks, 1);
  EXPECT_EQ(rig.store->outcome(rig.id_of(21)).commit, 21);
}

TEST(StoreLogReuse, S1RecoveryForcesWhatItFound) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Rig rig(seed);
    rig.append(Rig::put(object_id(1, 0), std::string(9000, 'x')));
    rig.disk.before = [](const SimDisk::Operation& operation) -> bool {
      if (operation.kind == Call::force) throw std::runtime_error("killed");
      return false;
    };
    EXPECT_THROW(rig.flush(), std::runtime_error);
    rig.disk.before = nullptr;
    rig.restart(false);
    EXPECT_EQ(rig.acknowledged(), 1);
    rig.restart(true);
  }
}

TEST(StoreLogReuse, H12ReplayStopsAtTheTrueEnd) {
  for (int commits = 60; commits < 80; ++commits) {
    Rig rig(commits);
    for (int i = 0; i < commits; ++i) {
      rig.commit(Rig::put(object_id(1, i % 3), std::to_string(1000 + i)));
      rig.settle();
    }
    ASSERT_NE(rig.disk.list("log").front(), "log/segment-0000000000000000");
    rig.restart();
    EXPECT_EQ(rig.acknowledged(), commits);
  }
}

TEST(StoreLogReuse, PartsWithoutTheirCommitNeverApply) {
  Rig rig(1);
  const auto abandoned = Rig::put(object_id(1, 0), "abandoned");
  ASSERT_EQ(rig.store->admit(abandoned.parts), Admission::granted);
  const TransactionId id{Rig::history, rig.store->epochs().back().id, 9, 9};
  rig.store->append_part(id, abandoned.parts[0]);
  rig.churn(50);
  rig.restart();
  EXPECT_EQ(rig.store->outcome(id).outcome, Outcome::aborted);
  rig.churn(50);
  rig.settle();
  EXPECT_LT(rig.store->status().log_bytes, 2 * rig.options.max_tail_bytes);
}

TEST(StoreLogReuse, PartsSurviveCheckpointsUntilTheirCommit) {
  Rig rig(1);
  const auto first = Rig::put(object_id(5000, 0), "first");
  ASSERT_EQ(rig.store->admit(first.parts), Admission::granted);
  const TransactionId id{Rig::history, rig.store->epochs().back().id, 9, 9};
  rig.store->append_part(id, first.parts[0]);
  rig.churn(50);
  ASSERT_GT(rig.store->status().checkpoint, 0);
  rig.store->append_commit(id, 51, {});
  rig.flush_all();

  rig.store.reset();
  rig.disk.crash();
  Store store(rig.disk, rig.options, 1);
  EXPECT_EQ(store.read(5000, store.newest(), false).count(), 1);
  EXPECT_EQ(store.version(5000, store.newest()), 51);
}

TEST(StoreLogReuse, CommitsThatArriveTogetherShareOneForce) {
  Rig rig(1, {});
  for (Serial i = 0; i < 100; ++i) rig.try_append(Rig::put(object_id(1, i), "small"));
  int forces = 0;
  rig.disk.before = [&](const SimDisk::Operation& operation) {
    forces += static_cast<int>(operation.kind == Call::force);
    return false;
  };
  EXPECT_EQ(rig.store->flush()->through, 100);
  EXPECT_EQ(forces, 1);
}

}  // namespace
}  // namespace strake::test
