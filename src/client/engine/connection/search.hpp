#pragma once
#include <optional>
#include <string>
#include <vector>

#include "engine/connection/link.hpp"
#include "protocol/handshake.hpp"

namespace strake::client {

// Decides which addresses to dial and when, until one of them gives a session.
//
// 1. An address has one attempt at most, and a pause that grows with each that fails.
// 2. Attempts at different addresses run side by side, since a dead machine does not say so, and a
//    member that may soon lead keeps the Hello waiting.
// 3. The session's attempt ends only when the client says so, whatever becomes of the others.
// 4. The URL's addresses are kept for good. Others last until the primary lists the cluster without
//    them.
// 5. Once a generation is known, from the URL or a session, only a server that continues it gets a
//    session.
// 6. A serving quorum outranks a stray restore. So a cluster's successor gets no session while the
//    cluster serves.
// 7. A server that serves alone may be an old copy. It gets the first session only once the URL's
//    other addresses have been asked, and none if a generation there replaces it.
// 8. A client that prefers a standby takes the primary only once the others have had their time.
class Search {
 public:
  using Attempt = Link::Attempt;

  // `generation` is the cluster's, if the URL is one's.
  Search(Link& link, const std::vector<std::string>& addresses,
         std::optional<Generation> generation);

  // Makes the attempts that are due, and gives up those that have taken too long.
  void advance(Time now);
  // Dials the member that is about to take over, so that its Hello is waiting there by then.
  void anticipate(const std::string& successor, Time now);
  // Ends all attempts but the session's and that one.
  void suspend(Time now);

  void on_greeted(Attempt attempt, Time now);
  void on_members(Attempt attempt, const protocol::Members& members, Time now);
  // Why the server that welcomes this attempt is not to be followed, if that is so.
  [[nodiscard]] std::optional<std::string> objection_to(Attempt attempt);
  // Whether other addresses must answer first, for rule 6 or 7.
  [[nodiscard]] bool is_premature(Attempt attempt, Time now);
  // Whether to pass over the primary that welcomes this attempt, for rule 8.
  [[nodiscard]] bool awaits_standby(Attempt attempt, Time now);
  // It is the session's from now on, and all others end. Gives the time of its Hello.
  [[nodiscard]] Time on_welcome(Attempt attempt);
  // These two may be called again if they throw. The second is for the session's attempt or, if
  // there is none, for all.
  void on_failure(Attempt attempt, const protocol::Failure& why, Time now);
  void give_up(const protocol::Failure& why, Time now);

  [[nodiscard]] bool under_way(Attempt attempt) const;
  // Zero if there is no session.
  [[nodiscard]] Attempt session() const { return session_; }
  // For a Hello: that of the last session's server, until a serving quorum has outranked it.
  [[nodiscard]] const protocol::SignedLineage& lineage() const { return lineage_; }
  [[nodiscard]] bool has_alternatives() const { return servers_.size() > 1; }
  // How many sessions have begun at another address than the one before.
  [[nodiscard]] std::uint64_t moves() const { return moves_; }
  // Why there is no session. It is `denied` only if waiting is of no use.
  [[nodiscard]] protocol::Failure trouble() const;

 private:
  struct Server {
    std::string address;
    bool in_url = false;
    Attempt attempt = 0;  // Zero if there is none.
    Time due;             // When to give up the attempt, or to make the next.
    unsigned failures = 0;
    bool had_last_session = false;

    // Of the latest attempt.
    std::optional<Time> greeted;
    bool is_member = false;
    bool serves_alone = true;  // It lists no other member, so it is no quorum.
    protocol::SignedLineage said{};

    Lineage last_lineage{};                    // That it has said, since the last session began.
    std::optional<protocol::Failure> trouble;  // The last, since the last session began.
    bool impostor = false;                     // That was the wrong key.
    bool in_cluster = false;                   // It may be a member of the known generation.
  };

  [[nodiscard]] bool needs_other_answers(const Server& welcoming) const;
  [[nodiscard]] Server& server_of(Attempt attempt);
  // Adds it if it is new. Null if there is no room.
  Server* learn(const std::string& address, Time due);
  void dial(Server& server, Time now);
  void hang_up(Server& server);
  void pause(Server& server, Time now);

  Link& link_;
  std::vector<Server> servers_;
  std::optional<Generation> generation_;
  bool knows_of_cluster_;
  protocol::SignedLineage lineage_;
  Time cluster_given_up_ = Time::min();   // Set by a premature welcome.
  Time standbys_given_up_ = Time::min();  // Set by the primary's first welcome.
  Attempt last_attempt_ = 0;
  Attempt session_ = 0;
  Attempt anticipated_ = 0;
  std::uint64_t moves_ = 0;
};

// A random time below `first`, doubled `doublings` times, and below `longest`.
[[nodiscard]] Duration jitter(std::uint64_t random, Duration first, unsigned doublings,
                              Duration longest);

}  // namespace strake::client
