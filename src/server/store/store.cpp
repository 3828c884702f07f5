#include "store/store.hpp"

#include <thread>

#include <fmt/format.h>

#include "base/check.hpp"
#include "base/probe.hpp"
#include "store/handover.hpp"
#include "store/id_draw.hpp"
#include "store/import_pages.hpp"
#include "store/log/reader.hpp"
#include "store/maintenance.hpp"
#include "store/ownership.hpp"
#include "store/recovery.hpp"
#include "store/replica/replica.hpp"
#include "store/revision_room.hpp"
#include "store/verify_pages.hpp"
#include "store/write_throttle.hpp"

namespace strake {

using namespace storage;

namespace {

// More than this waiting for the log's disk would only add to everyone's wait.
constexpr std::uint64_t most_groups_queued = 16;
// Where reads take less, it is not the disk's queue that holds the cleaner back.
constexpr Duration queueing_read = std::chrono::milliseconds(20);

[[noreturn]] void report_no_room(const Disk& disk, const char* folder) {
  throw StorageFull(fmt::format("{} has no room. Free some space", disk.path(folder)));
}

Space::Demand demand_of(std::span<const Redo> parts, const PageIndex& index) {
  Space::Demand demand;
  std::optional<ExtentIndex> extent;
  for (const Redo& part : parts) {
    if (part.size() > 0) demand.log += LogWriter::room_for(part.size_for_log());
    for (const PageRedo& redo : part.pages()) {
      demand.pages += redo.growth;
      demand.empties |= redo.empties;
      if (std::exchange(extent, extent_of(redo.page)) != extent_of(redo.page)) {
        demand.new_extents += index.has_rows(*extent) ? 0 : 1;
      }
    }
  }
  return demand;
}

}  // namespace

struct Store::State {
  State(Disk& the_disk, const StoreOptions& the_options, const Root& root, std::uint64_t epoch,
        std::optional<AsMember> member = {})
      : disk(the_disk),
        options(the_options),
        history(root.identity.history),
        segments(disk, root.identity, root.replay.resume.address),
        contents(disk, root, segments, options.memory_bytes, options.importing),
        checkpoints(disk, root, contents.index, contents.file, contents.ledger),
        replayed(
            recover(disk, root, segments, checkpoints, contents, options.memory_bytes / 2, member)),
        log(segments, root.identity, epoch, replayed.end, tail_memory),
        end_mark(disk, checkpoints.root().parts_marked),
        space(disk, options, contents, segments, log, checkpoints),
        tail(disk, segments, log, root, contents.ledger.accounts(), options.kept_log_bytes),
        maintenance(disk, options, contents, segments, log, checkpoints, space, tail, tail_memory),
        log_begin(replayed.durable.address) {
    if (member) {
      log.limit_durable(log_begin);
      maintenance.holds().begin();
    }
    if (replayed.applied.address < log_begin) replay_rest(root.identity);
    appended_commit = forced_commit = contents.last_commit();
  }

  // Applies the log that memory had no room for, as fast as the cleaner makes room. To the cleaner
  // it is like any log that is forced but not yet indexed. If the pages lack room, memory has to
  // do.
  void replay_rest(const Identity& identity) {
    probe<"redo folded during recovery">();
    LogReader reader(segments, identity, replayed.applied);
    reader.read_ahead_until(log_begin);
    for (std::uint64_t address = replayed.applied.address; address < log_begin;) {
      contents.publish();
      while (!contents.file.has_lacked_room() &&
             contents.backlog.weight() >= maintenance.backlog_limit() && maintenance.step()) {
      }
      auto group = reader.next();
      if (!group) segments.report_damage(address, "a forced group is unreadable");
      apply_recovered(*group, segments, contents);
      address = group->end.address;
    }
  }

  // Logs and indexes records that have no redo, while no other thread writes. Fails for no room.
  [[nodiscard]] bool try_write_alone(std::vector<LogRecord> records) {
    while (log.forced() + LogWriter::room_for(encoded_size(records)) > segments.writable_end()) {
      if (!segments.reuse_spares(segments.end() + 1) && !segments.extend(false)) return false;
    }
    log.reserve(records.size() * LogWriter::room_for(0));
    Group group = write_group(std::move(records));
    contents.apply(group, true);
    return true;
  }

