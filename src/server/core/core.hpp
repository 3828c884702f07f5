#pragma once
#include <atomic>
#include <functional>
#include <limits>
#include <memory>

#include "core/transactions/transactions.hpp"

namespace strake {
struct Followed;
}

namespace strake::core {

class CatalogueNames;
class Notifier;
struct Report;
struct Traffic;

[[nodiscard]] Failure server_full(bool of_files);

// The server's transaction manager: locks, claims and the order of commits. It takes messages,
// timers and the log's progress as events, and posts its replies to the sessions' mailboxes. It has
// no I/O, clock or thread of its own, and is called from one thread at a time. Pages are read and
// sent elsewhere, by `serving`.
class Core {
 public:
  struct Admitted {
    protocol::Welcome welcome;
    std::shared_ptr<coherence::Holder> holder;
  };
  // A session that has been ended to make room.
  struct Ousted {
    Peer peer;
    std::string reason;
  };
  // What the caller must do after an event, once it has let go of the core.
  struct Effects {
    Sessions::Woken woken;
    bool flush = false;  // The log has records to force.
    // The core answers nobody from now on, and the server must exit with this reason.
    std::optional<std::string> halt;
    bool replaced = false;                   // That is because its generation has been.
    Time timer = never;                      // When on_timer() is next due.
    std::optional<std::string> slow_commit;  // A line for the log.
    std::vector<Ousted> ousted;              // Likewise.
    Transactions::Spent spent;               // To be freed, which takes a while.
  };

  Core(Settings settings, Store& store, coherence::VisibleState& visible,
       coherence::CopyTable& copies, Time now);
  ~Core();

  // The host has checked the Hello's version and account, and has `seats` for connections in all.
  [[nodiscard]] std::variant<Admitted, Failure> on_open(
      Peer peer, const protocol::Hello& hello, std::weak_ptr<Responder> responder, Time now,
      std::size_t seats = std::numeric_limits<std::size_t>::max());
  // After Mailbox::arrive(). It leaves the message its evictions. Throws Violation.
  void on_message(SessionId id, MessageNumber number, protocol::ClientMessage& message, Time now);
  // The next message has had to wait for the core.
  void note_queueing(Duration waited);
  void on_violation(SessionId id, const coherence::Violation& violation, Time now);
  void on_close(SessionId id, Time now);
  // After the notifier has posted its commits (N1).
  void on_forced(Forced forced, Time now);
  // Logs a change of the accounts, one at a time. `done` is told once it is durable, or why it was
  // not admitted. A revocation ends the account's sessions, and the host must open no more.
  // Taking a grant away ends the sessions of the accounts that lose a right by it.
  void change_accounts(AccountRecord record, std::function<void(Admission)> done, Time now);
  // On a standby, in place of the last two. It comes before any of those states is shown.
  void on_followed(const Followed& followed, Time now);
  // On a standby: clients see this state from now on. From any one thread at a time.
  void show(Snapshot state) const;
  void on_timer(Time now);
  [[nodiscard]] Effects take_effects();

  [[nodiscard]] std::shared_ptr<const Report> report(Time now) const;
  [[nodiscard]] Notifier& notifier() const;
  [[nodiscard]] CatalogueNames& names() const;  // For any thread.
  // Any thread may count here at any time.
  [[nodiscard]] Traffic& traffic() const;
  // No page from here on has been handed out. Any thread may read it at any time.
  [[nodiscard]] const std::atomic<PageId>& page_limit() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace strake::core
