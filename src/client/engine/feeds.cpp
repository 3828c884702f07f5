#include "engine/feeds.hpp"

#include "base/codec.hpp"
#include "model/limits.hpp"

namespace strake::client {
namespace {

constexpr std::size_t most_own_commits = 1 << 20;

}  // namespace

void Feeds::open(protocol::Key watch, std::shared_ptr<Feed> feed) {
  feeds_[watch] = {std::move(feed), sent_.number};
  unseen_ = sent_;
}

bool Feeds::close(protocol::Key watch) {
  bring_up_to_date(watch);
  return feeds_.erase(watch) > 0;
}

void Feeds::close_all() {
  for (const auto& [watch, open] : feeds_) bring_up_to_date(watch);
  feeds_.clear();
}

void Feeds::bring_up_to_date(protocol::Key watch) const {
  const Open* open = find_in(feeds_, watch);
  if (open == nullptr || seen_.number < open->asked_in) return;
  open->feed->through = std::max(open->feed->through.value_or(0), seen_.horizon);
}

std::optional<bool> Feeds::is_own(CommitNumber commit) const {
  if (forgotten_ && forgotten_->first <= commit && commit <= forgotten_->second)
    return std::nullopt;
  return std::ranges::binary_search(own_, commit);
}

void Feeds::note_own(CommitNumber commit) {
  auto place = own_.end();
  while (place != own_.begin() && *std::prev(place) > commit) --place;
  own_.insert(place, commit);
  if (own_.size() <= most_own_commits) return;
  forgotten_.emplace(forgotten_ ? forgotten_->first : own_.front(), own_.front());
  own_.pop_front();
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
  for (const protocol::Answer& answer : message.answers) {
    if (const auto* committed = std::get_if<protocol::Committed>(&answer.reply))
      note_own(committed->commit);
  }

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
