#include "store/pages/deferred_changes.hpp"

#include <gtest/gtest.h>

namespace strake::storage {
namespace {

TEST(DeferredChanges, CountInTheHeadOfTheirPageUntilTheTableHasThem) {
  using Head = PageTable::Head;
  PageTable table;
  table.set_head(1, Head::of(5, /*dirty=*/false, 1000));
  DeferredChanges deferred;
  for (const CommitNumber commit : {7, 9}) {
    DeferredChanges::Entry entry{.page = 1, .commit = commit, .growth = 2000};
    ASSERT_TRUE(deferred.add(entry));
  }
  EXPECT_TRUE(deferred.has(1));
  EXPECT_FALSE(deferred.has(2));
  EXPECT_EQ(deferred.head(2, table).newest, 0U);
  EXPECT_EQ(deferred.head(1, table).newest, 9U);
  EXPECT_EQ(deferred.head(1, table).dirty, 1U);
  EXPECT_GE(deferred.head(1, table).size_bound(), 5000U);

  table.set_head(1, Head::of(7, /*dirty=*/true, 1000));
  for (int thread = 0; thread < 2; ++thread) deferred.remove(1, 7);
  EXPECT_EQ(deferred.first(0).value().commit, 9U);
  table.set_head(1, Head::of(9, /*dirty=*/true, 1000));
  deferred.remove(1, 9);
  EXPECT_EQ(deferred.shards_behind(), 0U);
  EXPECT_LT(deferred.head(1, table).size_bound(), 2000U);
}

TEST(DeferredChanges, AreRefusedOnceAShardHasMany) {
  DeferredChanges deferred;
  DeferredChanges::Entry entry{.page = 1};
  for (++entry.commit; deferred.add(entry); ++entry.commit) ASSERT_LT(entry.commit, 1000U);
  entry.page = extent_pages;
  EXPECT_TRUE(deferred.add(entry));
}

}  // namespace
}  // namespace strake::storage
