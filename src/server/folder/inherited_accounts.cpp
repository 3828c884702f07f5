#include "folder/inherited_accounts.hpp"

#include "archive/state.hpp"
#include "files/private_file.hpp"
#include "store/state/root.hpp"

namespace strake {
namespace {

std::uint64_t newest_revision(const Directory& folder) {
  try {
    return parse_file(folder, newest_accounts_file, parse_accounts).revision;
  } catch (const Error&) {
    return 0;
  }
}

}  // namespace

Accounts inherited_accounts(const Directory& folder, const Keys& keys) {
  Accounts accounts = with_keys(parse_file(folder, accounts_file, parse_accounts), keys);
  accounts.revision =
      std::max({accounts.revision, newest_revision(folder), ArchiveState::revision_in(folder)}) + 1;
  return accounts;
}

void require_inherited_accounts(const Folder& folder, Disk& disk) {
  if (!storage::predates_logged_accounts(disk)) return;
  std::ignore = inherited_accounts(folder.directory(), folder.keys());
}

Accounts import_accounts(const Folder& folder, Store& store) {
  if (!store.accounts()) {
    Accounts inherited = inherited_accounts(folder.directory(), folder.keys());
    if (store.write_accounts(as_record(inherited)) != Admission::granted) return inherited;
  }
  remove_inherited_accounts(folder.directory());
  return store.accounts().value();
}

void remove_inherited_accounts(const Directory& folder) {
  try {
    bool removed = false;
    for (const std::string name : {accounts_file, newest_accounts_file}) {
      for (const std::string& file : {name, draft_of(name), name + ".room"}) {
        removed |= folder.contains(file) && folder.remove(file);
      }
    }
    // These told the archive which accounts its missing commits were made under.
    for (const std::string& file : folder.list()) {
      if (file == "unarchived" || file.starts_with("accounts-until-"))
        removed |= folder.remove(file);
    }
    if (removed) folder.force();
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the next start tries again.
  }
}

}  // namespace strake
