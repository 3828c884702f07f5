#include "core/sessions/shares.hpp"

#include <algorithm>

namespace strake::core {

std::vector<Session*> who_gives_way(const Sessions& sessions, const Shortage& shortage) {
  return who_gives_way(sessions.by_account(), shortage);
}

std::vector<std::vector<CommitNumber>> states_by_viewer(const Sessions& sessions) {
  std::vector<std::vector<CommitNumber>> accounts;
  if (sessions.by_account().size() < 2) return accounts;
  for (const auto& [account, members] : sessions.by_account()) {
    std::vector<CommitNumber>& states = accounts.emplace_back();
    for (const Session* member : members) {
      for (const auto& [key, view] : member->mailbox().views())
        states.push_back(view.snapshot.commit());
    }
    std::ranges::sort(states);
    states.erase(std::ranges::unique(states).begin(), states.end());
  }
  return accounts;
}

}  // namespace strake::core
