#include "store/log/writer.hpp"

#include "base/check.hpp"
#include "store/log/parity.hpp"

namespace strake::storage {
namespace {

std::size_t redo_size(const LogRecord& record) {
  if (const auto* part = std::get_if<PartRecord>(&record)) return part->redo.size();
  if (const auto* commit = std::get_if<CommitRecord>(&record)) return commit->redo.size();
  // Its room is reserved ahead, as if it were all redo.
  if (std::holds_alternative<SharedAccountRecord>(record)) return encoded_size(record);
  return 0;
}

std::size_t note_size(const LogRecord& record) {
  const auto* noted = std::get_if<NoteRecord>(&record);
  return noted != nullptr ? noted->note.size() : 0;
}

std::size_t memory_of(const LogRecord& record) {
  return is_note(record) ? encoded_size(record) : sizeof record + redo_size(record);
}

std::uint64_t group_size(std::uint64_t records_size) {
  return round_up(group_header + records_size) + block_size;
}

}  // namespace

std::uint64_t LogWriter::room_for(std::size_t redo_size) {
  // A commit has the most besides its redo.
  static const std::size_t overhead = encoded_size(std::vector<LogRecord>{CommitRecord{}});
  return group_size(overhead + redo_size);
}

std::uint64_t LogWriter::room_for_commit(std::size_t redo_size, std::size_t note_size) {
  static const std::size_t overhead = encoded_size(LogRecord(NoteRecord{}));
  return room_for(redo_size + (note_size > 0 ? overhead + note_size : 0));
}

std::uint64_t LogWriter::room_for(const AccountRecord& record) {
  return room_for(sizeof(std::uint8_t) + encoded_size(record));
}

LogWriter::LogWriter(const Segments& segments, const Identity& identity, std::uint64_t epoch,
                     LogPoint end, TailMemory& memory)
    : segments_(segments),
      identity_(identity),
      epoch_(epoch),
      forced_(end.address),
      chain_(end.chain),
      memory_(memory) {}

LogPosition LogWriter::append(LogRecord record, Buffer note) {
  if (redo_size(record) == 0) reserve(room_for_commit(0, note.size()));
  const MutexLock lock(mutex_);
  if (note.size() > 0) queued_bytes_ += memory_of(queue_.emplace_back(NoteRecord{std::move(note)}));
  queued_bytes_ += memory_of(record);
  queue_.push_back(std::move(record));
  return ++appended_;
}

std::vector<LogRecord> LogWriter::take() {
  const std::uint64_t limit = excess(memory_.best_fit(), 2 * group_header + block_size);
  std::vector<LogRecord> records;
  const MutexLock lock(mutex_);
  records.reserve(queue_.size());
  std::uint64_t size = 0;
  for (; !queue_.empty(); queue_.pop_front()) {
    const bool may_stop = size > 0 && !is_note(records.back());
    const std::size_t next = is_note(queue_.front()) ? memory_of(queue_[1]) : 0;
    if (may_stop && size + memory_of(queue_.front()) + next > limit) break;
    size += memory_of(queue_.front());
    records.push_back(std::move(queue_.front()));
  }
  queued_bytes_ -= size;
  return records;
}

Group LogWriter::seal_group(std::vector<LogRecord> records,
                            std::chrono::system_clock::time_point time) {
  GroupHeader header{durable(), epoch_, {forced_, chain_}, encoded_size(records)};
  header.time = time;
  auto [group, bytes] = memory_.take(group_size(header.size));
  const auto body = group.subspan(group_header, header.size);
  encode_into(body.data(), records);
  std::ranges::fill(group.subspan(group_header + header.size), std::byte{});
  header.checksum = records_checksum(group, header);
  encode_into(group.data() + frame_header, header);
  seal(group.first(group_header), group_header - frame_header, group_seed(identity_.salt));
  fill_parity(group);

  const LogPoint end{forced_ + group.size(), load<std::uint64_t>(group.data())};
  return {header.begin, end, std::move(records), time, std::move(bytes), header.durable};
}

void LogWriter::force(const Group& group) {
  check(group.begin.address == forced_, "groups are forced in order");
  check(group.end.address <= segments_.writable_end(), "log space is reserved first");
  force(forced_, group.bytes.bytes());
  chain_ = group.end.chain;
  forced_ = group.end.address;

  std::uint64_t room = 0;
  for (std::size_t noted = 0; const LogRecord& record : group.records) {
    if (!is_note(record)) room += room_for_commit(redo_size(record), noted);
    noted = note_size(record);
  }
  check(group.records.empty() || group.bytes.size() <= room,
        "a group fits the room that was reserved");
  check(reserved_.fetch_sub(room) >= room, "every record was admitted");
}

void LogWriter::cut(LogPoint end) {
  check(end.address >= durable(), "durable log is never cut");
  file_.reset();
  chain_ = end.chain;
  forced_ = end.address;
}

void LogWriter::force_sealed(Bytes groups, LogPoint end) {
  check(forced_ + groups.size() == end.address, "groups are forced in order");
  check(end.address <= segments_.writable_end(), "log space is reserved first");
  force(forced_, groups);
  chain_ = end.chain;
  forced_ = end.address;
  reserved_ -= groups.size();
}

void LogWriter::force(std::uint64_t address, Bytes bytes) {
  while (!bytes.empty()) {
    if (!file_) file_ = segments_.open(address);
    const std::uint64_t offset = address % segments_.size();
    const Bytes piece = bytes.first(std::min(bytes.size(), segments_.size() - offset));
    file_->write_forced(offset, piece);
    address += piece.size();
    bytes = bytes.subspan(piece.size());
    if (address % segments_.size() == 0) file_.reset();
  }
}

}  // namespace strake::storage
