#include "store/store.hpp"

#include <fmt/format.h>

#include "base/check.hpp"
#include "base/probe.hpp"
#include "store/epochs.hpp"
#include "store/live_copy.hpp"
#include "store/log/catch_up.hpp"
#include "store/log/receiver.hpp"
#include "store/maintenance.hpp"
#include "store/recovery.hpp"
#include "store/resident_pages.hpp"

namespace strake {

using namespace storage;

namespace {

// More than this waiting for the log's disk would only add to everyone's wait.
constexpr std::uint64_t most_groups_queued = 16;

bool drops_revision(std::span<const Redo> parts) {
  const auto pages = parts.front().pages();
  return parts.size() == 1 && pages.size() == 1 && pages[0].page == revisions_page &&
         pages[0].erases && pages[0].growth == 0 && parts.front().size() < block_size / 2;
}

}  // namespace

struct Store::State {
  State(Disk& the_disk, const StoreOptions& the_options, const Root& root, Pipeline::Set set)
      : disk(the_disk),
        options(the_options),
        history(root.history()),
        identity(root.identity),
        segments(disk, identity, root.replay.resume.address),
        end_file(disk, identity),
        pipeline(set),
        contents(disk, root, segments, options.memory_bytes),
        checkpoints(disk, root, contents),
        log(segments, identity, pipeline, end_file, tail_memory),
        log_begin(recover(root)),
        space(disk, root.identity, contents, segments, log),
        tail(disk, segments, log, root, options.kept_log_bytes),
        maintenance(disk, options, contents, segments, log, checkpoints, space, tail, tail_memory) {
    contents.publish();
    space.survey(checkpoints.root());
  }

  // Gives the log's end.
  std::uint64_t recover(const Root& root) {
    Recovery{disk, root, segments, end_file, pipeline, contents, checkpoints}.recover(options);
    return pipeline.appended();
  }

  void open_epoch(std::uint64_t epoch, std::optional<TermRecord> term) {
    check(!std::exchange(opened, true), "a store begins one epoch");
    const LogSummary before = pipeline.summary();
    appended_commit = before.commit;
    log.open({before.epochs, {epoch, before.commit}}, term);
  }

  [[nodiscard]] Admission admit_groups(std::uint64_t bytes) {
    const Admission admission = space.check_groups(bytes);
    return admission == Admission::granted ? throttle(false, bytes) : admission;
  }

  // A standby may have to take a long tail before any of it can become durable.
  [[nodiscard]] std::uint64_t waiting_bytes() const {
    const std::uint64_t done = opened ? log.durable() : pipeline.progress().forced.address;
    return log.queued_bytes() + excess(pipeline.appended(), done);
  }

  // Holds commits back while the log's disks or the cleaner is behind. A large transaction takes
  // a while to log, so those under way count against another, but not against a small one.
  // It may also take the backlog far past its limit, so it leaves small ones room to pass it.
  [[nodiscard]] Admission throttle(bool large, std::uint64_t log_bytes) {
    const std::uint64_t limit = maintenance.backlog_limit();
    const bool behind = contents.backlog.weight() + (large ? log.reserved() : 0) >= limit;
    if ((!behind || (!large && log_bytes < room_to_pass)) &&
        waiting_bytes() < most_groups_queued * options.group_bytes) {
      if (behind) room_to_pass -= log_bytes;
      if (large) room_to_pass = std::max(room_to_pass, std::min(log_bytes, limit / 2));
      return Admission::granted;
    }
    probe<"commit waits for the store">();
    return space.stuck ? Admission::disk_full : Admission::later;
  }

  // After a failure nothing says what is on disk, so only recovery may go on (S4). Later calls
  // repeat the reason, since any thread may be the first to report it.
  template <class Work>
  auto unless_failed(Work work) {
    if (failed) throw DiskError(failure);
    try {
      return work();
    } catch (const std::exception& error) {
      fail(error.what());
      throw;
    } catch (...) {
      fail("an earlier write failed. Restart the server");
      throw;
    }
  }

  void fail(const char* reason) {
    const std::lock_guard lock(mutex);
    if (!failed) failure = reason;
    failed = true;
  }

