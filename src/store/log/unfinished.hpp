#pragma once
#include <map>

#include "store/log/records.hpp"

namespace strake::storage {

// The leading parts of transactions whose commit records a reader of the log has yet to meet.
class Unfinished {
 public:
  void add(PartRecord part, LogPoint group) {
    Transaction& transaction = transactions_.try_emplace(part.id, Transaction{group}).first->second;
    transaction.parts.push_back(std::move(part.redo));
  }

  [[nodiscard]] std::vector<Redo> take(const TransactionId& id) {
    auto found = transactions_.extract(id);
    return found ? std::move(found.mapped().parts) : std::vector<Redo>();
  }

  void clear() { transactions_.clear(); }

  // Where a reader that has come to `end` would have to begin again.
  [[nodiscard]] LogPoint resume(LogPoint end) const {
    for (const auto& [id, transaction] : transactions_) {
      if (transaction.first_group.address < end.address) end = transaction.first_group;
    }
    return end;
  }

 private:
  struct Transaction {
    LogPoint first_group;
    std::vector<Redo> parts;
  };

  std::map<TransactionId, Transaction> transactions_;
};

}  // namespace strake::storage
