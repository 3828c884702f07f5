#include <gtest/gtest.h>

#include "random_data.hpp"

namespace strake::test {
namespace {

using PlainSet = std::set<Serial>;

PlainSet plain_set(const ObjectSet& set) {
  PlainSet members;
  for (const Serial serial : serials) {
    if (set.contains(serial)) members.insert(serial);
  }
  return members;
}

TEST(ObjectSet, AddingRangesMatchesAPlainSet) {
  Dice dice(1);
  for (int round = 0; round < 2000; ++round) {
    ObjectSet set;
    PlainSet model;
    for (int step = 0; step < 12; ++step) {
      const std::size_t first = dice.below(serials.size());
      const std::size_t last = std::min(first + dice.below(6), serials.size() - 1);
      set.add({serials[first], serials[last]});
      for (std::size_t i = first; i <= last; ++i) model.insert(serials[i]);
      ASSERT_EQ(plain_set(set), model);
      ASSERT_EQ(ObjectSet::parse(set.encoded()), set);
    }
  }
}

TEST(ObjectSet, UnionAndOverlapMatchAPlainSet) {
  Dice dice(2);
  for (int round = 0; round < 20000; ++round) {
    const ObjectSet one = random_set(dice);
    const ObjectSet other = random_set(dice);
    std::vector<Serial> shared;
    std::ranges::set_intersection(plain_set(one), plain_set(other), std::back_inserter(shared));
    ASSERT_EQ(one.overlap(other), shared.empty() ? std::nullopt : std::optional(shared.front()));

    ASSERT_EQ(plain_set(one.within(other)), PlainSet(shared.begin(), shared.end()));
    PlainSet rest = plain_set(one);
    for (const Serial serial : shared) rest.erase(serial);
    ASSERT_EQ(plain_set(ObjectSet::parse(one.without(other).encoded())), rest);

    ObjectSet both = one;
    both.add(other);
    PlainSet model = plain_set(one);
    model.merge(plain_set(other));
    ASSERT_EQ(plain_set(both), model);
    ASSERT_TRUE(both.contains(one) && both.contains(other));
    ASSERT_EQ(one.contains(other), both == one);
  }
}

TEST(ObjectSet, CopiesAndMovesKeepSetsOfAnySize) {
  Dice dice(3);
  ObjectSet copy;
  ObjectSet moved;
  for (int round = 0; round < 2000; ++round) {
    ObjectSet set = random_set(dice);
    const PlainSet model = plain_set(set);
    copy = set;
    moved = std::exchange(set, {});
    ASSERT_EQ(plain_set(ObjectSet(copy)), model);
    ASSERT_EQ(plain_set(moved), model);
    ASSERT_TRUE(set.empty());
  }
}

TEST(ObjectSet, HalvesMakeEverything) {
  ObjectSet set;
  set.add({100, std::numeric_limits<Serial>::max()});
  EXPECT_FALSE(set.is_all());
  set.add({0, 99});
  EXPECT_TRUE(set.is_all());
}

TEST(ObjectSet, RefusesRangesThatAreBackwardsOrTouch) {
  EXPECT_THROW(std::ignore = ObjectSet::parse({{2, 1}}), Malformed);
  EXPECT_THROW(std::ignore = ObjectSet::parse({{1, 2}, {3, 4}}), Malformed);
  EXPECT_THROW(std::ignore = ObjectSet::parse({{5, 6}, {1, 2}}), Malformed);
}

}  // namespace
}  // namespace strake::test
