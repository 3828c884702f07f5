#pragma once
#include <functional>

#include "core/commit/committer.hpp"

namespace strake::core {

// Takes one change of the accounts at a time to the log. A revocation follows every commit of its
// account, whose sessions have ended by then, but are told why only once it is durable.
class AccountChanger {
 public:
  using Done = std::function<void(Admission)>;

  AccountChanger(Sessions& sessions, Committer& committer)
      : sessions_(sessions), committer_(committer) {}

  // The store has admitted the record, and the `ended` sessions are closed.
  void begin(AccountRecord record, std::span<Session* const> ended, Done done);
  // After the committer has been told.
  void on_forced(LogPosition through);

 private:
  struct Connection {
    std::shared_ptr<coherence::Holder> holder;
    std::weak_ptr<Responder> responder;
  };
  struct Change {
    AccountRecord record;
    std::vector<Connection> ended;
    Done done;
    std::optional<LogPosition> position;
  };

  void try_to_append(Change& change);

  Sessions& sessions_;
  Committer& committer_;
  std::optional<Change> change_;
};

}  // namespace strake::core
