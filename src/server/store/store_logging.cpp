#include "base/check.hpp"
#include "store/store_state.hpp"

namespace strake {

using namespace storage;

bool Store::State::try_write_alone(std::vector<LogRecord> records) {
  while (log.forced() + LogWriter::room_for(encoded_size(records)) > segments.writable_end()) {
    if (!segments.reuse_spares(segments.end() + 1) && !segments.extend(false)) return false;
  }
  log.reserve(records.size() * LogWriter::room_for(0));
  pipeline->force_unappended(std::move(records));
  pipeline->mark();
  check(!pipeline->index(), "every append has been indexed first");
  return true;
}

void Store::State::write_alone(std::vector<LogRecord> records) {
  if (!try_write_alone(std::move(records))) report_no_room(disk, Segments::folder);
}

LogPosition Store::append_part(const TransactionId& id, const Redo& part) {
  return state_->log.append(PartRecord{id, part.for_log()});
}

LogPosition Store::append_commit(const TransactionId& id, CommitNumber commit,
                                 const Redo& last_part, Buffer note) {
  check(commit == ++state_->appended_commit, "commit numbers count up by one");
  return state_->log.append(CommitRecord{id, commit, last_part.for_log()}, std::move(note));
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

bool Store::force_group() {
  State& state = *state_;
  const bool any = state.unless_failed([&] { return state.pipeline->force(); });
  if (any) ++state.flushes;
  return any;
}

void Store::mark() {
  state_->unless_failed([&] { state_->pipeline->mark(); });
}

bool Store::force() {
  const bool any = force_group();
  mark();
  return any;
}

std::optional<Forced> Store::index(std::uint64_t through) {
  State& state = *state_;
  return state.unless_failed([&] {
    const MutexLock in_turn(state.indexing);
    return state.pipeline->index(through);
  });
}

void Store::cap_log() {
  State& state = *state_;
  if (state.replica) return;  // Nothing past its last group proves anything.
  if (state.capped_at == state.flushes || state.space.check_small_record() != Admission::granted) {
    return;
  }
  const LogProgress before = state.pipeline->progress();
  state.unless_failed([&] { state.pipeline->force_unappended({}); });
  state.capped_at = state.flushes;
  // No checkpoint can pass it until it is applied. Any earlier groups will take it along.
  if (before.visible == before.forced) std::ignore = index();
}

const LogPipeline& Store::pipeline() const { return *state_->pipeline; }

Handover& Store::handover() { return state_->handover; }

LogTail& Store::tail() { return state_->tail; }

}  // namespace strake
