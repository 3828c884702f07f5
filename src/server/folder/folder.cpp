#include "folder/folder.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <fmt/core.h>

#include "accounts/account_request.hpp"
#include "archive/link.hpp"
#include "archive/state.hpp"
#include "files/uncached.hpp"
#include "folder/anchor_verdict.hpp"
#include "folder/errors.hpp"
#include "folder/generation.hpp"
#include "folder/inherited_accounts.hpp"
#include "folder/kinds.hpp"
#include "folder/member_file.hpp"
#include "folder/replacement.hpp"
#include "folder/restore_note.hpp"
#include "folder/takeover.hpp"
#include "net/crypto.hpp"
#include "net/tls.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/recovery/stored_accounts.hpp"
#include "store/recovery/unused.hpp"
#include "store/state/root.hpp"
#include "store/store.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

// Written last, so it marks a whole database.
constexpr const char* keys_file = "keys.json";
// Locked while the address in it is good. It is rewritten in place, which works on a full disk.
constexpr const char* address_file = "address";
// Empty. It says what the keys' format said until they were rewritten.
constexpr const char* upgraded_file = "upgraded";
constexpr const char* behind_file = "behind";
// On a disk with no room for that file, the address file says so here, past any address.
constexpr std::uint64_t behind_offset = 512;
constexpr std::string_view behind_note = "behind\n";
// The path of this history's folder in the archive.
constexpr const char* superseded_file = "superseded";

// Nothing if it holds no database.
std::optional<Directory> find_database(const fs::path& path) {
  try {
    auto found = fs::is_regular_file(path) ? std::nullopt : Directory::find(path);
    return found && Folder::is_in(*found) ? found : std::nullopt;
  } catch (const std::runtime_error& error) {
    throw WrongFolder(fmt::format("cannot look in {}: {}", path.string(), error.what()));
  }
}

void require_no_cluster(const fs::path& path) {
  if (!fs::is_directory(path) || !holds_cluster(Directory(path))) return;
  throw WrongFolder(fmt::format(
      "{0} holds a cluster; run `strake cluster start {0}`, or name one server's folder within it",
      path.string()));
}

Directory open_database(const fs::path& path) {
  if (auto found = find_database(path)) return *std::move(found);
  require_no_cluster(path);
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

void Folder::create(const fs::path& path) {
  require_no_database(path);
  require_no_cluster(path);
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
    const Credentials credentials = new_credentials();
    Store::create(disk, net::random_number(), {}, credentials.accounts);
    complete(folder, credentials.keys);
  } catch (const AlreadyExists& error) {
    throw WrongFolder(error.what());
  } catch (const Error&) {
    undo_creation(disk);
    throw;
  }
}

void Folder::complete(const Directory& folder, const Keys& keys) {
  replace_file(folder, address_file, "\n");
  replace_file(folder, keys_file, to_text(keys));
}

std::vector<std::string> Folder::completing_files() {
  std::vector<std::string> names;
  for (const char* name : {RestoreNote::file_name, PendingReplacement::file_name, lineage_file,
                           address_file, keys_file}) {
    names.insert(names.end(), {name, draft_of(name)});
  }
  return names;
}

std::vector<std::string> Folder::own_files() {
  std::vector<std::string> names{
      accounts_file,   newest_accounts_file, upgraded_file,           behind_file,
      superseded_file, archive_link_file,    ArchiveState::file_name, MemberFile::name};
  for (const char* name : {last_backup_file, unmarked_archives_file}) {
    names.insert(names.end(), {name, draft_of(name)});
  }
  std::ranges::copy(numbering_files, std::back_inserter(names));
  std::ranges::copy(completing_files(), std::back_inserter(names));
  return names;
}

void Folder::require_keys(const Directory& folder) {
  if (folder.contains(address_file)) std::ignore = read_needed_file(folder, keys_file);
}

Folder::Folder(const fs::path& path) : Folder(open_database(path)) {}

Folder::Folder(const Directory& database)
    : directory_(database.for_owner_of(storage::root_name)), keys_(read_keys(keys_file)) {}

bool Folder::is_in(const Directory& folder) { return folder.contains(keys_file); }

Keys Folder::read_keys(const std::string& file) const {
  return parse_file(directory_, file, parse_keys);
}

Accounts Folder::accounts() const {
  PosixDisk disk(directory_, PosixDisk::Access::peek);
  if (auto stored = stored_accounts(disk)) return *std::move(stored);
  try {
    return inherited_accounts(directory_, keys_);
  } catch (const Error&) {
    if (auto stored = stored_accounts(disk)) return *std::move(stored);  // Imported meanwhile.
    throw;
  }
}

std::string Folder::origin() const try { return accounts().server.origin; } catch (const Error&) {
  return net::public_key_of(keys_.tls);
}

net::Url Folder::url(const std::string& account, const net::Address& address) const {
  const Accounts all = accounts();
  const auto found = all.by_name.find(account);
  if (found == all.by_name.end()) report_no_account(account);
  Folder current = *this;
  current.keys_ = keys_of(all);
  return current.url(account, found->second.salt, address);
}

