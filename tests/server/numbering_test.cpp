#include "serving/numbering.hpp"

#include <map>
#include <random>

#include <gtest/gtest.h>

namespace strake::test {
namespace {

TEST(Numbering, GivesEachIdOneNumberInOrderAsItGrows) {
  std::mt19937_64 dice(1);  // NOLINT(cert-msc*): a test must repeat.
  serving::Numbering<std::uint64_t, 4> numbering;
  std::map<std::uint64_t, std::size_t> truth;
  for (int step = 0; step < 20'000; ++step) {
    const std::uint64_t page = dice() % 100;
    const std::uint64_t id = page << 32 | dice() % 100;
    const auto [known, is_new] = truth.emplace(id, truth.size());
    ASSERT_EQ(numbering.find(id), is_new ? std::nullopt : std::optional(known->second));
    ASSERT_EQ(numbering.add(id), std::pair(known->second, is_new));
    ASSERT_EQ(numbering.ids()[known->second], id);
  }
  EXPECT_EQ(numbering.size(), truth.size());
}

}  // namespace
}  // namespace strake::test
