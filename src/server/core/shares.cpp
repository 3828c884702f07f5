#include "core/shares.hpp"

#include <algorithm>

namespace strake::core {
namespace {

std::size_t weight_of_role(Role role) {
  if (role == Role::administrator) return 1;
  return role == Role::read_write ? 2 : 8;
}

}  // namespace

void Shares::set(Holder holder, const Peer& peer, std::size_t amount) {
  auto*& entry = account_of_[holder];
  if (entry == nullptr) {
    entry = &*accounts_.try_emplace(peer.account).first;
    entry->second.weight = weight_of_role(peer.role);
  }
  Account& account = entry->second;
  const std::size_t before = std::exchange(account.holdings[holder], amount);
  account.total = account.total - before + amount;
  used_ = used_ - before + amount;
}

void Shares::remove(Holder holder) {
  const auto found = account_of_.find(holder);
  if (found == account_of_.end()) return;
  auto& [name, account] = *found->second;
  account_of_.erase(found);
  account.total -= account.holdings.at(holder);
  used_ -= account.holdings.at(holder);
  account.holdings.erase(holder);
  if (account.holdings.empty()) accounts_.erase(accounts_.find(name));
}

std::optional<Shares::Holder> Shares::must_give_way(Holder asker) const {
  if (used_ <= size_) return std::nullopt;
  const Account* greediest = &account_of_.at(asker)->second;
  for (const auto& [name, account] : accounts_) {
    if (account.total * account.weight > greediest->total * greediest->weight) greediest = &account;
  }
  const auto [holder, most] = *std::ranges::max_element(
      greediest->holdings, {}, [](const auto& held) { return std::pair(held.second, held.first); });
  const std::size_t* asked = find_in(greediest->holdings, asker);
  return asked != nullptr && 2 * *asked >= most ? asker : holder;
}

}  // namespace strake::core
