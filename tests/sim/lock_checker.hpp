#pragma once
#include <functional>
#include <map>
#include <set>

#include "core/parts.hpp"

namespace strake::sim {

// Checks, after each of the core's events, that:
//
// 1. Each read that the server has granted or accepted is locked, unless it has been traded.
// 2. No such read has been overwritten by a commit in the log.
// 3. No commit in the log adds a key that an update with no number yet has traded for.
//
// It learns what clients rely on from the messages alone. See wait_checker.hpp for the waiters.
class LockChecker {
 public:
  using Locked = std::map<PageId, ObjectSet>;
  // Is told of each commit as it arrives: its id's sequence, and all the reads that are locked for
  // it or that it discloses.
  std::function<void(std::uint64_t sequence, const Locked&)> on_commit;

  void on_message(core::SessionId session, const protocol::ClientMessage& message);
  void on_message(core::SessionId session, const protocol::ServerMessage& message);
  // What is wrong, if anything.
  [[nodiscard]] std::optional<std::string> check(const core::Parts& core);

 private:
  struct Reliance {
    Locked read;
    std::set<tree::KeyPrint> absent;

    [[nodiscard]] std::optional<std::string> breach(const core::Parts& core,
                                                    const core::Transaction& update) const;
  };
  struct Fetch {
    protocol::Key key = 0;
    std::optional<protocol::Descent> locked_keys;
    std::vector<ObjectSet> objects;
  };
  struct Client {
    protocol::MessageNumber sent = 0;
    std::multimap<protocol::MessageNumber, protocol::Progress> unseen;
    std::map<protocol::MessageNumber, Fetch> unanswered;
  };

  [[nodiscard]] Locked locked_for(core::SessionId session, protocol::Key key);

  std::map<core::SessionId, Client> clients_;
  std::map<std::pair<core::SessionId, protocol::Key>, Reliance> updates_;
};

}  // namespace strake::sim
