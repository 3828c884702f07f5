#pragma once
#include <optional>

#include "base/latch.hpp"
#include "coherence/warm.hpp"
#include "net/intake.hpp"
#include "runtime/connections/fresh_work.hpp"
#include "runtime/connections/incoming_client.hpp"
#include "runtime/connections/message_pool.hpp"
#include "runtime/threads/workers.hpp"
#include "serving/service.hpp"

namespace strake::server {

class ServiceHost;

// One admitted client. A worker reads each of its messages and runs it to its end, and any thread
// may send to it. Its limits, none of which a healthy client meets:
//
// 1. A turn is one read and a few messages, or a few slices of output. The rest continues behind
//    other clients' small requests, as does any request for many pages. So a flood gets only its
//    share.
// 2. Pages are built only as the socket drains. If replies or requests for them pile up, no more
//    messages are taken in. A client that never reads loses its lease.
// 3. Frames on their way in or out draw on a pool that all connections share. While that is tight,
//    it builds one frame at a time. If that runs out, the greediest account's connections end.
//
// Heartbeats and their acks wait for none of that, nor for the core or the disk. In a crowd, fresh
// work waits in the backlog, and NextMessages keeps it from holding up the connection's other work.
class Connection final : public Task, public serving::Transport {
 public:
  Connection(std::uint64_t id, IncomingClient incoming_client, ServiceHost& host);

  // Opens its session. Whatever happens, the host is told to forget it in the end.
  void open(const protocol::Hello& hello, std::size_t seats);
  // Has the service send what it has for this client, from this thread.
  void respond();
  // It ends in its next turn.
  void dismiss(const protocol::Failure& last_words);
  // Adds its traffic and its round trip, as TCP has measured them.
  void describe(core::HostReport::Links& links);

 private:
  void send(const protocol::ServerFrame& frame) override;
  bool congested(unsigned under_way) override;
  bool puts_off_large_reply() override;
  void wake() override;
  void resume() override;
  void close() override;

  // Says whether the frame has been dealt with, and need not be queued.
  [[nodiscard]] bool send_at_once(const protocol::ServerFrame& frame);
  void run(Reasons reasons) override;
  // Starts the memory misses of a turn, so that they overlap with each other and with its read.
  void warm_up() const;
  void build_large_replies();
  // Says whether the service should hear that it may build pages again.
  [[nodiscard]] bool write(Reasons reasons);
  void read(Reasons reasons);
  void serve_messages(bool behind);
  // Decodes what has come behind a fresh message, until that decides its course.
  [[nodiscard]] NextMessages::Course look_ahead();
  void start_held_view();
  void await_goodbye();
  [[nodiscard]] bool keeps_read_lease(serving::Session& session) const;
  [[nodiscard]] bool has_next();
  // Whether few enough replies are waiting to be built or sent.
  [[nodiscard]] bool may_take_in();
  // Says whether there was a message.
  bool take_in();
  void exchange_heartbeats(bool may_read);
  void postpone_reading();
  void finish();

  // Passes a frame from the socket to the intake, and says whether there was one.
  [[nodiscard]] bool read_frame() STRAKE_REQUIRES(latch_);
  void note(net::Channel::Flow flow) STRAKE_REQUIRES(latch_);
  void flush() STRAKE_REQUIRES(latch_);
  [[nodiscard]] bool backed_up() const STRAKE_REQUIRES(latch_);
  void weigh() STRAKE_REQUIRES(latch_);
  void end() STRAKE_REQUIRES(latch_);
  [[nodiscard]] std::shared_ptr<Connection> shared();

  const std::uint64_t id_;
  const core::Peer peer_;
  ServiceHost& host_;
  const coherence::Hint channel_hint_;
  const coherence::Hint tls_hint_;

  // These belong to the task's turns.
  NextMessages next_;
  bool watched_ = false;
  bool unread_ = true;  // More may have come than has been read.
  bool hung_up_ = false;
  bool recalled_ = false;
  bool said_goodbye_ = false;
  bool disconnected_ = false;    // Only what waits in `intake_` is left.
  bool postponed_ = false;       // It reads no more until its turn behind the others.
  Time listen_at_;               // But for heartbeats, from then on.
  bool may_start_view_ = false;  // Its turn in the backlog has come.

  std::atomic<bool> ousted_ = false;     // By the pool.
  std::atomic<bool> ending_ = false;     // Changes under the latch.
  std::atomic<bool> held_back_ = false;  // It wants a turn once another reply has been built.
  // The size of a large message, until the service has taken it in. No other follows meanwhile.
  std::atomic<std::size_t> untaken_ = 0;
  std::atomic<std::size_t> unbuilt_ = 0;  // What the service keeps for its replies, when last seen.

  Latch latch_;
  std::optional<IncomingClient> incoming_client_ STRAKE_GUARDED_BY(latch_);  // Until it has ended.
  std::shared_ptr<serving::Session> session_;  // Changes under the latch, and never during a call.
  net::Intake intake_ STRAKE_GUARDED_BY(latch_);
  MessagePool::Holder memory_ STRAKE_GUARDED_BY(latch_);
  std::optional<protocol::Failure> last_words_ STRAKE_GUARDED_BY(latch_);
  // Nothing is sent until the socket is watched, so a client is welcomed only if it can be served.
  net::Channel::Flow flow_ STRAKE_GUARDED_BY(latch_) = net::Channel::Flow::blocked;
  std::size_t large_replies_left_ STRAKE_GUARDED_BY(latch_) = 0;  // In its turn for bulk work.
  bool pages_wait_ STRAKE_GUARDED_BY(latch_) = false;             // For the socket to drain.
};

}  // namespace strake::server