  // The archive forces it meanwhile.
  void force_group(const Group& group) {
    tail.on_sealed(group);
    try {
      log.force(group);
    } catch (...) {
      tail.on_force_ended(/*failed=*/true);
      throw;
    }
    tail.on_force_ended(/*failed=*/false);
  }

  // The log's new end is recorded outside it, once the group is whole and before anyone hears of
  // it. If the mark cannot take it the root does, which needs no room.
  [[nodiscard]] Group write_group(std::vector<LogRecord> records) {
    Group group = log.seal_group(std::move(records), disk.now());
    force_group(group);
    while (!group.records.empty() && !end_mark.advance(group.end.address) &&
           !unless_failed([&] { return maintenance.try_record_log_end(); })) {
      std::this_thread::yield();
    }
    return group;
  }

  void write_alone(std::vector<LogRecord> records) {
    if (!try_write_alone(std::move(records))) report_no_room(disk, Segments::folder);
  }

  void begin_epoch(std::uint64_t epoch) {
    const EpochRecord record{contents.ledger.epochs().size(), {epoch, contents.last_commit()}};
    std::vector<LogRecord> records;
    records.emplace_back(record);
    if (!try_write_alone(std::move(records))) {
      // Only restarts fill the log, so it ends with an epoch, and no transaction is unfinished.
      probe<"epoch begun by a checkpoint">();
      contents.ledger.add(record);
      if (!checkpoints.write(checkpoints.root().replay, log, options.receipts_per_file)) {
        report_no_room(disk, state_folder);
      }
      contents.publish();
    }
    epochs = contents.ledger.epochs();
    reserve_room();
  }

  void become_replica() {
    contents.publish();
    reserve_room();
    const auto on_opened = [this] {
      epochs = contents.ledger.epochs();
      appended_commit = contents.last_commit();
    };
    replica.emplace(
        ReplicaParts{disk, options, segments, contents, checkpoints, tail_memory, log, end_mark,
                     space, tail, maintenance, std::bind_front(&State::throttle, this, false),
                     std::bind_front(&State::force_group, this), on_opened},
        std::move(replayed));
  }

  void reserve_room() {
    space.survey();
    checkpoints.reserve(space.wanted_state_room());
    disk.restore_room_for_overwrites();
    space.survey();
    maintenance.reserve_pages();
  }

  void force(std::vector<LogRecord> records,
             const std::function<void(CommitNumber)>& await_followers) {
    Group group = write_group(std::move(records));
    forced_commit = last_commit_in(group, forced_commit);
    await_followers(forced_commit);
    const std::lock_guard lock(mutex);
    unindexed.push_back(std::move(group));
  }

  // No call of index() follows a cap, and no checkpoint can pass it until it is applied.
  void cap() {
    Group group = write_group({});
    const std::lock_guard in_turn(indexing);
    if (const std::lock_guard lock(mutex); !unindexed.empty()) {
      unindexed.push_back(std::move(group));  // Those have yet to get their call.
      return;
    }
    contents.apply(group, false);
  }

  [[nodiscard]] std::vector<Group> take_unindexed() {
    const std::lock_guard lock(mutex);
    return std::exchange(unindexed, {});
  }

  // Holds commits back while the log's disk or the cleaner is behind. A large transaction takes
  // a while to log and to fold, so it counts against another, but hardly against a small one.
  [[nodiscard]] Admission throttle(bool large, std::uint64_t bytes, Effect effect) {
    const std::uint64_t limit = maintenance.backlog_limit();
    const std::uint64_t coming = log.reserved() + contents.unfinished_bytes();
    const std::uint64_t backlog = contents.backlog.weight();
    const std::uint64_t with_small = backlog + contents.small_leading_bytes;
    const std::uint64_t only_small = excess(with_small, contents.backlog.large_weight());
    const bool fits =
        large ? backlog + coming < limit : with_small < limit || only_small < limit / 8;
    if (fits) erasing_from.reset();
    if (fits && !large && !space.stuck &&
        !write_throttle.allows(only_small, limit, disk.steady_now())) {
      return Admission::later;
    }
    if ((fits || (space.stuck && may_erase_beyond(backlog + coming, effect))) &&
        log.queued_bytes() < most_groups_queued * options.group_bytes) {
      if (!large && !space.stuck) write_throttle.charge(bytes);
      return Admission::granted;
    }
    probe<"commit waits for the store">();
    return space.stuck ? Admission::disk_full : Admission::later;
  }

