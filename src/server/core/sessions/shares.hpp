#pragma once
#include <algorithm>
#include <functional>
#include <map>
#include <vector>

#include "core/sessions/sessions.hpp"

namespace strake::core {

template <class Member>
using ByAccount = std::map<Sessions::Account, HashSet<Member*>>;

// A session or its connection wants more of something that all share, and there is too little.
template <class Member>
struct ShortageAmong {
  const Peer* requester = nullptr;
  std::size_t wanted = 0;     // By its session, in all.
  std::size_t uncounted = 0;  // The part of that which `use` does not yet show.
  std::size_t lacking = 0;
  std::function<std::size_t(const Member&)> use;
  std::function<std::size_t(const Member&)> frees = use;  // By giving way.
};
using Shortage = ShortageAmong<Session>;

// A guest's use counts for twice an editor's, and for eight times an administrator's.
[[nodiscard]] constexpr std::size_t cost_for(Role role) {
  if (role == Role::administrator) return 1;
  return role == Role::read_only ? 8 : 4;
}

// The sessions that must give way, or none if the requester must.
//
// Nothing is set aside, so one account may use everything while nobody else wants it. The account
// that uses the most for its role gives way, its largest sessions first. Within the requester's own
// account, or one of a higher role, only a session that uses far more than the requester does.
template <class Member>
[[nodiscard]] std::vector<Member*> who_gives_way(const ByAccount<Member>& accounts,
                                                 const ShortageAmong<Member>& shortage) {
  const auto total = [&](const HashSet<Member*>& members) {
    std::size_t sum = 0;
    for (const Member* member : members) sum += shortage.use(*member);
    return sum;
  };
  const Role role = shortage.requester->role;
  const auto* own = find_in(accounts, {role, shortage.requester->account});
  const std::size_t own_total = shortage.uncounted + (own != nullptr ? total(*own) : 0);

  const HashSet<Member*>* greediest = own;
  std::size_t most = own_total * cost_for(role);
  std::size_t safe_use = 2 * shortage.wanted;
  for (const auto& [account, members] : accounts) {
    const std::size_t cost = &members == own ? 0 : total(members) * cost_for(account.first);
    if (cost <= most) continue;
    greediest = &members;
    most = cost;
    safe_use = cost_for(account.first) < cost_for(role) ? own_total : 0;
  }
  if (greediest == nullptr) return {};

  std::vector<Member*> chosen;
  for (Member* member : *greediest) {
    if (shortage.use(*member) > safe_use && shortage.frees(*member) > 0) chosen.push_back(member);
  }
  // Of equals, the newest has the least to lose.
  const auto rank = [&](const Member* member) {
    return std::pair(shortage.use(*member), member->id);
  };
  std::ranges::make_heap(chosen, {}, rank);
  std::size_t freed = 0;
  for (auto end = chosen.end(); end != chosen.begin();) {
    std::ranges::pop_heap(chosen.begin(), end, {}, rank);
    freed += shortage.frees(**--end);
    if (freed >= shortage.lacking) return {end, chosen.end()};
  }
  return {};
}

[[nodiscard]] std::vector<Session*> who_gives_way(const Sessions& sessions,
                                                  const Shortage& shortage);

// For each account, the states that it views, ascending. Nothing if there is only one
// account.
[[nodiscard]] std::vector<std::vector<CommitNumber>> states_by_viewer(const Sessions& sessions);

}  // namespace strake::core
