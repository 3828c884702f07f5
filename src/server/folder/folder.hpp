#pragma once
#include <filesystem>
#include <memory>
#include <optional>

#include "folder/accounts.hpp"
#include "folder/private_file.hpp"
#include "net/url.hpp"
#include "protocol/replies.hpp"

namespace strake {

// With the folders above it, for its owner alone. Throws WrongFolder.
void make_folder(const std::filesystem::path& path);
// New keys, and one administrator.
[[nodiscard]] protocol::Credentials new_credentials();

// A database's folder, apart from what the store keeps there. Any number of processes may use it,
// whether or not a server is running. Calls throw DiskError, or Corrupt for a damaged file.
class Folder {
 public:
  // Makes an empty database with one administrator. Throws WrongFolder if there is one.
  static void create(const std::filesystem::path& path);
  // Makes a database of a folder that holds only a store.
  static void complete(const std::filesystem::path& path, const protocol::Credentials& credentials);
  // For a member of a cluster, which gets its store from the others.
  static void create_without_store(const std::filesystem::path& path,
                                   const protocol::Credentials& credentials);
  [[nodiscard]] static bool exists(const std::filesystem::path& path);
  // Throws WrongFolder if there is no database.
  explicit Folder(std::filesystem::path path);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] const Keys& keys() const { return keys_; }

  [[nodiscard]] AccountBook account_book() const;
  [[nodiscard]] Accounts accounts() const { return account_book().accounts; }
  [[nodiscard]] protocol::Credentials credentials() const;
  // Nothing if the accounts file still has the text `seen`, which this brings up to date.
  [[nodiscard]] std::optional<AccountBook> accounts_if_changed(std::string& seen) const;
  // Gives the file whatever of `book` it lacks.
  void merge_accounts(const AccountBook& book) const;
  // Throws Misuse or AlreadyExists.
  void add_account(const std::string& name, Role role) const;
  // Both throw NotFound.
  void revoke_account(const std::string& name) const;
  [[nodiscard]] net::Url url(const std::string& account, const net::Addresses& addresses) const;

  // Tells other processes where the server can be reached, for as long as the result lives.
  [[nodiscard]] std::unique_ptr<PrivateFile> announce(const net::Address& address) const;
  [[nodiscard]] std::optional<net::Address> announced() const;
  // Throws FolderInUse if a server has announced itself.
  void require_unused() const;

  // Records that the folder lacks acknowledged commits. From then on require_current() throws
  // Halted, so that a restart does not serve it to clients that cannot know better.
  void mark_behind(std::string_view reason) const;
  // Also throws CopiedFolder, if was_copied().
  void require_current() const;
  // Whether the folder has been copied or moved between file systems, and not adopted since.
  [[nodiscard]] bool was_copied() const;
  // Lets the folder be served, whatever has happened to it. No server may be using it.
  void adopt() const;
  // Leaves only the keys and accounts here. If it is interrupted, it may be repeated.
  void move_store_to(const std::filesystem::path& other) const;

 private:
  template <class Change>
  void change_accounts(Change change) const;

  std::filesystem::path path_;
  Keys keys_;
};

}  // namespace strake
