#pragma once
#include <optional>

#include "base/latch.hpp"
#include "runtime/frame_pool.hpp"
#include "runtime/guest.hpp"
#include "runtime/workers.hpp"
#include "serving/service.hpp"

namespace strake::server {

class ServiceHost;

// One admitted client. A worker reads each of its messages and runs it to its end, and any thread
// may send to it. Its limits, none of which a healthy client meets:
//
// 1. A turn is one read and a few messages, or one slice of output. The rest continues behind other
//    clients' small requests, as does any request for many pages. So a flood gets only its share.
// 2. Pages are built only as the socket drains. If replies or requests for them pile up, it is not
//    read, so a client that never reads loses its lease.
// 3. Frames on their way in or out draw on a pool that all connections share. When that is empty,
//    the greediest ends.
class Connection final : public Task, public serving::Outlet {
 public:
  Connection(std::uint64_t id, Guest guest, ServiceHost& host);

  // Opens its session. Whatever happens, the host is told to forget it in the end.
  void open(const protocol::Hello& hello);
  // Has the service send what it has for this client, from this thread.
  void respond();
  // It ends in its next turn.
  void dismiss(const protocol::Failure& last_words);
  // In its next turn it sends `notice`, and from then on heeds nothing but a Goodbye.
  void recall(const protocol::Failure& notice);
  // Adds its traffic and its round trip, as TCP has measured them.
  void describe(core::HostReport& report);

 private:
  void send(const protocol::ServerFrame& frame) override;
  bool congested() override;
  void wake() override;
  void resume() override;
  void close() override;

  void run(Reasons reasons) override;
  // Says whether the service should hear that it may build pages again.
  [[nodiscard]] bool write(Reasons reasons);
  void read(Reasons reasons);
  [[nodiscard]] bool has_next();
  [[nodiscard]] bool receive();
  void await_goodbye();
  void postpone_reading();
  void finish();

  void note(net::Channel::Flow flow) STRAKE_REQUIRES(latch_);
  [[nodiscard]] bool backed_up() const STRAKE_REQUIRES(latch_);
  void weigh() STRAKE_REQUIRES(latch_);
  void end() STRAKE_REQUIRES(latch_);
  [[nodiscard]] std::shared_ptr<Connection> shared();

  const std::uint64_t id_;
  ServiceHost& host_;

  // These belong to the task's turns.
  std::optional<protocol::ClientMessage> next_;  // It has been read, and waits.
  bool unread_ = true;                           // More may have come than has been read.
  bool hung_up_ = false;
  bool recalled_ = false;
  bool said_goodbye_ = false;
  bool postponed_ = false;  // It reads no more until its turn behind the others.

  std::atomic<bool> ousted_ = false;  // By the pool.
  std::atomic<bool> ending_ = false;  // Changes under the latch.
  // The size of a large message, until the service has taken it in. Nothing is read meanwhile.
  std::atomic<std::size_t> untaken_ = 0;

  Latch latch_;
  std::optional<Guest> guest_ STRAKE_GUARDED_BY(latch_);  // Until it has ended.
  std::shared_ptr<serving::Session> session_;  // Changes under the latch, and never during a call.
  std::optional<FramePool::Use> memory_ STRAKE_GUARDED_BY(latch_);
  std::optional<protocol::Failure> last_words_ STRAKE_GUARDED_BY(latch_);
  std::optional<protocol::Failure> notice_ STRAKE_GUARDED_BY(latch_);  // Until it is sent.
  net::Channel::Flow flow_ STRAKE_GUARDED_BY(latch_) = net::Channel::Flow::idle;
  bool pages_wait_ STRAKE_GUARDED_BY(latch_) = false;          // The service has heard congested().
  std::size_t asked_meanwhile_ STRAKE_GUARDED_BY(latch_) = 0;  // The weight of requests since.
};

}  // namespace strake::server
