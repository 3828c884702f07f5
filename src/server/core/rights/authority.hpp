#pragma once
#include "core/rights/access.hpp"

namespace strake::core {

// Keeps each limited account's Access in step with the records of the accounts. It takes a record
// as that sets out for the log, so every commit that the log has after the record was judged by it.
class Authority {
 public:
  explicit Authority(Store& store);

  // For a session that is opening.
  [[nodiscard]] std::shared_ptr<const Access> access_for(const std::string& account);
  // Gives the accounts that the record revokes or takes a right from, sorted. Their sessions must
  // end.
  [[nodiscard]] std::vector<std::string> take(const AccountRecord& record);
  [[nodiscard]] bool has_taken(const AccountRecord& record) const {
    return record.revision <= accounts_.revision;
  }
  // Any thread may use them.
  [[nodiscard]] CatalogueNames& names() { return names_; }

 private:
  [[nodiscard]] std::shared_ptr<const Rights> rights_of(const std::string& account);

  const storage::PageOwners& owners_;
  CatalogueNames names_;
  Accounts accounts_;
  std::map<std::string, std::weak_ptr<Access>> in_use_;
};

}  // namespace strake::core
