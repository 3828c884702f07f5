#pragma once
#include <filesystem>
#include <memory>
#include <optional>

#include "accounts/accounts.hpp"
#include "files/private_file.hpp"
#include "model/lineage.hpp"
#include "net/url.hpp"

namespace strake {

// With the folders above it, for its owner alone. Throws WrongFolder.
void make_folder(const std::filesystem::path& path);

// A database's folder, apart from what the store keeps there. Any number of processes may use it,
// whether or not a server is running. Calls throw DiskError, or Corrupt for a damaged file.
class Folder {
 public:
  static constexpr const char* last_backup_file = "last-backup";

  // Makes an empty database with one administrator. Throws WrongFolder if the folder holds a
  // database, a backup or an archive.
  static void create(const std::filesystem::path& path);
  // Makes a database of a folder that holds only a store, with its accounts.
  static void complete(const Directory& folder, const Keys& keys);
  // All that complete() may leave there.
  [[nodiscard]] static std::vector<std::string> completing_files();
  // All that it may have outside the store's folders, with those last.
  [[nodiscard]] static std::vector<std::string> own_files();
  // Throws Corrupt if the folder is a database's but for its keys.
  static void require_keys(const Directory& folder);
  // Throws WrongFolder if there is no database.
  explicit Folder(const std::filesystem::path& path);
  explicit Folder(const Directory& database);
  [[nodiscard]] static bool is_in(const Directory& folder);

  [[nodiscard]] const std::filesystem::path& path() const { return directory_.path(); }
  // The folder that was opened, whatever has become of its path.
  [[nodiscard]] const Directory& directory() const { return directory_; }
  [[nodiscard]] const Keys& keys() const { return keys_; }

  // With every change that has been confirmed. These two take no lock, and change nothing.
  [[nodiscard]] Accounts accounts() const;
  // As in ServerIdentity. If the accounts cannot be read, what it is unless the keys were replaced.
  [[nodiscard]] std::string origin() const;
  // Throws NotFound.
  [[nodiscard]] net::Url url(const std::string& account, const net::Address& address) const;
  // For an account that is known to have this salt.
  [[nodiscard]] net::Url url(const std::string& account, const std::string& salt,
                             const net::Address& address) const;
  // Reads the keys' file again, only to find damage.
  void check_keys() const;
  // Likewise for the accounts, the address and what it records of its archive.
  void check_files() const;
  // Whether the keys have the first format, as until a server of this release has started.
  [[nodiscard]] bool is_unmigrated() const;
  // Whether it began with 0.1, which kept no record of its archive.
  [[nodiscard]] bool is_inherited() const;
  // Rewrites keys that have the first format.
  void add_checksum() const;

  // Waits for the right to open the store, or to see that a server has it, which lasts as long as
  // the result. A command keeps it while it has the store, and a server until it is announced.
  [[nodiscard]] Descriptor take_turn() const;

  // These three are for whoever has the store open. The first finishes or undoes a change of keys
  // that was cut short, and says whether keys() are then those of `accounts`.
  bool settle_keys(const Accounts& accounts);
  // Throws Corrupt if they are not.
  void require_keys_of(const Accounts& accounts);
  // Durably keeps `keys` aside. They count once the store's accounts have them.
  void propose_keys(const Keys& keys) const;

  // Tells other processes where the server can be reached, for as long as the result lives.
  [[nodiscard]] std::unique_ptr<PrivateFile> announce(const net::Address& address) const;
  [[nodiscard]] std::optional<net::Address> announced() const;
  // Whether or not that server still runs. Nothing if none has.
  [[nodiscard]] std::optional<net::Address> last_announced() const;

  // Records that the folder lacks acknowledged commits. From then on require_current() throws
  // Halted, so that a restart does not serve it to clients that cannot know better.
  void mark_behind(std::string_view reason) const;
  // Likewise, if another history has taken over the archive in which this one has `folder`.
  void mark_superseded(const std::filesystem::path& folder) const;
  [[nodiscard]] std::string advice_if_superseded() const;
  void require_current() const;
  // Lets a copy, or a folder that was marked, be served. One that keeps its history takes back the
  // archive in which it was superseded. It gets a new generation, which also lists `replaced`,
  // unless it stays a member. Throws FolderInUse or CopiedFolder.
  void adopt(bool new_history, std::vector<Lineage> replaced = {}) const;

 private:
  [[nodiscard]] Keys read_keys(const std::string& file) const;
  [[nodiscard]] std::optional<Keys> proposed_keys_of(const Accounts& accounts) const;
  // Throws Corrupt if it has no such keys.
  [[nodiscard]] Keys keys_of(const Accounts& accounts) const;
  void note_inheritance() const;
  void begin_history(Disk& disk, std::uint64_t history, std::vector<Lineage> replaced) const;
  void become_home(const std::vector<Lineage>& replaced) const;
  [[nodiscard]] bool noted_behind() const;
  [[nodiscard]] bool knows_of_rival(std::uint64_t history) const;
  void take_back_archive(std::uint64_t history) const;

  Directory directory_;
  Keys keys_;
};

}  // namespace strake
