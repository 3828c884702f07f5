#include "folder/folder.hpp"

#include <fcntl.h>

#include <fmt/core.h>

#include "base/codec.hpp"
#include "folder/errors.hpp"
#include "folder/home_mark.hpp"
#include "net/crypto.hpp"
#include "net/tls.hpp"
#include "store/file_system.hpp"
#include "store/posix_disk.hpp"
#include "store/store.hpp"

namespace strake {
namespace {

namespace fs = std::filesystem;

// Written last, so it marks a whole database. Its lock guards the accounts.
constexpr const char* keys_file = "keys.json";
constexpr const char* accounts_file = "accounts.json";
// Locked while the address in it is good. It is rewritten in place, which works on a full disk.
constexpr const char* address_file = "address";
constexpr const char* behind_file = "behind";

template <class Parse>
auto parse_file(const fs::path& path, std::string_view text, Parse parse) {
  try {
    return parse(text);
  } catch (const Malformed& error) {
    throw Corrupt(fmt::format("cannot use {}: {}; put back a good copy of the file", path.string(),
                              error.what()));
  }
}

bool holds_database(const fs::path& path) {
  std::error_code error;
  const bool found = fs::exists(path / keys_file, error);
  if (error)
    throw WrongFolder(fmt::format("cannot look in {}: {}", path.string(), error.message()));
  return found;
}

Accounts::iterator find_account(Accounts& accounts, const std::string& name) {
  const auto found = accounts.find(name);
  if (found == accounts.end()) {
    throw NotFound(
        fmt::format("there is no account named {}; `strake user list DIR` shows them", name), {});
  }
  return found;
}

}  // namespace

void make_folder(const fs::path& path) {
  std::error_code error;
  if (fs::create_directories(path, error)) {
    fs::permissions(path, fs::perms::owner_all);
    force_folder(path / "..");
  }
  if (error) {
    throw WrongFolder(fmt::format("cannot make the folder {}: {}", path.string(), error.message()));
  }
}

protocol::Credentials new_credentials() {
  const Accounts accounts = {{std::string(first_administrator), new_account(Role::administrator)}};
  return {to_text(new_keys()), to_text(AccountBook{accounts})};
}

void Folder::create(const fs::path& path) {
  if (holds_database(path)) {
    throw WrongFolder(
        fmt::format("{} holds a database; serve it, or choose another folder", path.string()));
  }
  make_folder(path);
  require_overwriting_in_place(path);
  PosixDisk disk(path);
  try {
    Store::create(disk, net::random_number());
  } catch (const AlreadyExists& error) {
    throw WrongFolder(error.what());
  }
  complete(path, new_credentials());
}

bool Folder::exists(const fs::path& path) { return holds_database(path); }

void Folder::complete(const fs::path& path, const protocol::Credentials& credentials) {
  mark_home(path);
  create_without_store(path, credentials);
}

void Folder::create_without_store(const fs::path& path, const protocol::Credentials& credentials) {
  replace_file(path / accounts_file, credentials.accounts);
  replace_file(path / address_file, "\n");
  replace_file(path / keys_file, credentials.keys);
}

Folder::Folder(fs::path path) : path_(std::move(path)) {
  if (!holds_database(path_)) {
    throw WrongFolder(
        fmt::format("there is no database in {0}, which has no {1}; check the path and that its "
                    "disk is mounted, or make a new database with `strake init {0}`",
                    path_.string(), keys_file));
  }
  const fs::path file = path_ / keys_file;
  keys_ = parse_file(file, PrivateFile(file, O_RDONLY).read(), parse_keys);
}

AccountBook Folder::account_book() const {
  const fs::path file = path_ / accounts_file;
  return parse_file(file, PrivateFile(file, O_RDONLY).read(), parse_accounts);
}

protocol::Credentials Folder::credentials() const {
  return {to_text(keys_), to_text(account_book())};
}

std::optional<AccountBook> Folder::accounts_if_changed(std::string& seen) const {
  const fs::path file = path_ / accounts_file;
  std::string text = PrivateFile(file, O_RDONLY).read();
  if (text == seen) return std::nullopt;
  seen = std::move(text);
  return parse_file(file, seen, parse_accounts);
}

template <class Change>
void Folder::change_accounts(Change change) const {
  const PrivateFile guard(path_ / keys_file, O_RDWR);
  guard.lock();
  AccountBook changed = account_book();
  change(changed);
  replace_file(path_ / accounts_file, to_text(changed));
}

void Folder::add_account(const std::string& name, Role role) const {
  if (!net::is_account_name(name)) {
    throw Misuse("an account's name is 1 to 64 letters, digits, dots, dashes and underscores");
  }
  change_accounts([&](AccountBook& book) {
    if (!book.accounts.emplace(name, new_account(role)).second) {
      throw AlreadyExists(fmt::format(
          "there is an account named {}; revoke it first to change its role or secret", name));
    }
  });
}

void Folder::revoke_account(const std::string& name) const {
  change_accounts([&](AccountBook& book) { book.revoke(find_account(book.accounts, name)); });
}

void Folder::merge_accounts(const AccountBook& book) const {
  change_accounts([&](AccountBook& filed) { filed.merge(book); });
}

net::Url Folder::url(const std::string& account, const net::Addresses& addresses) const {
  Accounts all = accounts();
  return {account, secret_of(keys_, account, find_account(all, account)->second), addresses,
          net::public_key_of(keys_.tls)};
}

std::unique_ptr<PrivateFile> Folder::announce(const net::Address& address) const {
  auto file = std::make_unique<PrivateFile>(path_ / address_file, O_WRONLY | O_CREAT);
  file->write(address.to_string() + '\n');
  file->lock();
  return file;
}

void Folder::mark_behind(std::string_view reason) const {
  replace_file(path_ / behind_file, fmt::format("{}\n", reason));
}

void Folder::require_current() const {
  const std::string choices = fmt::format(
      "If it has every commit, and no other copy will be served, run `strake adopt {0} --current`. "
      "To go on from it without any later commits, run `strake adopt {0} --new-history`",
      path_.string());
  if (fs::exists(path_ / behind_file)) {
    throw Halted(fmt::format("a client has shown that {} is an old disk; serve the current one. {}",
                             path_.string(), choices));
  }
  if (was_copied()) {
    throw CopiedFolder(
        fmt::format("{} has been copied, or moved between file systems, so it may be old. {}",
                    path_.string(), choices));
  }
}

bool Folder::was_copied() const { return strake::was_copied(path_); }

void Folder::adopt() const {
  fs::remove(path_ / behind_file);
  mark_home(path_);
}

void Folder::move_store_to(const fs::path& other) const {
  make_folder(other);
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(path_), {})) {
    const std::string name = path.filename();
    if (name == "state" || name == "log" || name == "pages" || name.starts_with("home")) {
      fs::rename(path, other / name);
    }
  }
  force_folder(other);
  force_folder(path_);
}

void Folder::require_unused() const {
  if (const auto address = announced()) {
    throw FolderInUse(fmt::format("another server is using {}, at {}; stop it first",
                                  path_.string(), address->to_string()));
  }
}

std::optional<net::Address> Folder::announced() const {
  if (!fs::exists(path_ / address_file)) return std::nullopt;
  const PrivateFile file(path_ / address_file, O_RDONLY);
  if (!file.locked_elsewhere()) return std::nullopt;
  const std::string text = file.read();
  return net::Address::parse(text.substr(0, text.find('\n')));
}

}  // namespace strake
