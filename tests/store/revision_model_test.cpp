// Random work with revisions against a plain model: commits, snapshots, maintenance, full disks,
// and power cuts in the middle of any of them.
#include <cstdlib>

#include "store/revision_rig.hpp"

namespace strake::test {
namespace {

class RevisionWalk {
 public:
  explicit RevisionWalk(std::uint64_t seed) : rig_(seed, options_for(seed)) {
    rig_.disk.before = [this](const SimDisk::Operation& operation) {
      if (!running_) return false;
      using enum SimDisk::Operation::Kind;
      if (operation.kind != examine && operation.kind != read && rig_.draw(400) == 0) {
        running_ = false;
        throw PowerCut();
      }
      // Whatever waits for the disk may be overtaken by another thread's work.
      if (depth_ < 3 && rig_.draw(12) == 0) overtake();
      return false;
    };
  }

  void run(int steps) {
    for (int i = 0; i < steps && !testing::Test::HasFailure(); ++i) {
      try {
        step();
      } catch (const PowerCut&) {
        restart();
      }
    }
    running_ = false;
    rig_.disk.set_capacity(plenty);
    rig_.flush_all();
    rig_.idle();
    verify_all();
    expect_no_leak();
  }

 private:
  struct PowerCut {};
  struct Life {
    CommitNumber created = 0;
    CommitNumber dropped = never_dropped;
  };
  static constexpr CommitNumber never_dropped = ~CommitNumber{0};
  static constexpr std::uint64_t plenty = 1 << 30;

  static StoreOptions options_for(std::uint64_t seed) {
    StoreOptions options = StoreOptions::tiny();
    options.memory_bytes <<= seed % 3 * 2;
    options.old_version_bytes <<= seed % 2 * 8;
    options.max_tail_bytes <<= seed % 5;
    return options;
  }

  void step() {
    const std::uint64_t choice = rig_.draw(200);
    if (choice == 0) {
      restart();
    } else if (choice < 6) {
      rig_.disk.set_capacity(choice == 1 ? rig_.disk.used_bytes() + rig_.draw(300'000) : plenty);
    } else if (choice < 14) {
      readers_.push_back(choice < 10 ? rig_.store->newest() : any_state());
      if (choice % 4 == 0) readers_.back() = readers_.back().for_backup();
    } else if (choice < 24 && !readers_.empty()) {
      readers_.erase(readers_.begin() + rig_.draw(readers_.size()));
    } else if (choice < 60) {
      read();
    } else if (choice < 100) {
      rig_.store->maintain();
    } else {
      appending_ = true;
      if (choice < 150) rig_.flush();
      if (choice >= 140) append();
      appending_ = false;
    }
  }

  // Those that have been appended and not dropped.
  [[nodiscard]] std::vector<std::uint32_t> named() const {
    std::vector<std::uint32_t> numbers;
    for (const auto& [number, life] : lives_) {
      if (life.dropped == never_dropped) numbers.push_back(number);
    }
    return numbers;
  }

  void append() {
    const std::vector<std::uint32_t> numbers = named();
    const auto appended = [&](const Rig::Transaction& transaction) {
      const bool granted = rig_.try_append(transaction) == Admission::granted;
      appended_ += granted ? 1 : 0;
      return granted;
    };
    if (rig_.draw(8) != 0) {
      appended(rig_.random_transaction());
    } else if (const std::size_t pick = rig_.draw(10); pick < numbers.size()) {
      if (appended(dropping_revision(numbers[pick]))) lives_[numbers[pick]].dropped = appended_;
    } else if (appended(creating_revision(++last_number_))) {
      lives_[last_number_].created = appended_;
    }
  }

  void overtake() {
    ++depth_;
    for (auto steps = rig_.draw(depth_ == 1 ? 6 : 2); steps > 0; --steps) {
      if (!std::exchange(appending_, true)) {
        append();
        rig_.flush();
        appending_ = false;
      }
      rig_.store->maintain();
      read();
    }
    --depth_;
  }

  Snapshot any_state() {
    const auto entries = rig_.store->revisions().all;
    if (entries.empty()) return rig_.store->newest();
    return state_of_revision(rig_, entries[rig_.draw(entries.size())].revision.id);
  }

  void read() {
    const std::size_t index = rig_.draw(2 * readers_.size() + 1);
    const Snapshot state = index < readers_.size() ? readers_[index] : any_state();
    try {
      rig_.verify_page(Rig::nth_page(rig_.draw(Rig::page_count)), state);
    } catch (const SnapshotExpired&) {
      EXPECT_TRUE(state.expired());
    }
  }

  void restart() {
    running_ = appending_ = false;
    depth_ = 0;
    readers_.clear();
    rig_.disk.set_capacity(plenty);
    rig_.restart(rig_.draw(4) != 0);
    appended_ = rig_.acknowledged();
    std::erase_if(lives_, [&](const auto& life) { return life.second.created > appended_; });
    for (auto& [number, life] : lives_) {
      if (life.dropped > appended_) life.dropped = never_dropped;
    }
    verify_all();
    running_ = true;
  }

  void verify_all() {
    std::vector<std::uint32_t> found;
    for (const RevisionInfo& entry : rig_.store->revisions().all) {
      found.push_back(entry.revision.id);
      EXPECT_EQ(entry.commit, lives_[entry.revision.id].created);
      rig_.verify(state_of_revision(rig_, entry.revision.id));
    }
    EXPECT_EQ(found, named());
  }

  // What is live once they have all gone must be what a start finds.
  void expect_no_leak() {
    readers_.clear();
    for (const std::uint32_t number : named()) {
      ASSERT_EQ(rig_.commit(dropping_revision(number)), Admission::granted);
    }
    rig_.idle();
    const StoreStatus before = rig_.store->status();
    EXPECT_EQ(before.revision_bytes, 0);
    EXPECT_EQ(before.old_version_bytes, 0);
    EXPECT_EQ(before.kept_image_bytes, 0);
    rig_.restart();
    rig_.idle();
    EXPECT_EQ(rig_.store->status().live_bytes, before.live_bytes);
  }

  Rig rig_;
  std::map<std::uint32_t, Life> lives_;
  std::vector<Snapshot> readers_;
  std::uint32_t last_number_ = 0;
  CommitNumber appended_ = 0;
  int depth_ = 0;
  bool running_ = true;
  bool appending_ = false;
};

class StoreRevisionWalks : public testing::TestWithParam<std::uint64_t> {};
constexpr std::uint64_t walk_batches = 4;

// STRAKE_STORE_SEEDS=N walks further.
TEST_P(StoreRevisionWalks, MatchTheModel) {
  const char* given = std::getenv("STRAKE_STORE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::uint64_t seeds = given != nullptr ? std::stoull(given) : 16;
  for (std::uint64_t seed = GetParam(); seed < seeds && !HasFailure(); seed += walk_batches) {
    SCOPED_TRACE(seed);
    RevisionWalk(seed).run(1500);
  }
}
INSTANTIATE_TEST_SUITE_P(Batch, StoreRevisionWalks, testing::Range<std::uint64_t>(0, walk_batches));

}  // namespace
}  // namespace strake::test
