#pragma once
#include <deque>
#include <memory>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/strand.hpp>

#include "net/channel.hpp"
#include "net/intake.hpp"
#include "runtime/core_runner.hpp"
#include "runtime/message_pool.hpp"
#include "runtime/network_threads.hpp"
#include "runtime/readers.hpp"

namespace strake::server {

// One admitted client, served by one network thread at a time. Its limits, none of which a healthy
// client meets:
//
// 1. It has a bounded quota of messages waiting for the core. Past that, no more are taken in until
//    the core has caught up, so a flood takes a fair share of each batch and no more.
// 2. The core's frames wait here unbuilt, and are built a few at a time as the socket drains. If
//    they pile up, no more messages are taken in. A client that never reads loses its lease.
// 3. Frames on their way in or out draw on a pool that all connections share. While that is tight,
//    it builds one frame at a time. If that runs out, the greediest account's connections end.
//
// Heartbeats and their receipts wait for none of that, nor for the disk.
// Scans take turns to send a slice, and other connections go between any two of them.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct Services {
    CoreRunner& core;
    Readers& readers;
    MessagePool& pool;
    NetworkThreads& threads;
  };

  // It must give up its part of the pool.
  struct Oust {};

  Connection(ConnectionId id, Guest guest, const Services& services);

  // From any thread, which must then see to NetworkThreads::wake(). Takes effect in order.
  template <class Item>
  void deliver(Item item) {
    ++deliveries_;
    net::asio::post(strand_, [self = shared_from_this(), item = std::move(item)]() mutable {
      self->take(std::move(item));
      self->write_after_delivery();
    });
  }

 private:
  struct Waiting {
    core::Outgoing outgoing;
    std::size_t weight = 0;
  };

  // A callback for a network thread, which keeps the connection alive and does `step` in its turn.
  template <class Step>
  auto in_turn(Step step);
  void take(core::Outgoing&& outgoing);
  void take(Resume /*unused*/);
  void take(Close /*unused*/);
  void take(Oust /*unused*/);
  void read();
  void read_again();
  void receive(std::vector<Event>& events);
  void read_soon();
  [[nodiscard]] bool may_take_in() const;
  [[nodiscard]] bool may_read() const;
  void take_in(std::vector<Event>& events);
  // Sends what it can, and reads whenever it may.
  void write();
  void write_after_delivery();
  void write_again();
  void write_later(net::Channel::Flow flow);
  [[nodiscard]] bool may_build() const;
  void build_frames();
  // Says whether there was one to queue.
  bool queue_receipt(bool with_message);
  void start_building(core::Outgoing outgoing);
  void take_built(std::uint64_t number, Buffer frame);
  // Says whether the connection may go on.
  [[nodiscard]] bool weigh();
  void finish();

  const ConnectionId id_;
  Guest guest_;
  const Services& services_;
  net::asio::strand<NetworkThreads::Executor> strand_;
  // Its socket's, whose thread goes on until the connection has gone.
  net::asio::executor_work_guard<net::asio::io_context::executor_type> home_;
  std::atomic<std::size_t> deliveries_ = 0;  // On their way through the strand.
  std::size_t taken_ = 0;                    // Of those that had others behind them.
  MessagePool::Holder memory_{services_.pool, id_, guest_.peer};

  net::Intake intake_;
  bool reading_ = false;   // A call of read() is on its way.
  bool watching_ = false;  // Another will come once the socket is readable.
  bool hung_up_ = false;   // Only what waits in `intake_` is left.
  bool paused_ = false;    // For the core to catch up.
  std::size_t quota_used_ = 0;

  std::deque<Waiting> waiting_;
  std::size_t waiting_weight_ = 0;
  std::deque<std::optional<Buffer>> building_;  // In order. Those with a value are built.
  std::uint64_t frames_passed_ = 0;             // From `building_` to the channel.
  bool writing_ = false;                        // A call of write() is on its way.
  bool scanning_ = false;                       // The core's latest frame is a bulk one.

  bool closing_ = false;
  bool finished_ = false;
  net::asio::steady_timer linger_;
};

}  // namespace strake::server
