#pragma once
#include <algorithm>
#include <list>

#include "base/line_figures.hpp"
#include "core/transactions/transaction.hpp"

namespace strake::core {

// Transactions in the order that they are to go on. Any of them can leave at once.
class Line {
 public:
  struct Member {
    Transaction* transaction = nullptr;
    Time since;
  };

  void join(Transaction& transaction, Time now) { insert(members_.end(), transaction, now); }
  // Puts it before the first for which `may_pass(const Transaction&)` holds.
  template <class MayPass>
  void join_ahead(Transaction& transaction, Time now, MayPass may_pass) {
    const auto passes = [&](const Member& member) { return may_pass(*member.transaction); };
    insert(std::ranges::find_if(members_, passes), transaction, now);
  }
  // Says whether it was in the line.
  bool leave(const Transaction& transaction) {
    const auto* place = empty() ? nullptr : find_in(places_, transaction.id());
    if (place == nullptr) return false;
    members_.erase(*place);
    places_.erase(transaction.id());
    return true;
  }

  [[nodiscard]] bool has(const Transaction& transaction) const {
    return !empty() && places_.contains(transaction.id());
  }
  [[nodiscard]] bool empty() const { return members_.empty(); }
  [[nodiscard]] const Member& first() const { return members_.front(); }
  [[nodiscard]] const std::list<Member>& members() const { return members_; }
  [[nodiscard]] LineFigures figures() const { return {members_.size(), joined_}; }

 private:
  using Place = std::list<Member>::iterator;

  void insert(Place before, Transaction& transaction, Time now) {
    places_[transaction.id()] = members_.insert(before, {&transaction, now});
    ++joined_;
  }

  std::list<Member> members_;
  HashMap<std::uint64_t, Place> places_;
  std::uint64_t joined_ = 0;
};

}  // namespace strake::core
