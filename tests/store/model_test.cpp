// Random work against a plain model: commits, snapshots, maintenance, full disks and crashes.
#include <cstdlib>

#include <gtest/gtest.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

class Walk {
 public:
  Walk(std::uint64_t seed, DiskState disk, bool backups = false)
      : rig_(seed, options_for(seed)), disk_(disk), backups_(backups) {
    // Whatever waits for the disk may be overtaken by another thread's work.
    rig_.disk.before = [this](const SimDisk::Operation&) {
      if (running_ && depth_ < 3 && rig_.draw(12) == 0) overtake();
      return false;
    };
  }

  void run(int steps) {
    for (int i = 0; i < steps && !testing::Test::HasFailure(); ++i) step();
    running_ = false;
    rig_.disk.set_capacity(plenty);
    rig_.settle();
    rig_.churn(3);
    snapshots_.clear();
    rig_.settle();
    EXPECT_EQ(rig_.store->status().old_version_bytes, 0);
    rig_.restart();
  }

 private:
  static constexpr std::uint64_t plenty = 1 << 30;

  static StoreOptions options_for(std::uint64_t seed) {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes <<= seed % 3 * 2;
    options.old_version_bytes <<= seed % 2 * 8;
    options.max_tail_bytes <<= seed % 5;
    return options;
  }

  void step() {
    rig_.store->note_disk(disk_);
    const std::uint64_t choice = rig_.draw(200);
    if (choice == 0) {
      restart();
    } else if (choice < 6) {
      rig_.disk.set_capacity(choice == 1 ? rig_.disk.used_bytes() + rig_.draw(300'000) : plenty);
    } else if (choice < 16) {
      snapshots_.push_back(rig_.store->newest());
      if (backups_) change_backups();
    } else if (choice < 24 && !snapshots_.empty()) {
      snapshots_.erase(snapshots_.end() - 1 - rig_.draw(snapshots_.size()) / 2);
    } else if (choice < 60) {
      read();
    } else if (choice < 100) {
      rig_.store->maintain();
    } else {
      flushing_ = true;
      if (choice < 150) rig_.flush();
      if (choice >= 140) rig_.append(rig_.random_transaction());
      flushing_ = false;
    }
  }

  // A backup may begin in a state that is no longer the newest, and other views may outlast it.
  void change_backups() {
    const Snapshot state = snapshots_[snapshots_.size() - 1 - rig_.draw(snapshots_.size()) / 4];
    if (rig_.draw(2) == 0) snapshots_.pop_back();
    if (rig_.draw(2) == 0) snapshots_.push_back(state.for_backup());
  }

  void overtake() {
    ++depth_;
    for (auto steps = rig_.draw(depth_ == 1 ? 6 : 2); steps > 0; --steps) {
      if (!std::exchange(flushing_, true)) {
        rig_.try_append(rig_.random_transaction());
        rig_.flush();
        flushing_ = false;
      }
      rig_.store->maintain();
      read();
    }
    --depth_;
  }

  void read() {
    const std::size_t index = rig_.draw(snapshots_.size() + 1);
    const Snapshot state = index < snapshots_.size() ? snapshots_[index] : rig_.store->newest();
    try {
      rig_.verify_page(Rig::nth_page(rig_.draw(Rig::page_count)), state);
    } catch (const SnapshotExpired&) {
      EXPECT_TRUE(state.expired());
    }
  }

  void restart() {
    running_ = false;
    snapshots_.clear();
    rig_.restart(rig_.draw(4) != 0);
    running_ = true;
  }

  Rig rig_;
  DiskState disk_;
  bool backups_;
  std::vector<Snapshot> snapshots_;
  int depth_ = 0;
  bool running_ = true;
  bool flushing_ = false;
};

// The seeds are dealt out to several tests, which can run side by side.
constexpr int walk_shards = 6;
using StoreModel = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Shard, StoreModel, testing::Range(0, walk_shards));

// STRAKE_STORE_SEEDS=N walks further.
TEST_P(StoreModel, RandomWalksMatchTheModel) {
  const char* seeds = std::getenv("STRAKE_STORE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t end = seeds ? std::stoull(seeds) : 30;
  for (std::uint64_t seed = GetParam(); seed < end && !HasFailure(); seed += walk_shards) {
    SCOPED_TRACE(seed);
    Walk(seed, {}).run(1000);
    SCOPED_TRACE("on a slow disk");
    Walk(seed, {.slow = true}).run(1000);
    SCOPED_TRACE("that stalls");
    Walk(seed, {.slow = true, .stalling = true}).run(1000);
    SCOPED_TRACE("and with backups on a quick one");
    Walk(seed, {}, /*backups=*/true).run(1000);
  }
}

}  // namespace
}  // namespace strake::test
