#include "archive/timeline.hpp"

#include <ranges>

#include <fmt/core.h>

#include "files/slot_file.hpp"

namespace strake {
namespace {

// The end is forced before a commit that waits for the archive is confirmed.
std::optional<ArchiveEnd> readable_end(const Directory& folder) {
  try {
    bool unreadable = false;  // Then the other block will do.
    const auto end = SlotFile::read<ArchiveEnd>(folder, end_name_in(folder), &unreadable);
    if (end && end->file_size > 0) return end;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the writer reports it.
  }
  return std::nullopt;
}

// Whether the history has that origin, and its first commit is later than `time`. An adopted one
// may begin by repeating some of those that `epochs` made, which do not count.
bool began_after(const Directory& folder, std::uint64_t history, const std::string& origin,
                 std::chrono::system_clock::time_point time, std::span<const Epoch> epochs) {
  bool related = false;
  bool later = false;
  for (const CommitNumber file : archived_files(folder)) {
    ArchiveFileReader reader(folder, history, file);
    reader.drop_leading_parts();
    while (const auto record = reader.next()) {
      const auto* change = std::get_if<AccountRecord>(&*record);
      const auto* commit = std::get_if<WholeCommit>(&*record);
      if (change != nullptr && !related) {  // A restore logs the accounts after its commits.
        Accounts accounts;
        apply_record(accounts, *change);
        if (accounts.server.origin != origin) return false;
        related = true;
      } else if (commit != nullptr && reader.through().epoch != epoch_of(commit->number, epochs)) {
        if (commit->time <= time) return false;
        later = true;
      }
      if (related && later) return true;
    }
  }
  return false;
}

}  // namespace

Readable last_readable(const Directory& folder, std::uint64_t history,
                       std::span<const CommitNumber> files) {
  Readable found;
  // The newest may have been made just before a crash, and hold nothing.
  for (const CommitNumber file : files | std::views::reverse | std::views::take(2)) {
    found.file = file;
    try {
      ArchiveFileReader reader(folder, history, file);
      reader.drop_leading_parts();
      if (reader.header()) found.last = reader.through();
      while (const auto record = reader.next()) {
        if (std::holds_alternative<WholeCommit>(*record)) found.last = reader.through();
        found.accounts = reader.accounts();
      }
    } catch (const DiskError&) {
      found.refused = true;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): whoever needs the file reports it.
    }
    if (found.last) break;
  }
  return found;
}

ForeignArchive::ForeignArchive(const Directory& folder, CommitNumber commit)
    : Error(fmt::format("the archive in {} has a commit {} that this database lacks",
                        folder.path().string(), commit)) {}

ForeignArchive::ForeignArchive(const Directory& folder)
    : Error(fmt::format("the archive in {} has a change to the accounts that this database lacks",
                        folder.path().string())) {}

void require_own_commit(const Directory& folder, CommitId commit, std::span<const Epoch> epochs) {
  const bool of_this_run = commit.number > epochs.back().after;
  if (commit.contradicts({commit.number, epoch_of(commit.number, epochs)}) ||
      (of_this_run && commit.epoch == 0)) {
    throw ForeignArchive(folder, commit.number);
  }
}

void require_confirmed_commits(const Directory& folder, std::uint64_t history,
                               std::span<const Epoch> epochs) {
  const auto end = readable_end(folder);
  // An archive of format 1 has no end, and another may have lost it.
  const auto last =
      end ? end->through : last_readable(folder, history, archived_files(folder)).last;
  if (last) require_own_commit(folder, *last, epochs);
}

void require_own_change(const Directory& folder, AccountsMark change, AccountsMark own) {
  if (change.revision > own.revision || change.contradicts(own)) throw ForeignArchive(folder);
}

void require_confirmed_accounts(const Directory& folder, AccountsMark own) {
  if (const auto end = readable_end(folder)) require_own_change(folder, end->accounts, own);
}

std::optional<std::uint64_t> later_history(const Directory& archive, std::uint64_t history,
                                           const std::string& origin,
                                           std::span<const Epoch> epochs) {
  const auto folder_of = [&](std::uint64_t of) {
    return Directory(archive.path() / history_folder_name(of));
  };
  const auto own = readable_end(folder_of(history));
  if (!own) return std::nullopt;
  for (const std::uint64_t other : archived_histories(archive)) {
    try {
      const Directory folder = folder_of(other);
      const auto end = readable_end(folder);
      if (end && end->time > own->time && began_after(folder, other, origin, own->time, epochs))
        return other;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): this history needs none of it.
    }
  }
  return std::nullopt;
}

}  // namespace strake
