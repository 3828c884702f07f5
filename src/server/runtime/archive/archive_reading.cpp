#include "runtime/archive/archive_reading.hpp"

#include <fmt/core.h>

#include "archive/link.hpp"
#include "archive/state.hpp"
#include "folder/errors.hpp"
#include "folder/generation.hpp"
#include "folder/restore_note.hpp"
#include "runtime/archive/archive_watch.hpp"

namespace strake::server {
namespace {

void require_nothing_since(const RestoreNote& restore, const Directory& archive) {
  for (const Position& then : restore.in_archive) {
    const auto now = archived_position(archive, then.history);
    if (!now || !has_gone_on(restore.in_archive, *now)) continue;
    const Directory folder(archive.path() / history_folder_name(then.history));
    if (now->commit > then.commit)
      throw ForeignArchive(folder, now->commit, "has, since the restore,");
    throw ForeignArchive(folder);
  }
}

}  // namespace

FolderOutline FolderOutline::of(const Folder& folder, const Store& store) {
  return {folder, store.history(), store.epochs(), store.accounts()};
}

FolderOutline FolderOutline::of(const Folder& folder, std::uint64_t history, LogOutline log) {
  log.epochs.push_back({std::numeric_limits<std::uint64_t>::max(), log.commit});
  return {folder, history, std::move(log.epochs), std::move(log.accounts)};
}

std::optional<Directory> read_archive(const ArchivePlace& place, const FolderOutline& outline) {
  const auto& [folder, history, epochs, accounts] = outline;
  std::optional<Directory> archive;
  try {
    archive = open_archive(place);
  } catch (const DiskError&) {
    if (place.is_new()) return std::nullopt;  // The archiver makes it, or says why it cannot.
    throw;
  }
  const ArchiveState state = ArchiveState::whatever_in(folder.directory());
  if (state.history == history && state.has_had_files() && !place.is_new() &&
      (place.identity == 0 || state.identity == place.identity)) {
    require_history(*archive, history);
  }
  require_live(*archive, pedigree_of(folder.directory(), history, accounts));
  if (const auto restore = RestoreNote::read(folder.directory(), history, epochs.back().after)) {
    require_nothing_since(*restore, *archive);
  }
  if (const auto own = archive->find_child(history_folder_name(history))) {
    require_known_end(*own, history, epochs, mark_of(accounts));
    require_marked_commit(*own, epochs.back().after);
  }
  return archive;
}

void require_no_other_archive(const ArchivePlace& place, const Folder& folder) {
  if (!is_another_archive(place)) return;
  throw WrongFolder(fmt::format(
      "{0} does not hold this database's archive, which was set at {1}. Name that one, wherever "
      "this machine has it. To archive in {0} from now on, run `strake archive set {2} {0}`",
      place.path.string(), place.usual.string(), folder.path().string()));
}

std::optional<std::string> require_no_proof_in(const ArchivePlace& place, const Folder& folder,
                                               const Store& store) {
  try {
    if (!is_archive_skipped(folder.directory()))
      std::ignore = read_archive(place, FolderOutline::of(folder, store));
    return std::nullopt;
  } catch (const ForeignArchive& proof) {
    refuse_old_disk(folder.path(), place.path, proof);
  } catch (const Superseded& proof) {
    refuse_superseded(folder, proof);
  } catch (const DiskError& error) {
    return error.what();
  }
}

std::optional<std::string> lack_shown_by_archive(const Folder& folder, std::uint64_t history,
                                                 LogOutline log) {
  try {
    if (const auto place = ArchiveChoice(folder, history, log.accounts).place())
      std::ignore = read_archive(*place, FolderOutline::of(folder, history, std::move(log)));
  } catch (const ForeignArchive& proof) {
    return proof.what();
  } catch (const DiskError& error) {
    if (is_archive_skipped(folder.directory())) return std::nullopt;
    return fmt::format(
        "the archive cannot be read ({}). Mount it, or run `strake archive skip {}` if it is gone. "
        "It may have commits that this folder lacks",
        error.what(), folder.path().string());
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): a start reports it.
  }
  return std::nullopt;
}

}  // namespace strake::server
