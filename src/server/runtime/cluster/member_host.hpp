#pragma once
#include "runtime/cluster/member_loop.hpp"
#include "runtime/cluster/member_store.hpp"
#include "runtime/cluster/reception.hpp"
#include "runtime/door.hpp"

namespace strake::server {

// A server that is a member of a cluster. As its Member asks, it opens and closes the store and
// starts and stops serving it, in that order, on a thread that may wait. The door stays open
// throughout.
class MemberHost final : public MemberLoop {
 public:
  // The door runs on `door_context`, which must have stopped before this is destroyed.
  MemberHost(const Grounds& grounds, const Membership& membership, etcd::Gateway& gateway,
             net::asio::io_context& door_context, net::asio::ip::tcp::acceptor acceptor,
             std::size_t capacity);
  MemberHost(const MemberHost&) = delete;
  MemberHost& operator=(const MemberHost&) = delete;
  ~MemberHost() override;

  // As `strake status --json`, with the cluster's status under "cluster". From any thread.
  [[nodiscard]] std::string status_json();

 private:
  void open_store() override;
  void close_store() override;
  void start_serving() override;
  void resume_serving() override;
  void warn_clients(const cluster::Address& heir) override;
  void stop_serving(const std::optional<cluster::Address>& successor) override;
  void on_primary_elsewhere(const std::optional<cluster::Address>& primary) override;

  void in_turn(std::function<void()> step);
  [[nodiscard]] MemberStore::Listener store_listener();
  void stop_admitting();
  void dismiss_clients();

  // These are for the door's thread.
  [[nodiscard]] Roster::Log accounts_log();
  [[nodiscard]] Door::Listener door_listener();
  void let_in(const ServiceHost* service);

  const Grounds& grounds_;
  net::asio::io_context& door_context_;
  bool listening_to_store_ = false;  // The loop's. From when it is open until it is to be closed.

  // Guards the next three. The loop never takes it. Only steps change the first two, so they read
  // them without it.
  std::mutex store_mutex_;
  std::unique_ptr<MemberStore> open_;
  ServiceHost* serving_ = nullptr;
  bool admitting_ = false;  // To `serving_`, now that the roster has all that the log has.

  Reception reception_;
  Roster roster_;
  Door door_;
  JobPool steps_;
};

}  // namespace strake::server
