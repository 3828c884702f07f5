#pragma once
#include "cluster/register.hpp"
#include "etcd/gateway.hpp"

// The cluster's register is one key of etcd's, and its revision is that key's.
namespace strake::etcd {

[[nodiscard]] Request read_request(const cluster::Founding& founding);
[[nodiscard]] Request swap_request(const cluster::Founding& founding, cluster::Revision expected,
                                   const cluster::Configuration& next);
// From the reply to either. Throws if that is malformed.
[[nodiscard]] cluster::Registered registered_in(const Json& reply);

}  // namespace strake::etcd
