#pragma once
#include <algorithm>
#include <functional>

#include "core/commit/committer.hpp"

namespace strake::core {

// Why the sessions that the record ends do so.
[[nodiscard]] Failure farewell_for(const AccountRecord& record);

// Takes one change of the accounts at a time to the log. A record follows every commit of the
// accounts that it revokes or takes a right from. Their sessions have ended by then, but are told
// why only once it is durable.
class AccountChanger {
 public:
  using Done = std::function<void(Admission)>;

  AccountChanger(Sessions& sessions, Committer& committer)
      : sessions_(sessions), committer_(committer) {}

  // The store has admitted the record, and the `ended` sessions, those of `losers`, are closed.
  void begin(AccountRecord record, std::vector<std::string> losers, std::span<Session* const> ended,
             Done done);
  // After the committer has been told.
  void on_forced(LogPosition through);
  // These two are of a change that is in force, but not yet durable.
  [[nodiscard]] bool is_changing() const { return change_.has_value(); }
  [[nodiscard]] bool is_taking_from(const std::string& account) const {
    return change_ && std::ranges::binary_search(change_->losers, account);
  }

 private:
  struct Connection {
    std::shared_ptr<coherence::Holder> holder;
    std::weak_ptr<Responder> responder;
  };
  struct Change {
    AccountRecord record;
    std::vector<std::string> losers;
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
