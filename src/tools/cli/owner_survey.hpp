#pragma once
#include <functional>
#include <memory>

namespace strake::client {
class Client;
}

namespace strake::cli {

// Formats before 6 recorded no owner for the pages of trees and chunks, and release 0.5.0 could
// lose some, so no grant covers those. Each of these finds whose they are, in the present state and
// in each revision, and commits that. Others may work meanwhile, and it is safe to interrupt. If
// damage may hide an owner, it commits those that it found, and throws Corrupt. The client must be
// an administrator's.

// If the database has pages that no survey has looked for, it first calls `begin`.
void name_unknown_owners(const std::shared_ptr<client::Client>& client,
                         const std::function<void()>& begin);
// Also looks again for those that a survey has left to nobody.
void survey_owners_again(const std::shared_ptr<client::Client>& client);
// A standby may lack owners that its primary has. This commits them all once more.
void give_owners_to_standbys(const std::shared_ptr<client::Client>& client);

}  // namespace strake::cli
