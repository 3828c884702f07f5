// AS3: who waits without a thread. A read that is nested in another is under way beside it.
#include "runtime/reads/reads_under_way.hpp"

#include <latch>

#include <gtest/gtest.h>

#include "runtime/reads/readers.hpp"
#include "store/disk/posix_disk.hpp"
#include "support/process.hpp"

namespace strake::test {
namespace {

class CrowdOfReads : public testing::Test {
 protected:
  using Call = server::ReadsUnderWay::Call;
  using Batch = std::vector<PageId>;

  bool may_read(const Batch& pages, const Call& meanwhile = [] {}) {
    return reads.try_read(pages, meanwhile, [this] { ++retries; });
  }
  void beside(std::span<const Batch> others, const Call& check) {
    if (others.empty()) return check();
    EXPECT_TRUE(may_read(others.front(), [&] { beside(others.subspan(1), check); }));
  }

  server::ReadsUnderWay reads;
  int retries = 0;
};

TEST_F(CrowdOfReads, HoldsBackWhoeverWantsItsPageUntilOneEnds) {
  beside(std::vector<Batch>{{1, 9}, {9, 2}, {3, 9}, {9}}, [&] {
    EXPECT_FALSE(may_read({9, 5}));
    EXPECT_TRUE(may_read({1, 2, 3}));
    EXPECT_EQ(retries, 0);
  });
  EXPECT_EQ(retries, 1);
  EXPECT_TRUE(may_read({9, 5}));
}

TEST_F(CrowdOfReads, HoldsNobodyBackWhoMayNotWantTheSlowPage) {
  beside(std::vector(server::ReadsUnderWay::crowd, Batch{1, 9}), [&] {
    EXPECT_TRUE(may_read({1}));
    EXPECT_FALSE(may_read({1, 9}));
  });
}

TEST_F(CrowdOfReads, NF7PostponesNoFetchThatHasBegunToRead) {
  const TempFolder folder;
  PosixDisk disk(folder.path());
  Store::create(disk, 1, StoreOptions::tiny());
  Store store(disk, StoreOptions::tiny(), 1);
  std::latch gathered(server::ReadsUnderWay::crowd);
  std::latch done(1);
  std::atomic<bool> postponed = false;
  server::Readers readers(store);
  for (std::size_t i = 0; i < server::ReadsUnderWay::crowd; ++i) {
    readers.post({.run = [&](const serving::Job::Turn& turn) {
      turn(
          [&] {
            gathered.count_down();
            done.wait();
          },
          Batch{9});
    }});
  }
  gathered.wait();
  readers.post({.run = [&](const serving::Job::Turn& turn) {
    if (postponed) return;
    try {
      for (const PageId page : {1, 9}) turn([] {}, Batch{page});
    } catch (const serving::Job::Postponed&) {
      postponed = true;
    }
    done.count_down();
  }});
  done.wait();
  EXPECT_FALSE(postponed);
}

}  // namespace
}  // namespace strake::test
