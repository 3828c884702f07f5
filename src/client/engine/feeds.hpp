#pragma once
#include <deque>
#include <memory>
#include <vector>

#include <strake/watch.hpp>

#include "base/containers.hpp"
#include "protocol/replies.hpp"

namespace strake::client {

// What one watch has been told, until its owner takes it. It outlives its session.
struct Feed {
  [[nodiscard]] News take() {
    return {.changes = std::exchange(changes, {}), .authors = std::exchange(authors, {})};
  }

  std::vector<strake::Change> changes;
  std::vector<strake::Author> authors;
  // Every change up to this commit has been told, so another session can go on from here. Nothing
  // if some were lost, which ends in a reread. It may lag for as long as the feed is open.
  std::optional<CommitNumber> through;
};

// Fills the feeds of one session's watches.
//
// News may lag behind the state that a message speaks of. But the server posts all that it owes a
// session before it counts that session's next message as seen. So once a message has been seen,
// the news is whole up to the horizon that it carried.
class Feeds {
 public:
  // Call it once the request for the watch has been sent.
  void open(protocol::Key watch, std::shared_ptr<Feed> feed);
  bool close(protocol::Key watch);
  // Call as the session ends.
  void close_all();
  [[nodiscard]] bool is_open(protocol::Key watch) const { return feeds_.contains(watch); }
  // Raises the feed's `through` as far as is sure, if it is open.
  void bring_up_to_date(protocol::Key watch) const;
  // Whether this session made the commit, which the trail cannot tell. Nothing if it has forgotten.
  [[nodiscard]] std::optional<bool> is_own(CommitNumber commit) const;

  // Each must get every message. take() returns the watches that lapse here by falling behind,
  // which the server is yet to hear. It throws Malformed.
  void note_sent(const protocol::ClientMessage& message);
  [[nodiscard]] std::vector<protocol::Key> take(const protocol::ServerMessage& message,
                                                std::uint64_t session);

 private:
  struct Mark {
    protocol::MessageNumber number = 0;
    CommitNumber horizon = 0;
  };

  struct Open {
    std::shared_ptr<Feed> feed;
    protocol::MessageNumber asked_in = 0;  // An earlier message says nothing of this watch.
  };

  void lapse(protocol::Key watch);
  void note_own(CommitNumber commit);

  HashMap<protocol::Key, Open> feeds_;
  Mark sent_;                     // The newest message.
  std::optional<Mark> unseen_;    // One that the server has yet to count as seen.
  Mark seen_;                     // The last such one that it has counted.
  std::deque<CommitNumber> own_;  // Ascending.
  // The first and last of its commits that own_ has had no room for.
  std::optional<std::pair<CommitNumber, CommitNumber>> forgotten_;
};

}  // namespace strake::client
