#pragma once
#include <nlohmann/json.hpp>

#include "cluster/register.hpp"

// How the register and a member's folder write these.
namespace strake::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, name, for_clients, for_members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Configuration, history, term, primary, epoch, in_sync, members)

}  // namespace strake::cluster
