#include "runtime/accounts/key_holders.hpp"

#include <fmt/format.h>
#include <strake/text.hpp>

#include "base/containers.hpp"
#include "files/private_file.hpp"
#include "folder/member_file.hpp"
#include "net/crypto.hpp"

namespace strake::server {
namespace {

struct StoredHolders {
  std::string keys_id;
  std::vector<KeyHolder> all;
};

}  // namespace

KeyHolders::KeyHolders(Directory folder, const Keys& keys)
    : folder_(std::move(folder)), keys_id_(net::derive_secret(keys.accounts, "key holders")) {
  try {
    if (!folder_.contains(key_holders_file)) return;
    auto stored = decode<StoredHolders>(bytes_of(read_needed_file(folder_, key_holders_file)));
    if (stored.keys_id == keys_id_) all_ = std::move(stored.all);
    saved_ = all_.size();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the other members have them.
  }
}

std::vector<KeyHolder> KeyHolders::add(const std::vector<KeyHolder>& holders) {
  const MutexLock lock(mutex_);
  for (const KeyHolder& holder : holders) {
    if (std::ranges::count(all_, holder) == 0) all_.push_back(holder);
  }
  try {
    if (saved_ < all_.size()) {
      replace_file(folder_, key_holders_file,
                   text_of(encode(StoredHolders{keys_id_, all_}).bytes()));
    }
    saved_ = all_.size();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the next call tries again.
  }
  return all_;
}

bool KeyHolders::contains(const KeyHolder& holder) {
  const MutexLock lock(mutex_);
  return all_.empty() ? holder.account == first_administrator
                      : std::ranges::count(all_, holder) > 0;
}

std::vector<std::string> revoked_among(const std::vector<KeyHolder>& holders,
                                       const Accounts& accounts) {
  std::vector<std::string> found;
  for (const KeyHolder& holder : holders) {
    const Account* now = find_in(accounts.by_name, holder.account);
    if (now != nullptr && now->salt == holder.salt && now->role == Role::administrator) continue;
    found.push_back(fmt::format(
        "the revoked account {:?} fetched the cluster's keys, which still give full access; run "
        "`strake cluster dissolve` if you have not, then `strake rekey`, and set the cluster up "
        "again",
        holder.account));
  }
  return found;
}

}  // namespace strake::server
