#pragma once
#include <map>

#include "base/time.hpp"
#include "runtime/cluster/greeting.hpp"
#include "runtime/cluster/wire.hpp"

namespace strake::server {

// A member's connections to the others, on which it only sends. For one thread.
class Links {
 public:
  Links(net::asio::io_context& context, cluster::Name self, std::string key, std::string secret)
      : context_(context),
        self_(std::move(self)),
        key_(std::move(key)),
        secret_(std::move(secret)) {}

  void set_members(const std::vector<cluster::Address>& members);
  // In order, or dropped.
  void send(const cluster::Name& to, const cluster::Message& message);

 private:
  struct Link {
    net::Address address;
    std::shared_ptr<Wire> wire;
    Time redial_at;  // Unless it is ready by then.
    std::string last_problem;
  };

  void dial(const cluster::Name& to, Link& link);
  void on_lost(const cluster::Name& to, const std::string& reason, Duration rest);

  net::asio::io_context& context_;
  const net::TlsContext tls_ = net::TlsContext::client();
  const cluster::Name self_;
  const std::string key_;
  const std::string secret_;
  std::map<cluster::Name, Link> links_;
};

}  // namespace strake::server
