// Members of a cluster whose releases differ.
#include <gmock/gmock.h>

#include "runtime/cluster/overview.hpp"
#include "support/later_release.hpp"

namespace strake::test {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(MembersReleases, ThatCannotWorkTogetherAreNotTakenForLost) {
  cluster::Status status{.role = cluster::Role::standby,
                         .waiting_for = "b and c to return, or `strake restore`"};
  for (const char* name : {"a", "b", "c"}) {
    status.members.push_back({.address = {.name = name}, .trouble = cluster::Trouble::silent});
  }
  ASSERT_THAT(server::problems_in(status), testing::Contains(HasSubstr("`strake restore`")));
  server::add_other_versions(status, {"b", "c"});
  const auto says_to_upgrade = testing::AllOf(HasSubstr("releases differ"), HasSubstr("b and c"),
                                              HasSubstr("Upgrade"), Not(HasSubstr("`strake")));
  EXPECT_THAT(server::problems_in(status), testing::ElementsAre(says_to_upgrade));
  EXPECT_THAT(server::obstacle_in(status), says_to_upgrade);
  EXPECT_THAT(status.waiting_for, Not(HasSubstr("`strake")));
  EXPECT_FALSE(server::serving_primary(status));
}

TEST(MembersReleases, LoseOnlyThePostsThatTheyCannotRead) {
  const cluster::Message message = cluster::CacheWanted{7};
  const auto read = [&](const std::string& bytes) {
    return decode<server::Post>(bytes_of(later::holding(server::Post(message), bytes)));
  };
  const auto& wanted = std::get<cluster::CacheWanted>(message);
  EXPECT_EQ(later::bytes(read(later::holding(message, later::with_field<Skippable>(wanted)))),
            later::bytes(server::Post(message)));
  for (const std::string& bytes : {later::holding(message, later::with_field<Required>(wanted)),
                                   later::new_alternative<cluster::Message>()}) {
    EXPECT_TRUE(std::holds_alternative<server::UnknownPost>(read(bytes)));
  }
}

TEST(MembersReleases, ReadALaterCommandAsOneToRefuse) {
  using server::Greeting;
  const auto greeting = decode<Greeting>(bytes_of(later::replacing(
      Greeting{}, &Greeting::request, later::new_alternative<Greeting::Request>())));
  EXPECT_TRUE(std::holds_alternative<server::UnknownCommand>(greeting.request));
}

}  // namespace
}  // namespace strake::test
