#pragma once
#include <array>
#include <atomic>
#include <functional>
#include <map>
#include <set>

#include "engine/session/session.hpp"

namespace strake::client {

// For each of a connection's claimed objects, a state that has all of others' changes to it, unless
// the claim has been lost: that of the claim's first read, or of this connection's last commit to
// it. That outlasts the session, so that a save under a lost claim can be checked. The client's
// mutex guards it.
//
// Any later commit to the object is a change by someone else, whatever bytes it left: a draft may
// have been read anywhere, between a change and its undo. So is a restore, and whatever the server
// cannot rule out. A large object's stub changes with each of its chunks.
//
// The rule: a commit is checked against every lost claim on what it writes, as the claims stood
// when it began. A claim's *heir* is any later claim of the object that the program has.
//
// 1. Once someone else has changed the object, a save passes only if the thread that saves, or the
//    one that took the lost claim, has *merged*: it has read that change, and the claim has told of
//    the loss. The save that replaces the change also needs an heir.
// 2. That holds until the claim is released or, if it is dropped by destruction or assignment,
// until
//    its last heir goes. The object is then *left*. The program may still have its draft.
// 3. A left object is checked only for changes from before then, until this connection next commits
//    to it. It needs no heir. Once a save of it has been refused, any thread may merge under an
//    heir.
class ClaimedObjects {
 public:
  // A state of the database, in the order that this connection can meet them.
  struct State {
    std::uint64_t restores = 0;
    CommitNumber commit = 0;
    auto operator<=>(const State&) const = default;
  };
  // Whether the present session has a claim.
  using IsHeld = std::function<bool(protocol::Key)>;
  // Orders what the program does with its claims, and the beginnings of its commits.
  using Moment = std::uint64_t;
  using Thread = const void*;  // As from Link::thread().
  using Entry = std::pair<ObjectId, protocol::Key>;
  struct Save {
    Moment began = 0;
    Thread thread{};
    bool revives = false;  // The object is gone, and so cannot be read.
  };
  enum class Parting : std::uint8_t { released, dropped };

  [[nodiscard]] bool knows(ObjectId id) const;
  // True whenever that is. It alone needs no mutex.
  [[nodiscard]] bool may_know(ObjectId id) const {
    return by_page_[bucket_of(id)].load(std::memory_order_relaxed) != 0;
  }
  // If so, a pin keeps it.
  [[nodiscard]] bool is_checked(const Entry& entry) const {
    const Known* known = find_in(known_, entry);
    return known != nullptr && known->ended == not_yet;
  }
  [[nodiscard]] bool empty() const { return known_.empty(); }
  // Call once the claim is granted. From then on it follows this connection's commits.
  void add(protocol::Key claim, std::span<const ObjectId> objects, Thread thread);
  // The objects were read in that state, after add(). From then on the program has the claim.
  void fill(protocol::Key claim, State state);
  // The thread has learned that the claim is lost, and so are the dropped ones that it is heir to.
  void note_told(protocol::Key claim, Thread thread) noexcept;
  // The program's thread has been given what the object held in that state.
  void note_read(ObjectId id, State state, Thread thread);
  // What was told before an object's latest loss no longer counts.
  void note_loss(protocol::Key claim) noexcept;
  void note_loss_of_all() noexcept;
  [[nodiscard]] bool may_have_lost_any() const { return claims_.size() > standing_.size(); }
  // `held_in` is the present session, if that has the claim for all that the client has heard.
  void remove(protocol::Key claim, Parting parting, std::optional<std::uint64_t> held_in) noexcept;
  // If that session answers the call, the claim was never lost, and no commit checks it.
  void await_proof(protocol::Key claim, std::shared_ptr<Call> call);
  // Those entries of the claim's objects that are left, and of which it is not known when.
  [[nodiscard]] std::vector<Entry> undated(protocol::Key claim, std::uint64_t session) const;
  // It was left by that state, and `changed` is its last change up to then.
  void date(const Entry& entry, State left_by, State changed);
  // Call as a session begins, in that state.
  void date_all(State now) noexcept;

  // An add to a left object is not checked, and does not end the check.
  [[nodiscard]] bool ignores(const Entry& entry, const HashSet<ObjectId>& only_added) const {
    return only_added.contains(entry.first) && known_.at(entry).left != not_yet;
  }
  // Call as a commit is about to be sent, in state `now`.
  void note_commit(const TransactionId& id, State now, std::shared_ptr<Call> call,
                   const HashSet<ObjectId>& only_added);
  // Call after every message from the server.
  void take_replies();
  // A commit to claimed objects whose session ended before it was answered.
  [[nodiscard]] std::optional<TransactionId> doubt() const;
  // With no verdict to be had, it counts as someone else's.
  void settle(const TransactionId& id, const std::optional<Verdict>& verdict);