  // If the cleaner is out of room, only erasing can help it. That has an allowance on top of what
  // was `held` before it, which a restart, a large commit or a fall of the limit may have left far
  // above the limit. Small erases cannot use up what is allowed for dropping.
  [[nodiscard]] bool may_erase_beyond(std::uint64_t held, Effect effect) {
    if (effect == Effect::grows) return false;
    erasing_from = std::min(erasing_from.value_or(held), held);
    return held < *erasing_from + options.erase_log_bytes * (effect == Effect::drops ? 2 : 1);
  }

  // After a failure nothing says what is on disk, so only recovery may go on (S4). Later calls
  // repeat the reason, since any thread may be the first to report it.
  template <class Work>
  std::invoke_result_t<Work> unless_failed(Work work) {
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
  Segments segments;
  Contents contents;
  Checkpoints checkpoints;
  Replayed replayed;
  TailMemory tail_memory{std::min(options.group_bytes, options.memory_bytes / 16)};
  LogWriter log;
  EndMark end_mark;
  Space space;
  LogTail tail;
  Maintenance maintenance;

  const std::uint64_t log_begin;
  std::vector<Epoch> epochs;
  CommitNumber appended_commit = 0;
  CommitNumber forced_commit = 0;
  std::optional<std::uint64_t> erasing_from;           // Guarded by `space.admitting`.
  WriteThrottle write_throttle{options.braking_time};  // Likewise.
  LogPosition forced = 0;
  LogPosition capped = 0;
  LogPosition indexed = 0;
  std::mutex indexing;  // Held while groups are applied.
  std::mutex mutex;     // Guards `unindexed`, and the setting of `failure`.
  std::vector<Group> unindexed;
  std::atomic<std::uint64_t> flushes = 0;
  std::atomic<bool> failed = false;
  std::string failure;
  Handover handover;
  std::optional<Replica> replica;
};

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

Store::Store(Disk& disk, const StoreOptions& options, std::uint64_t epoch)
    : state_(std::make_unique<State>(disk, options, read_root(disk), epoch)) {
  state_->begin_epoch(epoch);
  if (state_->checkpoints.root().must_draw_ids) draw_ids();
}

Store::Store(Disk& disk, const StoreOptions& options, AsMember member) {
  require_finished_copy(disk);
  // Only the first member of a new history has this to do, and it is alone.
  if (read_root(disk).must_draw_ids) Store(disk, options, disk.random()).close();
  state_ = std::make_unique<State>(disk, options, read_root(disk), 0, member);
  state_->become_replica();
}

Replica& Store::replica() { return state_->replica.value(); }

Store::~Store() = default;

void Store::adopt(Disk& disk, std::optional<std::uint64_t> new_history) {
  require_adoptable(disk);
  const Root found = read_root(disk);
  // Whatever copied the files may have left them in memory.
  for (const char* folder : store_folders) {
    if (holds_nothing(disk, folder)) continue;
    disk.make_folder(folder);
    for (const std::string& name : disk.list(folder)) {
      if (!name.ends_with("/lost+found")) open_existing(disk, name)->force();
    }
    disk.force_folder(folder);
  }
  const auto file = open_existing(disk, root_name);
  if (new_history) {
    // The marks come last, so that a crash leaves a copy that is still not served.
    Root root = found;
    root.identity.history = *new_history;
    root.must_draw_ids = true;
    repair_root(*file, found);
    write_root(*file, root);
  }
  const std::uint64_t log_end = new_history ? 0 : marked_log_end(disk, found.parts_marked);
  if (is_original(disk, found.parts_marked) || mark_parts(disk, log_end)) return;
  if (new_history) write_root(*file, found);
  report_no_room(disk, state_folder);
}

CommitNumber Store::verify(Disk& disk, const OnProgress& progress, std::size_t threads) {
  const Root root = read_root(disk);
  Segments segments(disk, root.identity, root.replay.resume.address);
  Contents contents(disk, root, segments, StoreOptions{}.memory_bytes);
  Checkpoints checkpoints(disk, root, contents.index, contents.file, contents.ledger);
  replay_all(disk, root, segments, checkpoints, contents);
  contents.ledger.receipts().verify_blocks();
  verify_pages(contents, threads, progress);
  return contents.last_commit();
}

std::uint64_t Store::history() const { return state_->history; }
const std::vector<Epoch>& Store::epochs() const { return state_->epochs; }
std::vector<Extent> Store::recovered_extents() const { return state_->contents.ledger.extents(); }
std::chrono::system_clock::time_point Store::time_of_day() const { return state_->disk.now(); }

Snapshot Store::newest() const { return state_->contents.newest(); }

std::optional<Accounts> Store::accounts() const {
  return state_->contents.ledger.accounts().at(std::numeric_limits<CommitNumber>::max());
}

std::optional<Accounts> Store::accounts_at(const Snapshot& state) const {
  return state_->contents.ledger.accounts().at(state.commit());
}

RevisionList Store::revisions() const {
  RevisionList list = state_->contents.index.revisions().list();
  list.limit = state_->options.revision_bytes;
  return list;
}

std::optional<OpenRevision> Store::open_revision(const Revision& wanted) const {
  return state_->contents.index.revisions().open(wanted);
}

Admission Store::admit(std::span<const Redo> parts, bool provisional,
                       std::span<const Redo* const> overtaken) {
  State& state = *state_;
  if (parts.empty()) {
    const Admission own = state.space.check_small_record();
    return state.replica ? state.replica->log().admit_small(own) : own;
  }
  Space::Demand demand = demand_of(parts, state.contents.index);
  demand.provisional = provisional;
  Admission admission = Admission::granted;
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) {
      admission = std::max(admission, state.contents.page_limit.check(redo));
    }
  }
  if (const auto order = revision_order_in(parts.back())) {
    demand.empties = std::holds_alternative<RevisionDrop>(*order);  // Like the drop of a file.
    if (!demand.empties && state.space.full()) return Admission::disk_full;
  }
  RevisionRoom kept(state.contents.index);
  for (const Redo& part : parts) kept.add(part);
  for (const Redo* part : overtaken) kept.add(*part);
  const std::uint64_t growth = demand.pages;
  demand = kept.added_to(demand);
  std::uint64_t leading = 0;
  for (const Redo& part : parts.first(parts.size() - 1)) leading += part.size_for_log();
  const std::lock_guard lock(state.space.admitting);
  if (admission == Admission::granted) admission = state.space.check(demand);
  if (admission == Admission::granted) {
    admission =
        state.throttle(is_large(leading), leading + parts.back().size_for_log(), demand.effect());
  }
  if (state.replica) admission = state.replica->log().admit(demand, growth, admission);
  if (admission != Admission::granted) return admission;

