#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "protocol/replies.hpp"

namespace strake::protocol {
namespace {

// A class with parse() would be encoded without the counts of added fields that 0.5.0 expects.
TEST(GrantsReply, IsAPlainStructAsInEarlierReleases) {
  constexpr std::size_t grants_place = 17;
  using Listed = std::variant_alternative_t<grants_place, Reply>;
  EXPECT_FALSE(SelfChecking<Listed>);
  EXPECT_TRUE((std::is_same_v<Listed, Grants::Encoded>));
}

}  // namespace
}  // namespace strake::protocol
