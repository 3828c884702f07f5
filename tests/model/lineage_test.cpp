#include "model/lineage.hpp"

#include <gtest/gtest.h>

namespace strake::test {
namespace {

// History 7 has commits 1 to 10 from epoch 100, none from epoch 200, and 11 to 20 from epoch 300.
CopyState folder_of(const Lineage& lineage) {
  return {.lineage = lineage,
          .history = 7,
          .epochs = {{100, 0}, {200, 10}, {300, 10}},
          .commit = 20,
          .accounts_revision = 3};
}

constexpr Position of_another_history{.history = 8, .commit = 99, .commit_epoch = 1};

TEST(CurrentCopy, HasTheWitnessesPosition) {
  const auto judge = [](const Position& seen) { return judge_copy(folder_of({}), {{}, seen}); };
  EXPECT_EQ(judge({7}), Currency::current);
  EXPECT_EQ(judge({7, 10, 100, 3, 200}), Currency::current);
  EXPECT_EQ(judge({7, 20, 300}), Currency::current);
  EXPECT_EQ(judge({7, 21, 300}), Currency::behind);
  EXPECT_EQ(judge({7, 21}), Currency::behind);
  EXPECT_EQ(judge({7, 15, 400}), Currency::behind);
  EXPECT_EQ(judge({7, 20, 300, 4}), Currency::behind);
  EXPECT_EQ(judge({7, 20, 300, 3, 400}), Currency::behind);
  EXPECT_EQ(judge(of_another_history), Currency::unrelated);
}

TEST(CurrentCopy, ListsTheWitnessesGeneration) {
  const Lineage first;
  const Lineage second = first.successor(9);
  const Lineage third = second.successor(1);
  const Lineage sibling = first.successor(5);
  EXPECT_EQ(judge_copy(folder_of(third), {first, of_another_history}), Currency::current);
  EXPECT_EQ(judge_copy(folder_of(first), {third, of_another_history}), Currency::replaced);
  EXPECT_EQ(judge_copy(folder_of(sibling), {third, of_another_history}), Currency::unrelated);

  Lineage chosen = sibling.successor(6);
  chosen.add_replaced(third);
  EXPECT_EQ(judge_copy(folder_of(chosen), {second, of_another_history}), Currency::current);
  EXPECT_EQ(judge_copy(folder_of(third), {chosen, of_another_history}), Currency::replaced);
}

TEST(CurrentCopy, AListExcusesARunButNoCommitOfTheSameHistory) {
  const CopyState adopted = folder_of(Lineage().successor(1));
  EXPECT_EQ(judge_copy(adopted, {{}, {7, 20, 300, 3, 400}}), Currency::current);
  EXPECT_EQ(judge_copy(adopted, {{}, {7, 21, 400}}), Currency::behind);
}

TEST(CurrentCopy, AServingQuorumOutranksAList) {
  const Lineage live = Lineage().successor(1);
  const Lineage stray = live.successor(2);
  CopyState primary = folder_of(live);
  primary.is_serving_quorum = true;
  EXPECT_EQ(judge_copy(primary, {stray, of_another_history}), Currency::current);
  EXPECT_EQ(judge_copy(folder_of(stray), {live, of_another_history, true}), Currency::replaced);
  EXPECT_EQ(judge_copy(primary, {stray, of_another_history, true}), Currency::replaced);
}

TEST(CurrentCopy, ANumberedGenerationReplacesLowerNumbersAndNoDrawnOne) {
  const Lineage numbered = Lineage::numbered(1000);
  EXPECT_TRUE(numbered.continues(0));
  EXPECT_TRUE(numbered.continues(1000));
  EXPECT_FALSE(numbered.continues(1001));
  EXPECT_FALSE(numbered.continues(Lineage().successor(1).generation));
  EXPECT_TRUE(numbered.successor(1).continues(999));
  EXPECT_FALSE(numbered.successor(1).continues(1001));
}

}  // namespace
}  // namespace strake::test
