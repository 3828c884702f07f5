#include "server/network_thread.hpp"

#include <boost/asio/post.hpp>

namespace strake::server {

NetworkThread::NetworkThread(CoreRunner& core, Readers& readers, MemoryPool& pool, Alarm& alarm,
                             const net::Cpus& cpus)
    : core_(core),
      readers_(readers),
      pool_(pool),
      serving_(context_.get_executor()),
      thread_(net::start_thread(
          "strake-net", [this, &alarm] { alarm.guard([this] { context_.run(); }); }, cpus)) {}

NetworkThread::~NetworkThread() { context_.stop(); }

bool NetworkThread::put(std::vector<Delivery>& deliveries) {
  const std::scoped_lock lock(mutex_);
  if (mailbox_.empty()) {
    mailbox_.swap(deliveries);
    // This thread runs the core only from submit(), which then looks in the mailbox.
    return !context_.get_executor().running_in_this_thread();
  }
  move_all(deliveries, mailbox_);
  return false;
}

void NetworkThread::wake() {
  if (const std::scoped_lock lock(mutex_); mailbox_.empty()) return;
  net::asio::post(context_, [this] { deliver(); });
}

void NetworkThread::submit(std::vector<Event>& events) {
  core_.submit(events);
  deliver();
}

void NetworkThread::forget(ConnectionId connection) { connections_.erase(connection); }

void NetworkThread::post_bulk(std::function<void()> job) {
  bulk_jobs_.push_back(std::move(job));
  if (bulk_jobs_.size() == 1) net::asio::post(context_, [this] { run_bulk_job(); });
}

void NetworkThread::run_bulk_job() {
  bulk_jobs_.front()();
  bulk_jobs_.pop_front();
  if (!bulk_jobs_.empty()) net::asio::post(context_, [this] { run_bulk_job(); });
}

void NetworkThread::deliver() {
  {
    const std::scoped_lock lock(mutex_);
    batch_.swap(mailbox_);
  }
  for (Delivery& delivery : batch_) {
    const ConnectionId id = delivery.connection;
    std::visit(
        [this, id]<class Item>(Item& item) {
          if constexpr (std::is_same_v<Item, Guest>) {
            Connection::Owner& owner = *this;
            connections_[id] =
                std::make_shared<Connection>(id, std::move(item), context_, owner, readers_, pool_);
          } else if (const auto found = connections_.find(id); found != connections_.end()) {
            found->second->take(std::move(item));
            touched_.push_back(found->second);
          }
        },
        delivery.item);
  }
  batch_.clear();
  // Writing afterwards lets a connection's frames share a system call.
  for (const auto& connection : touched_) connection->write();
  touched_.clear();
}

void NetworkThread::dismiss_all() {
  net::asio::post(context_, [this] {
    deliver();
    for (const auto& [id, connection] : decltype(connections_)(connections_)) {
      connection->dismiss(protocol::Cause::unavailable,
                          "the server is stopping; try again once it is back");
    }
    serving_.reset();
  });
}

void NetworkThread::join() { thread_.join(); }

}  // namespace strake::server