net::Url Folder::url(const std::string& account, const std::string& salt,
                     const net::Address& address) const {
  return {account, secret_of(keys_, account, salt), address, net::public_key_of(keys_.tls)};
}

void Folder::check_keys() const {
  drop_cached(directory_, keys_file);
  std::ignore = read_keys(keys_file);
}

void Folder::check_files() const {
  std::ignore = keys_of(accounts());
  std::ignore = noted_behind();
  ArchiveState::check(directory_);
  check_link(directory_);
  check_generation(directory_);
}

bool Folder::is_unmigrated() const { return parse_file(directory_, keys_file, has_first_format); }

bool Folder::is_inherited() const { return is_unmigrated() || directory_.contains(upgraded_file); }

// So far, only the keys' format has said that there may be an archive.
void Folder::note_inheritance() const {
  PrivateFile(directory_, upgraded_file, O_WRONLY | O_CREAT).force();
  directory_.force();
}

void Folder::add_checksum() const {
  if (!is_unmigrated()) return;
  propose_keys(keys_);
  directory_.rename(draft_of(keys_file), keys_file);
  directory_.force();
}

// The root is never replaced. If it cannot be opened or locked, the store will say what is wrong.
Descriptor Folder::take_turn() const {
  Descriptor root = directory_.try_open(storage::root_name, O_RDONLY);
  while (root && flock(root.get(), LOCK_EX) != 0 && errno == EINTR) {
  }
  return root;
}

std::optional<Keys> Folder::proposed_keys_of(const Accounts& accounts) const {
  try {
    Keys proposed = read_keys(draft_of(keys_file));
    if (has_keys(accounts, proposed)) return proposed;
  } catch (const Corrupt&) {  // NOLINT(bugprone-empty-catch): there are none, or it was torn.
  }
  return std::nullopt;
}

Keys Folder::keys_of(const Accounts& accounts) const {
  if (has_keys(accounts, keys_)) return keys_;
  if (auto proposed = proposed_keys_of(accounts)) return *std::move(proposed);
  if (Keys newer = read_keys(keys_file); has_keys(accounts, newer)) return newer;
  throw Corrupt(
      fmt::format("{} does not have this database's present keys; put back the file that does, or "
                  "make new ones with `strake rekey {}`",
                  (path() / keys_file).string(), path().string()));
}

bool Folder::settle_keys(const Accounts& accounts) {
  keys_ = read_keys(keys_file);
  if (has_keys(accounts, keys_)) {
    if (directory_.contains(draft_of(keys_file))) directory_.remove(draft_of(keys_file));
    return true;
  }
  const auto proposed = proposed_keys_of(accounts);
  if (!proposed) return false;
  directory_.rename(draft_of(keys_file), keys_file);
  directory_.force();
  keys_ = *proposed;
  return true;
}

void Folder::require_keys_of(const Accounts& accounts) {
  if (!settle_keys(accounts)) keys_ = keys_of(accounts);
}

void Folder::propose_keys(const Keys& keys) const {
  if (is_link(directory_, keys_file)) {
    throw DiskError(fmt::format(
        "{} is a link, which a new file would replace; put the file itself there for a while",
        (path() / keys_file).string()));
  }
  if (is_unmigrated()) note_inheritance();
  directory_.force();  // The present keys may have been renamed by a command that was killed.
  write_draft(directory_, keys_file, to_text(keys));
  directory_.force();
}

std::unique_ptr<PrivateFile> Folder::announce(const net::Address& address) const {
  auto file = std::make_unique<PrivateFile>(directory_, address_file, O_WRONLY | O_CREAT);
  // On some file systems even overwriting fails when the disk is full.
  const std::string line = address.to_string() + '\n';
  const std::string last = read_needed_file(directory_, address_file);
  if (!last.starts_with(line)) file->write(line);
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
  return directory_.contains(address_file) &&
         read_needed_file(directory_, address_file).find(behind_note, behind_offset) ==
             behind_offset;
}

void Folder::mark_superseded(const fs::path& folder) const {
  replace_file(directory_, superseded_file, folder.string());
}

std::string Folder::advice_if_superseded() const {
  return fmt::format(
      "{0} is an old disk. Serve the later history's folder, or restore a backup of it. To give "
      "that history up and keep this one, stop its server and run `strake {1}`",
      path().string(),
      MemberFile::is_in(directory_) ? "cluster force " + path().string()
                                    : fmt::format("adopt {} --current", path().string()));
}

void Folder::take_back_archive(std::uint64_t history) const {
  const fs::path folder = read_needed_file(directory_, superseded_file);
  // Another history's data may have been copied over this folder's.
  if (folder.filename() != history_folder_name(history)) return;
  take_archive_back(*this, history, folder.parent_path());
}