  // Until unpin(), all that is known at this moment is kept up, even of claims that go.
  [[nodiscard]] Moment pin() { return *pins_.insert(now_); }
  void unpin(Moment moment) noexcept;
  // What a commit of `parts` must check, in order, if it began at that pinned moment, and goes
  // out in `session`.
  [[nodiscard]] std::vector<Entry> to_check(std::span<const Redo> parts, Moment began,
                                            std::uint64_t session, const IsHeld& is_held) const;
  // These three bound the commits that may be another's change to the object. One that has not been
  // read, or was read before a restore, is `unbounded`: no commit can alter the verdict on it.
  [[nodiscard]] CommitNumber unchanged_through(const Entry& entry, std::uint64_t restores) const;
  [[nodiscard]] CommitNumber held_from(ObjectId id, const IsHeld& is_held) const;
  [[nodiscard]] CommitNumber left_by(const Entry& entry, std::uint64_t restores) const;
  // Nobody else has changed it since, up to that state.
  void note_unchanged(const Entry& entry, State through) noexcept;
  // Whether one of those lets that commit replace the object, which has not changed after
  // `changed`.
  [[nodiscard]] bool admit(const Entry& entry, State changed, const Save& save);
  // The save is about to get ClaimLost. Says whether the object had been left when it began.
  bool note_refusal(const Entry& entry, const Save& save);

 private:
  static constexpr Moment not_yet = ~Moment{0};
  static constexpr CommitNumber unbounded = ~CommitNumber{0};

  struct Reader {
    void note_read(State state, bool told);
    [[nodiscard]] bool has_merged(State change) const { return merged >= change; }

    Thread thread{};
    State newest{};                 // In which it has read the object.
    std::optional<State> merged{};  // Likewise, as of when the loss was last known.
  };
  struct Known {
    // A state whose changes a save of a left object may replace, on any thread.
    [[nodiscard]] std::optional<State> accounted_for() const;

    std::optional<State> expected;  // Nothing until the object has been read.
    std::optional<State> change;    // The last by someone else.
    Reader owner;                   // The claim's own thread.
    std::vector<Reader> others;
    bool told = false;
    bool refused = false;                // A save of it has been.
    std::optional<State> merged_by_any;  // Since then, by its own thread or under an heir.
    // The claim's own thread is the likeliest to hold a draft, so it must have been told itself, or
    // have claimed again once another was.
    Moment owner_told = not_yet;
    Moment given = not_yet;   // The program has the claim from then...
    Moment parted = not_yet;  // ...until then.
    Moment left = not_yet;
    std::optional<State> left_by;  // No later commit came before it was left.
    Moment ended = not_yet;        // Commits that begin from then on do not check it.
    // The session that seemed to have it at its parting. A commit that this takes proves it right.
    std::optional<std::uint64_t> held_in;
  };
  struct Claim {
    std::vector<ObjectId> objects;
    std::size_t hash = 0;     // Of those.
    std::size_t entries = 0;  // In `known_`.
    Thread thread{};          // That took it.
  };
  struct OwnCommit {
    TransactionId id;
    State sent;
    Moment sent_at = 0;
    std::shared_ptr<Call> call;
    std::vector<Entry> changes;
  };

  static constexpr std::size_t buckets = 256;
  [[nodiscard]] static std::size_t bucket_of(ObjectId id) { return page_of(id) % buckets; }

  void note_never_lost(protocol::Key claim);
  template <class Each>
  void for_each_changed(std::span<const Redo> parts, Each each) const;
  template <class Test>
  [[nodiscard]] bool any_heir(const Entry& entry, Moment at, Test test) const;
  [[nodiscard]] bool has_heir(const Entry& entry, Moment at) const;
  [[nodiscard]] Thread thread_of(const Entry& entry) const {
    return find_in(claims_, entry.second)->thread;
  }
  void untell(const Claim& lost) noexcept;
  void tell(const Entry& entry, Known& known, Thread thread) const;
  // Of the object's dropped claims, leaves those with no heir, and ends those that others stand
  // for.
  void prune(ObjectId id);
  void end(const Entry& entry, Known& known);
  // Forgets what has ended, unless a pin needs it.
  void sweep();
  void apply(const OwnCommit& commit, const std::optional<Verdict>& verdict);

  HashMap<protocol::Key, Claim> claims_;
  HashSet<protocol::Key> standing_;  // The program has these, and no loss has been noted.
  std::map<Entry, Known> known_;
  std::array<std::atomic<std::uint32_t>, buckets> by_page_{};  // Counts those.
  Moment now_ = 0;
  std::multiset<Moment> pins_;
  // Oldest first. It has room for all of `known_`, so that a release needs no memory.
  std::vector<std::pair<Moment, Entry>> ended_;
  std::vector<OwnCommit> unanswered_;
  std::vector<std::pair<protocol::Key, std::shared_ptr<Call>>> proofs_;
};

}  // namespace strake::client
