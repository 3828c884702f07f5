// Rot in what only a start reads: the scrub does away with it while the server still can.
#include <gmock/gmock.h>

#include "store/rig.hpp"

namespace strake::test {
namespace {

class StoreStateRot : public testing::Test {
 protected:
  StoreStateRot() {
    rig.churn(100);
    rig.idle();
  }

  // Changes every block.
  void rot(const std::string& name) {
    auto& bytes = rig.disk.contents(name);
    for (std::size_t at = 20; at < bytes.size(); at += block_size) bytes[at] ^= std::byte{1};
  }
  [[nodiscard]] std::string first_named(std::string_view prefix) {
    const auto names = rig.disk.list("state");
    return *std::ranges::find_if(names, [&](const auto& name) { return name.starts_with(prefix); });
  }
  void scrub() {
    rig.disk.pass_time(std::chrono::minutes(10));
    for (int seconds = 0; seconds < 300; ++seconds) {
      rig.settle();
      rig.disk.pass_time(std::chrono::seconds(1));
    }
  }
  void expect_scrub_to_mend() {
    const auto verify = [](SimDisk& disk) { Store::verify(disk, [](auto, auto) {}); };
    EXPECT_THROW(verify(*rig.disk.clone()), Corrupt);
    scrub();
    EXPECT_EQ(rig.store->status().damaged_files, 1);
    EXPECT_NO_THROW(verify(*rig.disk.clone()));
  }

  Rig rig{1};
};

TEST_F(StoreStateRot, SoundFilesAreLeftAlone) {
  rig.commit(rig.random_transaction());
  scrub();
  scrub();
  EXPECT_EQ(rig.store->status().damaged_files, 0);
}

TEST_F(StoreStateRot, TheRootIsWrittenAgain) {
  rot("state/root");
  expect_scrub_to_mend();
  rig.restart();
}

TEST_F(StoreStateRot, TheJournalIsReplaced) {
  rot(first_named("state/journal-"));
  expect_scrub_to_mend();
  rig.restart();
}

TEST_F(StoreStateRot, CommitsOutliveTheirFileOfNumbers) {
  rot(first_named("state/receipts-"));
  EXPECT_THROW(std::ignore = rig.store->outcome(rig.id_of(1)), Corrupt);
  expect_scrub_to_mend();
  EXPECT_EQ(rig.store->outcome(rig.id_of(1)).outcome, Outcome::committed);
}

TEST_F(StoreStateRot, TheLogIsFoldedAndPassed) {
  rig.options.quiet_time = std::chrono::hours(1);
  rig.options.checkpoint_bytes = 8 << 20;
  rig.options.min_tail_bytes = rig.options.max_tail_bytes = rig.options.memory_bytes = 8 << 20;
  rig.restart();
  rig.churn(5);
  for (const std::string& name : rig.disk.list("log")) rot(name);
  rig.churn(5);
  rig.store->record_log_end();
  expect_scrub_to_mend();
  rig.restart();
}

}  // namespace
}  // namespace strake::test
