#pragma once
#include "base/containers.hpp"
#include "model/bucket.hpp"
#include "protocol/requests.hpp"

namespace strake::client {

// How an update holds the header of a leaf that it has just read.
enum class HeaderLock : std::uint8_t {
  traded,    // Perhaps before that read was over, so it must be repeated.
  tradable,  // It will give way to a split.
  pinned,    // It is kept to the end, so keys may be written into the leaf.
};

// The keys that an update has found absent, by the leaf whose header it locked to show that. It can
// trade such a lock for the keys (K1).
class Absences {
 public:
  // Past this many keys, a leaf's header is pinned.
  static constexpr std::size_t most_in_a_leaf = 1 << 17;
  // The server remembers each key that has been traded for, so there is a limit to those.
  static constexpr std::size_t most_traded = 2 * most_in_a_leaf;

  // Until this is called, every header is pinned.
  void allow_trades() { allowed_ = true; }
  [[nodiscard]] bool may_trade() const { return allowed_; }
  // A split that crosses a cached read of a header fails the update, so this is for one that is
  // rerun if need be.
  void allow_cached_reads() { cached_reads_left_ = most_cached_reads; }
  [[nodiscard]] bool may_read_from_cache() const { return cached_reads_left_ > 0; }
  // With no keys, it pins the header.
  [[nodiscard]] HeaderLock note(PageId leaf, PageId root, std::span<const tree::KeyPrint> keys);
  // Says whether it has pinned the header, which it does if that has been held since its first key.
  [[nodiscard]] bool pin_unless_traded(PageId leaf);
  [[nodiscard]] bool has_any_in(PageId leaf) const { return leaves_.contains(leaf); }
  [[nodiscard]] bool is_pinned(PageId leaf) const {
    const Leaf* noted = find_in(leaves_, leaf);
    return !allowed_ || (noted != nullptr && noted->header == HeaderLock::pinned);
  }
  // Nothing if the header is pinned, or it has more keys than `most` or than may still be traded.
  [[nodiscard]] std::optional<protocol::Trade> trade(PageId leaf, std::size_t most);

 private:
  // An import meets other imports, whose notices name whole pages, and fail what is undisclosed.
  static constexpr std::size_t most_cached_reads = 128;

  struct Leaf {
    PageId root = 0;
    HeaderLock header = HeaderLock::tradable;
    bool was_traded = false;
    HashSet<tree::KeyPrint> keys;
  };

  HashMap<PageId, Leaf> leaves_;
  std::size_t cached_reads_left_ = 0;
  std::size_t traded_ = 0;
  bool allowed_ = false;
};

}  // namespace strake::client
