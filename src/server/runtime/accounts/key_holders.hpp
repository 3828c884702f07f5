#pragma once
#include "accounts/accounts.hpp"
#include "base/mutex.hpp"
#include "store/disk/directory.hpp"

namespace strake::server {

// An account that was given the cluster's keys, for a new member's folder.
struct KeyHolder {
  std::string account;
  std::string salt;

  bool operator==(const KeyHolder&) const = default;
};

// Revoking such an account takes no keys back, so the members remember them for as long as they
// have these keys. Thread-safe. Calls may wait for the disk.
class KeyHolders {
 public:
  KeyHolders(Directory folder, const Keys& keys);

  // Gives all of them.
  std::vector<KeyHolder> add(const std::vector<KeyHolder>& holders);
  // Release 0.3.0 kept no record, and its manual has the first administrator fetch them.
  [[nodiscard]] bool contains(const KeyHolder& holder);

 private:
  const Directory folder_;
  const std::string keys_id_;
  Mutex mutex_;
  std::vector<KeyHolder> all_ STRAKE_GUARDED_BY(mutex_);
  std::size_t saved_ STRAKE_GUARDED_BY(mutex_) = 0;
};

// A problem for each that is no longer an administrator.
[[nodiscard]] std::vector<std::string> revoked_among(const std::vector<KeyHolder>& holders,
                                                     const Accounts& accounts);

}  // namespace strake::server