void Folder::require_current() const {
  if (directory_.contains(superseded_file)) {
    throw Halted("the archive has shown that the database went on as another history, so " +
                 advice_if_superseded());
  }
  if (!directory_.contains(behind_file) && !noted_behind()) return;
  const std::string noted =
      directory_.contains(behind_file) ? read_needed_file(directory_, behind_file) : "";
  const std::string reason = noted.substr(0, noted.find('\n'));
  throw Halted(
      fmt::format("a client or the archive has shown that {0} is an old disk{1}. Serve the current "
                  "one, or start a "
                  "new history by restoring a backup or with `strake adopt {0} --new-history`. If "
                  "this is the current one "
                  "after all, run `strake adopt {0} --current`",
                  path().string(), reason.empty() ? "" : fmt::format(" ({})", reason)));
}

// Whether another history may have been served since this folder's last was.
bool Folder::knows_of_rival(std::uint64_t history) const {
  if (directory_.contains(superseded_file) || directory_.contains(behind_file) || noted_behind())
    return true;
  std::optional<Lineage> own;
  try {
    own = lineage_of(directory_);
  } catch (const Corrupt&) {  // NOLINT(bugprone-empty-catch): it then lists nothing.
  }
  return std::ranges::any_of(Anchors(origin(), directory_).all(), [&](const Anchor& anchor) {
    const auto& [lineage, position, from_quorum] = anchor.evidence;
    return position.history != history && !(own && own->replaces(lineage.generation));
  });
}

// A full disk must not lock out a folder that needs no new generation.
void Folder::become_home(const std::vector<Lineage>& replaced) const try {
  renew_lineage(directory_, origin(), replaced);
} catch (const DiskError&) {
  const Lineage own = lineage_of(directory_);
  const auto is_listed = [&](const Lineage& other) { return own.continues(other.generation); };
  if (!std::ranges::all_of(replaced, is_listed) || objection_to(*this)) throw;
}

// An old snapshot must not get a list that outranks the current folder, so the history changes
// first. But a witness that knows this generation refuses it with another history, so the lineage
// must be sure of its room by then.
void Folder::begin_history(Disk& disk, std::uint64_t history, std::vector<Lineage> replaced) const {
  try {
    draft_new_lineage(directory_, origin(), replaced);
  } catch (const DiskError&) {
    for (const Anchor& anchor : Anchors(origin(), directory_).all())
      replaced.push_back(anchor.evidence.lineage);
    const Lineage own = lineage_of(directory_);
    const auto is_listed = [&](const Lineage& other) { return own.replaces(other.generation); };
    if (!std::ranges::all_of(replaced, is_listed)) throw;
    return Store::adopt(disk, history);
  }
  try {
    Store::adopt(disk, history);
  } catch (const Error&) {
    directory_.remove(draft_of(lineage_file));
    throw;
  }
  commit_draft(directory_, lineage_file);
}

void Folder::adopt(bool new_history, std::vector<Lineage> replaced) const {
  PosixDisk disk(directory_);
  for (const std::string& file : own_files()) {
    if (directory_.contains(file)) PrivateFile(directory_, file, O_RDONLY).force();
  }
  directory_.force();
  directory_.force_path();
  const auto history = new_history ? std::optional(net::random_number()) : std::nullopt;
  const std::uint64_t found = storage::read_root(disk).identity.history;
  if (new_history) {
    std::ranges::move(lineages_in_archive(*this, found, read_link(directory_).archive),
                      std::back_inserter(replaced));
    begin_history(disk, *history, replaced);
  } else {
    Store::adopt(disk, std::nullopt);
    if (!MemberFile::is_in(directory_)) {
      // First, since the new lineage hides what it goes by.
      if (!replaced.empty() || knows_of_rival(found)) Store::note_return(disk);
      become_home(replaced);
    }
  }
  // A server of 0.1 may have given an archive files, but none of this history.
  if (history && is_inherited() && !ArchiveState::is_in(directory_)) {
    ArchiveState::blank(*history).write(directory_);
  }
  if (!new_history && directory_.contains(superseded_file)) take_back_archive(found);
  PendingReplacement::remove(directory_);
  if (directory_.remove(superseded_file)) directory_.force();
  if (noted_behind()) {
    const PrivateFile file(directory_, address_file, O_WRONLY);
    file.truncate(behind_offset);
    file.force();
  }
  if (directory_.remove(behind_file)) directory_.force();
}

std::optional<net::Address> Folder::last_announced() const try {
  const std::string text = read_needed_file(directory_, address_file);
  return net::Address::parse(text.substr(0, text.find('\n')));
} catch (const Error&) {
  return std::nullopt;
}

std::optional<net::Address> Folder::announced() const {
  if (!directory_.contains(address_file)) return std::nullopt;
  const PrivateFile file(directory_, address_file, O_RDONLY);
  if (!file.locked_elsewhere()) return std::nullopt;
  const std::string text = file.read();
  return net::Address::parse(text.substr(0, text.find('\n')));
}

}  // namespace strake
