#include "store/state/checkpoints.hpp"

#include "base/probe.hpp"
#include "store/state/pairing.hpp"

namespace strake::storage {
namespace {

constexpr std::size_t rows_per_entry = 16384;
constexpr std::size_t owned_extents_per_entry = 256;
constexpr std::size_t whole_journal_slack = 16 * block_size;
constexpr std::uint64_t eighths_when_drafting = 3;
constexpr std::uint64_t eighths_when_overgrown = 4;
constexpr auto scrub_worth_noting = std::chrono::minutes(2);

template <class... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};

// `pages` ascend. No run crosses an extent's end.
std::vector<PageRun> runs_of(std::span<const PageId> pages) {
  std::vector<PageRun> runs;
  for (const PageId page : pages) {
    if (runs.empty() || runs.back().first + runs.back().count != page || page % extent_pages == 0) {
      runs.push_back({page, 0});
    }
    ++runs.back().count;
  }
  return runs;
}

// Release 0.5.0 could write an extent's owners one checkpoint ahead of the extent. They wait here.
class ExtentLoader {
 public:
  explicit ExtentLoader(Ledger& ledger) : ledger_(ledger) {}

  void take(std::vector<ExtentOwners> all) {
    for (ExtentOwners& saved : all) {
      if (ledger_.has_extent(saved.extent)) {
        ledger_.owners().restore(saved);
      } else {
        early_[saved.extent] = std::move(saved);
      }
    }
  }

  void take(const std::vector<ExtentRecord>& records) {
    for (const ExtentRecord& record : records) {
      ledger_.add(record);
      if (const auto saved = early_.extract(record.index)) ledger_.owners().restore(saved.mapped());
    }
  }

 private:
  Ledger& ledger_;
  std::map<ExtentIndex, ExtentOwners> early_;
};

Root with_next_journal(Root root) {
  ++root.journal;
  root.journal_bytes = 0;
  return root;
}

}  // namespace

Checkpoints::Checkpoints(Disk& disk, Root root, PageIndex& index, PageFile& file, Ledger& ledger)
    : disk_(disk),
      index_(index),
      file_(file),
      ledger_(ledger),
      scrub_(root.scrub),
      root_(std::move(root)) {}

Root Checkpoints::root() const {
  const MutexLock lock(mutex_);
  return root_;
}

CommitNumber Checkpoints::load() {
  ExtentLoader extents(ledger_);
  const Overloaded load_entry{
      [&](std::vector<ExtentOwners> all) { extents.take(std::move(all)); },
      [&](const std::vector<ExtentRecord>& records) { extents.take(records); },
      [&](const PageRuns& entry) { load_pages(entry.runs.bytes()); },
      [&](std::vector<SessionRecord> records) {
        for (SessionRecord& record : records) ledger_.restore(std::move(record));
      },
      [&](ReceiptFiles entry) {
        ledger_.receipts().restore(std::move(entry.files), entry.through);
      },
      [&](const std::vector<DamagedImage>& images) { index_.damage().restore(images); },
      [](ReservedType /*refused when read*/) {},
      [&](const std::vector<SharedAccountRecord>& records) {
        for (const SharedAccountRecord& record : records)
          ledger_.accounts().restore(*record, root().replay.commit);
      },
      [&](const AsideImages& list) { index_.aside().restore(list); },
      [&](std::vector<KeptImage> images) {
        for (KeptImage& image : images) index_.restore(std::move(image));
      },
      [&](SavedRevisions saved) { index_.revisions().restore(std::move(saved)); },
      [&](std::vector<RevisionExpiry> all) { index_.revisions().restore(std::move(all)); },
      [&]<class Record>(const std::vector<Record>& records) {
        for (const Record& record : records) ledger_.add(record);
      }};
  read_journal(disk_, root(),
               [&](JournalEntry entry) { std::visit(load_entry, std::move(entry)); });
  ledger_.add(root().term);
  std::ignore = ledger_.take_changed_extents();
  receipts_through_ = ledger_.receipts().newest();
  epochs_ = ledger_.epochs().size();
  owners_through_ = ledger_.owners().change_count();
  whole_bytes_ = index_.table_extents() * extent_pages * PageTable::row_bytes;
  ledger_.receipts().verify_files();

  CommitNumber newest = receipts_through_;
  for (const ExtentIndex extent : index_.written_extents()) {
    for (PageId page = 0; page < extent_pages; ++page) {
      const PageId id = extent * extent_pages + page;
      file_.restore(index_.restored_location(id));
      newest = std::max<CommitNumber>(newest, index_.head(id).newest);
    }
  }
  for (const DamagedImage& image : index_.damage().for_checkpoint()) {
    file_.restore(Location(image.location));
  }
  for (const AsideImage& image : index_.aside().list().images) {
    for (const std::uint64_t place : image.version.places) file_.restore(Location(place));
  }
  index_.settle_kept([&](Location place) { file_.restore(place); });
  file_.finish_restoring();
  return newest;
}

