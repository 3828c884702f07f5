#include "folder/folder.hpp"

#include <fcntl.h>

#include <fmt/core.h>

#include "base/codec.hpp"
#include "folder/archive_accounts.hpp"
#include "folder/archive_state.hpp"
#include "folder/earlier_accounts.hpp"
#include "folder/errors.hpp"
#include "folder/kinds.hpp"
#include "net/crypto.hpp"
#include "net/tls.hpp"
#include "store/posix_disk.hpp"
#include "store/store.hpp"
#include "store/unused.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

// Written last, so it marks a whole database. Its lock guards the accounts.
constexpr const char* keys_file = "keys.json";
constexpr const char* accounts_file = "accounts.json";
// A copy of what the last change made, in a database that has an archive.
constexpr const char* newest_file = "accounts-newest.json";
// Locked while the address in it is good. It is rewritten in place, which works on a full disk.
constexpr const char* address_file = "address";
// Empty. It says what the keys' format said until they were rewritten.
constexpr const char* upgraded_file = "upgraded";
constexpr const char* behind_file = "behind";
// On a disk with no room for that file, the address file says so here, past any address.
constexpr std::uint64_t behind_offset = 512;
constexpr std::string_view behind_note = "behind\n";

template <class Parse>
auto parse_file(const fs::path& path, std::string_view text, Parse parse) {
  try {
    return parse(text);
  } catch (const Malformed& error) {
    throw Corrupt(fmt::format("cannot use {}: {}; put back a good copy of the file", path.string(),
                              error.what()));
  }
}

[[noreturn]] void report_missing(const fs::path& path) {
  throw Corrupt(fmt::format("{} is missing; put back a good copy of the file", path.string()));
}

// So that an account can be revoked on a full disk.
void write_accounts(const Directory& folder, std::string_view text) {
  replace_file(folder, accounts_file, text);
  keep_room_for(folder, accounts_file, text.size());
}

void keep_newest_accounts(const Directory& folder, std::string_view text) {
  try {
    if (ArchiveState::is_in(folder)) replace_file(folder, newest_file, text);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the change has been made.
  }
}

// Nothing if it holds no database.
std::optional<Directory> find_database(const fs::path& path) {
  try {
    auto found = fs::is_regular_file(path) ? std::nullopt : Directory::find(path);
    return found && Folder::is_in(*found) ? found : std::nullopt;
  } catch (const std::runtime_error& error) {
    throw WrongFolder(fmt::format("cannot look in {}: {}", path.string(), error.what()));
  }
}

Directory open_database(const fs::path& path) {
  if (auto found = find_database(path)) return *std::move(found);
  throw WrongFolder(
      fmt::format("there is no database in {0}, which has no {1}; check the path and that its "
                  "disk is mounted, or make a new database with `strake init {0}`",
                  path.string(), keys_file));
}

void require_no_database(const fs::path& path) {
  if (!find_database(path)) return;
  throw WrongFolder(
      fmt::format("{} holds a database; serve it, or choose another folder", path.string()));
}

auto find_account(Accounts& accounts, const std::string& name) {
  const auto found = accounts.by_name.find(name);
  if (found == accounts.by_name.end()) {
    throw NotFound(
        fmt::format("there is no account named {}; `strake user list DIR` shows them", name), {});
  }
  return found;
}

// So that the next try finds the folder as this one did. The store's folders were empty, and have
// been locked since.
void undo_creation(PosixDisk& disk) {
  try {
    for (const std::string& name : Folder::completing_files()) {
      disk.directory().remove(name);
    }
    for (const char* part : store_folders) {
      for (const std::string& name : disk.list(part)) {
        if (!name.ends_with("/lost+found")) disk.remove(name);
      }
    }
  } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the first error says more.
  }
}

}  // namespace

void make_folder(const fs::path& path) {
  std::error_code error;
  if (fs::create_directories(path, error)) fs::permissions(path, fs::perms::owner_all);
  if (error) {
    throw WrongFolder(fmt::format("cannot make the folder {}: {}", path.string(), error.message()));
  }
  Directory(path).force_path();
}

protocol::Credentials new_credentials() {
  const Accounts accounts{{{std::string(first_administrator), new_account(Role::administrator)}}};
  return {to_text(new_keys()), to_text(accounts)};
}

