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
  // Makes an empty database with one administrator. Throws WrongFolder if the folder holds a
  // database, a backup or an archive.
  static void create(const std::filesystem::path& path);
  // Makes a database of a folder that holds only a store.
  static void complete(const Directory& folder, const protocol::Credentials& credentials);
  // All that complete() may leave there.
  [[nodiscard]] static std::vector<std::string> completing_files();
  // Throws Corrupt if the folder has a database's accounts but not its keys.
  static void require_keys(const Directory& folder);
  // Throws WrongFolder if there is no database.
  explicit Folder(const std::filesystem::path& path);
  explicit Folder(Directory database);
  [[nodiscard]] static bool is_in(const Directory& folder);

  [[nodiscard]] const std::filesystem::path& path() const { return directory_.path(); }
  // The folder that was opened, whatever has become of its path.
  [[nodiscard]] const Directory& directory() const { return directory_; }
  [[nodiscard]] const Keys& keys() const { return keys_; }

  [[nodiscard]] Accounts accounts() const;
  // For a backup or an archive.
  [[nodiscard]] protocol::Credentials credentials() const;
  // Nothing if the accounts file still has the text `seen`, which this brings up to date.
  [[nodiscard]] std::optional<Accounts> accounts_if_changed(std::string& seen) const;
  [[nodiscard]] FileVersion accounts_version() const;
  // What the last change made, if a copy was kept and can be read. If accounts() then gives a lower
  // revision, an older file has been put back.
  [[nodiscard]] std::optional<Accounts> newest_accounts() const;
  // Reads the keys' file again, only to find damage.
  void check_keys() const;
  // Likewise for the accounts, the address and what it records of its archive.
  void check_files() const;
  // Whether the keys have the first format, as until a server of this release has started.
  [[nodiscard]] bool is_unmigrated() const;
  // Whether it began with 0.1, which kept no record of its archive.
  [[nodiscard]] bool is_inherited() const;
  // Rewrites keys and accounts that have the first format.
  void add_checksums() const;
  // Leaves the accounts as they are, with a revision later than `revision`.
  void raise_revision_past(std::uint64_t revision) const;
  // Ends every URL. Throws FolderInUse.
  void replace_keys();
  // Throws Misuse or AlreadyExists.
  void add_account(const std::string& name, Role role) const;
  // Both throw NotFound.
  void revoke_account(const std::string& name) const;
  [[nodiscard]] net::Url url(const std::string& account, const net::Address& address) const;

  // Tells other processes where the server can be reached, for as long as the result lives.
  [[nodiscard]] std::unique_ptr<PrivateFile> announce(const net::Address& address) const;
  [[nodiscard]] std::optional<net::Address> announced() const;

  // Records that the folder lacks acknowledged commits. From then on require_current() throws
  // Halted, so that a restart does not serve it to clients that cannot know better.
  void mark_behind(std::string_view reason) const;
  void require_current() const;
  // Lets a copy, or a folder that was marked behind, be served. Throws FolderInUse or CopiedFolder.
  void adopt(bool new_history) const;

 private:
  template <class Change>
  void change_accounts(Change change, const std::optional<Keys>& keys = std::nullopt) const;
  [[nodiscard]] bool noted_behind() const;
  [[nodiscard]] bool lacks_checksum(const char* file) const;
  [[nodiscard]] std::string read(const char* file) const;

  Directory directory_;
  Keys keys_;
};

}  // namespace strake
