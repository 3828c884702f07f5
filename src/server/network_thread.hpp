#pragma once
#include <deque>
#include <mutex>
#include <thread>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "server/connection.hpp"
#include "server/core_runner.hpp"

namespace strake::server {

// Serves a share of the connections: decrypts and decodes their messages for the core, and builds,
// encrypts and sends its frames.
class NetworkThread final : public Outlet, private Connection::Owner {
 public:
  NetworkThread(CoreRunner& core, Readers& readers, MemoryPool& pool, Alarm& alarm,
                const net::Cpus& cpus);
  NetworkThread(const NetworkThread&) = delete;
  NetworkThread& operator=(const NetworkThread&) = delete;
  ~NetworkThread() override;

  [[nodiscard]] bool put(std::vector<Delivery>& deliveries) override;
  void wake() override;

  // Starts to tell every client that the server is stopping. Call it after the core has stopped.
  void dismiss_all();
  // Waits until they are gone.
  void join();

 private:
  void submit(std::vector<Event>& events) override;
  void forget(ConnectionId connection) override;
  void post_bulk(std::function<void()> job) override;
  void run_bulk_job();
  void deliver();

  CoreRunner& core_;
  Readers& readers_;
  MemoryPool& pool_;
  net::asio::io_context context_{1};
  net::asio::executor_work_guard<net::asio::io_context::executor_type> serving_;
  boost::unordered_flat_map<ConnectionId, std::shared_ptr<Connection>> connections_;
  std::vector<Delivery> batch_;
  std::vector<std::shared_ptr<Connection>> touched_;
  std::deque<std::function<void()>> bulk_jobs_;

  alignas(64) std::mutex mutex_;
  std::vector<Delivery> mailbox_;
  std::jthread thread_;
};

}  // namespace strake::server
