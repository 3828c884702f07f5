#include <thread>

#include "base/check.hpp"
#include "store/store_state.hpp"

namespace strake {

using namespace storage;

bool Store::State::try_write_alone(std::vector<LogRecord> records) {
  while (log.forced() + LogWriter::room_for(encoded_size(records)) > segments.writable_end()) {
    if (!segments.reuse_spares(segments.end() + 1) && !segments.extend(false)) return false;
  }
  log.reserve(records.size() * LogWriter::room_for(0));
  Group group = write_group(std::move(records));
  contents.apply(group, true);
  return true;
}

void Store::State::force_group(const Group& group) {
  tail.on_sealed(group);
  try {
    log.force(group);
  } catch (...) {
    tail.on_force_ended(/*failed=*/true);
    throw;
  }
  tail.on_force_ended(/*failed=*/false);
}

Group Store::State::write_group(std::vector<LogRecord> records) {
  Group group = log.seal_group(std::move(records), disk.now());
  force_group(group);
  while (!group.records.empty() && !end_mark.advance(group.end.address) &&
         !unless_failed([&] { return maintenance.try_record_log_end(); })) {
    std::this_thread::yield();
  }
  confirmed_end = group.end;
  return group;
}

void Store::State::write_alone(std::vector<LogRecord> records) {
  if (!try_write_alone(std::move(records))) report_no_room(disk, Segments::folder);
}

void Store::State::force(std::vector<LogRecord> records,
                         const std::function<void(CommitNumber)>& await_followers) {
  Group group = write_group(std::move(records));
  forced_commit = last_commit_in(group, forced_commit);
  await_followers(forced_commit);
  const MutexLock lock(mutex);
  unindexed.push_back(std::move(group));
}

void Store::State::cap() {
  Group group = write_group({});
  const MutexLock in_turn(indexing);
  if (const MutexLock lock(mutex); !unindexed.empty()) {
    unindexed.push_back(std::move(group));  // Those have yet to get their call.
    return;
  }
  contents.apply(group, false);
}

std::vector<Group> Store::State::take_unindexed() {
  const MutexLock lock(mutex);
  return std::exchange(unindexed, {});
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
    const MutexLock in_turn(state.indexing);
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

Handover& Store::handover() { return state_->handover; }

LogTail& Store::tail() { return state_->tail; }

}  // namespace strake
