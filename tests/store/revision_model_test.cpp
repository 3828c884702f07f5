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
  [[nodiscard]] std::vector<Serial> named() const {
    std::vector<Serial> numbers;
    for (const auto& [number, life] : lives_) {
      if (life.dropped == never_dropped) numbers.push_back(number);
    }
    return numbers;
  }

  void append() {
    const std::vector<Serial> numbers = named();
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
    const auto entries = rig_.store->revisions().entries;
    if (entries.empty()) return rig_.store->newest();
    return state_of_revision(rig_, entries[rig_.draw(entries.size())].serial);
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
    std::vector<Serial> found;
    std::vector<Snapshot> states;
    for (const RevisionEntry& entry : rig_.store->revisions().entries) {
      found.push_back(entry.serial);
      EXPECT_EQ(entry.commit, lives_[entry.serial].created);
      rig_.verify(states.emplace_back(state_of_revision(rig_, entry.serial)));
    }
    EXPECT_EQ(found, named());
    for (std::size_t later = 0; later < states.size(); ++later) {
      verify_changed_pages(states[rig_.draw(later + 1)], states[later]);
    }
  }

  void verify_changed_pages(const Snapshot& from, const Snapshot& to) const {
    std::vector<PageId> expected;
    for (std::uint32_t n = 0; n < Rig::page_count; ++n) {
      const PageId page = Rig::nth_page(n);
      if (rig_.store->version(page, to) > from.commit()) expected.push_back(page);
    }
    std::vector<PageId> listed;
    for (PageId first = 0;; first = listed.back() + 1) {
      const auto some = rig_.store->changed_pages(from.commit(), to.commit(), first, 5).value();
      if (some.empty()) break;
      listed.insert(listed.end(), some.begin(), some.end());
    }
    EXPECT_EQ(listed, expected);
  }

  // What is live once they have all gone must be what a start finds.
  void expect_no_leak() {
    readers_.clear();
    for (const Serial number : named()) {
      ASSERT_EQ(rig_.commit(dropping_revision(number)), Admission::granted);
    }
    rig_.idle();
    const StoreStatus before = rig_.store->status();
    EXPECT_EQ(before.revision_space.bytes, 0);
    EXPECT_EQ(before.old_version_bytes, 0);
    EXPECT_EQ(before.kept_image_bytes, 0);
    rig_.restart();
    rig_.idle();
    EXPECT_EQ(rig_.store->status().live_bytes, before.live_bytes);
  }

  Rig rig_;
  std::map<Serial, Life> lives_;
  std::vector<Snapshot> readers_;
  Serial last_number_ = 0;
  CommitNumber appended_ = 0;
  int depth_ = 0;
  bool running_ = true;
  bool appending_ = false;
};

// STRAKE_STORE_SEEDS=N walks further.
TEST(StoreRevisions, RandomWalksMatchTheModel) {
  const char* seeds = std::getenv("STRAKE_STORE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  for (std::uint64_t seed = 0; seed < (seeds ? std::stoull(seeds) : 15) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RevisionWalk(seed).run(1500);
  }
}

}  // namespace
}  // namespace strake::test
