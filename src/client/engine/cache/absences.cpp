#include "engine/cache/absences.hpp"

namespace strake::client {

HeaderLock Absences::note(PageId leaf, PageId root, std::span<const tree::KeyPrint> keys) {
  cached_reads_left_ -= std::min(cached_reads_left_, keys.size());
  if (!allowed_) return HeaderLock::pinned;
  Leaf& noted = leaves_[leaf];
  if (noted.header == HeaderLock::traded) return std::exchange(noted.header, HeaderLock::tradable);
  if (keys.empty() || noted.keys.size() + keys.size() > most_in_a_leaf)
    noted.header = HeaderLock::pinned;
  if (noted.header == HeaderLock::tradable) {
    noted.root = root;
    noted.keys.insert(keys.begin(), keys.end());
  }
  return noted.header;
}

bool Absences::pin_unless_traded(PageId leaf) {
  Leaf* noted = find_in(leaves_, leaf);
  if (noted == nullptr || noted->was_traded) return false;
  noted->header = HeaderLock::pinned;
  return true;
}

std::optional<protocol::Trade> Absences::trade(PageId leaf, std::size_t most) {
  if (!allowed_) return std::nullopt;
  Leaf& noted = leaves_[leaf];
  if (noted.header == HeaderLock::pinned ||
      noted.keys.size() > std::min(most, most_traded - traded_))
    return std::nullopt;
  traded_ += noted.keys.size();
  protocol::Trade trade{leaf, noted.root, {noted.keys.begin(), noted.keys.end()}};
  noted = {.header = HeaderLock::traded, .was_traded = true};
  return trade;
}

}  // namespace strake::client
