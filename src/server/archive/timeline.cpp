#include "archive/timeline.hpp"

#include <ranges>

#include <fmt/core.h>

#include "archive/mark.hpp"
#include "files/slot_file.hpp"
#include "model/lineage.hpp"

namespace strake {
namespace {

// Both are of one history, so no lineage could excuse the folder.
bool lacks(const CopyState& folder, const Position& archived) {
  return judge_copy(folder, {.position = archived}) == Currency::behind;
}

}  // namespace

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

Position position_of(std::uint64_t history, const ArchiveEnd& end) {
  return {
      .history = history, .commit = end.through.number, .accounts_revision = end.accounts.revision};
}

std::optional<Position> archived_position(const Directory& archive, std::uint64_t history) {
  std::optional<Position> known;
  try {
    const auto folder = archive.find_child(history_folder_name(history));
    if (!folder) return std::nullopt;
    if (const auto end = readable_end(*folder)) known = position_of(history, *end);
    const ArchiveMark mark = ArchiveMark::read(*folder);
    if (!known && mark == ArchiveMark()) return std::nullopt;
    Position& furthest = known ? *known : known.emplace(Position{history});
    furthest.commit = std::max({furthest.commit, mark.commit, mark.feared});
    furthest.accounts_revision = std::max(furthest.accounts_revision, mark.revision);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): what cannot be read proves nothing.
  }
  return known;
}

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

ForeignArchive::ForeignArchive(const Directory& folder, CommitNumber commit, std::string_view verb)
    : Error(fmt::format("the archive in {} {} a commit {} that this database lacks",
                        folder.path().string(), verb, commit)) {}

ForeignArchive::ForeignArchive(const Directory& folder)
    : Error(fmt::format("the archive in {} has a change to the accounts that this database lacks",
                        folder.path().string())) {}

void require_own_commit(const Directory& folder, CommitId commit, std::span<const Epoch> epochs) {
  // The running epoch may have made any number of commits, and each of those names it.
  const CopyState own{.epochs = {epochs.begin(), epochs.end()},
                      .commit = commit.epoch == 0 ? epochs.back().after : commit.number};
  if (lacks(own, {.commit = commit.number, .commit_epoch = commit.epoch})) {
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
  if (lacks({.accounts_revision = own.revision}, {.accounts_revision = change.revision}) ||
      change.contradicts(own)) {
    throw ForeignArchive(folder);
  }
}

void require_confirmed_accounts(const Directory& folder, AccountsMark own) {
  if (const auto end = readable_end(folder)) require_own_change(folder, end->accounts, own);
}

void require_known_end(const Directory& folder, std::uint64_t history,
                       std::span<const Epoch> epochs, AccountsMark accounts) {
  if (const auto end = readable_end(folder)) {
    require_own_commit(folder, end->through, epochs);
    return require_own_change(folder, end->accounts, accounts);
  }
  const Readable found = last_readable(folder, history, archived_files(folder));
  if (found.last) require_own_commit(folder, *found.last, epochs);
  require_own_change(folder, found.accounts, accounts);
  if (!found.refused) return;
  throw DiskError(
      fmt::format("neither the end nor the newest file in {} can be read", folder.path().string()));
}

void require_marked_commit(const Directory& folder, CommitNumber last) {
  CommitNumber marked = 0;
  try {
    marked = ArchiveMark::read(folder).commit;
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the start writes it anew.
  }
  if (lacks({.commit = last}, {.commit = marked})) throw ForeignArchive(folder, marked, "knows of");
}

}  // namespace strake
