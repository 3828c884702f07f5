#include <fmt/format.h>

#include "store/recovery/verify_pages.hpp"
#include "store/replica/log_outline.hpp"
#include "store/state/pairing.hpp"
#include "store/state/unarchived_log.hpp"
#include "store/store_state.hpp"

namespace strake {

using namespace storage;

namespace {

// The parts of a store that is only read.
struct ClosedStore {
  explicit ClosedStore(Disk& its_disk) : disk(its_disk) {}

  CommitNumber verify(const OnProgress& progress, std::size_t threads) {
    replay_all(disk, root, segments, checkpoints, contents);
    contents.ledger.receipts().verify_blocks();
    verify_pages(contents, threads, progress);
    return contents.last_commit();
  }

  Disk& disk;
  Root root = read_root(disk);
  Segments segments{disk, root.identity, root.replay.resume.address};
  Contents contents{disk, root, segments, StoreOptions{}};
  Checkpoints checkpoints{disk, root, contents.index, contents.file, contents.ledger};
};

// An old page file may be shorter than the checkpoint's.
void lengthen_page_file(Disk& disk) {
  ClosedStore store(disk);
  try {
    std::ignore = store.checkpoints.load();
  } catch (const Corrupt&) {  // The next start reports any other damage.
    if (!store.contents.file.lengthen()) report_no_room(disk, PageFile::folder);
  }
}

// A copy of the log may lack its last files. If the checkpoint has every commit, they held nothing.
void complete_unneeded_log(Disk& disk, const Root& root) {
  const std::uint64_t resume = root.replay.resume.address;
  const std::uint64_t marked = marked_log_end(disk, root.parts_marked);
  const bool marks_each_commit = root.parts_marked && !root.member && format_of(disk) >= 5;
  if (!marks_each_commit || std::max(marked, root.log_end) > resume ||
      holds_nothing(disk, Segments::folder))
    return;
  for (Segments segments(disk, root.identity, resume); segments.writable_end() <= resume;) {
    if (!segments.extend(false)) return;  // The next start names any file that it needs.
  }
}

// Whatever copied the files may have left them in memory.
void force_copied_files(Disk& disk) {
  for (const char* folder : store_folders) {
    if (holds_nothing(disk, folder)) continue;
    disk.make_folder(folder);
    for (const std::string& name : disk.list(folder)) {
      if (name.ends_with("/lost+found")) continue;
      // Each history leaves empty files in the trail: mere names, which the folder's flush keeps.
      const auto file = open_existing(disk, name);
      if (file->size() > 0 || !trail::VolumeName::parse(name)) file->force();
    }
    disk.force_folder(folder);
  }
}

HistoryChanges after_new_history(const Root& found) {
  std::vector<EndedHistory> ended = found.history_changes.ended;
  if (!found.must_draw_ids) ended.push_back({found.identity.history});  // Or it has no commit.
  if (ended.size() > HistoryChanges::most_ended) ended.erase(ended.begin());
  return {std::move(ended)};
}

}  // namespace

void Store::create(Disk& disk, std::uint64_t history, const StoreOptions& options,
                   const std::optional<Accounts>& accounts) {
  for (const char* folder : store_folders) {
    if (holds_nothing(disk, folder)) continue;
    throw AlreadyExists(fmt::format(
        "{} already holds a database, or part of one. Choose an empty folder", disk.path("")));
  }
  for (const char* folder : store_folders) disk.make_folder(folder);
  const auto make = [&](const std::string& name, const char* folder, std::uint64_t size) {
    auto file = create_reserved(disk, name, size);
    if (!file) report_no_room(disk, folder);
    file->force();
    disk.force_folder(folder);
    return file;
  };

  Root root{.identity = {history, disk.random(), options.segment_bytes, options.slab_bytes},
            .log_has_parity = true,
            .parts_marked = true};
  Segments segments(disk, root.identity, 0);
  while (segments.writable_end() < segments.least_round_end()) {
    if (!segments.extend(true)) report_no_room(disk, Segments::folder);
  }
  make(PageFile::name, PageFile::folder, 0);
  const auto journal_file = make(journal_name(root.journal), state_folder, 0);
  if (accounts) {
    JournalWriter journal(*journal_file, root);
    journal.add(std::vector{SharedAccountRecord(as_record(*accounts))});
    const auto length = journal.finish();
    if (!length) report_no_room(disk, state_folder);
    root.journal_bytes = *length;
  }
  if (!mark_parts(disk)) report_no_room(disk, state_folder);
  write_root(*make(root_name, state_folder, root_bytes), root);
}

void Store::adopt(Disk& disk, std::optional<std::uint64_t> new_history) {
  require_adoptable(disk);
  const Root found = read_root(disk);
  const bool paired = is_paired(disk);
  if (!new_history) require_copied_together(disk, /*member=*/false);
  if (!were_copied_together(disk)) lengthen_page_file(disk);
  force_copied_files(disk);
  if (!is_original(disk, found.parts_marked)) {
    complete_unneeded_log(disk, found);
    if (!new_history && !found.member) take_back_unarchived_log(disk, found);
  }
  const auto file = open_existing(disk, root_name);
  if (new_history) {
    // The marks come last, so that a crash leaves a copy that is still not served.
    Root root = found;
    root.identity.history = *new_history;
    root.must_draw_ids = true;
    root.history_changes = after_new_history(found);
    repair_root(*file, found);
    write_root(*file, root);
  }
  const std::uint64_t log_end = new_history ? 0 : marked_log_end(disk, found.parts_marked);
  if (!is_original(disk, found.parts_marked) && !mark_parts(disk, log_end)) {
    if (new_history) write_root(*file, found);
    report_no_room(disk, state_folder);
  }
  if (!paired || (new_history && !was_ever_paired(disk))) pair_anew(disk);
}

void Store::note_return(Disk& disk) {
  Root root = read_root(disk);
  const auto file = open_existing(disk, root_name);
  repair_root(*file, root);
  ++root.history_changes.returns;
  root.history_changes.returned_at = unknown_commit;
  write_root(*file, root);
}

LogOutline outline_of_log(Disk& disk) {
  ClosedStore store(disk);
  replay_all(disk, store.root, store.segments, store.checkpoints, store.contents);
  Ledger& ledger = store.contents.ledger;
  return {ledger.epochs(), ledger.accounts().at(std::numeric_limits<CommitNumber>::max()),
          store.contents.last_commit()};
}

void require_sound_up_to_checkpoint(Disk& disk) {
  ClosedStore store(disk);
  replay_all(disk, store.root, store.segments, store.checkpoints, store.contents,
             AsMember{.in_doubt = true, .may_lose_end = true});
}

CommitNumber Store::verify(Disk& disk, const OnProgress& progress, std::size_t threads) {
  ClosedStore store(disk);
  // A copy has yet to be adopted, which leaves it one pair.
  require_copied_together(disk, store.root.member);
  if (is_original(disk, store.root.parts_marked)) require_paired(disk, store.root.member);
  return store.verify(progress, threads);
}

}  // namespace strake
