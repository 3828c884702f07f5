#include "core/rights/change_of_rights.hpp"

#include <algorithm>

#include "base/probe.hpp"

namespace strake::core {
namespace {

std::vector<Session*> sessions_of(const Sessions& all, const std::string& account) {
  std::vector<Session*> sessions;
  for (std::uint8_t role = 0; role <= static_cast<std::uint8_t>(last_role); ++role) {
    const auto found = all.by_account().find({static_cast<Role>(role), account});
    if (found != all.by_account().end())
      sessions.insert(sessions.end(), found->second.begin(), found->second.end());
  }
  std::ranges::sort(sessions, {}, &Session::id);
  return sessions;
}

// A library of 0.5.0 counts what was denied as locked, and may soon find it in its cache. So this
// comes before any reply under the new rights.
void overrule_denied_updates(Transactions& transactions, const Session& session, Time now) {
  std::vector<Transaction*> denied;
  for (const auto& [key, update] : session.transactions) {
    if (update->was_denied && update->phase == Transaction::Phase::running)
      denied.push_back(update);
  }
  for (Transaction* update : denied) {
    probe<"update overruled by a grant">();
    transactions.make_view(*update,
                           {Cause::conflict,
                            "the account's rights changed after this transaction was denied "
                            "something; run it again"},
                           now);
  }
}

// Says whether the account's sessions may go on.
bool renew_rights(Parts& core, const AccountRecord& record, const std::string& account,
                  std::span<Session* const> sessions, Time now) {
  const bool only_gives = !takes_rights_away(record) && !replaces_all(record);
  if (sessions.empty()) return only_gives;  // One that has ended may still have a commit to log.
  if (std::holds_alternative<AccountRevoked>(record.change)) return false;
  const auto rights = core.authority.rights_of(account);
  const auto keeps_all = [&](const Session* session) {
    return !session->rights || rights->include(*session->rights);
  };
  if (!only_gives && !std::ranges::all_of(sessions, keeps_all)) {
    for (const Session* session : sessions)
      session->mailbox().end_views_of_revisions(outlived_its_rights());
    return false;
  }
  for (Session* session : sessions) {
    if (!session->rights) continue;
    session->rights = rights;
    if (!takes_rights_away(record)) overrule_denied_updates(core.transactions, *session, now);
    session->mailbox().set_rights(rights);
  }
  return true;
}

}  // namespace

Losers change_rights(Parts& core, const AccountRecord& record, Time now) {
  Losers losers;
  for (std::string& account : core.authority.take(record)) {
    const std::vector<Session*> sessions = sessions_of(core.sessions, account);
    if (renew_rights(core, record, account, sessions, now)) continue;
    losers.accounts.push_back(std::move(account));
    losers.sessions.insert(losers.sessions.end(), sessions.begin(), sessions.end());
  }
  std::ranges::sort(losers.sessions, {}, &Session::id);
  return losers;
}

}  // namespace strake::core
