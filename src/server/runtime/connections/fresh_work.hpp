#pragma once
#include <algorithm>
#include <memory>

#include "base/containers.hpp"
#include "model/limits.hpp"
#include "protocol/requests.hpp"

namespace strake::server {

[[nodiscard]] inline bool begins_view(const protocol::ClientMessage& message) {
  const auto* fetch = std::get_if<protocol::Fetch>(&message.request);
  return fetch != nullptr && std::ranges::count(message.disclosure.anchored, fetch->key) > 0;
}

// In a crowd these give way. So the backlog holds no locks, and what has begun takes no longer
// than at other times.
[[nodiscard]] inline bool begins_work(const protocol::ClientMessage& message) {
  const auto* fetch = std::get_if<protocol::Fetch>(&message.request);
  if (fetch == nullptr) return false;
  const auto& begun = message.disclosure.begun;
  const auto own = std::ranges::find(begun, fetch->key, &protocol::Begin::key);
  return own != begun.end() ? own->retries == 0 : begins_view(message);
}

// Tells which of a connection's messages wait in a crowded server's backlog.
class FreshMessages {
 public:
  // For each message in turn. A split that waited would let its leaf swell, and so slow everyone
  // further. So nothing is fresh while one is under way.
  [[nodiscard]] bool includes(const protocol::ClientMessage& message) {
    for (const protocol::Begin& begin : message.disclosure.begun) {
      if (begin.yields) housekeeping_.insert(begin.key);
    }
    // A client need not end those that the server has aborted.
    if (housekeeping_.size() > limits::open_transactions) housekeeping_ = {};
    if (const auto* commit = std::get_if<protocol::Commit>(&message.request)) {
      housekeeping_.erase(commit->key);
    }
    for (const protocol::Key key : message.disclosure.ended) housekeeping_.erase(key);
    return housekeeping_.empty() && begins_work(message);
  }

 private:
  HashSet<protocol::Key> housekeeping_;  // Open updates that yield, such as a split.
};

// A connection's messages that have been decoded, and are yet to be served. They must be served in
// order, so a fresh one waits for its turn in the backlog only while it holds up nothing that
// matters.
//
// 1. A new view makes way for anything, since its reply can wait in its place.
// 2. A new update takes locks, so it makes way only for work that has begun. A Ping behind it needs
//    only some sign of life.
class NextMessages {
 public:
  // For the first, in a crowd.
  enum class Course : std::uint8_t { serve, wait, serve_early };
  // No more need be decoded: the first makes way for so much.
  static constexpr std::size_t most_bytes = 32 * limits::kib;

  [[nodiscard]] bool empty() const { return all_.empty(); }
  [[nodiscard]] const protocol::ClientMessage& first() const { return *all_.front().message; }

  void add(std::unique_ptr<protocol::ClientMessage> message, std::size_t encoded_bytes) {
    const bool fresh = fresh_.includes(*message);
    const std::size_t bytes = sizeof *message + encoded_bytes;
    all_.push_back({std::move(message), bytes, fresh});
  }
  [[nodiscard]] std::unique_ptr<protocol::ClientMessage> take_first() {
    auto message = std::move(all_.front().message);
    all_.erase(all_.begin());
    return message;
  }
  // Its turn in the backlog has come.
  void start_first() {
    if (!empty()) all_.front().fresh = false;
  }

  [[nodiscard]] Course course() const {
    if (!all_.front().fresh) return Course::serve;
    std::size_t bytes = 0;
    for (const Next& next : all_) {
      const bool can_wait =
          next.fresh || std::holds_alternative<protocol::Ping>(next.message->request);
      bytes += next.bytes;
      if (!can_wait || bytes > most_bytes) return Course::serve_early;
    }
    return all_.size() > 1 && begins_view(first()) ? Course::serve_early : Course::wait;
  }

 private:
  struct Next {
    std::unique_ptr<protocol::ClientMessage> message;
    std::size_t bytes = 0;
    bool fresh = false;
  };

  SmallVector<Next, 1> all_;
  FreshMessages fresh_;
};

}  // namespace strake::server
