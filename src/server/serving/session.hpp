#pragma once
#include "core/sessions/session.hpp"
#include "serving/disk_access.hpp"
#include "serving/packing_limits.hpp"
#include "serving/service.hpp"

namespace strake::core {
struct Traffic;
}

namespace strake::serving {

// What every session works with.
struct Dependencies {
  Store& store;
  Host& host;
  core::HostServices* host_services;
  coherence::CopyTable& copies;
  core::Traffic& traffic;
  const std::atomic<PageId>& page_limit;
  ImageRoom& images;
  PackingBudget& packing;
};

// Turns what is in one client's mailbox into messages, on whichever thread has a reason to.
//
// 1. Pages are gathered with no latch held, from a state that is pinned.
// 2. A message is composed, its pages are tracked and it is sent in one hold of the latch. So a
//    notice or a recall never overtakes the page that it concerns, nor rides with it (N5).
// 3. Evictions take effect under the same latch, and only then is their message `seen` (N7, N8).
// 4. Few pending replies are under way at a time, and none begins while the connection is
//    congested. Small replies do not wait for them. A large view's begin only as the host allows.
class Session final : public core::Responder, public std::enable_shared_from_this<Session> {
 public:
  Session(const Dependencies& dependencies, std::shared_ptr<Transport> transport)
      : dependencies_(dependencies), doorbell_(transport), transport_(std::move(transport)) {}

  // Comes before every other call but wake() and respond().
  void welcome(std::shared_ptr<coherence::Holder> holder, const protocol::Welcome& welcome);
  [[nodiscard]] coherence::Holder& holder() const { return *holder_; }

  // A message is on its way to the core, and no other may be taken until it is finished.
  void begin_message() { intake_ = Intake::busy; }
  [[nodiscard]] bool has_message() const { return intake_ != Intake::ready; }
  // If not, it tells its transport when it is.
  [[nodiscard]] bool is_ready();
  // The core has done with the message.
  void finish_message(protocol::MessageNumber number, const protocol::Disclosure& disclosure);
  // On a standby: since when its next message has waited, or `never`. For the thread that has that.
  [[nodiscard]] Time& next_arrived() { return next_arrived_; }
  // New views' replies that are not to be begun yet. These three are for that thread too.
  void hold_view(coherence::PendingReply pending_reply);
  // Begins the first, if any, and says whether there are more.
  [[nodiscard]] bool start_held_view();
  [[nodiscard]] std::size_t held_bytes() const { return held_views_.weight(); }
  // Tells its transport to offer the next message again.
  void resume();
  void respond();
  // Likewise, but says that the server is crowded, even if no message is due.
  void show_life();
  void wake() override;

 private:
  enum class Intake : std::uint8_t { ready, busy, awaited };

  static constexpr unsigned most_pending_replies = 4;

  // Sends what is urgent, unless there is a pending reply whose reply will soon carry it.
  [[nodiscard]] std::optional<coherence::PendingReply> next_pending_reply();
  void run(coherence::PendingReply pending_reply);
  // Says whether it could, without waiting for the disk.
  [[nodiscard]] bool try_finish(const coherence::PendingReply& pending_reply, Time began);
  void finish_on_disk(const coherence::PendingReply& pending_reply, const Job::Turn& turn,
                      Time began);
  // What `make()` gives, or else the failure that it throws.
  template <class Make>
  [[nodiscard]] std::invoke_result_t<Make> or_failure(Make make) const;
  // Finishes it, on another thread if the reply is to be compressed first.
  void finish_fetch(const coherence::PendingReply& pending_reply, protocol::Reply&& reply);
  [[nodiscard]] bool may_pack(const protocol::Pages& pages);
  void pack_and_finish(const coherence::PendingReply& pending_reply, protocol::Pages pages);
  void finish_pending_reply(const coherence::PendingReply& pending_reply, protocol::Reply reply);
  void track(const coherence::Gathering& gathering, protocol::Pages& pages) STRAKE_REQUIRES(latch_);
  void send(protocol::ServerMessage message) STRAKE_REQUIRES(latch_);

  const Dependencies& dependencies_;
  const std::weak_ptr<Transport> doorbell_;
  std::shared_ptr<coherence::Holder> holder_;  // Set once, under the latch.
  std::atomic<Intake> intake_ = Intake::ready;
  Time next_arrived_ = never;
  coherence::PendingReplyQueue held_views_;
  std::atomic<bool> holds_views_ = false;  // For other threads.

  Latch latch_;
  std::shared_ptr<Transport> transport_ STRAKE_GUARDED_BY(latch_);  // Null once it is closed.
  protocol::MessageNumber seen_ STRAKE_GUARDED_BY(latch_) = 0;
  protocol::MessageNumber told_seen_ STRAKE_GUARDED_BY(latch_) = 0;  // In its last message.
  unsigned pending_replies_ STRAKE_GUARDED_BY(latch_) = 0;
  bool owes_message_ STRAKE_GUARDED_BY(latch_) = false;
  std::vector<PageId> with_redo_ STRAKE_GUARDED_BY(latch_);  // As its last fetch said.
  Time redo_until_ STRAKE_GUARDED_BY(latch_);
  PackingBackoff backoff_ STRAKE_GUARDED_BY(latch_);
};

}  // namespace strake::serving
