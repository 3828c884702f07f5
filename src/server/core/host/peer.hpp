#pragma once
#include <string>

#include "model/role.hpp"

namespace strake::core {

// Who is at the other end of a connection, as the host has verified.
struct Peer {
  std::string account;
  Role role = Role::read_only;
  std::string address;
};

}  // namespace strake::core
