#include "engine/cache/redo_accounts.hpp"

#include "engine/cache/guesses.hpp"

namespace strake::client {
namespace {

// The transaction may have had to make it for something else.
constexpr std::ptrdiff_t share_of_a_trip = Guesses::bytes_for_a_trip / 2;
constexpr std::ptrdiff_t highest_balance = 8 * share_of_a_trip;
// An account opens with this, so one small miss is not enough.
constexpr std::ptrdiff_t lowest_balance = -share_of_a_trip * 3 / 2;
constexpr std::size_t most_accounts = 8 * limits::neighbourhoods_per_fetch;

PageId first_neighbour(PageId page) { return page - (page % limits::neighbourhood_pages); }

}  // namespace

void RedoAccounts::on_change(PageId page, std::size_t bytes) {
  const PageId first = first_neighbour(page);
  if (std::ptrdiff_t* balance = find_in(balances_, first)) {
    adjust(first, *balance, -static_cast<std::ptrdiff_t>(bytes));
  }
}

void RedoAccounts::on_want(PageId page, std::size_t bytes, bool alone) {
  if (balances_.size() >= most_accounts) {
    erase_if(balances_, [](const auto& entry) { return entry.second <= 0; });
  }
  const PageId first = first_neighbour(page);
  std::ptrdiff_t& balance = balances_.try_emplace(first, lowest_balance).first->second;
  adjust(first, balance, static_cast<std::ptrdiff_t>(bytes) + (alone ? share_of_a_trip : 0));
}

void RedoAccounts::open(PageId page) {
  if (!balances_.contains(first_neighbour(page))) on_want(page, -lowest_balance, true);
}

bool RedoAccounts::is_in_credit(PageId page) const {
  return std::ranges::count(in_credit_, first_neighbour(page)) > 0;
}

void RedoAccounts::adjust(PageId first, std::ptrdiff_t& balance, std::ptrdiff_t bytes) {
  const bool was_in_credit = balance > 0;
  balance = std::clamp(balance + bytes, lowest_balance, highest_balance);
  if (was_in_credit == (balance > 0)) return;
  if (was_in_credit) {
    std::erase(in_credit_, first);
    return;
  }
  if (in_credit_.size() == limits::neighbourhoods_per_fetch) {
    balances_.at(in_credit_.front()) = 0;
    in_credit_.erase(in_credit_.begin());
  }
  in_credit_.push_back(first);
}

}  // namespace strake::client
