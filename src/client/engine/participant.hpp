#pragma once
#include <functional>
#include <optional>

#include "engine/client.hpp"
#include "engine/wait_record.hpp"

namespace strake::client {

// A transaction's part in its session: it keeps the footprint attached, sends the transaction's
// requests and raises its failure. Used by one thread at a time.
class Participant {
 public:
  class Rerunning;

  using Lock = Client::Lock;
  // Called on the transaction's thread, with the client's mutex held.
  using Reword = std::function<protocol::Failure(const protocol::Failure&)>;

  // A view, or an update that `begin` describes. Waits for a session.
  Participant(Client& client, std::optional<protocol::Begin> begin);
  ~Participant();
  Participant(const Participant&) = delete;
  Participant& operator=(const Participant&) = delete;

  [[nodiscard]] Serial id_origin() const { return id_origin_; }
  [[nodiscard]] bool is_view() const { return is_view_; }
  // Whether one of its waits took the whole timeout.
  [[nodiscard]] bool timed_out() const { return timed_out_; }
  // Throws if the transaction has failed.
  void verify();
  // Throws Misuse if this commit would defeat an update that its thread is running again.
  // `open_pages` are those that it has been filling.
  void spare_enclosing_updates(std::span<const Redo> parts, std::uint64_t history,
                               const HashMap<FileId, OpenPage>& open_pages);
  // For an update that relies on something that it has seen in `state`, and has not locked. Before
  // it reads anything newer, `look_again` is called on its thread with no mutex held, and must
  // either raise the ceiling or fail the transaction. The first function that it is given stays.
  void set_ceiling(CommitNumber state, std::function<void()> look_again = {});
  // For a view: a state that all its reads so far fit. Throws if it has failed.
  [[nodiscard]] CommitNumber state();
  // Fails the transaction, unless it has failed already, and throws.
  [[noreturn]] void fail(const protocol::Failure& why);
  // Lets its owner say what an internal object stands for, when a conflict is thrown.
  void reword_conflicts(Reword reword) { reword_ = std::move(reword); }
  // For views. share() anchors it, and join() anchors one that has read nothing at another's state.
  [[nodiscard]] protocol::SnapshotName share();
  void join(const protocol::SnapshotName& name);
  // Likewise, on a revision. Throws NotFound.
  void join(const RevisionName& name);

  // The rest need this lock.
  [[nodiscard]] Lock lock() {
    Lock held(client_.mutex_);
    footprint_.take_marks();
    footprint_.marks.forget();
    return held;
  }
  [[nodiscard]] Footprint& footprint() { return footprint_; }
  // The session that it belongs to, unless that has ended.
  [[nodiscard]] Client::Current* current();
  void raise_failure() const;
  // Makes the transaction known to the server, if it is not yet. It must not have failed.
  [[nodiscard]] std::shared_ptr<Call> ask(protocol::Request request, std::vector<Redo> parts = {});
  // Waits for a reply, and says whether it came.
  [[nodiscard]] bool answered(Lock& lock, const Call& call);
  // Waits for a reply. Throws if the transaction has failed, as it does if none comes.
  protocol::Reply& await(Lock& lock, Call& call);
  // Call after adding writes or reads to the footprint, which counts the reads itself. Discloses
  // before too many pile up.
  void note_news(std::size_t writes = 1);
  // Makes an overruled transaction a new one that holds nothing.
  void start_afresh();
  void finish(bool server_knows);

 private:
  void mind_ceiling(Lock& lock, const protocol::Reply& reply);

  Client& client_;
  const bool is_view_;
  std::uint64_t session_ = 0;
  Serial id_origin_ = 0;
  bool attached_ = false;
  bool shared_ = false;
  bool timed_out_ = false;
  Reword reword_;
  std::function<void()> look_again_;
  WaitRecord waits_;
  const Call* commit_ = nullptr;  // Only to tell it from other calls.
  std::uint32_t reruns_ = 0;
  Footprint footprint_;
};

}  // namespace strake::client
