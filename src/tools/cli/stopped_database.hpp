#pragma once
#include <strake/check_out.hpp>

#include "accounts/account_request.hpp"
#include "folder/anchor.hpp"
#include "folder/folder.hpp"
#include "runtime/archive/archive_hooks.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/store.hpp"

namespace strake::cli {

// What accounts keep in a database, even once they are revoked.
struct Holdings {
  std::vector<CheckOut> check_outs;  // Perhaps with only their numbers, accounts and labels.
  std::vector<RevisionInfo> revisions;
};

// A database that has no server, opened in this process to change its accounts or keys. A server
// that starts meanwhile waits. Calls throw what would stop a server's start.
class StoppedDatabase {
 public:
  struct State {
    std::uint64_t history = 0;
    CommitNumber commit = 0;
    std::uint64_t accounts_revision = 0;
    std::optional<std::string> unread_archive;  // Why that could not say whether the folder is old.
  };

  // `turn` is the folder's. Throws FolderInUse.
  StoppedDatabase(Folder folder, Descriptor turn);

  [[nodiscard]] const Folder& folder() const { return folder_; }
  [[nodiscard]] AccountAnswer carry_out(const AccountRequest& request);
  // Brings it to this release's format, as a server's start would.
  [[nodiscard]] State migrate(bool ask_archive);
  [[nodiscard]] Holdings holdings();
  // Ends every URL.
  void replace_keys();
  // Gives the archive the changes.
  void close(const server::OnUnarchived& on_unarchived);

 private:
  void log(const AccountRecord& record);
  // Throws Halted if the archive shows the folder to be old, unless that archive is skipped.
  void consult_archive_before_leaving();
  // Those of the address at which the folder was last started.
  [[nodiscard]] std::vector<Anchor> anchors() const;
  void raise_anchors() const;

  Descriptor turn_;
  Folder folder_;
  PosixDisk disk_;
  Store store_;
  Accounts accounts_;
  const server::ArchiveChoice archive_;  // As it was at first.
  bool archive_is_anothers_ = false;     // Then it is neither marked nor given the changes.
};

}  // namespace strake::cli
