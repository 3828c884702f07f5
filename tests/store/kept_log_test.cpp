// Old versions whose redo only the log has.
#include <gmock/gmock.h>

#include "store/rewriting.hpp"

namespace strake::test {
namespace {

TEST(StoreSnapshots, OldRedoStaysOnDiskWhenMemoryIsShort) {
  StoreOptions options = roomy();
  options.memory_bytes = 1 << 20;
  Rig rig(1, options);
  std::vector<Snapshot> held;
  for (int i = 0; i < 40; ++i) {
    rig.churn(10);
    held.push_back(rig.store->newest());
  }
  rig.settle();
  EXPECT_GT(rig.store->status().old_version_bytes, 2 * rig.options.memory_bytes);
  for (const Snapshot& state : held) rig.verify(state);
}

TEST(StoreSnapshots, OldRedoLeavesCurrentPagesInMemory) {
  constexpr PageId pages = 1000;
  StoreOptions options = roomy();
  options.memory_bytes = 14 << 20;
  options.max_tail_bytes = 4 << 20;
  Rig rig(1, options);
  for (PageId page = 0; page < pages; ++page) rewrite(rig, page);

  std::deque<Snapshot> held;
  for (int i = 0; i < 4000; ++i) {
    if (i % 500 == 0) held.push_back(rig.store->newest());
    if (held.size() > 6) held.pop_front();
    rig.commit(Rig::put(object_id(rig.draw(pages), 1), std::string(1500, static_cast<char>(i))));
    rig.store->maintain();
  }
  for (PageId page = 0; page < pages; ++page) {
    ASSERT_TRUE(rig.store->try_read(page, rig.store->newest(), true)) << page;
  }
  for (const Snapshot& state : held) rig.verify(state);
}

// Pages that hold a small object beside a large one, with too little memory for any old redo.
class StoreKeptLog : public testing::Test {
 protected:
  static constexpr PageId pages = 200;

  static StoreOptions options() {
    StoreOptions options = roomy();
    options.memory_bytes = 4 << 20;
    options.max_tail_bytes = 1 << 20;
    return options;
  }

  void SetUp() override {
    for (PageId page = 0; page < pages; ++page) rewrite(rig, page);
    rig.idle();
  }

  void edit(int times) {
    for (int i = 0; i < times; ++i) {
      const std::string value(1500, static_cast<char>(rig.draw(256)));
      rig.commit(Rig::put(object_id(rig.draw(pages), 1), value));
      rig.store->maintain();
    }
  }

  [[nodiscard]] std::uint64_t log_on_disk() {
    return rig.disk.list("log").size() * rig.options.segment_bytes;
  }

  Rig rig{1, options()};
};

TEST_F(StoreKeptLog, H16ASnapshotKeepsNoLogFromAfterItBegan) {
  edit(500);
  {
    const Snapshot held = rig.store->newest();
    edit(5000);
    rig.idle();
    EXPECT_GT(log_on_disk(), rig.options.max_tail_bytes / 2);
    EXPECT_LT(log_on_disk(), rig.options.max_tail_bytes * 3 / 2);
    rig.verify(held);
  }
  rig.idle();
  EXPECT_EQ(rig.store->status().old_version_bytes, 0);
  EXPECT_LT(log_on_disk(), rig.options.max_tail_bytes / 2);
}

TEST_F(StoreKeptLog, ManySnapshotsCostLittleWriting) {
  const auto written_while = [&](std::size_t snapshots) {
    const std::uint64_t before = rig.store->status().page_bytes_written;
    std::deque<Snapshot> held;
    for (int i = 0; i < 1000; ++i) {
      held.push_back(rig.store->newest());
      if (held.size() > snapshots) held.pop_front();
      edit(3);
    }
    for (const Snapshot& state : held) rig.verify_page(rig.draw(pages), state);
    return rig.store->status().page_bytes_written - before;
  };
  const std::uint64_t without = written_while(0);
  EXPECT_LT(written_while(100), without * 3 / 2);
}

TEST_F(StoreKeptLog, SnapshotsGiveWayBeforeCommitsMustWaitForRoom) {
  rig.options.old_version_bytes = 48 << 20;  // On a short disk, enough for one snapshot.
  rig.restart();
  rig.disk.set_capacity(12 << 20);
  std::vector<Snapshot> held;
  int waits = 0;
  for (int i = 0; i < 6000; ++i) {
    if (i % 500 == 0) held.push_back(rig.store->newest());
    const auto edit = Rig::put(object_id(rig.draw(pages), 1), std::string(1500, 'x'));
    if (rig.try_append(edit) != Admission::granted) ++waits;
    rig.flush_all();
    rig.store->maintain();
  }
  EXPECT_EQ(waits, 0);
  EXPECT_TRUE(held.front().expired());
  rig.verify(held.back());
}

TEST_F(StoreKeptLog, S4DamagedRedoIsNeverServed) {
  edit(500);
  const Snapshot held = rig.store->newest();
  edit(1000);
  rig.idle();
  for (const std::string& name : rig.disk.list("log")) {
    auto& bytes = rig.disk.contents(name);
    for (std::size_t at = 1000; at < bytes.size(); at += block_size) bytes[at] ^= std::byte{1};
  }
  EXPECT_THAT([&] { rig.verify(held); },
              testing::ThrowsMessage<Corrupt>(testing::HasSubstr("log/segment-")));
  rig.verify(rig.store->newest());
}

}  // namespace
}  // namespace strake::test
