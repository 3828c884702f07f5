#pragma once
#include <algorithm>

#include "base/containers.hpp"
#include "base/time.hpp"
#include "engine/session/tree_account.hpp"
#include "model/address.hpp"
#include "model/limits.hpp"

namespace strake::client {

// What a session remembers of trees besides the nodes in its cache.
class KnownTrees {
 public:
  // A node is busy if it changes too often to be cached. The server goes past it for the client.
  void note_busy(PageId node, Time now) {
    if (busy_until_.size() >= most) busy_until_.clear();
    any_busy_until_ = busy_until_[node] = now + std::chrono::seconds(10);
  }
  void note_cached(PageId node) { busy_until_.erase(node); }
  [[nodiscard]] bool may_any_be_busy(Time now) const { return now < any_busy_until_; }
  [[nodiscard]] bool is_busy(PageId node, Time now) const {
    const Time* until = find_in(busy_until_, node);
    return until != nullptr && now < *until;
  }

  [[nodiscard]] TreeAccount account(PageId root) const {
    const TreeAccount* found = find_in(accounts_, root);
    return found != nullptr ? *found : TreeAccount();
  }
  void set_account(PageId root, const TreeAccount& account) {
    if (accounts_.size() >= most && !accounts_.contains(root)) accounts_.clear();
    accounts_[root] = account;
  }

  // How many keys a scan asks for there. That is enough for about 15 scans in 16.
  [[nodiscard]] std::uint32_t take_excerpt_keys() {
    return excerpt_keys_ = std::max(excerpt_keys_ - (excerpt_keys_ / 24), least_excerpt_keys);
  }
  void note_short_excerpt() { excerpt_keys_ = std::min(2 * excerpt_keys_, limits::excerpt_keys); }

  // An index whose id is its root's page stays so for ever.
  void note_own_id(PageId root) {
    if (own_ids_.size() >= most) own_ids_.clear();
    own_ids_.insert(root);
  }
  [[nodiscard]] bool has_own_id(PageId root) const { return own_ids_.contains(root); }

 private:
  static constexpr std::size_t most = 256;
  static constexpr std::uint32_t least_excerpt_keys = 32;

  HashMap<PageId, Time> busy_until_;
  Time any_busy_until_ = Time::min();
  HashMap<PageId, TreeAccount> accounts_;  // By root.
  HashSet<PageId> own_ids_;
  std::uint32_t excerpt_keys_ = least_excerpt_keys;
};

}  // namespace strake::client
