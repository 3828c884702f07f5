#include "folder/archive_timeline.hpp"

#include <ranges>

#include <fmt/core.h>

#include "folder/slot_file.hpp"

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

// For an archive of format 1, or one that has lost its end.
std::optional<CommitId> last_in_files(const Directory& folder, std::uint64_t history) {
  const std::vector<CommitNumber> files = archived_files(folder);
  std::optional<CommitId> last;
  // The newest may have been made just before a crash, and hold nothing.
  for (const CommitNumber file : files | std::views::reverse | std::views::take(2)) {
    try {
      ArchiveFileReader reader(folder, history, file);
      if (reader.header()) last = reader.through();
      while (const auto record = reader.next()) {
        if (std::holds_alternative<WholeCommit>(*record)) last = reader.through();
      }
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the writer reports it.
    }
    if (last) break;
  }
  return last;
}

}  // namespace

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
  const auto last = end ? end->through : last_in_files(folder, history);
  if (last) require_own_commit(folder, *last, epochs);
}

void require_own_change(const Directory& folder, AccountsMark change, AccountsMark own) {
  if (change.revision > own.revision || change.contradicts(own)) throw ForeignArchive(folder);
}

void require_confirmed_accounts(const Directory& folder, AccountsMark own) {
  if (const auto end = readable_end(folder)) require_own_change(folder, end->accounts, own);
}

}  // namespace strake