void Checkpoints::load_pages(Bytes runs) {
  for (Decoder decoder(runs); !decoder.done();) {
    const auto run = decoder.get<PageRun>();
    const Bytes rows = decoder.take(run.count * sizeof(PageRow));
    for (PageId i = 0; i < run.count; ++i) {
      index_.restore(run.first + i, strake::load<PageRow>(&rows[i * sizeof(PageRow)]));
    }
  }
}

void Checkpoints::confirm(std::uint64_t log_end, bool parts_marked, bool member) {
  MutexLock lock(mutex_);
  root_.member = member;
  root_.log_end = log_end;
  root_.log_has_parity = true;
  root_.parts_marked = parts_marked;
  lock.unlock();
  // The copies may differ, or one be unforced, and the files that the older needs are about to go.
  repair_root(*open_existing(disk_, root_name), root());
  file_.force();  // The last run may have died between growing it and forcing it.
  confirm_pair(disk_);
  retire_other_journals(disk_, root());
  ledger_.receipts().remove_strays();
  is_in_log_folder_ = is_relocated(journal_file());
}

std::string Checkpoints::journal_file() const {
  return present_name(disk_, journal_name(root().journal));
}

void Checkpoints::record_log_end(std::uint64_t log_end, std::uint64_t followed) {
  Root next = root();
  const bool scrubbed = scrub().due - next.scrub.due >= scrub_worth_noting;
  if (next.log_end == log_end && next.followed == followed && !scrubbed) return;
  next.log_end = log_end;
  next.followed = followed;
  publish(next);
}

ScrubPoint Checkpoints::scrub() const {
  const MutexLock lock(mutex_);
  return scrub_;
}

void Checkpoints::note_scrub(ScrubPoint point) {
  const MutexLock lock(mutex_);
  scrub_ = point;
}

void Checkpoints::publish(Root next) {
  next.account_free = ledger_.accounts().free_log();
  next.scrub = scrub();
  write_root(*open_existing(disk_, root_name), next);
  const MutexLock lock(mutex_);
  root_ = next;
}

bool Checkpoints::write(const ReplayPoint& replay, const LogWriter& log,
                        std::size_t receipts_per_file) {
  while (ledger_.receipts().file(receipts_per_file, receipts_through_, is_in_log_folder_,
                                 from_free_space(disk_))) {
  }
  return write_either(
      replay, log,
      damaged_.exchange(false) || draft_is_ready() || has_grown(eighths_when_overgrown));
}

bool Checkpoints::has_grown(std::uint64_t eighths) const {
  return root().journal_bytes > whole_bytes_ * (8 + eighths) / 8 + whole_journal_slack;
}