  state.space.admit(demand);
  state.log.reserve(demand.log);
  for (const Redo& part : parts) state.contents.page_limit.admit(part);
  state.contents.admitted_growth += growth;
  kept.promise();
  if (!is_large(leading)) state.contents.small_leading_bytes += leading;
  return Admission::granted;
}

bool Store::is_large(std::uint64_t leading_bytes) const {
  return state_->contents.is_large(leading_bytes);
}

bool Store::is_damaged(PageId page) const {
  return state_->contents.index.damage().is_confirmed(page);
}

Admission Store::check_readable(const Redo& part, PageChecks& page_checks) {
  Admission admission = Admission::granted;
  for (const PageRedo& redo : part.pages()) {
    if (!redo.needs_image) continue;
    admission = std::max(admission, state_->contents.builder.check_readable(redo, page_checks));
  }
  return admission;
}

std::vector<PageId> Store::unmeasured(const Redo& part) {
  std::vector<PageId> pages;
  for (const PageRedo& redo : part.pages()) {
    if (state_->contents.page_limit.check(redo) != Admission::granted) pages.push_back(redo.page);
  }
  return pages;
}

LogPosition Store::append_part(const TransactionId& id, const Redo& part) {
  return state_->log.append(PartRecord{id, part.for_log()});
}

LogPosition Store::append_commit(const TransactionId& id, CommitNumber commit,
                                 const Redo& last_part) {
  check(commit == ++state_->appended_commit, "commit numbers count up by one");
  return state_->log.append(CommitRecord{id, commit, last_part.for_log()});
}

LogPosition Store::append_extent(ExtentIndex index, const Extent& extent) {
  return state_->log.append(ExtentRecord{index, extent});
}

