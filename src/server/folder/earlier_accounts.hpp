#pragma once
#include <map>

#include "protocol/replies.hpp"
#include "store/directory.hpp"

// Accounts are not in the log. So while the archive is behind, the database's folder keeps those
// that its missing commits were made under. It goes by commit numbers, which no clock can upset.
// Whatever is lost here puts a change earlier in the archive, never later.
namespace strake {

// Each holds up to the commit that is its key, from the one after the key before.
using EarlierAccounts = std::map<CommitNumber, protocol::Credentials>;

// The server is about to confirm `commit`, which the archive lacks. Throws nothing.
void note_unarchived(const Directory& database, CommitNumber commit);
// The last that was noted, if that can be told. Throws DiskError.
[[nodiscard]] std::optional<CommitNumber> last_unarchived(const Directory& database);
// A change is about to replace these, and holds the keys' lock. Throws nothing.
void keep_earlier_accounts(const Directory& database, const protocol::Credentials& credentials);
// Adds those that `known` lacks and that can be read. Throws DiskError.
void read_earlier_accounts(const Directory& database, EarlierAccounts& known);
// Reads all, only to find damage. Throws Corrupt or DiskError.
void check_earlier_accounts(const Directory& database);
// Removes those that no commit after `archived` needs. Throws DiskError.
void drop_earlier_accounts(const Directory& database, CommitNumber archived);
// Durably removes all, as the folder's commit numbers may be used again. Throws DiskError.
void forget_earlier_accounts(const Directory& database);

}  // namespace strake
