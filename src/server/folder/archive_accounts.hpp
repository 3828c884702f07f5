#pragma once
#include "folder/folder.hpp"

// Takes a change of the accounts or keys to the archive without a server, which may be stopped and
// may never start on that disk again. Calls throw DiskError or Corrupt.
namespace strake {

// Tells commands which of the archive's folders the database has, or that it has none.
void link_archive(const Directory& database, const std::optional<std::filesystem::path>& folder);
// Tells them that it has an archive which has yet to be reached, unless they know of `folder` or,
// with none given, of any.
void expect_archive(const Directory& database, const std::optional<std::filesystem::path>& folder);

// Reads the link, only to find a bad sector.
void check_link(const Directory& database);

// Durably tells the linked folder, if it can, that the accounts are about to change. Once the
// result has been closed, whoever next gives that folder the accounts removes the notice.
[[nodiscard]] std::optional<PrivateFile> give_notice_of_change(const Directory& database);
// The names of those in one of the archive's folders.
[[nodiscard]] std::vector<std::string> change_notices(const Directory& folder);

// Durably gives the linked folder the present accounts. It refuses for a copy of a database.
void archive_accounts(const Directory& database);
// For the server that writes `folder`, whose accounts are the true ones: sees to it that they are
// there, and that a restore prefers them to any others, up to revision `highest`.
void impose_accounts(const Directory& database, const Directory& folder, std::uint64_t highest);

// What those last wrote to one of the archive's folders, if anything.
[[nodiscard]] std::optional<protocol::Credentials> archived_accounts(const Directory& folder);

// A file that holds one set of credentials. It is replaced durably and whole.
void write_credentials(const Directory& folder, const std::string& name,
                       const protocol::Credentials& credentials);
[[nodiscard]] protocol::Credentials read_credentials(const Directory& folder,
                                                     const std::string& name);

}  // namespace strake
