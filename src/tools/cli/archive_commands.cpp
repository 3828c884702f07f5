#include "cli/archive_commands.hpp"

#include <csignal>
#include <thread>

#include <fmt/core.h>

#include "archive/format.hpp"
#include "archive/link.hpp"
#include "archive/state.hpp"
#include "cli/account_admin.hpp"
#include "cli/exit_codes.hpp"
#include "cli/exit_deadline.hpp"
#include "cli/streams.hpp"
#include "folder/errors.hpp"
#include "folder/kinds.hpp"
#include "folder/member_file.hpp"
#include "folder/replacement.hpp"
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

void await_effect(const Folder& database, const ArchiveSetting& setting) try {
  AccountAdmin again(database);
  again.change_archive(setting);
  again.close([](const std::string& /*why*/) {});
} catch (const Error& error) {
  fmt::print(stderr, "strake: the change is made, but has yet to take effect: {}\n",
             printable(error.what()));
}

// Whether a restore could be made from the earlier archive, and would not follow the `setting`.
bool leaves_files_behind(const Folder& database, const ArchiveSetting& setting) {
  const ArchiveState state = ArchiveState::whatever_in(database.directory());
  const auto accounts = server::accounts_if_any(database);
  const bool was_stopped = accounts && accounts->archive.stopped;
  return state.history == setting.history && state.has_had_files() &&
         state.identity != setting.identity && !was_stopped &&
         read_link(database.directory()).is_own;
}

// Has the server mark it, in case this command is killed or cannot tell it.
bool try_to_list(const Directory& database, const std::filesystem::path& archive) try {
  require_own_link(database);
  list_as_unmarked(database, archive, /*listed=*/true);
  return true;
} catch (const DiskError&) {
  return false;  // A full disk must not prevent the change.
}

bool gets_marked(const Directory& database, const std::filesystem::path& archive) {
  const Time deadline = LeaseClock::now() + time_to_leave_archive;
  while (unmarked_archives(database).contains(archive)) {
    if (LeaseClock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return true;
}

// The earlier archive is given the record, so that a restore from it knows that it was left.
void change_archive(const Folder& database, const ArchiveSetting& setting,
                    const std::string& news) {
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  const Directory& folder = database.directory();
  const std::filesystem::path earlier = read_link(folder).archive;
  const bool leaves = !earlier.empty() && (setting.stopped || !is_same_path(earlier, setting.path));
  const bool must_tell = leaves && leaves_files_behind(database, setting);
  const bool listed = must_tell && try_to_list(folder, earlier);
  const Incomplete untold(fmt::format(
      "the change is made, but the archive in {} does not know. The server marks it once it can",
      earlier.string()));
  AccountAdmin admin(database);
  // If not, the answer to an earlier try may have been lost, with whatever it said of the archive.
  const bool changed = admin.change_archive(setting);
  const bool is_served = database.announced().has_value();
  bool told = changed;
  fmt::print(stderr, "{}\n", printable(news));
  admin.close([&](const std::string& why) {
    told = false;
    if (leaves) {
      fmt::print(stderr,
                 "strake: the archive in {} has not been told, so a restore from it may lack later "
                 "commits without saying so: {}\n",
                 printable(earlier.string()), printable(why));
    }
    if (!is_served) ExitDeadline().set(time_to_leave_archive, must_tell ? exit_code_of(untold) : 0);
  });
  if (listed && told) list_as_unmarked(folder, earlier, /*listed=*/false);
  if (changed && is_served) await_effect(database, setting);
  if (must_tell && !told && !(listed && is_served && gets_marked(folder, earlier)))
    throw Incomplete(untold);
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
  PendingReplacement::remove(database.directory());  // First, as a running server starts again.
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
