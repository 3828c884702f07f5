#pragma once
#include <functional>
#include <memory>
#include <stop_token>
#include <vector>

#include <nlohmann/json.hpp>

#include "base/time.hpp"
#include "net/url.hpp"

namespace strake::etcd {

using Json = nlohmann::json;

struct Request {
  std::string path;  // Such as "/v3/kv/txn".
  Json body = Json::object();
};

// A client of etcd's JSON gateway, over mutual TLS, with a thread of its own. Thread-safe.
//
// Each request goes to all members at once, so a dead one costs no time. So it may take effect more
// than once, or long after it was given up.
class Gateway {
 public:
  // A member's reply, or else why it gave none.
  using OnReply = std::function<void(const Json* reply, const std::string& failure)>;

  Gateway(std::string_view secret, std::vector<net::Address> members);
  // Drops the requests that are under way. After this, none of them calls back.
  ~Gateway();

  // Does not wait. Calls back once for each member, on the gateway's thread, unless it drops a
  // request that is being repeated too quickly.
  void post(const Request& request, OnReply on_reply);
  // Gives the first reply. A request that reaches etcd while it has no leader hangs for seconds, so
  // this asks again, ever less often. Throws Unavailable after `patience`, or once `stop` is
  // requested.
  Json call(const Request& request, Duration patience, const std::stop_token& stop = {});

 private:
  class Client;
  std::unique_ptr<Client> client_;
};

// etcd's form for keys and values. The second throws Malformed.
[[nodiscard]] std::string to_base64(std::string_view bytes);
[[nodiscard]] std::string from_base64(std::string_view text);

}  // namespace strake::etcd