void Folder::create(const fs::path& path) {
  require_no_database(path);
  make_folder(path);
  const Directory folder(path);
  if (holds_backup(folder) || holds_archive(folder)) {
    throw WrongFolder(
        fmt::format("{} holds a backup or an archive; choose another folder", path.string()));
  }
  PosixDisk disk(folder);
  require_no_database(path);        // Another may have finished before the lock was taken.
  storage::remove_if_unused(disk);  // Or have been killed.
  try {
    Store::create(disk, net::random_number());
    complete(folder, new_credentials());
  } catch (const AlreadyExists& error) {
    throw WrongFolder(error.what());
  } catch (const Error&) {
    undo_creation(disk);
    throw;
  }
}

void Folder::complete(const Directory& folder, const protocol::Credentials& credentials) {
  write_accounts(folder, credentials.accounts);
  replace_file(folder, address_file, "\n");
  replace_file(folder, keys_file, credentials.keys);
}

std::vector<std::string> Folder::completing_files() {
  std::vector names{room_of(accounts_file)};
  for (const std::string name : {accounts_file, address_file, keys_file}) {
    names.insert(names.end(), {name, draft_of(name)});
  }
  return names;
}

void Folder::require_keys(const Directory& folder) {
  if (folder.contains(accounts_file) && !folder.contains(keys_file)) {
    report_missing(folder.path() / keys_file);
  }
}

Folder::Folder(const fs::path& path) : Folder(open_database(path)) {}

Folder::Folder(Directory database)
    : directory_(std::move(database)),
      keys_(parse_file(path() / keys_file, read(keys_file), parse_keys)) {}

bool Folder::is_in(const Directory& folder) { return folder.contains(keys_file); }

std::string Folder::read(const char* file) const {
  if (!directory_.contains(file)) report_missing(path() / file);
  return PrivateFile(directory_, file, O_RDONLY).read();
}

Accounts Folder::accounts() const {
  return parse_file(path() / accounts_file, read(accounts_file), parse_accounts);
}

protocol::Credentials Folder::credentials() const { return export_credentials(keys_, accounts()); }

std::optional<Accounts> Folder::accounts_if_changed(std::string& seen) const {
  std::string text = read(accounts_file);
  if (text == seen && !seen.empty()) return std::nullopt;
  Accounts changed = parse_file(path() / accounts_file, text, parse_accounts);
  seen = std::move(text);
  return changed;
}

FileVersion Folder::accounts_version() const { return version_of(directory_, accounts_file); }

std::optional<Accounts> Folder::newest_accounts() const {
  try {
    if (!directory_.contains(newest_file)) return std::nullopt;
    return parse_file(path() / newest_file, read(newest_file), parse_accounts);
  } catch (const Error&) {
    return std::nullopt;
  }
}

void Folder::check_keys() const {
  std::ignore = parse_file(path() / keys_file, read(keys_file), parse_keys);
}

void Folder::check_files() const {
  std::ignore = accounts();
  std::ignore = noted_behind();
  ArchiveState::check(directory_);
  check_link(directory_);
  check_earlier_accounts(directory_);
  if (directory_.contains(newest_file) && !newest_accounts()) {
    throw Corrupt(fmt::format("cannot use {}; remove that file, which is only a copy",
                              (path() / newest_file).string()));
  }
}

template <class Change>
void Folder::change_accounts(Change change, const std::optional<Keys>& keys) const {
  const PrivateFile guard = lock_file(directory_, keys_file);
  if (keys && is_link(directory_, keys_file)) {
    throw DiskError(fmt::format(
        "{} is a link, which a new file would replace; put the file itself there for a while",
        (path() / keys_file).string()));
  }
  Accounts changed = accounts();
  const protocol::Credentials before = export_credentials(keys_, changed);
  descend(changed, before);
  change(changed);
  // The file may be an older copy that was put back, which counts only from here.
  if (const auto newest = newest_accounts(); newest && newest->revision > revision_of(before)) {
    keep_earlier_accounts(directory_, export_credentials(keys_, *newest));
    changed.revision = std::max(changed.revision, newest->revision);
  } else {
    keep_earlier_accounts(directory_, before);
  }
  changed.revision = std::max(changed.revision, ArchiveState::revision_in(directory_)) + 1;
  if (keys && is_unmigrated()) {
    // So far, only the keys' format has said that there may be an archive.
    expect_archive(directory_, std::nullopt);
    PrivateFile(directory_, upgraded_file, O_WRONLY | O_CREAT).force();
    directory_.force();
  }
  if (keys) {
    replace_file(directory_, keys_file, to_text(*keys),
                 [&] { write_accounts(directory_, to_text(changed)); });
  } else if (is_unmigrated()) {
    // Until a server of this release has started, an earlier one may be reading the file.
    write_accounts(directory_, to_first_format(changed));
    return;
  } else {
    write_accounts(directory_, to_text(changed));
  }
  keep_newest_accounts(directory_, to_text(changed));
}

