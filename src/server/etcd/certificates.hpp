#pragma once
#include <string>
#include <string_view>
#include <vector>

namespace strake::etcd {

// All that one end of a connection to etcd needs, each in PEM.
struct Certificates {
  std::string authority;
  std::string own;
  std::string key;
};

// Makes a new key, and certifies it for `hosts` as a server and as a client. The authority follows
// from the secret, so each member certifies itself, and no certificate expires.
[[nodiscard]] Certificates certify(std::string_view secret, std::vector<std::string> hosts);

}  // namespace strake::etcd
