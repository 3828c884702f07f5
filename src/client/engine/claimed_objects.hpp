#pragma once
#include <functional>
#include <map>

#include "engine/session.hpp"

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
class ClaimedObjects {
 public:
  using Digest = std::pair<std::uint64_t, std::uint64_t>;
  // A state of the database, in the order that this connection can meet them.
  struct State {
    std::uint64_t restores = 0;
    CommitNumber commit = 0;
    auto operator<=>(const State&) const = default;
  };
  // What a claim's objects held in one state, in the order of add().
  struct Reading {
    State state;
    std::vector<Digest> digests;
  };
  // Whether the present session has a claim.
  using IsHeld = std::function<bool(protocol::Key)>;
  // What a commit leaves under an id.
  using Written = std::function<std::optional<Object>(ObjectId)>;

  [[nodiscard]] static Digest digest_of(const std::optional<Object>& object, std::uint64_t history);

  [[nodiscard]] bool empty() const { return known_.empty(); }
  // Call once the claim is granted. From then on it follows this connection's commits.
  void add(protocol::Key claim, std::span<const ObjectId> objects);
  // Gives what was read after add().
  void fill(protocol::Key claim, const Reading& reading, const IsHeld& is_held);
  // After fill(), in one quick step: the lost claims that it found no longer cover its objects.
  void take_over(protocol::Key claim) { taken_over_.insert(claim); }
  // Undoes that, before remove().
  void hand_back(protocol::Key claim) { taken_over_.erase(claim); }
  void remove(protocol::Key claim);

  // Call for every reply to a Fetch.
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

  using Entry = std::pair<ObjectId, protocol::Key>;
  // The objects that some parts change, each with a lost claim that covers it. What is known of
  // them is kept up while this lives, even if the claim goes. It is made and ended under the mutex.
  class Check {
   public:
    Check(ClaimedObjects& claimed, std::span<const Redo> parts, const IsHeld& is_held);
    Check(const Check&) = delete;
    Check& operator=(const Check&) = delete;
    ~Check();

    [[nodiscard]] std::span<const Entry> entries() const { return entries_; }
    // Whether someone else has changed the object, given what it holds now.
    [[nodiscard]] bool changed(const Entry& entry, const Digest& found) const;

   private:
    ClaimedObjects& claimed_;
    std::vector<Entry> entries_;
  };

 private:
  struct Version {
    State state;
    Digest digest{};
  };
  // What the server has sent of an object. Only a save judges it, since until then it may be the
  // work of an own commit that is unanswered.
  class Sightings {
   public:
    void add(const Version& seen);
    [[nodiscard]] bool differ_after(const Version& version) const;

   private:
    Version newest_;
    State other_;  // The newest in which it had another digest than that.
  };
  struct Known {
    std::optional<Version> expected;  // Nothing until the object has been read.
    Sightings sightings;
    std::vector<protocol::Key> successors;  // Later claims of the object, once this one is lost.
    unsigned checks = 0;
    bool ended = false;  // Only those checks keep it.
  };
  struct OwnCommit {
    TransactionId id;
    State sent;
    std::shared_ptr<Call> call;
    std::vector<std::pair<Entry, Digest>> changes;
  };

  template <class Each>
  void for_each_changed(std::span<const Redo> parts, Each each) const;
  [[nodiscard]] bool is_superseded(const Known& known) const;
  // Its claim no longer covers the object.
  void end(Entry entry);
  void apply(const OwnCommit& commit, const std::optional<Verdict>& verdict);

  HashMap<protocol::Key, std::vector<ObjectId>> claims_;
  HashSet<protocol::Key> taken_over_;
  std::map<Entry, Known> known_;
  std::vector<OwnCommit> unanswered_;
};

}  // namespace strake::client