bool Folder::lacks_checksum(const char* file) const {
  return parse_file(path() / file, read(file), has_first_format);
}

bool Folder::is_unmigrated() const { return lacks_checksum(keys_file); }

bool Folder::is_inherited() const { return is_unmigrated() || directory_.contains(upgraded_file); }

void Folder::raise_revision_past(std::uint64_t revision) const {
  change_accounts(
      [&](Accounts& accounts) { accounts.revision = std::max(accounts.revision, revision); });
}

void Folder::add_checksums() const {
  if (is_unmigrated() || lacks_checksum(accounts_file)) change_accounts([](Accounts&) {}, keys_);
}

void Folder::replace_keys() {
  const PosixDisk no_server(directory_);
  const Keys keys = new_keys();
  const auto forget_secrets = [](Accounts& accounts) {
    for (auto& [name, account] : accounts.by_name) account.verifiers.clear();
  };
  change_accounts(forget_secrets, keys);
  keys_ = keys;
}

void Folder::add_account(const std::string& name, Role role) const {
  if (!net::is_account_name(name)) {
    throw Misuse("an account's name is 1 to 64 letters, digits, dots, dashes and underscores");
  }
  change_accounts([&](Accounts& accounts) {
    if (!accounts.by_name.emplace(name, new_account(role)).second) {
      throw AlreadyExists(fmt::format(
          "there is an account named {}; revoke it first to change its role or secret", name));
    }
  });
}

void Folder::revoke_account(const std::string& name) const {
  change_accounts(
      [&](Accounts& accounts) { accounts.by_name.erase(find_account(accounts, name)); });
}

net::Url Folder::url(const std::string& account, const net::Address& address) const {
  Accounts all = accounts();
  return {account, secret_of(keys_, account, find_account(all, account)->second), address,
          net::public_key_of(keys_.tls)};
}

std::unique_ptr<PrivateFile> Folder::announce(const net::Address& address) const {
  auto file = std::make_unique<PrivateFile>(directory_, address_file, O_WRONLY | O_CREAT);
  // On some file systems even overwriting fails when the disk is full.
  const std::string line = address.to_string() + '\n';
  if (!read(address_file).starts_with(line)) file->write(line);
  file->lock();
  return file;
}

void Folder::mark_behind(std::string_view reason) const {
  try {
    replace_file(directory_, behind_file, fmt::format("{}\n", reason));
  } catch (const DiskError&) {
    const PrivateFile file(directory_, address_file, O_WRONLY);
    file.write(behind_note, behind_offset);
    file.force();
  }
}

bool Folder::noted_behind() const {
  return directory_.contains(address_file) && read(address_file).size() > behind_offset;
}

void Folder::require_current() const {
  if (!directory_.contains(behind_file) && !noted_behind()) return;
  throw Halted(
      fmt::format("a client or the archive has shown that {0} is an old disk. Serve the current "
                  "one, or start a "
                  "new history by restoring a backup or with `strake adopt {0} --new-history`. If "
                  "this is the current one "
                  "after all, run `strake adopt {0} --current`",
                  path().string()));
}

void Folder::adopt(bool new_history) const {
  PosixDisk disk(directory_);
  for (const char* file : {keys_file, accounts_file})
    PrivateFile(directory_, file, O_RDONLY).force();
  directory_.force();
  directory_.force_path();
  if (new_history) directory_.remove(newest_file);
  forget_earlier_accounts(directory_);
  Store::adopt(disk, new_history ? std::optional(net::random_number()) : std::nullopt);
  if (new_history) link_archive(directory_, std::nullopt);  // That is the old one's.
  if (noted_behind()) {
    const PrivateFile file(directory_, address_file, O_WRONLY);
    file.truncate(behind_offset);
    file.force();
  }
  if (directory_.remove(behind_file)) directory_.force();
}

std::optional<net::Address> Folder::announced() const {
  if (!directory_.contains(address_file)) return std::nullopt;
  const PrivateFile file(directory_, address_file, O_RDONLY);
  if (!file.locked_elsewhere()) return std::nullopt;
  const std::string text = file.read();
  return net::Address::parse(text.substr(0, text.find('\n')));
}

}  // namespace strake