bool Checkpoints::draft(std::size_t extents, Duration most_age) {
  const bool takes_long = index_.table_extents() > extents;
  const bool due = (takes_long && has_grown(eighths_when_drafting)) || age() >= most_age;
  if (due && !drafted_ && room_ >= whole_size()) {
    drafted_ = true;
    draft_ = begin_draft(disk_.open(present_name(disk_, spare_journal)));
  }
  if (!draft_ || draft_is_ready()) return false;
  add_extents(*draft_, extents);
  return true;
}

std::unique_ptr<Checkpoints::Draft> Checkpoints::begin_draft(std::unique_ptr<File> file) const {
  if (!file) return nullptr;
  JournalWriter journal(*file, with_next_journal(root()));
  const auto extents = index_.written_extents();
  return std::make_unique<Draft>(
      Draft{std::move(file), std::move(journal), {extents.begin(), extents.end()}});
}

void Checkpoints::add_extents(Draft& draft, std::size_t most) {
  std::vector<PageRun> runs;
  for (; !draft.left.empty() && runs.size() < most; draft.left.pop_front()) {
    runs.push_back({draft.left.front() * extent_pages, extent_pages});
  }
  add_pages(draft.journal, runs);
}

bool Checkpoints::write_either(const ReplayPoint& replay, const LogWriter& log, bool whole_first) {
  gather_changes();
  ledger_.receipts().retire_files();

  Root next = root();
  bool whole = whole_first && write_whole(next, replay);
  if (!whole && !write_changes(next, replay)) {
    whole = !whole_first && write_whole(next, replay);
    if (!whole) return false;
  }
  file_.force();  // After the rows are copied, so that it covers every image that they name.
  renew_pair(disk_);
  ++next.checkpoints;
  next.replay = replay;
  next.term = ledger_.term();
  next.log_end = log.durable();
  publish(next);

  saved_mends_ = gathered_mends_;
  changed_pages_.clear();
  changed_extents_.clear();
  file_.slabs().free(std::exchange(dead_slabs_, {}));
  if (whole) {
    retire_other_journals(disk_, next);
    is_in_log_folder_ = is_relocated(journal_file());
  }
  ledger_.receipts().remove_strays();
  return true;
}

bool Checkpoints::reserve(std::uint64_t bytes) {
  const auto journal = open_existing(disk_, journal_file());
  auto spare = disk_.open(present_name(disk_, spare_journal));
  if (!spare) {
    spare = disk_.create(spare_journal);
    disk_.force_folder(state_folder);
  }
  if (!spare) return false;
  // A reservation that fails may keep what it got, so none is tried that clearly cannot succeed.
  if (excess(bytes, journal->size()) + excess(bytes, spare->size()) <= free_bytes()) {
    for (File* file : {journal.get(), spare.get()}) {
      if (file->size() < bytes && file->reserve(bytes)) file->force();
    }
  }
  journal_size_ = journal->size();
  room_ = std::min(journal_size_.load(), spare->size());
  return room_ >= bytes;
}

std::uint64_t Checkpoints::free_bytes() const {
  return disk_.free_bytes(is_in_log_folder_ ? Segments::folder : state_folder);
}

void Checkpoints::reserve_for_changes(std::uint64_t bytes) {
  const auto journal = open_existing(disk_, journal_file());
  const std::uint64_t size = root().journal_bytes + bytes;
  if (size <= journal->size() + free_bytes() && journal->reserve(size)) journal->force();
  journal_size_ = journal->size();
}

bool Checkpoints::move(bool relocate, std::uint64_t bytes, const RoomMaker& make,
                       const LogWriter& log) {
  const auto suits = [&](const std::string& name) {
    const auto file = disk_.open(name);
    return file && is_relocated(name) == relocate && file->size() >= bytes;
  };
  const auto prepare_spare = [&] {
    const std::string former = present_name(disk_, spare_journal);
    const std::string spare = relocate ? relocated_name(spare_journal) : spare_journal;
    if (suits(former)) return true;
    draft_.reset();
    if (!make(spare, bytes)) return false;
    if (former != spare && disk_.open(former)) {
      disk_.remove(former);
      force_folder_of(disk_, former);
    }
    return true;
  };
  bool moved = false;
  if (prepare_spare() && !suits(journal_file())) {
    moved = write_either(root().replay, log, true) && suits(journal_file());
    if (moved) prepare_spare();
  }
  const std::uint64_t before = room_;
  reserve(0);
  return moved || room_ > before;
}

