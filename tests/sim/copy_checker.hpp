#pragma once
#include <deque>
#include <map>

#include "coherence/copy_table.hpp"

namespace strake::sim {

// Checks that a session is told of each commit by another to an object that its tracked copy may
// know, by the first message whose state holds that commit (N5, N18).
//
// It works out from the messages alone the most that a client can know. So it learns a commit's
// number only from its acknowledgement, and passes over a commit that never has one.
class CopyChecker {
 public:
  using SessionId = coherence::SessionId;

  void on_message(SessionId session, const protocol::ClientMessage& message);
  void on_message(SessionId session, const protocol::ServerMessage& message);
  // The first thing that was wrong, if anything.
  [[nodiscard]] const std::optional<std::string>& breach() const { return breach_; }

 private:
  struct Write {
    SessionId writer = 0;
    PageId page = 0;
    ObjectSet changed;
    ObjectSet replaced;
  };
  struct Notice {
    ObjectSet objects;
    std::optional<ObjectSet> replaced;  // If it has its redo.
  };
  // What one message from the server does to its client's copies, in this order.
  struct Step {
    std::vector<PageId> evicted;  // Since the last message.
    CommitNumber after = 0;
    CommitNumber visible = 0;
    std::map<std::pair<CommitNumber, PageId>, Notice> notices;
    std::vector<protocol::PageObjects> learnt;
  };
  struct Client {
    protocol::MessageNumber sent = 0;
    std::map<protocol::Key, std::vector<Write>> uncommitted;
    std::map<protocol::MessageNumber, protocol::Key> commits;
    std::map<protocol::MessageNumber, protocol::Fetch> fetches;
    std::map<PageId, protocol::MessageNumber> evicted_in;
    std::vector<PageId> evicted;  // For the next step.
    std::optional<CommitNumber> horizon;
    std::deque<Step> steps;  // These wait for other sessions' acknowledgements.
    std::map<PageId, ObjectSet> known;
  };

  [[nodiscard]] static std::vector<protocol::PageObjects> learnt_from(const protocol::Pages& reply,
                                                                      const protocol::Fetch& fetch);
  [[nodiscard]] bool is_ready(const Step& step) const;
  void take(SessionId session, std::map<PageId, ObjectSet>& known, const Step& step);

  std::map<SessionId, Client> clients_;
  std::map<CommitNumber, std::vector<Write>> commits_;
  std::optional<std::string> breach_;
};

}  // namespace strake::sim
