#include "runtime/archive/archive_hooks.hpp"

#include <limits>

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "archive/link.hpp"
#include "runtime/archive/archiver.hpp"

namespace strake::server {
namespace {

// Release 0.1 did not record it.
bool may_have_archive(const Folder& folder) {
  return has_archive(folder.directory()) || folder.is_unmigrated();
}

// Whoever next uses the archive reports a failure.
void try_to_mark(std::function<void()> write, Duration patience = std::chrono::seconds(2)) {
  const net::Errand<> marking("strake-mark", std::move(write));
  std::ignore = marking.ends_within(patience);
}

// The folder is about to forget that archive, so this cannot wait for the next commit.
void mark_as_left(const std::filesystem::path& earlier, const std::filesystem::path& next) {
  std::error_code absent;
  if (equivalent(earlier, next, absent)) return;
  const Directory folder(earlier);
  const auto end = SlotFile::read<ArchiveEnd>(folder, end_name_in(folder));
  if (end) ArchiveMark{.feared = end->through.number + 1}.write(folder);
}

}  // namespace

void note_archive(const Folder& folder, const std::filesystem::path& archive,
                  std::uint64_t history) {
  const std::string name = history_folder_name(history);
  const auto next = std::filesystem::absolute(archive) / name;
  if (const ArchiveLink link = read_link(folder.directory());
      link.reached && link.archive / name != next) {
    try_to_mark(std::bind_front(mark_as_left, link.archive / name, next));
  }
  try {
    expect_archive(folder.directory(), next);
  } catch (const DiskError& error) {
    spdlog::warn("commands that change accounts are not told of the archive: {}", error.what());
  }
}

void pass_archive_over(const std::filesystem::path& passed, const std::filesystem::path& used,
                       std::uint64_t history) {
  const std::string name = history_folder_name(history);
  if (passed == absolute(used)) return;
  try_to_mark(std::bind_front(mark_as_left, passed / name, used / name),
              std::chrono::milliseconds(100));
}

bool surely_has_archive(const Folder& folder) {
  const Directory& database = folder.directory();
  // With neither, the link says only that an earlier release may have had one.
  return has_archive(database) &&
         (ArchiveState::is_in(database) || !read_link(database).archive.empty());
}

std::optional<std::string> lack_of_archive(ArchiveGate& gate, const Folder& folder) {
  if (gate.is_open() || !surely_has_archive(folder)) return std::nullopt;
  return fmt::format(
      "the server is running without its archive, so new commits are only on the database's disk. "
      "Start it with `archive` set or, to stop archiving, remove {}",
      link_path(folder.directory()).string());
}

void mark_what_archive_lacks(ArchiveGate& gate, const std::optional<std::filesystem::path>& named,
                             const Folder& folder, const Store& store) {
  const auto archive = named ? absolute(*named) : read_link(folder.directory()).archive;
  if (archive.empty()) return;
  gate.mark_in(archive / history_folder_name(store.history()),
               {store.epochs().back().after, mark_of(store.accounts()).revision});
}

void announce_change(const Folder& folder, std::uint64_t history, ArchiveMark mark) {
  if (!has_archive(folder.directory())) return;
  try_to_mark([database = folder.directory(), history, mark] {
    mark.write(Directory(linked_archive(database) / history_folder_name(history)));
  });
}

StoreOptions with_log_kept_for_archive(const Folder& folder, StoreOptions options) {
  if (may_have_archive(folder)) options.kept_log_bytes = std::numeric_limits<std::uint64_t>::max();
  return options;
}

void catch_up_archive(const Folder& folder, Store& store, const OnUnarchived& on_unarchived) {
  std::filesystem::path archive;
  try {
    if (!may_have_archive(folder)) return;
    if (!has_archive(folder.directory())) {
      throw DiskError("the earlier release did not record whether there is an archive, or where");
    }
    archive = linked_archive(folder.directory());
  } catch (const Error& error) {
    return on_unarchived(error.what());
  }

  spdlog::set_level(spdlog::level::off);  // Its problems are for a server to report.
  ArchiveGate gate;
  Alarm alarm([] {});
  const ArchiverThread archiver(archive, folder, store, gate, alarm,
                                ArchiverThread::Use::catching_up);
  const std::uint64_t revision = mark_of(store.accounts()).revision;
  while (const auto why = gate.let_change_through(revision)) {
    if (!gate.is_stuck()) continue;
    if (!alarm.sounded()) return on_unarchived(*why);
    try {
      folder.mark_behind(*why);   // More changes would hide it from a start without the archive.
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the warning says more.
    }
    return on_unarchived(*why + ", so this is an old disk");
  }
}

std::optional<std::string> await_archive(ArchiveGate& gate, const Folder& folder,
                                         std::uint64_t revision) {
  if (auto why = gate.let_change_through(revision); gate.is_open()) return why;
  try {
    if (!may_have_archive(folder)) return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
  return fmt::format(
      "the server is running without an archive. If this database has none, remove {}",
      link_path(folder.directory()).string());
}

}  // namespace strake::server
