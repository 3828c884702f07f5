#pragma once
#include <optional>
#include <string>
#include <vector>

#include "folder/folder.hpp"

namespace strake::server {

// The accounts that a running server honours, kept in step with their file.
class Roster {
 public:
  explicit Roster(const Folder& folder) : folder_(folder), accounts_(folder.accounts()) {}

  // Reads the file again, and names the accounts whose sessions must end. While the file cannot be
  // used, the accounts stay as they were and the log says so.
  [[nodiscard]] std::vector<std::string> refresh();
  // Nothing if there is no such account or the secret is wrong.
  [[nodiscard]] std::optional<Role> verify(const std::string& name, std::string_view secret) const;

 private:
  const Folder& folder_;
  Accounts accounts_;
  std::string seen_;
  std::string last_error_;
};

}  // namespace strake::server
