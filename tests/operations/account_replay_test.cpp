// Release 0.2 logged an older accounts.json that was put back, whose revision may be a used one.
#include "backup/account_replay.hpp"

#include <fmt/core.h>

#include "accounts/accounts.hpp"
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

// With one account, as that release wrote them.
protocol::Credentials released(const std::string& account, int revision, int changed,
                               const std::optional<protocol::Credentials>& ancestor = {}) {
  nlohmann::json fields = {{"format", 3}, {"revision", revision}, {"changed", changed}};
  fields["accounts"][account] = {{"role", "read-only"}, {"salt", new_salt()}};
  if (ancestor) fields["ancestors"] = {storage::checksum(encode(*ancestor).bytes(), 0)};
  fields["checksum"] = fmt::format("{:016x}", storage::checksum(bytes_of(fields.dump()), 0));
  return {export_credentials(new_credentials().accounts).keys, fields.dump()};
}

std::string account_after(const protocol::Credentials& backup,
                          const std::vector<ArchiveRecord>& log) {
  backup::AccountReplay replay(backup);
  for (const ArchiveRecord& record : log) replay.take(record);
  return replay.accounts().value().by_name.begin()->first;
}

TEST(ReplayOfReleasedAccounts, PassesOverAnOlderFileUntilItsRevisionIsRaised) {
  const auto backup = released("present", 5, 50);
  const auto older = released("revoked", 3, 30);
  EXPECT_EQ(account_after(backup, {WholeCommit{}, older}), "present");
  EXPECT_EQ(account_after(backup, {older, released("raised", 6, 60)}), "raised");
}

TEST(ReplayOfReleasedAccounts, TakesALaterChangeWithALowerRevision) {
  EXPECT_EQ(account_after(released("backed-up", 5, 50), {released("changed", 4, 60)}), "changed");
}

TEST(ReplayOfReleasedAccounts, PassesOverAnAncestorWhateverTheClock) {
  const auto ancestor = released("revoked", 4, 60);
  EXPECT_EQ(account_after(released("present", 5, 50, ancestor), {ancestor}), "present");
}

TEST(ReplayOfReleasedAccounts, TakesTheUpgradeWhateverItsRevisionAndNothingOlderAfterIt) {
  const AccountRecord upgrade = as_record(new_credentials().accounts);
  EXPECT_EQ(account_after(released("backed-up", 5, 50), {upgrade, released("stale", 9, 90)}),
            "admin");
}

}  // namespace
}  // namespace strake::test
