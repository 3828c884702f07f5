#pragma once
#include <deque>
#include <string>

#include "base/containers.hpp"
#include "coherence/copy_table.hpp"
#include "core/host/peer.hpp"
#include "core/sessions/logged_sequences.hpp"

namespace strake::core {

using coherence::Mailbox;
using coherence::SessionId;
using protocol::Cause;
using protocol::Failure;
using protocol::Key;
using protocol::MessageNumber;

class Rights;
struct Transaction;

// Sends what has been posted to a session's mailbox.
class Responder {
 public:
  virtual ~Responder() = default;
  // Called with no latch held.
  virtual void wake() = 0;
};

// A request that is yet to be answered.
struct Requester {
  SessionId session = 0;
  MessageNumber request = 0;
};

// What the core keeps for one connection. Once closed, it lingers until its read lease has ended
// and its copies are forgotten.
struct Session {
  struct Callback {
    PageId page = 0;
    MessageNumber sent_in = 0;
    Time deadline;
    Time called;
  };

  // The longest that it has lately kept writers waiting, if that was long enough to matter.
  struct SlowCallback {
    static constexpr Duration shortest = std::chrono::milliseconds(20);
    static constexpr Duration memory = std::chrono::minutes(1);
    PageId page = 0;
    Duration delay{};
    Time ended;
    [[nodiscard]] bool recent(Time now) const { return delay >= shortest && now - ended < memory; }
  };

  struct Adoption {
    protocol::PageObjects ids;
    std::uint64_t adopter = 0;
    MessageNumber sent_in = 0;
    Time when;
    std::shared_ptr<const bool> aborted;
    std::size_t* weights = nullptr;  // Of all that the adopter's account has caused.
  };

  [[nodiscard]] Mailbox& mailbox() const { return holder->mailbox; }

  SessionId id = 0;
  Peer peer;
  std::shared_ptr<const Rights> rights;  // Its account's present ones, if that is limited.
  std::string label;
  protocol::Release release;                  // Of its client's library.
  std::shared_ptr<coherence::Holder> holder;  // The part that other threads share.
  std::weak_ptr<Responder> responder;
  std::optional<std::uint64_t> identity;  // Its client's secret.
  bool open = true;
  bool only_reads = false;  // It prefers a standby, and gets no more than one could give.
  Duration round_trip = Duration::max();  // The shortest that either end has seen.

  Mailbox::Summary summary;  // As its latest message reached the core.
  // When it was asked the last question whose answer the core has taken in.
  Time answered = Time::min();
  HashSet<std::uint64_t> awaiting_answer;  // Transactions that will then overrule one of its own.

  std::deque<Callback> callbacks;  // Not yet answered, oldest first.
  SlowCallback slow_callback;
  std::vector<Adoption> adoptions;  // Not yet seen, oldest first.

  SmallMap<Key, Transaction*, 2> transactions;
  // Of the locks that its transactions hold or are yet to take.
  std::size_t locked_ranges = 0;
  std::size_t lock_weight = 0;
  std::size_t weight = 0;  // Of all that the server keeps for it,
  std::size_t drawn = 0;   // and the part that is beyond its own share.

  // Sequences of transaction ids that are in the log, and that must never be (S3).
  LoggedSequences logged;
  HashSet<std::uint64_t> fenced;
  std::size_t own_fences = 0;
  HashMap<std::string, std::size_t> others_fences;  // By the account that asked.

  boost::icl::interval_set<PageId> unnamed_pages;  // If it is limited: see UnnamedPages.
};

// Who a session is, for other users' error messages.
[[nodiscard]] std::string describe(const Session& session, const std::string& label);

[[nodiscard]] inline Failure read_only_account() {
  return {Cause::denied, "this account is read-only; ask the administrator for one that can write"};
}

[[nodiscard]] inline Failure only_administrators() {
  return {Cause::denied,
          "only an administrator may do that; use the URL that `strake url DIR` prints"};
}

[[nodiscard]] inline Failure outlived_its_rights() {
  return {Cause::snapshot_expired,
          "the view cannot read on with the rights that it began with; run it again"};
}

[[nodiscard]] inline Failure settled_as_aborted() {
  return {Cause::settled,
          "the transaction was aborted when its outcome was asked for; take a new id"};
}

}  // namespace strake::core
