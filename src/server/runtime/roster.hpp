#pragma once
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <strake/errors.hpp>

#include "folder/folder.hpp"
#include "store/store.hpp"

namespace strake::server {

// The accounts that a running server honours. Commands change their file, and this merges that with
// what the log holds and keeps both up to date.
class Roster {
 public:
  struct Log {
    std::function<AccountsRecord()> read;  // On a standby, the primary changes them.
    std::function<Admission(AccountsRecord)> append;
  };

  // Throws Corrupt.
  Roster(const Folder& folder, Log log);

  // For a member that begins to serve: what it appended before may have been cut.
  void log_again() { log_is_behind_ = true; }
  // Reads the log and the file again, and names the accounts whose sessions must end. While the
  // file cannot be used, the accounts stay as they were and the log says so.
  [[nodiscard]] std::vector<std::string> refresh();
  // Nothing if there is no such account or the secret is wrong.
  [[nodiscard]] std::optional<Role> verify(const std::string& name, std::string_view secret) const;

 private:
  void take_logged();
  void take_filed(AccountBook filed);
  void honour(AccountBook book);
  void save();
  void report(const Error& error);

  const Folder& folder_;
  const Log log_;
  AccountBook book_;
  bool file_is_behind_ = false;
  bool log_is_behind_ = true;  // At each start too, for an archive that was not there last time.
  std::string seen_in_log_;
  std::string seen_in_file_;
  std::vector<std::string> revoked_;  // Since the last refresh.
  std::string last_error_;
};

}  // namespace strake::server
