#pragma once
#include <deque>
#include <functional>
#include <memory>

#include <boost/asio/steady_timer.hpp>

#include "base/memory_pool.hpp"
#include "net/channel.hpp"
#include "server/events.hpp"
#include "server/readers.hpp"

namespace strake::server {

// One admitted client, on its network thread. Its limits, none of which a healthy client meets:
//
// 1. It has a bounded quota of messages waiting for the core. Past that, it is not read until the
//    core has caught up, so a flood takes a fair share of each batch and no more.
// 2. The core's frames wait here unbuilt, and are built a few at a time as the socket drains. If
//    they pile up it is not read, so a client that never reads loses its lease.
// 3. Frames on their way in or out draw on a pool that all connections share. It ends if it needs
//    more when that is empty.
//
// Scans take turns to send a slice, and other connections go between any two of them.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // Passes events to the core and empties them. It may deliver to any connection meanwhile.
    virtual void submit(std::vector<Event>& events) = 0;
    virtual void forget(ConnectionId connection) = 0;
    // Runs such jobs in order, and all other work that is ready between one and the next.
    virtual void post_bulk(std::function<void()> job) = 0;
  };

  Connection(ConnectionId id, Guest guest, net::asio::io_context& context, Owner& owner,
             Readers& readers, MemoryPool& pool);

  // These take the core's deliveries, after which write() must be called.
  void take(core::Outgoing&& outgoing);
  void take(Resume /*unused*/);
  void take(Close /*unused*/);
  // Ends the connection with a last frame that says why.
  void dismiss(protocol::Cause cause, const std::string& message);

  // Sends what it can, and reads whenever it may.
  void write();

 private:
  struct Waiting {
    core::Outgoing outgoing;
    std::size_t weight = 0;
  };

  void read();
  void receive(std::vector<Event>& events);
  void read_soon();
  [[nodiscard]] bool may_read() const;
  void write_later(net::Channel::Flow flow);
  void build_frames();
  void start_building(core::Outgoing outgoing);
  void take_built(std::uint64_t number, Buffer frame);
  // Says whether the connection may go on.
  [[nodiscard]] bool weigh();
  void finish();

  const ConnectionId id_;
  Guest guest_;
  net::asio::io_context& context_;
  Owner& owner_;
  Readers& readers_;
  MemoryPool& pool_;
  std::size_t drawn_ = 0;

  bool reading_ = false;  // A call of read() is on its way.
  bool paused_ = false;   // For the core to catch up.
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
