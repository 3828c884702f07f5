#include "engine/feeds.hpp"

#include "base/codec.hpp"
#include "model/limits.hpp"

namespace strake::client {

void Feeds::open(protocol::Key watch, std::shared_ptr<Feed> feed) {
  feeds_[watch] = {std::move(feed), sent_.number};
  unseen_ = sent_;
}

bool Feeds::close(protocol::Key watch) {
  if (const Open* open = find_in(feeds_, watch)) bring_up_to_date(*open);
  return feeds_.erase(watch) > 0;
}

void Feeds::close_all() {
  for (const auto& [watch, open] : feeds_) bring_up_to_date(open);
  feeds_.clear();
}

void Feeds::bring_up_to_date(const Open& open) const {
  if (seen_.number < open.asked_in) return;
  open.feed->through = std::max(open.feed->through.value_or(0), seen_.horizon);
}

void Feeds::note_sent(const protocol::ClientMessage& message) {
  sent_ = {sent_.number + 1, message.horizon};
  if (!unseen_) unseen_ = sent_;
}

std::vector<protocol::Key> Feeds::take(const protocol::ServerMessage& message,
                                       std::uint64_t session) {
  std::vector<protocol::Key> behind;
  for (const auto& [watch, commit, first, count, author] : message.notices.touches) {
    if (!is_open(watch)) continue;
    Feed& feed = *feeds_.at(watch).feed;
    if (feed.changes.size() + count > limits::watch_backlog) {
      lapse(watch);
      behind.push_back(watch);
      continue;
    }
    if (author.size() > 0 && (feed.authors.empty() || feed.authors.back().commit != commit)) {
      auto [writer, account, label] = decode<protocol::Author>(author.bytes());
      feed.authors.push_back({commit, std::move(account), std::move(label), writer == session});
    }
    for (std::uint32_t i = 0; i < count; ++i) {
      feed.changes.push_back({commit, object_id(page_of(first), serial_of(first) + i)});
    }
    feed.through = commit;
  }
  for (const protocol::Key watch : message.notices.lapsed) lapse(watch);

  if (unseen_ && unseen_->number <= message.seen) {
    seen_ = *unseen_;
    unseen_.reset();
  }
  return behind;
}

void Feeds::lapse(protocol::Key watch) {
  if (is_open(watch)) *feeds_.at(watch).feed = {};
  feeds_.erase(watch);
}

}  // namespace strake::client
