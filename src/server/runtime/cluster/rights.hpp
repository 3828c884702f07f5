#pragma once
#include "runtime/cluster/greeting.hpp"
#include "runtime/cluster/invitation.hpp"

namespace strake::server {

// Decides who may give which command to a member.
//
// | Whoever has            | May                                        |
// | A member's folder      | Give every command                         |
// | An invitation          | See the status, add a member, get the keys |
// | An administrator's URL | See the status, switch over                |
//
// So an account gains nothing that outlasts it, even from a member that missed its revocation.
struct Rights {
  cluster::Name member;
  std::string cluster_secret;
  std::optional<Accounts> accounts;  // The newest that the member has had.
  WallSeconds now;

  [[nodiscard]] std::optional<protocol::Failure> refusal_of(const Greeting& greeting) const;
};

// An invitation is stored nowhere, and so cannot be used up. It gets the keys only while the
// cluster lacks a member.
[[nodiscard]] bool comes_too_late(const Greeting& greeting, const cluster::Status& status);

}  // namespace strake::server
