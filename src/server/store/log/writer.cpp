#include "store/log/writer.hpp"

#include "base/check.hpp"
#include "store/log/group.hpp"

namespace strake::storage {
namespace {

std::size_t redo_size(const LogRecord& record) {
  if (const auto* part = std::get_if<PartRecord>(&record)) return part->redo.size();
  if (const auto* commit = std::get_if<CommitRecord>(&record)) return commit->redo.size();
  return 0;
}

std::size_t memory_of(const LogRecord& record) { return sizeof record + redo_size(record); }

// Of a list that holds only this record.
std::size_t size_alone(const LogRecord& record) {
  return encoded_size(std::vector<LogRecord>()) + encoded_size(record);
}

// Groups that were accepted one after the other mostly lie side by side in memory.
std::vector<Bytes> join_adjacent(const std::vector<Buffer>& groups) {
  std::vector<Bytes> runs;
  for (const Buffer& group : groups) {
    if (!runs.empty() && runs.back().data() + runs.back().size() == group.data()) {
      runs.back() = {runs.back().data(), runs.back().size() + group.size()};
    } else {
      runs.push_back(group.bytes());
    }
  }
  return runs;
}

}  // namespace

LogWriter::LogWriter(const Segments& segments, const Identity& identity, Pipeline& pipeline,
                     LogEndFile& end_file, TailMemory& memory)
    : segments_(segments),
      identity_(identity),
      pipeline_(pipeline),
      end_file_(end_file),
      memory_(memory) {}

std::uint64_t LogWriter::room_for(std::size_t redo_size) {
  static const std::size_t overhead =
      std::max(size_alone(PartRecord{}), size_alone(CommitRecord{}));
  return group_size(overhead + redo_size);
}

std::uint64_t LogWriter::room_for(const LogRecord& record) {
  const std::size_t redo = redo_size(record);
  return redo > 0 ? room_for(redo) : group_size(size_alone(record));
}

void LogWriter::open(const EpochRecord& epoch, std::optional<TermRecord> term) {
  epoch_ = epoch.epoch.id;
  pipeline_.lead();
  const std::lock_guard lock(mutex_);
  check(queue_.empty(), "an epoch's opening records come first");
  enqueue(epoch);
  if (term) enqueue(*term);
}

LogPosition LogWriter::append(LogRecord record) {
  const std::lock_guard lock(mutex_);
  ++appended_;
  enqueue(std::move(record));
  return appended_;
}

LogPosition LogWriter::appended() const {
  const std::lock_guard lock(mutex_);
  return appended_;
}

void LogWriter::append_aside(LogRecord record) {
  const std::lock_guard lock(mutex_);
  enqueue(std::move(record));
}

void LogWriter::enqueue(LogRecord record) {
  if (redo_size(record) == 0) reserve(room_for(record));
  queued_bytes_ += memory_of(record);
  queue_.push_back({std::move(record), appended_});
}

Group LogWriter::take_records() {
  const std::uint64_t limit = memory_.best_fit() - 2 * records_offset;
  Group group;
  const std::lock_guard lock(mutex_);
  group.records.reserve(queue_.size());
  std::uint64_t size = 0;
  for (; !queue_.empty(); queue_.pop_front()) {
    auto& [record, through] = queue_.front();
    // A term is never parted from its epoch.
    const bool full = size > 0 && size + memory_of(record) > limit;
    if (full && !std::holds_alternative<TermRecord>(record)) break;
    size += memory_of(record);
    group.through = through;
    group.records.push_back(std::move(record));
  }
  queued_bytes_ -= size;
  return group;
}

std::optional<Buffer> LogWriter::lay_out(std::chrono::system_clock::time_point time) {
  if (queued_bytes_ == 0) return std::nullopt;
  Group group = take_records();
  const LogProgress progress = pipeline_.progress();
  group.begin = progress.appended;
  group.durable = progress.durable.address;
  group.time = time;
  group.records_offset = records_offset;

  const GroupHeader header{.history = identity_.history,
                           .epoch = epoch_,
                           .begin = group.begin,
                           .size = encoded_size(group.records),
                           .time = time,
                           .durable = group.durable};
  const auto [place, bytes] = memory_.take(group_size(header.size));
  encode_into(&place[records_offset], group.records);
  group.end = seal_group(place, header, identity_.salt);
  group.bytes = bytes;

  std::uint64_t room = 0;
  for (const LogRecord& record : group.records) room += room_for(record);
  check(bytes.size() <= room, "a group takes no more than its records reserved");
  pipeline_.append(std::move(group));
  check(reserved_.fetch_sub(room) >= room, "every record was admitted");
  return bytes;
}

bool LogWriter::force(std::uint64_t most_bytes) {
  const auto work = pipeline_.take_work(most_bytes);
  if (!work) return false;
  if (work->groups.empty()) {
    // A crash may have left the header of a torn group just after the tail.
    const bool room = work->erase_end < segments_.writable_end();
    erase_tail(segments_, end_file_, work->address, work->erase_end + (room ? block_size : 0));
    return true;
  }
  check(work->end.address <= segments_.writable_end(), "log space is reserved first");
  place_loose_end(*work, most_bytes);
  std::uint64_t address = work->address;
  for (const Bytes run : join_adjacent(work->groups)) {
    write(address, run);
    address += run.size();
  }
  pipeline_.note_forced(work->end);
  return true;
}

// Moving it takes a force. A standby often has several groups to write, so it moves it well ahead.
void LogWriter::place_loose_end(const Pipeline::Work& work, std::uint64_t ahead) {
  const std::uint64_t loose_end = end_file_.loose_end();
  if (work.groups.size() > 1 && loose_end < work.end.address) {
    end_file_.set_loose_end(std::min(work.end.address + round_up(ahead), segments_.writable_end()));
  } else if (work.groups.size() == 1 && epoch_ != 0 && loose_end > work.address) {
    end_file_.set_loose_end(0);
  }
}

void LogWriter::write(std::uint64_t address, Bytes bytes) {
  while (!bytes.empty()) {
    if (const auto index = address / segments_.size(); !file_ || file_index_ != index) {
      file_ = segments_.open(address);
      file_index_ = index;
    }
    const std::uint64_t offset = address % segments_.size();
    const Bytes piece = bytes.first(std::min(bytes.size(), segments_.size() - offset));
    file_->write_forced(offset, piece);
    address += piece.size();
    bytes = bytes.subspan(piece.size());
    if (address % segments_.size() == 0) file_.reset();
  }
}

void erase_tail(const Segments& segments, LogEndFile& end_file, std::uint64_t address,
                std::uint64_t end) {
  if (end_file.loose_end() < end) end_file.set_loose_end(end);
  segments.erase(address, end);
  end_file.set_loose_end(0);
}

}  // namespace strake::storage
