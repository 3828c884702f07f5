#pragma once
#include "archive/identity.hpp"
#include "folder/folder.hpp"
#include "store/replica/log_outline.hpp"
#include "store/store.hpp"

// Judges a folder by its archive, before it is served: a single server's, or a member's at a cold
// start. The archive's disk may hold any of these calls for ever.
namespace strake::server {

// What the archive is asked about. The last epoch is the one that is about to begin.
struct FolderOutline {
  Folder folder;
  std::uint64_t history = 0;
  std::vector<Epoch> epochs;
  std::optional<Accounts> accounts;

  [[nodiscard]] static FolderOutline of(const Folder& folder, const Store& store);
  [[nodiscard]] static FolderOutline of(const Folder& folder, std::uint64_t history,
                                        LogOutline log);
};

// Throws ForeignArchive if the folder is old, Superseded or CopiedFolder if the archive is another
// history's, and DiskError if it cannot tell. A new archive that is not there tells nothing.
[[nodiscard]] std::optional<Directory> read_archive(const ArchivePlace& place,
                                                    const FolderOutline& outline);
// Throws WrongFolder if a setting names another archive than the database's.
void require_no_other_archive(const ArchivePlace& place, const Folder& folder);

// For a command that makes a member of a folder: throws Halted if its archive shows it to be old.
// Returns why it cannot judge, unless the archive is skipped.
[[nodiscard]] std::optional<std::string> require_no_proof_in(const ArchivePlace& place,
                                                             const Folder& folder,
                                                             const Store& store);
// Says what a stopped member's archive has that its log lacks, or that it cannot be read and has
// not been skipped.
[[nodiscard]] std::optional<std::string> lack_shown_by_archive(const Folder& folder,
                                                               std::uint64_t history,
                                                               LogOutline log);

}  // namespace strake::server
