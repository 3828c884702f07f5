#include "store/pages/expiry.hpp"

#include <algorithm>
#include <map>
#include <set>

namespace strake::storage {

CommitNumber choose_to_expire(std::span<const ExpendableState> states,
                              std::span<const ViewHolder> holders) {
  using Account = std::size_t;
  std::map<CommitNumber, std::set<Account>> viewers;
  for (const auto [state, account] : holders) viewers[state].insert(account);

  std::map<Account, std::size_t> kept_alone;
  for (const auto [commit, versions] : states) {
    const auto& accounts = viewers.try_emplace(commit, std::set<Account>{0}).first->second;
    if (accounts.size() == 1) kept_alone[*accounts.begin()] += versions;
  }

  struct Charge {
    CommitNumber oldest = 0;
    std::size_t versions = 0;
  };
  std::map<Account, Charge> charges;
  for (const auto [commit, versions] : states) {
    const Account account =
        std::ranges::min(viewers.at(commit), {}, [&](Account each) { return kept_alone[each]; });
    charges.try_emplace(account, Charge{commit}).first->second.versions += versions;
  }
  const auto kept = [](const auto& each) { return each.second.versions; };
  return std::ranges::max_element(charges, {}, kept)->second.oldest;
}

}  // namespace strake::storage
