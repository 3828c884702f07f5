#include "engine/feeds.hpp"

#include "model/limits.hpp"

namespace strake::client {

std::vector<protocol::Key> Feeds::take(const protocol::Notices& notices) {
  for (const protocol::Key watch : notices.lapsed) close(watch);
  std::vector<protocol::Key> behind;
  for (const auto [watch, commit, first, count] : notices.touches) {
    std::vector<Change>* feed = find(watch);
    if (feed == nullptr) continue;
    if (feed->size() + count > limits::watch_backlog) {
      close(watch);
      behind.push_back(watch);
      continue;
    }
    for (std::uint32_t i = 0; i < count; ++i) {
      feed->push_back({commit, object_id(page_of(first), serial_of(first) + i)});
    }
  }
  return behind;
}

}  // namespace strake::client
