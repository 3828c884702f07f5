#pragma once
#include "base/containers.hpp"
#include "model/limits.hpp"
#include "protocol/requests.hpp"

namespace strake::server {

// In a crowd these give way. So the backlog holds no locks, and what has begun takes no longer
// than at other times.
[[nodiscard]] inline bool begins_work(const protocol::ClientMessage& message) {
  const protocol::Disclosure& news = message.disclosure;
  return std::holds_alternative<protocol::Fetch>(message.request) &&
         (news.begun.empty() ? !news.anchored.empty() : news.begun.front().retries == 0);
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

}  // namespace strake::server
