#pragma once
#include <functional>
#include <map>
#include <set>

#include "engine/session/session.hpp"

namespace strake::client {

// What each of a connection's claimed objects holds unless someone else has changed it: what it
// held under the claim, or what this connection has committed since. That outlasts the session, so
// that a save under a lost claim can be checked. The client's mutex guards it.
//
// An object also counts as changed once the connection has been sent other bytes for it, even if it
// has been changed back: a save may be based on those.
//
// A large object's stub changes with each of its chunks, so it stands for them within one
// history. In another, the object counts as changed.
//
// The rule: a commit is checked against every lost claim on what it writes, as the claims stood
// when it began. A claim's *heir* is any later claim of the object that the program has.
//
// 1. Once someone else has changed the object, a save passes only if the thread that saves, or the
//    one that took the lost claim, has *merged*: it has read that change, and the claim has told of
//    the loss. The save that replaces the change also needs an heir.
// 2. Nothing that a thread reads or saves ends the check. Releasing the claim does. Dropping it, by
//    destruction or assignment, leaves the check to its heirs, and it ends with the last of them.
class ClaimedObjects {
 public:
  using Digest = std::pair<std::uint64_t, std::uint64_t>;
  // A state of the database, in the order that this connection can meet them.
  struct State {
    std::uint64_t restores = 0;
    CommitNumber commit = 0;
    auto operator<=>(const State&) const = default;
  };
  struct Version {
    State state;
    Digest digest{};
  };
  // What a claim's objects held in one state, in the order of add().
  struct Reading {
    State state;
    std::vector<Digest> digests;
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
  };
  enum class Parting : std::uint8_t { released, dropped };
  // What a commit leaves under an id.
  using Written = std::function<std::optional<Object>(ObjectId)>;

  [[nodiscard]] static Digest digest_of(const std::optional<Object>& object, std::uint64_t history);

  [[nodiscard]] bool knows(ObjectId id) const;
  [[nodiscard]] bool empty() const { return known_.empty(); }
  // Call once the claim is granted. From then on it follows this connection's commits.
  void add(protocol::Key claim, std::span<const ObjectId> objects, Thread thread);
  // Gives what was read after add(). From then on the program has the claim.
  void fill(protocol::Key claim, const Reading& reading);
  // The thread has learned that the claim is lost, and so are the dropped ones that it is heir to.
  void note_told(protocol::Key claim, Thread thread) noexcept;
  // The program's thread has been given what the object held in that state.
  void note_read(ObjectId id, const Version& version, Thread thread);
  // What was told before an object's latest loss no longer counts. Says whether any claim is lost.
  bool note_losses(const IsHeld& is_held);
  // `held_in` is the present session, if that has the claim for all that the client has heard.
  void remove(protocol::Key claim, Parting parting, std::optional<std::uint64_t> held_in) noexcept;
  // That session has answered since, so the claim was never lost, and no commit checks it.
  void note_never_lost(protocol::Key claim) noexcept;

  [[nodiscard]] bool has_any_on(PageId page) const;
  // Call for every reply to a Fetch, as it came. Whatever it brings may be read, asked for or not.
  void note_pages(const protocol::Pages& reply, std::uint64_t restores, std::uint64_t history);
  // Call as a commit is about to be sent, in state `now`.
  void note_commit(const TransactionId& id, State now, std::shared_ptr<Call> call,
                   const Written& written);
  // Call after every message from the server.
  void take_replies();
  // A commit to claimed objects whose session ended before it was answered.
  [[nodiscard]] std::optional<TransactionId> doubt() const;
  // With no verdict to be had, its objects count as changed by someone else.
  void settle(const TransactionId& id, const std::optional<Verdict>& verdict);

  // Until unpin(), all that is known at this moment is kept up, even of claims that go.
  [[nodiscard]] Moment pin() { return *pins_.insert(now_); }
  void unpin(Moment moment) noexcept;
  // What a commit of `parts` must check, in order, if it began at that pinned moment, and goes
  // out in `session`.
  [[nodiscard]] std::vector<Entry> to_check(std::span<const Redo> parts, Moment began,
                                            std::uint64_t session, const IsHeld& is_held) const;
  // Whether one of those lets that commit replace what the object holds now.
  [[nodiscard]] bool admit(const Entry& entry, const Version& found, const Save& save);

 private:
  static constexpr Moment not_yet = ~Moment{0};

  // What the server has sent of an object. Only a save judges it, since until then it may be the
  // work of an own commit that is unanswered.
  class Sightings {
   public:
    void add(const Version& seen);
    // The newest state in which it had another digest.
    [[nodiscard]] State last_unlike(const Digest& digest) const;

   private:
    Version newest_;
    State other_;  // The newest in which it had another digest than that.
  };
  // By someone else: it came after one state, and a save has found it in another. The object may
  // have held the same bytes before, but a read of those has not seen this.
  struct Change {
    State after;
    Version found;
  };
  struct Reader {
    void note_read(const Version& version, bool told);
    [[nodiscard]] bool has_merged(const Change& change) const;

    Thread thread{};
    Version newest{};                 // That it has read.
    std::optional<Version> merged{};  // Likewise, as of when the loss was last known.
  };
  struct Known {
    [[nodiscard]] std::optional<Change> change_to(const Version& found) const;

    std::optional<Version> expected;  // Nothing until the object has been read.
    Sightings sightings;
    std::optional<Change> change;  // The last.
    Reader owner;                  // The claim's own thread.
    std::vector<Reader> others;
    bool told = false;
    // The claim's own thread is the likeliest to hold a draft, so it must have been told itself, or
    // have claimed again once another was.
    Moment owner_told = not_yet;
    Moment given = not_yet;   // The program has the claim from then...
    Moment parted = not_yet;  // ...until then.
    Moment ended = not_yet;   // Commits that begin from then on do not check it.
    // The session that seemed to have it at its parting. A commit that this takes proves it right.
    std::optional<std::uint64_t> held_in;
  };
  struct Claim {
    std::vector<ObjectId> objects;
    std::size_t hash = 0;     // Of those.
    std::size_t entries = 0;  // In `known_`.
    Thread thread{};          // That took it.
    bool stands = false;      // The program has it, and no loss has been noted.
  };
  struct OwnCommit {
    TransactionId id;
    State sent;
    std::shared_ptr<Call> call;
    std::vector<std::pair<Entry, Digest>> changes;
  };

  template <class Each>
  void for_each_changed(std::span<const Redo> parts, Each each) const;
  template <class Test>
  [[nodiscard]] bool any_heir(const Entry& entry, Moment at, Test test) const;
  [[nodiscard]] bool has_heir(const Entry& entry, Moment at) const;
  [[nodiscard]] Thread thread_of(const Entry& entry) const {
    return find_in(claims_, entry.second)->thread;
  }
  void tell(const Entry& entry, Known& known, Thread thread) const;
  // Ends the checks of an object that dropped claims have no reason to leave behind.
  void prune(ObjectId id);
  void end(const Entry& entry, Known& known);
  // Forgets what has ended, unless a pin needs it.
  void sweep();
  void apply(const OwnCommit& commit, const std::optional<Verdict>& verdict);

  HashMap<protocol::Key, Claim> claims_;
  std::map<Entry, Known> known_;
  Moment now_ = 0;
  std::multiset<Moment> pins_;
  // Oldest first. It has room for all of `known_`, so that a release needs no memory.
  std::vector<std::pair<Moment, Entry>> ended_;
  std::vector<OwnCommit> unanswered_;
};

}  // namespace strake::client
