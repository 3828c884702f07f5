#pragma once
#include <deque>

#include "base/mutex.hpp"
#include "store/log/records.hpp"
#include "store/log/segments.hpp"
#include "store/log/tail_memory.hpp"

namespace strake::storage {

// Writes the log, with group commit: records wait in a queue, and all that arrive during one force
// share the next. Only one group is being written at a time, so a crash can tear only the last.
class LogWriter {
 public:
  // Continues the log at `end`.
  LogWriter(const Segments& segments, const Identity& identity, std::uint64_t epoch, LogPoint end,
            TailMemory& memory);

  // The most log that a record with `redo_size` bytes of redo can take.
  [[nodiscard]] static std::uint64_t room_for(std::size_t redo_size);
  [[nodiscard]] static std::uint64_t room_for_commit(std::size_t redo_size, std::size_t note_size);
  [[nodiscard]] static std::uint64_t room_for(const AccountRecord& record);

  // Room for redo or accounts is reserved ahead; any other record reserves its own when appended.
  void reserve(std::uint64_t room) { reserved_ += room; }
  LogPosition append(LogRecord record, Buffer note = {});

  // Takes a group's worth of records from the queue, and at least one if there is any.
  [[nodiscard]] std::vector<LogRecord> take();
  // Makes the next group, in memory. One thread at a time may call this and then the next.
  [[nodiscard]] Group seal_group(std::vector<LogRecord> records,
                                 std::chrono::system_clock::time_point time);
  void force(const Group& group);

  // The next four are for a cluster's member. The first three count as calls of force().
  void begin_epoch(std::uint64_t epoch) { epoch_ = epoch; }
  // Continues at an earlier point.
  void cut(LogPoint end);
  // Whole groups that lie together and end at `end`, for which just their size was reserved.
  void force_sealed(Bytes groups, LogPoint end);
  // What is forced past this address is not yet durable.
  void limit_durable(std::uint64_t address) { durable_limit_ = address; }

  // The address up to which the log is forced.
  [[nodiscard]] std::uint64_t forced() const { return forced_; }
  // Likewise, as far as it will never be cut.
  [[nodiscard]] std::uint64_t durable() const { return std::min(forced(), durable_limit_.load()); }
  // The room held for records that are admitted but not yet forced.
  [[nodiscard]] std::uint64_t reserved() const { return reserved_; }
  [[nodiscard]] std::uint64_t queued_bytes() const { return queued_bytes_; }
  // No record that is admitted so far will pass this address.
  [[nodiscard]] std::uint64_t promised() const {
    const std::uint64_t room = reserved_;  // First, as force() releases it last.
    return forced_ + room;
  }

 private:
  void force(std::uint64_t address, Bytes bytes);

  const Segments& segments_;
  const Identity identity_;
  std::uint64_t epoch_;
  std::atomic<std::uint64_t> forced_;
  std::atomic<std::uint64_t> durable_limit_ = std::numeric_limits<std::uint64_t>::max();
  std::atomic<std::uint64_t> reserved_ = 0;

  Mutex mutex_;
  std::deque<LogRecord> queue_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<std::uint64_t> queued_bytes_ = 0;
  LogPosition appended_ STRAKE_GUARDED_BY(mutex_) = 0;

  std::uint64_t chain_;
  TailMemory& memory_;
  std::unique_ptr<File> file_;  // The segment that holds `forced_`, if it is open.
};

}  // namespace strake::storage
