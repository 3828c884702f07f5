#pragma once
#include <map>

#include "base/steps.hpp"
#include "core/transactions/transaction.hpp"

namespace strake::core {

// Which transactions need each key absent, having traded a leaf's header for it (K1).
class AbsenceTable {
 public:
  // Says whether the holder is new to the key.
  bool add(tree::KeyPrint key, Transaction& holder) {
    ++steps_taken;
    const auto [first, is_new] = first_holders_.try_emplace(key, &holder);
    if (!is_new && (first->second == &holder ||
                    !other_holders_[key].try_emplace(holder.id(), &holder).second)) {
      return false;
    }
    holder.trading->absences.push_back(key);
    return true;
  }

  void forget(const Transaction& holder) {
    for (const tree::KeyPrint key : holder.trading->absences) {
      ++steps_taken;
      const auto first = first_holders_.find(key);
      const auto others = other_holders_.find(key);
      if (others == other_holders_.end()) {
        first_holders_.erase(first);
        continue;
      }
      if (first->second == &holder) first->second = others->second.begin()->second;
      others->second.erase(others->second.contains(holder.id()) ? holder.id()
                                                                : first->second->id());
      if (others->second.empty()) other_holders_.erase(others);
    }
    shrink_if_sparse(first_holders_);
    shrink_if_sparse(other_holders_);
  }

  // Calls `each(Transaction&)`, which must not change the table.
  template <class Each>
  void for_each_holder(tree::KeyPrint key, Each each) const {
    ++steps_taken;
    Transaction* const* first = find_in(first_holders_, key);
    if (first == nullptr) return;
    each(**first);
    if (const auto* others = find_in(other_holders_, key)) {
      for (const auto& [id, holder] : *others) each(*holder);
    }
  }

  [[nodiscard]] bool empty() const { return first_holders_.empty(); }

 private:
  HashMap<tree::KeyPrint, Transaction*> first_holders_;
  HashMap<tree::KeyPrint, std::map<std::uint64_t, Transaction*>> other_holders_;  // By id.
};

}  // namespace strake::core