  Disk& disk;
  const StoreOptions options;
  const std::uint64_t history;
  const Identity identity;
  Segments segments;
  LogEndFile end_file;
  Pipeline pipeline;
  Contents contents;
  Checkpoints checkpoints;
  TailMemory tail_memory{std::min(options.group_bytes, options.memory_bytes / 16)};
  LogWriter log;
  const std::uint64_t log_begin;  // Those below are made after recovery.
  Space space;
  LogTail tail;
  Maintenance maintenance;
  LogReceiver receiver{identity, pipeline, tail_memory,
                       [this](std::uint64_t bytes) { return admit_groups(bytes); }};

  // The appending thread's.
  bool opened = false;
  CommitNumber appended_commit = 0;
  std::uint64_t appended_entries = 0;  // Zero until this epoch has a record of them.
  std::uint64_t room_to_pass = 0;      // Bytes of log, for small commits past the backlog's limit.
  // The indexing thread's. `epochs` changes once, before `leading` does.
  std::vector<Epoch> epochs = contents.ledger.epochs();
  std::atomic<bool> leading = false;

  std::mutex admitting;  // Makes one step of finding room in the log and reserving it.
  std::mutex mutex;      // Guards the setting of `failure`.
  std::atomic<std::uint64_t> flushes = 0;
  std::atomic<bool> failed = false;
  std::string failure;
};

void Store::create(Disk& disk, std::uint64_t history, const StoreOptions& options) {
  for (const char* folder : {state_folder, Segments::folder, PageFile::folder}) {
    const auto names = disk.list(folder);
    // A folder that is a mount point is never quite empty.
    if (std::ranges::all_of(names, [](auto& name) { return name.ends_with("/lost+found"); }))
      continue;
    throw AlreadyExists(fmt::format(
        "{} already holds a database, or part of one. Choose an empty folder", disk.path("")));
  }
  const auto make = [&](const std::string& name, const char* folder, std::uint64_t size) {
    auto file = create_reserved(disk, name, size);
    if (!file) report_no_room(disk, folder);
    file->force();
    disk.force_folder(folder);
    return file;
  };

  const Root root{{history, disk.random(), options.segment_bytes, options.slab_bytes}};
  Segments segments(disk, root.identity, 0);
  if (!segments.extend(true) || !segments.extend(true)) report_no_room(disk, Segments::folder);
  make(PageFile::name, PageFile::folder, 0);
  make(journal_name(root.journal), state_folder, 0);
  if (!LogEndFile::create(disk, root.identity)) report_no_room(disk, state_folder);
  write_root(*make(root_name, state_folder, root_bytes), root);
}

Store::Store(Disk& disk, const StoreOptions& options, std::uint64_t epoch)
    : state_(std::make_unique<State>(disk, options, read_root(disk), Pipeline::Set::of_one)) {
  state_->open_epoch(epoch, std::nullopt);
  while (state_->log.promised() > state_->segments.writable_end()) {
    if (!state_->segments.extend(false)) report_no_room(disk, Segments::folder);
  }
  std::ignore = flush();
  state_->flushes = 0;
}

Store::Store(Disk& disk, const StoreOptions& options, AsStandby /*tag*/)
    : state_(std::make_unique<State>(disk, options, read_root(disk), Pipeline::Set::of_several)) {}

Store::~Store() = default;

CommitNumber Store::verify(Disk& disk, const OnProgress& progress) {
  const Root root = read_root(disk);
  Segments segments(disk, root.identity, root.replay.resume.address);
  Contents contents(disk, root, segments, StoreOptions{}.memory_bytes);
  Checkpoints checkpoints(disk, root, contents);
  LogEndFile end_file(disk, root.identity);
  Pipeline pipeline(Pipeline::Set::of_one);
  Recovery{disk, root, segments, end_file, pipeline, contents, checkpoints}.inspect();
  contents.ledger.receipts().verify_blocks();

  const auto extents = contents.index.written_extents();
  for (std::size_t done = 0; done < extents.size(); progress(++done, extents.size())) {
    std::vector<Recipe> recipes;
    for (PageId page = 0; page < extent_pages; ++page) {
      const PageId id = (extents[done] * extent_pages) + page;
      recipes.push_back(contents.index.recipe(id, contents.last_commit()).value());
      for (const auto& kept : contents.kept_images.of(id)) {
        recipes.push_back(contents.index.recipe(id, kept.commit).value());
      }
    }
    std::ignore = contents.builder.build(std::move(recipes), PageBuilder::OnDamage::throw_corrupt);
  }
  return contents.last_commit();
}

std::uint64_t Store::history() const { return state_->history; }
const std::vector<Epoch>& Store::epochs() const { return state_->epochs; }
std::vector<Extent> Store::recovered_extents() const { return state_->contents.ledger.extents(); }
std::vector<Epoch> Store::visible_epochs() const { return state_->contents.ledger.epochs(); }
AccountsRecord Store::accounts() const { return state_->contents.ledger.accounts(); }
EntriesRecord Store::entries() const { return state_->contents.ledger.entries(); }
std::chrono::system_clock::time_point Store::time_of_day() const { return state_->disk.now(); }
Snapshot Store::newest() const { return state_->contents.newest(); }

Admission Store::admit(std::span<const Redo> parts) {
  State& state = *state_;
  if (parts.empty()) return state.space.check_small_record();
  std::uint64_t log_bytes = 0;
  std::uint64_t growth = 0;
  Admission admission = Admission::granted;
  for (const Redo& part : parts) {
    if (part.size() > 0) log_bytes += LogWriter::room_for(part.size());
    for (const PageRedo& redo : part.pages()) {
      if (redo.patches && state.contents.index.damaged(redo.page)) return Admission::page_damaged;
      growth += redo.growth + state.contents.kept_by_changing(redo.page);
      admission = std::max(admission, state.contents.page_limit.check(redo));
    }
  }
  const std::lock_guard lock(state.admitting);
  if (drops_revision(parts)) {  // It is how a user makes room, so it may use the log's reserve.
    admission = state.space.check_small_record();
  } else {
    if (admission == Admission::granted) admission = state.space.check(log_bytes, growth);
    if (admission == Admission::granted) admission = state.throttle(parts.size() > 1, log_bytes);
  }
  if (admission != Admission::granted) return admission;

  state.log.reserve(log_bytes);
  for (const Redo& part : parts) state.contents.page_limit.admit(part);
  return Admission::granted;
}

LogPosition Store::append_part(const TransactionId& id, Redo part) {
  return state_->log.append(PartRecord{id, std::move(part)});
}

LogPosition Store::append_commit(const TransactionId& id, CommitNumber commit, Redo last_part) {
  check(commit == ++state_->appended_commit, "commit numbers count up by one");
  return state_->log.append(CommitRecord{id, commit, std::move(last_part)});
}

LogPosition Store::append_extent(ExtentIndex index, const Extent& extent) {
  return state_->log.append(ExtentRecord{index, extent});
}

Admission Store::append_entries(std::vector<StoredEntry> entries) {
  State& state = *state_;
  check(state.leading, "only a store that leads logs entries");
  const std::uint64_t number =
      std::max(state.appended_entries, state.contents.ledger.entries_number()) + 1;
  LogRecord record = EntriesRecord{number, std::move(entries)};
  const std::uint64_t room = LogWriter::room_for(record);
  const std::lock_guard lock(state.admitting);
  const Admission admission =
      room <= block_size ? state.space.check_small_record() : state.space.check(room, 0);
  if (admission != Admission::granted) return admission;
  state.log.append(std::move(record));
  state.appended_entries = number;
  return admission;
}

Admission Store::append_accounts(AccountsRecord accounts) {
  check(state_->leading, "only a store that leads logs accounts");
  LogRecord record = std::move(accounts);
  const std::lock_guard lock(state_->admitting);
  const Admission admission = state_->space.check(LogWriter::room_for(record), 0);
  if (admission == Admission::granted) state_->log.append_aside(std::move(record));
  return admission;
}

LogPosition Store::appended() const { return state_->log.appended(); }

bool Store::force(const std::function<void(const Buffer&)>& send) {
  State& state = *state_;
  return state.unless_failed([&] {
    if (const auto group = state.log.lay_out(state.disk.now()); group && send) send(*group);
    if (!state.log.force(state.options.group_bytes)) return false;
    ++state.flushes;
    return true;
  });
}

bool Store::has_unforced() const {
  return state_->log.queued_bytes() > 0 || state_->pipeline.has_work();
}

std::optional<Forced> Store::index() {
  State& state = *state_;
  return state.unless_failed([&]() -> std::optional<Forced> {
    std::vector<Group> groups = state.pipeline.take_durable();
    if (groups.empty()) return std::nullopt;
    const std::optional<LogPosition> through = groups.back().through;
    for (Group& group : groups) state.contents.apply(std::move(group), true);
    state.pipeline.note_visible();
    if (through && !state.leading) {
      state.epochs = state.contents.ledger.epochs();
      state.leading = true;
    }
    return Forced{through.value_or(0), state.contents.newest()};
  });
}

bool Store::record_log_end() {
  return state_->unless_failed([&] { return state_->end_file.record(progress().durable); });
}

LogProgress Store::progress() const { return state_->pipeline.progress(); }
LogRank Store::rank() const { return state_->pipeline.rank(); }

Acceptance Store::accept(std::uint64_t term, Bytes groups) {
  check(!state_->opened, "only a standby accepts groups");
  return state_->receiver.accept(term, groups);
}

void Store::note_replicated(LogPoint point) { state_->pipeline.note_replicated(point); }

Admission Store::begin_epoch(std::uint64_t epoch, std::uint64_t term) {
  check(term > state_->pipeline.summary().term, "terms rise");
  const Admission admission = state_->space.check_small_record();
  if (admission == Admission::granted) state_->open_epoch(epoch, TermRecord{term});
  return admission;
}

bool Store::leading() const { return state_->leading; }

std::optional<std::vector<Buffer>> Store::read_groups(LogPoint from,
                                                      std::uint64_t most_bytes) const {
  return storage::read_groups(state_->segments, state_->identity, state_->pipeline, from,
                              most_bytes);
}

void Store::hold_log_from(std::uint64_t address) { state_->segments.hold_from(address); }

Lineage Store::lineage() const {
  const CommitNumber commit = newest().commit();
  return {commit, epoch_of(state_->contents.ledger.epochs(), commit)};
}

bool Store::has_had(Lineage state) const {
  return state.commit <= newest().commit() &&
         state.epoch == epoch_of(state_->contents.ledger.epochs(), state.commit);
}

std::unique_ptr<CopySource> Store::begin_copy(std::uint64_t piece_bytes) {
  State& state = *state_;
  return std::make_unique<LiveCopy>(state.disk, state.contents.file.slabs(), state.segments,
                                    state.pipeline, state.checkpoints, piece_bytes);
}

bool Store::absorb() {
  return state_->unless_failed([&] { return state_->maintenance.absorb(); });
}

bool Store::maintain() {
  return state_->unless_failed([&] { return state_->maintenance.step(); });
}

void Store::note_disk(DiskState state) { state_->maintenance.note_disk(state); }

void Store::pass_to(const Snapshot& state) { state_->contents.snapshots->pass_to(state.commit()); }

bool Store::expiry_is_near() const {
  const auto& [contents, options] = std::tie(state_->contents, state_->options);
  return 4 * contents.old_version_bytes() > options.old_version_bytes_when_short() ||
         4 * contents.index.footprint().old_memory > options.old_version_memory();
}

void Store::note_holders(std::vector<ViewHolder> holders) {
  state_->contents.snapshots->note_holders(std::move(holders));
}

std::optional<CommitNumber> Store::version(PageId page, const Snapshot& state) const {
  const CommitNumber version = state_->contents.index.version(page, state.commit());
  // Versions go only after their snapshot has expired, so this vouches for the answer.
  return state.expired() ? std::nullopt : std::optional(version);
}

CommitNumber Store::head(PageId page) const { return state_->contents.index.head(page).newest; }

std::optional<ObjectSet> Store::changed_since(PageId page, CommitNumber since,
                                              const Snapshot& state) const {
  ObjectSet changed = state_->contents.index.changed_between(page, since, state.commit());
  if (changed.is_all() || state.expired()) return std::nullopt;
  return changed;
}

std::optional<std::size_t> Store::page_size(PageId page) const {
  PageIndex& index = state_->contents.index;
  const PageIndex::Reader reader(index);
  const CachedImage* cached = reader.current(page, std::numeric_limits<CommitNumber>::max());
  return cached ? cached->image.page.size() : index.measured_size(page);
}

std::vector<Page> Store::read(std::span<const PageId> pages, const Snapshot& state, bool bulk) {
  return state_->contents.builder.read(pages, state, bulk);
}

std::optional<Page> Store::try_read(PageId page, const Snapshot& state, bool bulk) {
  ResidentPages pages(*this, state, bulk);
  const Image* image = pages.find(page);
  return image != nullptr ? std::optional(image->page) : std::nullopt;
}

ResidentPages::ResidentPages(Store& store, const Snapshot& state, bool bulk)
    : reader_(store.state_->contents.index),
      builder_(store.state_->contents.builder),
      state_(state),
      bulk_(bulk) {}

Verdict Store::outcome(const TransactionId& id) {
  if (id.history != state_->history) return {Outcome::aborted};
  return state_->contents.ledger.verdict(id);
}

RevisionList Store::revisions() const {
  RevisionList list = state_->contents.revisions.list();
  list.space.limit =
      std::min(state_->options.revision_bytes, list.space.bytes + state_->space.unpromised());
  return list;
}

std::optional<OpenRevision> Store::open_revision(const RevisionName& name) const {
  return state_->contents.revisions.open(name);
}

std::optional<std::vector<PageId>> Store::changed_pages(CommitNumber from, CommitNumber to,
                                                        PageId first, std::size_t most) const {
  return state_->contents.revisions.changed_pages(from, to, first, most);
}

LogExcerpt Store::read_log() { return state_->tail.read(); }

ScrubStep Store::scrub(std::size_t images) {
  return state_->unless_failed([&] { return state_->contents.scrub.step(images); });
}

std::vector<PageId> Store::damaged_pages() const { return state_->contents.index.damaged_pages(); }
std::optional<Remnant> Store::remnant(PageId page) { return state_->contents.scrub.remnant(page); }

bool Store::repair(PageId page, const Page& copy, CommitNumber as_of) {
  try {
    return state_->contents.scrub.repair(page, copy, as_of);
  } catch (const DiskError& error) {
    state_->fail(error.what());
    throw;
  }
}

StoreStatus Store::status() const {
  const State& state = *state_;
  const Root root = state.checkpoints.root();
  const std::uint64_t forced = progress().forced.address;
  const Slabs::Usage slabs = state.contents.file.slabs().usage();
  const RevisionList kept = revisions();
  return {.log_bytes = forced - root.replay.resume.address,
          .checkpoint = root.replay.commit,
          .checkpoints = root.checkpoints,
          .flushes = state.flushes,
          .log_bytes_written = excess(forced, state.log_begin),
          .page_bytes_written = state.contents.file.bytes_written(),
          .live_bytes = state.contents.live_bytes(),
          .disk_bytes = slabs.file + root.journal_bytes,
          .old_version_bytes = state.contents.old_version_bytes(),
          .revisions = kept.entries.size(),
          .revision_space = kept.space,
          .kept_image_bytes = state.contents.kept_images.disk_bytes(),
          .backlog_bytes = state.contents.backlog.weight(),
          .backlog_limit = state.maintenance.backlog_limit(),
          .kept_log_bytes = state.tail.held_bytes(),
          .mended_groups = state.contents.kept_log.mended_groups(),
          .damaged_pages = state.contents.index.damaged_count(),
          .mended_pages = state.contents.scrub.images_mended(),
          .damaged_files = state.maintenance.damaged_files(),
          .scrubbed_bytes = state.contents.scrub.bytes_read(),
          .damage_unsaved = state.maintenance.damage_unsaved(),
          .disk_full = state.space.full()};
}

}  // namespace strake
