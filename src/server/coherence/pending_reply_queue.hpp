#pragma once
#include <algorithm>
#include <list>
#include <ranges>

#include "base/codec.hpp"
#include "coherence/pending_reply.hpp"

namespace strake::coherence {

// One session's pending replies. Its transactions take turns, so that one that has asked for a
// great deal delays the others by one reply at a time. Each transaction's own pending replies stay
// in order.
class PendingReplyQueue {
 public:
  [[nodiscard]] bool empty() const { return queued_.empty(); }
  // About how many bytes they keep in memory.
  [[nodiscard]] std::size_t weight() const { return weight_; }
  // Zero if there is none.
  [[nodiscard]] protocol::MessageNumber first_request() const {
    const auto request = [](const Queued& queued) { return queued.pending_reply.request; };
    return empty() ? 0 : std::ranges::min(queued_ | std::views::transform(request));
  }
  void clear() { *this = {}; }

  void push(PendingReply&& pending_reply) {
    const auto* gathering = std::get_if<Gathering>(&pending_reply.work);
    const protocol::Key key = gathering != nullptr ? gathering->fetch.key : 0;
    pending_reply.weight +=
        sizeof(Queued) + (gathering != nullptr ? encoded_size(gathering->fetch) : 0);
    weight_ += pending_reply.weight;
    const auto newest_first = std::views::reverse(queued_);
    const auto previous = std::ranges::find(newest_first, key, &Queued::key);
    const std::uint64_t round = previous != newest_first.end() ? previous->round + 1 : round_;
    const auto goes_before = [round](const Queued& queued) { return queued.round <= round; };
    queued_.emplace(std::ranges::find_if(newest_first, goes_before).base(), round, key,
                    std::move(pending_reply));
  }

  [[nodiscard]] bool next_is_of_large_view() const {
    return queued_.front().pending_reply.of_large_view;
  }
  // Those that it passes keep their places.
  [[nodiscard]] std::optional<PendingReply> pop(bool passes_large_views = false) {
    const auto first = std::ranges::find_if(queued_, [&](const Queued& queued) {
      return !passes_large_views || !queued.pending_reply.of_large_view;
    });
    if (first == queued_.end()) return std::nullopt;
    weight_ -= first->pending_reply.weight;
    // Newcomers join the next round, so they cannot starve the rest.
    round_ = std::max(round_, first->round + 1);
    std::optional pending_reply = std::move(first->pending_reply);
    queued_.erase(first);
    return pending_reply;
  }

 private:
  struct Queued {
    std::uint64_t round = 0;
    protocol::Key key = 0;
    PendingReply pending_reply;
  };

  std::list<Queued> queued_;  // By round. An empty one has no memory that could be cold.
  std::uint64_t round_ = 0;
  std::size_t weight_ = 0;
};

}  // namespace strake::coherence
