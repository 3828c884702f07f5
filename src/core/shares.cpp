#include "core/shares.hpp"

#include <algorithm>

namespace strake::core {
namespace {

// A guest's use counts for twice an editor's, and for eight times an administrator's.
std::size_t cost_for(Role role) {
  if (role == Role::administrator) return 1;
  return role == Role::read_only ? 8 : 4;
}

}  // namespace

std::vector<Session*> who_gives_way(const Sessions& sessions, const Shortage& shortage) {
  const auto total = [&](const HashSet<Session*>& members) {
    std::size_t sum = 0;
    for (const Session* member : members) sum += shortage.use(*member);
    return sum;
  };
  const Role role = shortage.asker->role;
  const auto* own = find_in(sessions.by_account(), {role, shortage.asker->account});
  const std::size_t own_total = shortage.uncounted + (own != nullptr ? total(*own) : 0);

  const HashSet<Session*>* greediest = own;
  std::size_t most = own_total * cost_for(role);
  std::size_t safe_use = 2 * shortage.wanted;
  for (const auto& [account, members] : sessions.by_account()) {
    const std::size_t cost = &members == own ? 0 : total(members) * cost_for(account.first);
    if (cost <= most) continue;
    greediest = &members;
    most = cost;
    safe_use = cost_for(account.first) < cost_for(role) ? own_total : 0;
  }
  if (greediest == nullptr) return {};

  std::vector<Session*> chosen;
  for (Session* member : *greediest) {
    if (shortage.use(*member) > safe_use) chosen.push_back(member);
  }
  // Of equals, the newest has the least to lose.
  const auto rank = [&](const Session* member) {
    return std::pair(shortage.use(*member), member->id);
  };
  std::ranges::make_heap(chosen, {}, rank);
  std::size_t freed = 0;
  for (auto end = chosen.end(); end != chosen.begin();) {
    std::ranges::pop_heap(chosen.begin(), end, {}, rank);
    freed += shortage.use(**--end);
    if (freed >= shortage.lacking) return {end, chosen.end()};
  }
  return {};
}

std::vector<std::vector<CommitNumber>> states_by_sole_viewer(const Sessions& sessions) {
  std::vector<std::vector<CommitNumber>> accounts;
  if (sessions.by_account().size() < 2) return accounts;
  HashMap<CommitNumber, std::size_t> viewers;
  for (const auto& [account, members] : sessions.by_account()) {
    std::vector<CommitNumber>& states = accounts.emplace_back();
    for (const Session* member : members) {
      for (const auto& [key, reader] : member->readers) states.push_back(reader.snapshot.commit());
    }
    std::ranges::sort(states);
    states.erase(std::ranges::unique(states).begin(), states.end());
    for (const CommitNumber state : states) ++viewers[state];
  }
  for (std::vector<CommitNumber>& states : accounts) {
    std::erase_if(states, [&](CommitNumber state) { return viewers.at(state) > 1; });
  }
  return accounts;
}

}  // namespace strake::core
