#pragma once
#include "store/state/page_owners.hpp"

namespace strake::core {

// All the redo of a commit, and whose each page will be once its owner orders have been obeyed.
class CommitRedo {
 public:
  // Throws Malformed for unsound orders.
  CommitRedo(std::span<const Redo> leading_parts, const Redo& last_part,
             const storage::PageOwners& owners);

  [[nodiscard]] const std::vector<OwnerOrder>& orders() const { return orders_; }
  [[nodiscard]] Owner owner_of(PageId page) const;
  [[nodiscard]] Resource resource_of(PageId page) const;
  // Null unless the commit writes the page.
  [[nodiscard]] const PageRedo* find(PageId page) const;

  // The first result of `judge(const PageRedo&)` that has a value. It skips the page of orders.
  template <class Judge>
  [[nodiscard]] std::invoke_result_t<Judge, const PageRedo&> first_objection(Judge judge) const {
    for (std::size_t index = 0; index <= leading_parts_.size(); ++index) {
      for (const PageRedo& redo : part(index).pages()) {
        if (redo.page == owner_orders) continue;
        if (auto objection = judge(redo)) return objection;
      }
    }
    return std::nullopt;
  }

 private:
  [[nodiscard]] const Redo& part(std::size_t index) const {
    return index < leading_parts_.size() ? leading_parts_[index] : last_part_;
  }

  std::span<const Redo> leading_parts_;
  const Redo& last_part_;
  const storage::PageOwners& owners_;
  std::vector<OwnerOrder> orders_;
};

}  // namespace strake::core
