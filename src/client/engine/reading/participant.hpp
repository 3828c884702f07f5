#pragma once
#include <functional>
#include <optional>

#include "engine/client.hpp"
#include "engine/reading/wait_record.hpp"

namespace strake::client {

// Connects one transaction to its session. It registers what the transaction has read and written
// (its footprint), sends its requests, and throws its failure. Used by one thread at a time.
class Participant {
 public:
  using Lock = Client::Lock;

  // A view, or an update that `begin` describes. Waits for a session.
  Participant(Client& client, std::optional<protocol::Begin> begin);
  ~Participant();
  Participant(const Participant&) = delete;
  Participant& operator=(const Participant&) = delete;

  [[nodiscard]] bool is_view() const { return is_view_; }
  [[nodiscard]] std::uint64_t history() const { return history_; }
  // Whether one of its waits took the whole timeout.
  [[nodiscard]] bool timed_out() const { return timed_out_; }
  [[nodiscard]] const Waits& waits() const { return waits_.so_far(); }
  // Throws if the transaction has failed.
  void verify();
  // For an update that notes every absence that it relies on.
  void allow_trades(bool is_rerun_if_lost);
  // Whether a call has thrown the transaction's failure.
  [[nodiscard]] bool failure_raised() const { return failure_raised_; }
  // From now on its failure is thrown as `reword` gives it, which is called under the lock.
  using Reword = std::function<protocol::Failure(const protocol::Failure&)>;
  void reword_with(Reword reword) { reword_ = std::move(reword); }
  // Tells the server of the updates whose functions this thread is in, which this one must not
  // defeat. With `encloses_others`, this one is among them from now on.
  void enclose(bool encloses_others);
  // Calls `inner`, whose updates must not defeat this one, however it was begun.
  void enclose_during(const std::function<void()>& inner);
  // For views. share() anchors it, and join() anchors one that has read nothing at another's state.
  [[nodiscard]] protocol::SnapshotName share();
  void join(const protocol::SnapshotName& name);
  // Likewise at a revision, whose id it returns. Throws NotFound. Such a view outlasts its session.
  std::uint32_t join(const Revision& revision);
  // What differs between two views of one connection. This one is `request.to`, and
  // `from` has been anchored.
  [[nodiscard]] protocol::Differences compare(Participant& from, protocol::Compare request);

  // The rest need this lock.
  [[nodiscard]] Lock lock()
      STRAKE_THREAD_SAFETY(acquire_capability(client_mutex)) STRAKE_UNCHECKED {
    return Lock(client_.mutex_);
  }
  [[nodiscard]] Footprint& footprint() { return footprint_; }
  // The session that it belongs to, unless that has ended.
  [[nodiscard]] Client::Current* current() STRAKE_REQUIRES(client_mutex);
  // A view of a revision whose session has ended first waits for another, without the lock. Once
  // this has thrown, it always does.
  void raise_failure();
  // For good, even a view of a revision.
  void fail(const protocol::Failure& why) STRAKE_REQUIRES(client_mutex);
  // A state in which all that it has read is current. It must not have failed.
  [[nodiscard]] ClaimedObjects::State state() const STRAKE_REQUIRES(client_mutex);
  // Makes the transaction known to the server, if it is not yet. It must not have failed.
  [[nodiscard]] std::shared_ptr<Call> ask(protocol::Request request) STRAKE_REQUIRES(client_mutex);
  // Waits for a reply, and says whether it came.
  [[nodiscard]] bool answered(Lock& lock, Call& call) STRAKE_REQUIRES(client_mutex);
  // Fails the transaction, since a wait has ended with no reply.
  void fail_unanswered() STRAKE_REQUIRES(client_mutex);
  // Waits for a reply. Throws if the transaction has failed, as it does if none comes.
  protocol::Reply& await(Lock& lock, Call& call) STRAKE_REQUIRES(client_mutex);
  // Call after adding a read or write to the footprint. Discloses before too many pile up.
  void note_news() STRAKE_REQUIRES(client_mutex);
  // Makes an overruled transaction a new one that holds nothing.
  void start_afresh() STRAKE_REQUIRES(client_mutex);
  void finish(bool server_knows) noexcept STRAKE_REQUIRES(client_mutex);

  // See Session::may_ask_ahead().
  [[nodiscard]] bool may_ask_ahead() STRAKE_REQUIRES(client_mutex) {
    const Client::Current* now = current();
    return now != nullptr && now->session.may_ask_ahead();
  }

 private:
  // What a view of a revision needs to read on in another session.
  struct Lasting {
    Revision revision;
    std::uint64_t restores = 0;
    Skippable<std::uint64_t> rights{};  // As the server told them.
    std::vector<std::pair<std::weak_ptr<Call>, protocol::Request>> asked;  // And still held.
  };

  [[nodiscard]] bool may_rejoin() STRAKE_REQUIRES(client_mutex);
  // These three leave the view sound or failed.
  void ask_to_join(Lock& lock, Patience& patience) STRAKE_REQUIRES(client_mutex);
  void rejoin(Patience& patience) STRAKE_REQUIRES(client_mutex);
  void rejoin(Lock& lock, Patience& patience) STRAKE_REQUIRES(client_mutex);
  // If the call was lost with a session, asks again in the next. Says whether it did.
  [[nodiscard]] bool ask_again(Call& call, Patience& patience) STRAKE_REQUIRES(client_mutex);
  void raise_failure(Patience& patience) STRAKE_REQUIRES(client_mutex);
  [[nodiscard]] bool answered(Lock& lock, Call& call, Patience& patience)
      STRAKE_REQUIRES(client_mutex);
  protocol::Reply& take_reply(Lock& lock, Call& call, bool came, Patience& patience)
      STRAKE_REQUIRES(client_mutex);
  void fetch_withheld(Lock& lock, Call& call) STRAKE_REQUIRES(client_mutex);

  Client& client_;
  const bool is_view_;
  std::uint64_t session_ = 0;
  std::uint64_t history_ = 0;
  bool attached_ = false;
  bool shared_ = false;
  bool timed_out_ = false;
  bool failure_raised_ = false;
  std::vector<protocol::Key> outer_;  // As the server was last told.
  Reword reword_ = std::identity();
  std::unique_ptr<Lasting> lasting_;
  WaitRecord waits_;
  Footprint footprint_;
};

}  // namespace strake::client
