#include "model/branch.hpp"

#include <set>

#include <gtest/gtest.h>
#include <strake/errors.hpp>
#include <strake/text.hpp>

#include "support/dice.hpp"

namespace strake::tree {
namespace {

// Few letters, so that keys share prefixes, tie in their heads and end in zeros.
std::string random_key(test::Dice& dice, const std::string& prefix) {
  std::string key = prefix.substr(0, dice.one_in(20) ? dice.below(20) : prefix.size());
  for (auto length = dice.below(12); length > 0; --length) {
    key += dice.pick(std::array{'\0', '\0', '\0', 'a', '\xff'});
  }
  return key;
}

Buffer build(const std::set<std::string>& keys) {
  std::vector<Branch::Child> children;
  children.reserve(keys.size());
  for (const std::string& key : keys) children.push_back({key, PageId(children.size())});
  return Branch::build(1, false, children);
}

TEST(Branch, SearchesLikeASortedSet) {
  test::Dice dice(1);
  for (int round = 0; round < 2000; ++round) {
    const std::string prefix = dice.text(dice.below(12));
    std::set<std::string> keys{""};
    for (auto count = dice.below(30); count > 0; --count) keys.insert(random_key(dice, prefix));
    const Buffer bytes = build(keys);
    const Branch branch(bytes.bytes());
    for (int probe = 0; probe < 30; ++probe) {
      const std::string key = dice.one_in(3) ? dice.pick(keys) : random_key(dice, prefix);
      ASSERT_EQ(branch.page(branch.index_for(key)),
                std::distance(keys.begin(), keys.upper_bound(key)) - 1);
    }
  }
}

TEST(Branch, StaysWithinDamagedBytes) {
  test::Dice dice(2);
  const Buffer sound = build({"", "alpha", "alphabet", "alps"});
  int refused = 0;
  for (int round = 0; round < 5000; ++round) {
    std::string bytes(text_of(sound.bytes()));
    bytes[dice.below(bytes.size())] = dice.text(1)[0];
    if (dice.one_in(4)) bytes.resize(dice.below(bytes.size()));
    try {
      const Branch branch(bytes_of(bytes));
      ASSERT_LT(branch.index_for("alphabet"), branch.children().size());
    } catch (const Corrupt&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 500);
}

}  // namespace
}  // namespace strake::tree
