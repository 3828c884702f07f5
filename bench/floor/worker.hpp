#pragma once
#include <deque>
#include <map>

#include "bench/floor/disk.hpp"

namespace strake::bench::floor {

class Worker;
struct Peer;

// One worker's connections to another floor. Each carries one commit at a time, so that none waits
// for an earlier one's answer.
struct Standby {
  Address address;
  std::vector<Peer*> idle{};
};

// A connection: from a client, or to a standby.
struct Peer : std::enable_shared_from_this<Peer> {
  Peer(Worker& server, int socket) : worker(server), channel(socket) {}

  // For any thread. If the client has gone, its worker will find that out.
  void reply(Frame& frame);
  // Replies if this was the last force that its commit awaited.
  void acknowledge(Frame& scratch);

  Worker& worker;
  Channel channel;
  std::mutex sending;
  std::atomic<std::size_t> forces_awaited = 0;

  // Only on a connection to a standby, and only for its worker.
  Standby* standby = nullptr;
  std::shared_ptr<Peer> author;  // Of the commit that it carries.
};

// Serves its connections from request to reply on one thread, with no hand-off but to the log.
class Worker {
 public:
  Worker(Pages& pages, Log& log, std::uint64_t objects, const std::vector<std::string>& standbys);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker();

  [[noreturn]] void run();
  // These two are for other threads.
  Peer& adopt(int socket);
  void acknowledge_soon(std::shared_ptr<Peer> peer);

 private:
  void watch(int file, std::uint32_t events, Peer* peer) const;
  void serve(Peer& peer);
  void answer(Peer& peer);
  void acknowledge_forced();
  void connect(Standby& standby);
  void forward(Bytes commit, Peer& author, Standby& standby);
  void hear_standby(Peer& line);

  Pages& pages_;
  Log& log_;
  std::uint64_t objects_;
  int epoll_;
  int doorbell_;
  Frame request_, reply_;
  std::vector<Stretch> stretches_;  // The request's.
  std::deque<Standby> standbys_;

  std::mutex mutex_;  // Guards the rest.
  std::map<Peer*, std::shared_ptr<Peer>> peers_;
  Log::Group forced_;
};

}  // namespace strake::bench::floor
