#include "engine/cache/absences.hpp"

namespace strake::client {

HeaderLock Absences::note(PageId leaf, PageId root, std::span<const tree::KeyPrint> keys) {
  if (!allowed_) return HeaderLock::pinned;
  Leaf& noted = leaves_[leaf];
  if (noted.header == HeaderLock::traded) return std::exchange(noted.header, HeaderLock::tradable);
  if (keys.empty() || keys_ + keys.size() > most_keys) noted.header = HeaderLock::pinned;
  if (noted.header == HeaderLock::tradable) {
    noted.root = root;
    for (const tree::KeyPrint key : keys) keys_ += noted.keys.insert(key).second ? 1 : 0;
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
  if (noted.header == HeaderLock::pinned || noted.keys.size() > most) return std::nullopt;
  protocol::Trade trade{leaf, noted.root, {noted.keys.begin(), noted.keys.end()}};
  noted = {.header = HeaderLock::traded, .was_traded = true};
  return trade;
}

}  // namespace strake::client
