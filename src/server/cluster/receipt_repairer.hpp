#pragma once
#include <set>

#include "cluster/parts.hpp"

namespace strake::cluster {

// Gets the blocks of receipts that a reader has found damaged from the other members, and makes
// such blocks for them. As with pages, only trusted members take part.
class ReceiptRepairer {
 public:
  ReceiptRepairer(Parts& parts, Store& store) : parts_(parts), replica_(store.replica()) {}

  // At each heartbeat, and when a reader begins to wait.
  void ask(Time now);
  void on_request(const Name& from, const ReceiptsWanted& wanted);
  void on_copy(const ReceiptsCopy& copy);

 private:
  Parts& parts_;
  Replica& replica_;
  const Jobs::Owner owner_ = Jobs::new_owner();
  std::set<Name> reading_for_;
};

}  // namespace strake::cluster
