#pragma once
#include <functional>
#include <memory>

namespace strake::client {
class Client;
}

namespace strake::cli {

// Formats before 6 recorded no owner for the pages of trees and chunks, so no grant covers those.
// If the database has such pages, this calls `begin`, finds whose they are in its present state and
// in each revision, and commits that. Others may work meanwhile, and it is safe to interrupt.
// The client must be an administrator's.
void name_unknown_owners(const std::shared_ptr<client::Client>& client,
                         const std::function<void()>& begin);

}  // namespace strake::cli
