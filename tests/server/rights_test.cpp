#include "runtime/cluster/rights.hpp"

#include <gmock/gmock.h>

namespace strake::server {
namespace {

using namespace std::chrono_literals;

class MembersRights : public testing::Test {
 protected:
  static constexpr std::uint32_t issued = 1'800'000'000;

  // The commands that are allowed, by name.
  [[nodiscard]] std::string allowed(Greeting greeting) const {
    const std::vector<std::pair<std::string, Greeting::Request>> commands = {
        {"status", AskOverview{}}, {"keys", AskBootstrap{}}, {"add", AddMember{}},
        {"vouch", Vouch{}},        {"switch", SwitchOver{}}, {"check", CheckStore{}},
        {"dissolve", Dissolve{}}};
    std::string names;
    for (const auto& [name, request] : commands) {
      greeting.request = request;
      if (!rights_.refusal_of(greeting)) names += (names.empty() ? "" : " ") + name;
    }
    return names;
  }

  [[nodiscard]] Greeting invited() const {
    return {.secret = invitation_proof(rights_.cluster_secret, issued), .invited = issued};
  }

  [[nodiscard]] Greeting administrator() const {
    const std::string name(first_administrator);
    const std::string& salt = credentials_.accounts.by_name.at(name).salt;
    return {.account = name, .secret = secret_of(credentials_.keys, name, salt)};
  }

  const Credentials credentials_ = new_credentials();
  Rights rights_{"server-1", "the cluster's secret", credentials_.accounts,
                 WallSeconds(std::chrono::seconds(issued))};
};

TEST_F(MembersRights, AFolderMayDoAnything) {
  EXPECT_EQ(allowed({.secret = rights_.cluster_secret}),
            "status keys add vouch switch check dissolve");
  EXPECT_EQ(allowed({.secret = "another cluster's"}), "");
}

TEST_F(MembersRights, AnAccountGainsNothingThatOutlastsIt) {
  Greeting greeting = administrator();
  EXPECT_EQ(allowed(greeting), "status switch");
  greeting.invited = issued;
  EXPECT_EQ(allowed(greeting), "");
  rights_.accounts = Accounts();
  EXPECT_EQ(allowed(administrator()), "");
}

TEST_F(MembersRights, AnInvitationOnlyMakesAMember) {
  EXPECT_EQ(allowed(invited()), "status keys add");
  EXPECT_EQ(allowed({.secret = invited().secret}), "");
}

TEST_F(MembersRights, AnInvitationGetsTheKeysOnlyWhileAMemberIsMissing) {
  Greeting greeting = invited();
  greeting.request = AskBootstrap{};
  cluster::Status status{
      .members = {{.role = cluster::Role::primary}, {.role = cluster::Role::standby}, {}}};
  EXPECT_FALSE(comes_too_late(greeting, status));
  status.members.back().role = cluster::Role::standby;
  EXPECT_TRUE(comes_too_late(greeting, status));
  EXPECT_FALSE(comes_too_late({.request = AskBootstrap{}}, status));
  EXPECT_FALSE(comes_too_late(invited(), status));
}

TEST_F(MembersRights, AnInvitationLapsesAndCannotBeRedated) {
  rights_.now += invitation_lasts;
  EXPECT_EQ(allowed(invited()), "status keys add");
  rights_.now += 1s;
  EXPECT_EQ(allowed(invited()), "");
  EXPECT_THAT(rights_.refusal_of(invited()).value().message, testing::HasSubstr("has lapsed"));
  EXPECT_EQ(allowed({.secret = invited().secret, .invited = issued + 1}), "");
}

TEST_F(MembersRights, AFastClockIssuesNoLastingInvitation) {
  rights_.now -= invitation_lasts + 1s;
  EXPECT_EQ(allowed(invited()), "");
}

}  // namespace
}  // namespace strake::server
