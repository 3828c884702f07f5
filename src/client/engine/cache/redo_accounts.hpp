#pragma once
#include <vector>

#include "base/containers.hpp"
#include "model/address.hpp"

namespace strake::client {

// Learns where notices should carry their redo. A bare notice comes with a transaction's first
// reply, too late for a refresh, so reading what it names takes another round trip. But redo that
// nobody reads is a waste. So each neighbourhood has an account in bytes, which every change is
// charged to, whether or not its redo came. It is credited when a changed object is wanted.
class RedoAccounts {
 public:
  void on_change(PageId page, std::size_t bytes);
  // After its first exchange, a transaction wants this many bytes that have changed since they were
  // last wanted. They would take a round trip `alone`, or else share one that has been credited.
  void on_want(PageId page, std::size_t bytes, bool alone);
  // Opens the page's account in credit, unless it has one.
  void open(PageId page);
  // The first pages of the neighbourhoods that are in credit.
  [[nodiscard]] const std::vector<PageId>& in_credit() const { return in_credit_; }
  [[nodiscard]] bool is_in_credit(PageId page) const;

 private:
  void adjust(PageId first, std::ptrdiff_t& balance, std::ptrdiff_t bytes);

  HashMap<PageId, std::ptrdiff_t> balances_;  // One is opened by its first credit.
  std::vector<PageId> in_credit_;             // Oldest first.
};

}  // namespace strake::client
