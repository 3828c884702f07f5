#pragma once
#include <functional>
#include <map>

#include "client/session.hpp"

namespace strake::client {

// What each of a connection's claimed objects holds unless someone else has changed it: what it
// held under the claim, or what this connection has committed since. That outlasts the session, so
// that a save under a lost claim can be checked. The client's mutex guards it.
//
// A large object's stub changes with each of its chunks, so it stands for them within one
// history. In another, the object counts as changed.
class ClaimedObjects {
 public:
  using Digest = std::pair<std::uint64_t, std::uint64_t>;
  // Whether the present session has a claim.
  using IsHeld = std::function<bool(protocol::Key)>;
  // What a commit leaves under an id.
  using Written = std::function<std::optional<Object>(ObjectId)>;

  [[nodiscard]] static Digest digest_of(const std::optional<Object>& object, std::uint64_t history);

  [[nodiscard]] bool empty() const { return claims_.empty(); }
  // Call once the claim is granted. From then on it follows this connection's commits.
  void add(protocol::Key claim, std::span<const ObjectId> objects);
  // Gives what was read after add(), in its order. Lost claims no longer cover these objects.
  void fill(protocol::Key claim, std::span<const Digest> digests, const IsHeld& is_held);
  void remove(protocol::Key claim);

  // Call as a commit is about to be sent.
  void note_commit(const TransactionId& id, std::shared_ptr<Call> call, const Written& written);
  // Call after every message from the server.
  void take_replies();
  // A commit to claimed objects whose session ended before it was answered.
  [[nodiscard]] std::optional<TransactionId> doubt() const;
  // With no outcome to be had, its objects count as changed by someone else.
  void settle(const TransactionId& id, std::optional<Outcome> outcome);

  // The objects that the parts change, and that a lost claim covers.
  [[nodiscard]] std::vector<ObjectId> unprotected(std::span<const Redo> parts,
                                                  const IsHeld& is_held) const;
  // Whether someone else has changed a claimed object, given what it holds now.
  [[nodiscard]] bool changed(ObjectId id, const Digest& found) const;

 private:
  using Entry = std::pair<ObjectId, protocol::Key>;
  struct OwnCommit {
    TransactionId id;
    std::shared_ptr<Call> call;
    std::vector<std::pair<Entry, Digest>> changes;
  };

  template <class Each>
  void for_each_changed(std::span<const Redo> parts, Each each) const;
  void apply(const OwnCommit& commit, std::optional<Outcome> outcome);

  HashMap<protocol::Key, std::vector<ObjectId>> claims_;
  std::map<Entry, std::optional<Digest>> digests_;  // Nothing until the object has been read.
  std::vector<OwnCommit> unanswered_;
};

}  // namespace strake::client