bool Checkpoints::relocate_receipts(std::uint64_t least, std::uint64_t most, const RoomMaker& make,
                                    const LogWriter& log) {
  Receipts& receipts = ledger_.receipts();
  const std::size_t count =
      std::min<std::size_t>(receipts.newest() - receipts.filed_through(), Receipts::fitting(most));
  if (count * sizeof(Receipt) < least) return false;
  // A file takes only what a checkpoint has had, and counts only once another lists it.
  const auto checkpoint = [&] { return write_either(root().replay, log, false); };
  return (receipts_through_ >= receipts.filed_through() + count || checkpoint()) &&
         receipts.file(count, receipts_through_, true, make) && checkpoint();
}

std::uint64_t Checkpoints::whole_size() const {
  const std::uint64_t entries = index_.table_extents() * extent_bytes + ledger_.encoded_bytes() +
                                index_.damage().encoded_bytes() + index_.aside().encoded_bytes() +
                                index_.revisions().encoded_bytes();
  return round_up(entries + entries / 128) + block_size;  // With the frames' headers and padding.
}

void Checkpoints::gather_changes() {
  const auto dead = file_.slabs().take_dead();  // Before the rows, by rule 3.
  dead_slabs_.insert(dead_slabs_.end(), dead.begin(), dead.end());

  gathered_mends_ = index_.damage().begin_checkpoint();
  const auto pages = index_.take_changed();
  changed_pages_.insert(changed_pages_.end(), pages.begin(), pages.end());
  sort_unique(changed_pages_);
  if (draft_) draft_->changed.insert(draft_->changed.end(), pages.begin(), pages.end());
}

bool Checkpoints::write_whole(Root& root, const ReplayPoint& replay) {
  // Only a checkpoint that has each row once is sure to fit.
  return (draft_ && write_whole_from(std::move(draft_), root, replay)) ||
         write_whole_from(nullptr, root, replay);
}

bool Checkpoints::write_whole_from(std::unique_ptr<Draft> draft, Root& root,
                                   const ReplayPoint& replay) {
  Root fresh = with_next_journal(root);
  const std::string spare = present_name(disk_, spare_journal);
  const std::string home = journal_name(fresh.journal);
  const std::string name = is_relocated(spare) ? relocated_name(home) : home;
  const bool reused = disk_.open(spare) && disk_.rename(spare, name);
  if (!draft || !reused) draft = begin_draft(reused ? disk_.open(name) : disk_.create(name));
  if (!draft) return false;
  JournalWriter& journal = draft->journal;

  add_extents(*draft, draft->left.size());
  if (!draft->changed.empty()) probe<"rows changed during a draft">();
  sort_unique(draft->changed);
  add_pages(journal, runs_of(draft->changed));
  for (auto some = ledger_.sessions_after({}); !some.empty();) {
    auto more = ledger_.sessions_after(some.back().key);
    journal.add(std::exchange(some, std::move(more)));
  }
  journal.add(ledger_.accounts().whole_before(replay.resume.address, replay.commit));
  if (!finish(journal, fresh, 0, 0)) {
    retire_other_journals(disk_, root);
    return false;
  }
  disk_.force_folder(state_folder);  // Even for a relocated file, which a stray there would hide.
  if (is_relocated(name)) force_folder_of(disk_, name);
  probe<"whole checkpoint">();
  whole_bytes_ = fresh.journal_bytes;
  whole_at_ = disk_.steady_now();
  drafted_ = false;
  root = fresh;
  return true;
}