Admission Store::admit_accounts(const AccountRecord& record) {
  State& state = *state_;
  const bool revokes = std::holds_alternative<AccountRevoked>(record.change);
  const Space::Demand demand{.log = LogWriter::room_for(record),
                             .accounts = revokes ? 0 : encoded_size(record)};
  const bool urgent = revokes || state.contents.ledger.accounts().encoded_bytes() == 0;
  const std::lock_guard lock(state.space.admitting);
  // It leaves room for one restart.
  const bool fits =
      state.log.promised() + demand.log + LogWriter::room_for(0) <= state.segments.writable_end();
  Admission admission = urgent && fits ? Admission::granted : state.space.check(demand);
  if (state.replica && !urgent) admission = state.replica->log().admit(demand, 0, admission);
  if (admission != Admission::granted) return admission;
  state.space.admit(demand);
  state.log.reserve(demand.log);
  return Admission::granted;
}

LogPosition Store::append_accounts(AccountRecord record) {
  record.epoch = state_->epochs.back().id;
  record.after = state_->appended_commit;
  record.time = state_->disk.now();
  return state_->log.append(SharedAccountRecord(std::move(record)));
}

Admission Store::write_accounts(AccountRecord record) {
  const Admission admission = admit_accounts(record);
  if (admission != Admission::granted) return admission;
  append_accounts(std::move(record));
  while (flush()) {
  }
  return admission;
}

bool Store::force(const std::function<void(CommitNumber)>& await_followers) {
  State& state = *state_;
  return state.unless_failed([&] {
    if (state.replica) {
      const bool any = state.replica->log().force(await_followers);
      if (any) ++state.flushes;
      return any;
    }
    auto records = state.log.take();
    if (records.empty()) return false;
    state.forced += records.size();
    state.force(std::move(records), await_followers);
    ++state.flushes;
    return true;
  });
}

bool Store::has_unforced() const {
  return state_->log.queued_bytes() > 0 || (state_->replica && state_->replica->log().has_work());
}

std::optional<Forced> Store::index() {
  State& state = *state_;
  return state.unless_failed([&]() -> std::optional<Forced> {
    const std::lock_guard in_turn(state.indexing);
    if (state.replica) return state.replica->log().index();
    const LogPosition before = state.indexed;
    std::vector<Redo> leading_parts;
    for (Group& group : state.take_unindexed()) {
      state.indexed += group.records.size();
      state.contents.apply(group, true);
      take_leading_parts(group, leading_parts);
    }
    if (state.indexed == before) return std::nullopt;
    return Forced{state.indexed, state.contents.newest(), std::move(leading_parts)};
  });
}

void Store::cap_log() {
  State& state = *state_;
  if (state.replica) return;  // Nothing past its last group proves anything.
  if (state.capped == state.forced || state.space.check_small_record() != Admission::granted)
    return;
  state.unless_failed([&] { state.cap(); });
  state.capped = state.forced;
}

void Store::draw_ids() {
  constexpr std::size_t records_per_group = 4096;
  State& state = *state_;
  const auto records = storage::draw_ids(recovered_extents(), state.disk.random());
  for (std::span rest(records); !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), records_per_group));
    state.write_alone({some.begin(), some.end()});
    rest = rest.subspan(some.size());
  }
  Root root = state.checkpoints.root();
  root.must_draw_ids = false;
  root.log_end = state.log.forced();
  state.checkpoints.publish(root);
}

void Store::close() {
  cap_log();
  State& state = *state_;
  state.unless_failed([&] {
    state.checkpoints.record_log_end(state.log.durable(), state.tail.followed());
    if (state.replica) return state.replica->log().mark_durable();
    state.end_mark.advance(state.log.forced());
    if (state.checkpoints.root().parts_marked) advance_marks(state.disk, state.log.forced());
  });
}

Admission Store::import_pages(std::span<const std::pair<PageId, Page>> pages) {
  return state_->unless_failed(
      [&] { return storage::import_pages(pages, state_->contents, state_->space); });
}

Admission Store::checkpoint() {
  return state_->unless_failed([&] { return as_admission(state_->maintenance.checkpoint_now()); });
}

bool Store::read_for_commits() {
  return state_->unless_failed([&] {
    const bool refreshed = state_->contents.builder.refresh_postponed();
    return state_->contents.page_limit.run_trials() || refreshed;
  });
}

