#include "store/store.hpp"

#include <fmt/format.h>

#include "base/probe.hpp"
#include "store/log/reader.hpp"
#include "store/recovery/id_draw.hpp"
#include "store/space/import_pages.hpp"
#include "store/store_state.hpp"

namespace strake {

using namespace storage;

void report_no_room(const Disk& disk, const char* folder) {
  throw StorageFull(fmt::format("{} has no room. Free some space", disk.path(folder)));
}

Store::State::State(Disk& the_disk, const StoreOptions& the_options, const Root& root,
                    std::uint64_t epoch, std::optional<AsMember> member)
    : disk(the_disk),
      options(the_options),
      history(root.identity.history),
      history_changes(root.history_changes),
      segments(disk, root.identity, root.replay.resume.address),
      contents(disk, root, segments, options),
      checkpoints(disk, root, contents.index, contents.file, contents.ledger),
      replayed(
          recover(disk, root, segments, checkpoints, contents, options.memory_bytes / 2, member)),
      log(segments, root.identity, epoch, replayed.end, tail_memory),
      end_mark(disk, checkpoints.root().parts_marked),
      space(disk, options, contents, segments, log, checkpoints),
      tail(disk, segments, log, root, contents.ledger.accounts(), options.kept_log_bytes),
      maintenance(disk, options, contents, segments, log, checkpoints, space, tail, tail_memory),
      parts{disk,
            options,
            segments,
            contents,
            checkpoints,
            tail_memory,
            log,
            end_mark,
            space,
            tail,
            maintenance,
            std::bind_front(&State::throttle, this, false),
            std::bind_front(&State::adopt_epoch, this)},
      log_begin(replayed.durable.address) {
  if (member) {
    log.limit_durable(log_begin);
    maintenance.holds().begin();
  }
  if (replayed.applied.address < log_begin) replay_rest(root.identity);
  appended_commit = contents.last_commit();
  pipeline.emplace(parts, std::move(replayed), member.has_value());
}

void Store::State::adopt_epoch() {
  epochs = contents.ledger.epochs();
  appended_commit = contents.newest().commit();  // A standby may be applying a group just now.
}

void Store::State::replay_rest(const Identity& identity) {
  probe<"redo folded during recovery">();
  tail.wait_for_follower(true);  // Nobody has yet said whether it is required.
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
  tail.wait_for_follower(false);
}

void Store::State::begin_epoch(std::uint64_t epoch) {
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
  adopt_epoch();
  reserve_room();
}

void Store::State::become_replica() {
  contents.publish();
  reserve_room();
  replica.emplace(parts, *pipeline);
}

void Store::State::reserve_room() {
  space.survey();
  checkpoints.reserve(space.wanted_state_room());
  disk.restore_room_for_overwrites();
  space.survey();
  maintenance.reserve_pages();
}

void Store::State::fail(const char* reason) {
  const MutexLock lock(mutex);
  if (!failed) failure = reason;
  failed = true;
}

Store::Store(Disk& disk, const StoreOptions& options, std::uint64_t epoch)
    : state_(std::make_unique<State>(disk, options, read_root(disk), epoch)) {
  state_->begin_epoch(epoch);
  Root root = state_->checkpoints.root();
  if (!root.must_draw_ids && root.history_changes.returned_at != unknown_commit) return;
  // Until the root is written, a start knows that the log has no commit since the adoption.
  if (std::exchange(root.must_draw_ids, false)) {
    trail().enter();
    trail().save();
    draw_ids();
  }
  const trail::Mark last = trail().shelf().newest;
  for (EndedHistory& ended : root.history_changes.ended) ended.last = std::min(ended.last, last);
  root.history_changes.returned_at = std::min(root.history_changes.returned_at, newest().commit());
  root.log_end = state_->log.forced();
  state_->checkpoints.publish(root);
  state_->history_changes = root.history_changes;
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

std::uint64_t Store::history() const { return state_->history; }
const std::vector<Epoch>& Store::epochs() const { return state_->epochs; }
std::vector<Extent> Store::recovered_extents() const { return state_->contents.ledger.extents(); }
const storage::PageOwners& Store::owners() const { return state_->contents.ledger.owners(); }
trail::Trail& Store::trail() { return state_->contents.trail; }
const HistoryChanges& Store::history_changes() const { return state_->history_changes; }
std::chrono::system_clock::time_point Store::time_of_day() const { return state_->disk.now(); }

void Store::draw_ids() {
  constexpr std::size_t records_per_group = 4096;
  State& state = *state_;
  const auto records = storage::draw_ids(recovered_extents(), state.disk.random());
  for (std::span rest(records); !rest.empty();) {
    const auto some = rest.first(std::min(rest.size(), records_per_group));
    state.write_alone({some.begin(), some.end()});
    rest = rest.subspan(some.size());
  }
}

void Store::close() {
  cap_log();
  State& state = *state_;
  state.unless_failed([&] {
    state.checkpoints.record_log_end(state.log.durable(), state.tail.followed());
    repair_root(*open_existing(state.disk, root_name),
                state.checkpoints.root());  // It may have rotted.
    if (state.replica) return state.pipeline->mark_durable();
    state.end_mark.advance(state.log.forced());
    if (state.checkpoints.root().parts_marked) advance_marks(state.disk, state.log.forced());
  });
}

bool Store::log_was_removed() const { return state_->maintenance.log_was_removed(); }

void Store::outlive_log() {
  State& state = *state_;
  if (!log_was_removed()) return;
  state.maintenance.store_all(state.pipeline->index_all_forced());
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

void Store::listen_for_reads(std::function<void()> wake) {
  state_->contents.builder.orders().listen(std::move(wake));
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

void Store::note_disk(DiskState state) { state_->maintenance.note_disk(state); }

bool Store::gives_way() const { return state_->maintenance.gives_way(); }

StoreStatus Store::status() const {
  const State& state = *state_;
  const Root root = state.checkpoints.root();
  const Slabs::Usage slabs = state.contents.file.slabs().usage();
  const SpaceUse kept = state.contents.index.space_use();
  const RevisionList revised = revisions();
  const trail::Trail::Status trail = state.contents.trail.status();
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
          .kept_log_limit = state.options.kept_log_bytes,
          .scrubbed_pages = state.maintenance.scrubbed_pages(),
          .disk_full = state.space.full(),
          .damage = state.contents.index.damage().summary(revised.all),
          .revisions = revised.all.size(),
          .revision_bytes = revised.bytes,
          .revision_limit = std::min(revised.limit, revised.bytes + state.space.room_for_pages()),
          .kept_image_bytes = state.contents.index.kept_bytes(),
          .largest_revision = revised.all.empty() ? std::nullopt
                                                  : std::optional(*std::ranges::max_element(
                                                        revised.all, {}, &RevisionInfo::bytes)),
          .trail_bytes = trail.bytes,
          .trail_begins = trail.begins.to_string(),
          .trail_damage = trail.damage};
}

}  // namespace strake
