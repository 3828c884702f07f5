// Expiry must keep up with thousands of views, so its rounds may be neither small nor wasteful.
#include "store/pages/snapshots.hpp"

#include <algorithm>

#include <gmock/gmock.h>

namespace strake::storage {
namespace {

// One user's views, each of which keeps an old version of the same pages.
class ManySnapshots : public testing::Test {
 protected:
  static constexpr CommitNumber count = 1000;
  static constexpr PageId pages = 100;

  ManySnapshots() {
    std::vector<CommitNumber> commits;
    for (CommitNumber commit = 1; commit <= count; ++commit) {
      views.push_back(snapshots->pin(commits.emplace_back(commit)));
      for (PageId page = 0; page < pages; ++page) snapshots->keep(commit, page, commit);
    }
    current = snapshots->pin(count + 1);
    current.make_current();
    current.note_viewers({commits});
  }

  [[nodiscard]] auto expired() const { return std::ranges::count_if(views, &Snapshot::expired); }

  const std::shared_ptr<Snapshots> snapshots = std::make_shared<Snapshots>();
  std::vector<Snapshot> views;
  Snapshot current;
};

TEST_F(ManySnapshots, ExpireInProportionToTheExcess) {
  EXPECT_TRUE(snapshots->expire_oldest(/*spare_backups=*/false, 0.25));
  EXPECT_EQ(expired(), 251);
  EXPECT_TRUE(snapshots->expire_oldest(/*spare_backups=*/false, 0));
  EXPECT_EQ(expired(), 251 + 12);
  EXPECT_TRUE(views.front().expired());
  EXPECT_FALSE(views.back().expired());
}

TEST_F(ManySnapshots, ThatEndTogetherHaveEachPagePrunedOnce) {
  views.clear();
  EXPECT_THAT(snapshots->take_released(8192), testing::SizeIs(pages));
  EXPECT_FALSE(snapshots->has_released());
}

}  // namespace
}  // namespace strake::storage