bool Store::maintain() {
  const bool has_read = read_for_commits();
  return clean() || has_read;
}

bool Store::clean() {
  return state_->unless_failed([&] { return state_->maintenance.step(); });
}

bool Store::make_room() {
  return state_->unless_failed([&] { return state_->maintenance.step_without_pages(); });
}

Handover& Store::handover() { return state_->handover; }

void Store::note_disk(DiskState state) { state_->maintenance.note_disk(state); }

CommitNumber Store::version(PageId page, const Snapshot& state) const {
  return state_->contents.index.version(page, state.commit());
}

CommitNumber Store::head(PageId page) const { return state_->contents.index.head(page).newest; }

std::optional<ObjectSet> Store::changed_since(PageId page, CommitNumber since,
                                              const Snapshot& state) const {
  return state_->contents.index.changed_between(page, since, state.commit());
}

void Store::warm(std::span<const PageId> pages) const { state_->contents.index.warm_newest(pages); }

void Store::find_redo(PageId page, std::span<const CommitNumber> commits,
                      std::span<Buffer> records) const {
  state_->contents.index.find_redo(page, commits, records);
}

std::optional<std::size_t> Store::page_size(PageId page) const {
  PageIndex& index = state_->contents.index;
  if (index.damage().has(page) || !index.aside().list(page).images.empty()) return std::nullopt;
  return index.measured_size(page);
}

std::vector<Page> Store::read(std::span<const PageId> pages, const Snapshot& state, bool bulk) {
  return state_->contents.builder.read(pages, state, bulk);
}

std::optional<Page> Store::try_read(PageId page, const Snapshot& state, bool bulk) {
  return state_->contents.builder.try_read(page, state, bulk);
}

void Store::check_images(std::span<const PageId> pages) {
  std::vector<PageId> cached;
  std::ranges::copy_if(pages, std::back_inserter(cached),
                       [&](PageId page) { return state_->contents.index.in_memory(page); });
  state_->contents.builder.check_images(cached);
}

AsidePages Store::read_aside(std::optional<PageId> page) {
  return state_->contents.builder.read_aside(page);
}

bool Store::cleaner_behind() const {
  const State& state = *state_;
  const std::uint64_t target = state.maintenance.backlog_target();
  return !state.space.stuck && state.contents.backlog.weight() >= target - target / 16 &&
         state.contents.file.read_delay() >= queueing_read;
}

bool Store::full_of_large_commits() const {
  const State& state = *state_;
  return !state.space.stuck && !state.disk.overwrites_lack_room() &&
         state.contents.backlog.large_weight() >= state.maintenance.backlog_limit();
}

Verdict Store::outcome(const TransactionId& id) {
  if (id.history != state_->history) return {Outcome::aborted};
  return state_->contents.ledger.verdict(id);
}

LogTail& Store::tail() { return state_->tail; }

StoreStatus Store::status() const {
  const State& state = *state_;
  const Root root = state.checkpoints.root();
  const Slabs::Usage slabs = state.contents.file.slabs().usage();
  const SpaceUse kept = state.contents.index.space_use();
  const RevisionList revised = revisions();
  return {.log_bytes = state.log.forced() - root.replay.resume.address,
          .checkpoint = root.replay.commit,
          .checkpoints = root.checkpoints,
          .flushes = state.flushes,
          .log_bytes_written = state.log.forced() - state.log_begin,
          .page_bytes_written = state.contents.file.bytes_written(),
          .live_bytes = excess(slabs.live, kept.old_disk + state.contents.index.kept_bytes()),
          .disk_bytes = slabs.file + root.journal_bytes,
          .old_version_bytes = state.contents.old_version_bytes(),
          .backlog_bytes = state.contents.backlog.weight(),
          .backlog_limit = state.maintenance.backlog_limit(),
          .kept_log_bytes = state.tail.held_bytes(),
          .scrubbed_pages = state.maintenance.scrubbed_pages(),
          .disk_full = state.space.full(),
          .damage = state.contents.index.damage().summary(revised.all),
          .revisions = revised.all.size(),
          .revision_bytes = revised.bytes,
          .revision_limit = std::min(revised.limit, revised.bytes + state.space.room_for_pages()),
          .kept_image_bytes = state.contents.index.kept_bytes()};
}

}  // namespace strake
