#pragma once
#include "engine/client.hpp"

namespace strake::api {

// From now on a forked child inherits the client disowned, and so cannot harm the parent's session.
void guard_against_forks(const std::shared_ptr<client::Client>& client);

}  // namespace strake::api
