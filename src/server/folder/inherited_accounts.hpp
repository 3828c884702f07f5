#pragma once
#include "folder/folder.hpp"
#include "store/store.hpp"

// Formats 1 and 3 kept the accounts in a file. It counts until the store has them, and is never
// changed, so an upgrade may stop anywhere. Calls throw DiskError or Corrupt.
namespace strake {

inline constexpr const char* accounts_file = "accounts.json";
// A copy of what the last change made, in case an older file was put back.
inline constexpr const char* newest_accounts_file = "accounts-newest.json";

// Their revision is above any that the folder has known.
[[nodiscard]] Accounts inherited_accounts(const Directory& folder, const Keys& keys);
// Before the store is opened, which changes its format: throws if they could not be imported.
void require_inherited_accounts(const Folder& folder, Disk& disk);
// Gives the accounts of a store that has just been opened. If it has none they are the file's,
// which it imports unless its log has no room.
[[nodiscard]] Accounts import_accounts(const Folder& folder, Store& store);
// Once the store has them durably. A file that stays no longer counts, so this never fails.
void remove_inherited_accounts(const Directory& folder);

}  // namespace strake
