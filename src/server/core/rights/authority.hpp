#pragma once
#include "core/rights/access.hpp"

namespace strake::core {

// Knows each limited account's Rights from the records of the accounts. It takes a record as that
// sets out for the log, so every commit that the log has after the record was judged by it.
class Authority {
 public:
  explicit Authority(Store& store);

  [[nodiscard]] std::shared_ptr<const Rights> rights_of(const std::string& account);
  // Gives the accounts that the record revokes, or whose rights it may change, sorted.
  [[nodiscard]] std::vector<std::string> take(const AccountRecord& record);
  [[nodiscard]] bool has_taken(const AccountRecord& record) const {
    return record.revision <= accounts_.revision;
  }
  [[nodiscard]] const Accounts& accounts() const { return accounts_; }
  // Any thread may use them.
  [[nodiscard]] CatalogueNames& names() { return names_; }

 private:
  // These two come before the record takes effect. They forget the tables that it outdates.
  [[nodiscard]] std::vector<std::string> prepare_for(const AccountRecord& record);
  [[nodiscard]] std::vector<std::string> prepare_for(const GrantChange& change);

  const Store& store_;
  CatalogueNames names_;
  Accounts accounts_;
  std::map<std::string, std::weak_ptr<const GrantTable>> tables_;  // By account or group.
};

}  // namespace strake::core
