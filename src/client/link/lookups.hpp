#pragma once
#include <functional>
#include <map>
#include <vector>

#include <boost/asio/ip/tcp.hpp>

#include "net/url.hpp"

namespace strake::net {

// Looks up host names for a context's thread. Lookups run one at a time, and cannot be called off.
// So all who want a name share the lookup that is under way, or slow ones would pile up.
class Lookups {
 public:
  using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;
  // It must not throw.
  using Answer = std::function<void(boost::system::error_code, const Endpoints&)>;

  explicit Lookups(boost::asio::io_context& context) : resolver_(context) {}

  // A numeric address is answered at once.
  void find(const Address& address, Answer answer);

 private:
  boost::asio::ip::tcp::resolver resolver_;
  std::map<std::string, std::weak_ptr<std::vector<Answer>>> under_way_;
};

}  // namespace strake::net
