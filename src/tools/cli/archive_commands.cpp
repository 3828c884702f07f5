#include "cli/archive_commands.hpp"

#include <csignal>

#include <fmt/core.h>

#include "archive/format.hpp"
#include "archive/link.hpp"
#include "cli/account_admin.hpp"
#include "cli/exit_deadline.hpp"
#include "cli/streams.hpp"
#include "folder/errors.hpp"
#include "folder/kinds.hpp"
#include "folder/member_file.hpp"
#include "net/crypto.hpp"
#include "store/state/root.hpp"

namespace strake::cli {
namespace {

constexpr Duration time_to_leave_archive = std::chrono::seconds(3);

std::uint64_t history_in(const Folder& database) {
  const Directory& folder = database.directory();
  if (MemberFile::is_in(folder)) return MemberFile::read(folder).membership.history;
  PosixDisk disk(folder, PosixDisk::Access::peek);
  return storage::read_root(disk).identity.history;
}

// Not the folders above, whose absence may mean that a disk is not mounted.
Directory make_archive(const std::filesystem::path& path, const Folder& database) {
  const std::string keys = absolute(database.path() / "keys.json");  // Its owner is the server.
  auto archive = Directory::find(path);
  if (!archive) {
    const auto above = Directory::find(path.parent_path());
    if (!above) {
      throw WrongFolder(
          fmt::format("there is no folder {}; check the path and that its disk is "
                      "mounted",
                      path.parent_path().string()));
    }
    archive = above->for_owner_of(keys).make_child(path.filename());
  }
  if (Folder::is_in(*archive) || holds_backup(*archive)) {
    throw WrongFolder(
        fmt::format("{} holds a database or a backup; choose another folder", path.string()));
  }
  return archive->for_owner_of(keys);
}

// The earlier archive is given the record, so that a restore from it knows that it was left.
void change_archive(const Folder& database, const ArchiveSetting& setting,
                    const std::string& news) {
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  const std::filesystem::path earlier = read_link(database.directory()).archive;
  const bool leaves = !earlier.empty() && (setting.stopped || !is_same_path(earlier, setting.path));
  AccountAdmin admin(database);
  const bool changed = admin.change_archive(setting);
  fmt::print(stderr, "{}\n", printable(news));
  admin.close([&](const std::string& why) {
    if (leaves) {
      fmt::print(stderr,
                 "strake: the archive in {} has not been told, so a restore from it may lack later "
                 "commits without saying so: {}\n",
                 printable(earlier.string()), printable(why));
    }
    ExitDeadline().set(time_to_leave_archive, 0);
  });
  if (!changed || !database.announced()) return;
  try {
    AccountAdmin again(database);
    again.change_archive(setting);
    again.close([](const std::string& /*why*/) {});
  } catch (const Error& error) {
    fmt::print(stderr, "strake: the change is made, but has yet to take effect: {}\n",
               printable(error.what()));
  }
}

}  // namespace

void set_archive(const std::string& folder, const std::string& archive) {
  const Folder database(folder);
  if (archive.empty()) throw Misuse("name the archive's folder");
  std::filesystem::path path = std::filesystem::absolute(archive).lexically_normal();
  if (!path.has_filename()) path = path.parent_path();
  const std::uint64_t history = history_in(database);
  const Directory made = make_archive(path, database);
  std::ignore = made.make_child(history_folder_name(history));
  change_archive(database, {claim_identity(made, net::random_number()), path, history},
                 fmt::format("The archive is {}. Unless it was only moved, take a new backup. Any "
                             "`archive` setting must name it too.",
                             path.string()));
}

void stop_archive(const std::string& folder) {
  const Folder database(folder);
  change_archive(database,
                 {.path = read_link(database.directory()).archive,
                  .history = history_in(database),
                  .stopped = true},
                 "Archiving is stopped. Remove any `archive` setting.");
}

void go_on_without_archive(const std::string& folder) {
  const Folder database(folder);
  skip_archive(database.directory());
  fmt::print(stderr,
             "No start or commit waits for the archive now, until it is back and has caught up. If "
             "it then shows that this disk is old, the server stops.\n");
}

}  // namespace strake::cli
