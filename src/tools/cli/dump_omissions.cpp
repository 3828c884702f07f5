#include "cli/dump_omissions.hpp"

#include <fmt/format.h>
#include <strake/strake.hpp>

#include "accounts/accounts.hpp"
#include "lost/passes.hpp"

namespace strake::cli {
namespace {

// A loaded database has one account, the first administrator.
bool has_other_accounts(client::Client& client, const std::string& own) {
  if (own != first_administrator) return true;
  try {
    const auto credentials = client::Work(client).inventory(/*credentials=*/true).credentials;
    return parse_credentials(credentials.value()).by_name.size() > 1;
  } catch (const Denied&) {  // That name has been given another role.
    return true;
  }
}

}  // namespace

std::string omitted_by_dump(const std::shared_ptr<client::Client>& client,
                            const std::string& account) {
  std::vector<std::string> kinds;
  const auto add = [&](std::size_t count, const char* kind) {
    if (count > 0) kinds.push_back(fmt::format("{} {}{}", count, kind, count == 1 ? "" : "s"));
  };
  Database database(client);
  add(database.revisions().size(), "revision");
  try {
    add(database.check_outs().size(), "check-out");
  } catch (const Corrupt&) {
    kinds.emplace_back("any check-outs");
  }
  if (has_other_accounts(*client, account)) kinds.emplace_back("the accounts");
  if (kinds.size() < 2) return kinds.empty() ? "" : kinds.front();
  return fmt::format("{} and {}", fmt::join(kinds.begin(), kinds.end() - 1, ", "), kinds.back());
}

}  // namespace strake::cli
