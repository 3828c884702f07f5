#pragma once
#include <strake/database.hpp>

#include "engine/client.hpp"

namespace strake::api {

// A link that passes every call on, for a binding to change some.
class WrappedLink : public client::Link {
 public:
  explicit WrappedLink(std::unique_ptr<Link> link) : link_(std::move(link)) {}

  void start(Listener& listener) override { link_->start(listener); }
  void stop() override { link_->stop(); }
  void connect(Attempt attempt, const std::string& address) override {
    link_->connect(attempt, address);
  }
  void send(Attempt attempt, Buffer frame) override { link_->send(attempt, std::move(frame)); }
  void disconnect(Attempt attempt) override { link_->disconnect(attempt); }
  void rest_until(Time time) override { link_->rest_until(time); }
  Time now() override { return link_->now(); }
  std::uint64_t random() override { return link_->random(); }
  void wait(std::unique_lock<std::mutex>& lock, Time deadline, Wakeup& wakeup) override {
    link_->wait(lock, deadline, wakeup);
  }
  void wake(Wakeup& wakeup) override { link_->wake(wakeup); }

 private:
  std::unique_ptr<Link> link_;
};

using WrapLink = std::function<std::unique_ptr<client::Link>(std::unique_ptr<client::Link>)>;

// Database::connect, for tools that work beneath the public library, and for language bindings
// that have their own way to wait.
[[nodiscard]] std::shared_ptr<client::Client> connect(std::string_view url, Options options,
                                                      const WrapLink& wrap = std::identity{});

}  // namespace strake::api
