#include "repair/copies.hpp"

#include <fmt/core.h>

#include "backup/restore.hpp"
#include "base/containers.hpp"
#include "folder/errors.hpp"

namespace strake::repair {
namespace {

// Whether the store has been through this state. Format 1 names no epoch.
bool in_past_of(const Store& store, std::optional<std::uint64_t> epoch, CommitNumber commit) {
  const std::vector<Epoch>& epochs = store.epochs();
  if (!epoch) return commit <= store.newest().commit();
  const auto found = std::ranges::find(epochs, *epoch, &Epoch::id);
  return epochs.end() - found > 1 && commit <= std::next(found)->after;
}

void apply(const WholeCommit& commit, Copies& copies) {
  for (const Redo& part : commit.parts) {
    for (const PageRedo& redo : part.pages()) {
      if (Page* page = find_in(copies.pages, redo.page)) {
        *page = apply_redo(*page, {&redo.records, 1});
      }
    }
  }
  copies.as_of = commit.number;
}

void roll_forward(ArchiveReader archive, std::optional<std::uint64_t> epoch, const Store& store,
                  CommitNumber needed, Copies& copies, const OnProgress& progress) {
  while (copies.as_of < needed) {
    const auto record = archive.next();
    if (!record) return;
    progress(archive.files_done(), archive.file_count());
    if (const auto* mark = std::get_if<EpochMark>(&*record)) epoch = mark->epoch;
    const auto* commit = std::get_if<WholeCommit>(&*record);
    if (commit == nullptr || commit->number <= copies.as_of) continue;
    if (!in_past_of(store, epoch, commit->number)) {
      throw Corrupt(fmt::format("the archive's commit {} is not this database's", commit->number));
    }
    apply(*commit, copies);
  }
}

}  // namespace

Copies recover_copies(const Options& options, const Store& store, const Remnants& damaged,
                      const OnProgress& progress) {
  const backup::BackupReader backup(options.backup.value());
  const protocol::Inventory& state = backup.manifest().inventory;
  if (state.history != store.history() || !in_past_of(store, state.epoch, state.commit)) {
    throw WrongFolder(fmt::format(
        "{} is not a backup of this database's history; name one taken from it since it was made "
        "or restored",
        options.backup->string()));
  }

  Copies copies{.as_of = state.commit};
  for (const auto& [page, left] : damaged) copies.pages[page] = {};
  const auto take = [&](const backup::PageRecord& record) {
    if (Page* page = find_in(copies.pages, record.page)) *page = record.image;
  };
  backup.read_pages(take, progress);
  if (!options.archive) return copies;
  try {
    roll_forward(backup::open_archive(*options.archive, backup.manifest()), state.epoch, store,
                 commit_needed(damaged), copies, progress);
  } catch (const Corrupt& trouble) {
    copies.archive_trouble = trouble.what();
  }
  return copies;
}

CommitNumber commit_needed(const Remnants& damaged) {
  CommitNumber needed = 0;
  for (const auto& [page, left] : damaged) needed = std::max(needed, left.lost_through);
  return needed;
}

}  // namespace strake::repair
