#pragma once
#include <optional>
#include <string>
#include <vector>

#include "folder/folder.hpp"
#include "runtime/vitals.hpp"

namespace strake::server {

// The accounts that a running server honours, kept in step with their file.
class Roster {
 public:
  Roster(const Folder& folder, Vitals& vitals)
      : folder_(folder), vitals_(vitals), accounts_(folder.accounts()) {}

  // Reads the file again, and names the accounts whose sessions must end. While the file cannot be
  // used, the accounts stay as they were and a problem is reported. So is damage to the keys' file,
  // which the next start will need.
  [[nodiscard]] std::vector<std::string> refresh();
  // Nothing if there is no such account or the secret is wrong.
  [[nodiscard]] std::optional<Role> verify(const std::string& name, std::string_view secret) const;

 private:
  const Folder& folder_;
  Vitals& vitals_;
  Accounts accounts_;
  std::string seen_;
};

}  // namespace strake::server