bool Checkpoints::write_changes(Root& root, const ReplayPoint& replay) {
  const auto file = open_existing(disk_, journal_file());
  JournalWriter journal(*file, root);
  add_pages(journal, runs_of(changed_pages_));
  journal.add(ledger_.accounts().between(root.replay.resume.address, replay.resume.address));
  return finish(journal, root, receipts_through_, epochs_);
}

void Checkpoints::add_pages(JournalWriter& journal, std::span<const PageRun> runs) {
  std::vector<std::byte> bytes;
  const auto append = [&](Bytes more) { bytes.insert(bytes.end(), more.begin(), more.end()); };
  std::array<PageRow, extent_pages> all_rows;
  std::vector<KeptImage> kept;
  for (const PageRun& run : runs) {
    const auto rows = std::span(all_rows).first(run.count);
    index_.copy_rows(run.first, rows, kept);
    append(std::as_bytes(std::span(&run, 1)));
    append(std::as_bytes(rows));
    if (bytes.size() >= rows_per_entry * sizeof(PageRow) || kept.size() >= rows_per_entry ||
        &run == &runs.back()) {
      journal.add(PageRuns{Buffer::copy(bytes)});
      bytes.clear();
      if (!kept.empty()) journal.add(std::exchange(kept, {}));
    }
  }
}

std::uint64_t Checkpoints::add_extents_and_owners(JournalWriter& journal, bool whole) {
  const PageOwners& owners = ledger_.owners();
  const auto [owned, through] = owners.changes_after(whole ? 0 : owners_through_);  // By rule 4.
  auto changed = ledger_.take_changed_extents();
  changed.merge(changed_extents_);
  changed_extents_ = std::move(changed);

  std::vector<ExtentRecord> extents;
  if (whole) {
    for (const Extent& extent : ledger_.extents()) {
      extents.push_back({static_cast<ExtentIndex>(extents.size()), extent});
    }
  } else {
    for (const auto& [index, extent] : changed_extents_) extents.push_back({index, extent});
  }
  journal.add(std::move(extents));

  std::vector<ExtentOwners> some;
  for (const ExtentIndex index : owned) {
    some.push_back(owners.of_extent(index));
    if (some.size() == owned_extents_per_entry || index == owned.back()) {
      journal.add(std::exchange(some, {}));
    }
  }
  return through;
}

// Adds what both kinds of checkpoint end with.
bool Checkpoints::finish(JournalWriter& journal, Root& root, CommitNumber receipts_after,
                         std::size_t first_epoch) {
  const bool whole = root.journal_bytes == 0;
  const std::uint64_t owners_through = add_extents_and_owners(journal, whole);

  const auto epochs = ledger_.epochs();
  std::vector<EpochRecord> new_epochs;
  for (std::size_t i = first_epoch; i < epochs.size(); ++i) new_epochs.push_back({i, epochs[i]});
  journal.add(std::move(new_epochs));

  journal.add(index_.damage().for_checkpoint());
  if (AsideImages aside = index_.aside().list(); aside.through != 0) journal.add(std::move(aside));
  SavedRevisions revisions = index_.revisions().save();
  const CommitNumber revised = revisions.through;
  if (revised != (whole ? 0 : revisions_through_)) {
    journal.add(std::move(revisions));
    if (auto all = index_.revisions().expiries(); !all.empty()) journal.add(std::move(all));
  }

  const Receipts& receipts = ledger_.receipts();
  journal.add(ReceiptFiles{receipts.files(), receipts.filed_through()});
  CommitNumber through = std::max(receipts_after, receipts.filed_through());
  for (const CommitNumber newest = receipts.newest(); through < newest;) {
    auto some = receipts.after(through, newest - through);
    through = some.back().commit;
    journal.add(std::move(some));
  }

  const auto length = journal.finish();
  if (!length) return false;
  root.journal_bytes = *length;
  receipts_through_ = through;
  revisions_through_ = revised;
  owners_through_ = owners_through;
  epochs_ = epochs.size();
  return true;
}

}  // namespace strake::storage
