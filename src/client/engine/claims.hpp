#pragma once
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "engine/session.hpp"

namespace strake::client {

// A connection's claims. The server keeps a claim for one session, and this takes it again in the
// next, provided that its objects are as they were. It has no I/O, clock or thread of its own.
//
// 1. A claim knows a digest of each of its objects, as first read under it or as last committed by
//    this connection. A large object's stub changes with each of its chunks, so it stands for them.
// 2. To take a claim is to ask the server for it, and then to read the objects, which by then
//    nobody else can write. If one differs from its digest, the claim is lost for good.
// 3. A commit to a claimed object is sent only while the claim is held. If its answer is lost, its
//    outcome is learned before any claim is taken again. So the digests miss none of them.
class Claims {
 public:
  enum class State : std::uint8_t {
    wanted,     // It will be asked for as soon as there is a session.
    asking,     // Awaits the server's grant.
    reading,    // Granted, and awaits its objects.
    held,       // In the present session.
    refused,    // Not to be had just now. retry() asks again.
    dismissed,  // The server ended its session on purpose. retry() asks again.
    lost,       // For good.
  };
  enum class Term : std::uint8_t {
    lasting,
    session,  // Once lost with its session, it is as though it had been released.
  };
  using Digest = std::pair<std::uint64_t, std::uint64_t>;
  // What a commit leaves under an id: an object, or nothing.
  using Written = std::function<std::optional<Object>(ObjectId)>;

  // Keys for its own reads are drawn from `last_key`.
  explicit Claims(protocol::Key& last_key) : last_key_(last_key) {}

  // `earlier` are the commits that are on their way, which the first digests must include.
  [[nodiscard]] protocol::Key add(std::span<const ObjectId> objects, std::string label, Term term,
                                  std::vector<std::shared_ptr<Call>> earlier);
  // Says whether the present session may have the claim, and so must be told of its end.
  [[nodiscard]] bool remove(protocol::Key key);
  void retry(protocol::Key key);

  [[nodiscard]] bool empty() const { return claims_.empty(); }
  [[nodiscard]] bool contains(protocol::Key key) const { return claims_.contains(key); }
  [[nodiscard]] State state(protocol::Key key) const { return claims_.at(key).state; }
  // Whether advance() has more to do for it.
  [[nodiscard]] bool under_way(protocol::Key key) const { return state(key) < State::held; }
  // Why it is refused or lost.
  [[nodiscard]] const protocol::Failure& failure(protocol::Key key) const {
    return claims_.at(key).failure;
  }
  // The claims that cover an object, or any object that a commit changes.
  [[nodiscard]] std::vector<protocol::Key> covering(ObjectId id) const;
  [[nodiscard]] std::vector<protocol::Key> covering(std::span<const Redo> parts) const;

  // Call as a commit is sent.
  void note_commit(const TransactionId& id, std::shared_ptr<Call> call, const Written& written);
  void on_session_end(bool dismissed);
  // Goes as far as the replies so far allow, and gives the messages to send. `claimant` is the
  // same secret in every session.
  [[nodiscard]] std::vector<protocol::ClientMessage> advance(Session& session,
                                                             std::uint64_t claimant, Time now);

 private:
  struct Claim {
    protocol::Key key = 0;
    std::string label;
    Term term = Term::lasting;
    std::vector<protocol::PageObjects> pages;
    State state = State::wanted;
    protocol::Failure failure;
    std::optional<std::uint64_t> history;  // In which it was first held, if it has been.
    std::vector<std::shared_ptr<Call>> earlier;
    std::shared_ptr<Call> call;  // What it awaits.
    std::size_t pages_read = 0;
  };
  // A commit to claimed objects that the digests do not yet show.
  struct OwnCommit {
    TransactionId id;
    std::shared_ptr<Call> call;  // The commit, or a later question about it.
    std::vector<std::pair<ObjectId, Digest>> changes;
  };
  // One call of advance().
  struct Turn {
    Session& session;
    std::uint64_t claimant;
    Time now;
    std::vector<protocol::ClientMessage> messages;

    std::shared_ptr<Call> ask(protocol::Request request, Footprint* asker = nullptr);
  };
  using Digests = std::map<std::pair<ObjectId, protocol::Key>, Digest>;

  template <class Each>
  void for_each_changed(std::span<const Redo> parts, Each each) const;
  // Says whether every commit of an earlier session has its outcome.
  bool settle_commits(Turn& turn);
  void ask_for(Claim& claim, Turn& turn);
  void step(Claim& claim, Turn& turn);
  void read_more(Claim& claim, Turn& turn);
  // Records the digests of a new claim. For any other, gives an object that has changed.
  [[nodiscard]] std::optional<ObjectId> compare(Claim& claim, const protocol::Pages& reply);
  void forget_objects(const Claim& claim);
  void give_up(Claim& claim, State state, protocol::Failure why, Turn& turn);

  protocol::Key& last_key_;
  std::map<protocol::Key, Claim> claims_;
  Digests digests_;
  std::deque<OwnCommit> commits_;   // As they were sent.
  std::set<protocol::Key> wanted_;  // The claims in that state,
  std::set<protocol::Key> active_;  // and those that are asking or reading.
};

}  // namespace strake::client
