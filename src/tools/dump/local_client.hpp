#pragma once
#include "backup/new_database.hpp"
#include "engine/client.hpp"

namespace strake::dump {

// A client of a core of its own, over a database that nobody else can reach. So the library's
// ordinary code builds its trees and large objects. For one thread; must not outlive `database`.
[[nodiscard]] std::shared_ptr<client::Client> local_client(backup::NewDatabase& database);

}  // namespace strake::dump
