#pragma once
#include <deque>
#include <mutex>

#include "store/log/end_file.hpp"
#include "store/log/pipeline.hpp"
#include "store/log/segments.hpp"
#include "store/log/tail_memory.hpp"

namespace strake::storage {

// Group flush. Records wait in a queue, and all that arrive during one force share the next.
// Only the last group can be torn, or those before the loose end (see LogEndFile).
class LogWriter {
 public:
  LogWriter(const Segments& segments, const Identity& identity, Pipeline& pipeline,
            LogEndFile& end_file, TailMemory& memory);

  // The most log that a record with `redo_size` bytes of redo can take, and that this record can.
  [[nodiscard]] static std::uint64_t room_for(std::size_t redo_size);
  [[nodiscard]] static std::uint64_t room_for(const LogRecord& record);

  // Queues the records that open an epoch, which come before any others. A set of one has no term.
  void open(const EpochRecord& epoch, std::optional<TermRecord> term);
  // Room for a record with redo is reserved ahead; any other reserves its own when appended.
  void reserve(std::uint64_t room) { reserved_ += room; }
  LogPosition append(LogRecord record);
  // For a record that nobody waits for, which gets no position.
  void append_aside(LogRecord record);

  // These two are for one thread at a time. The first moves a group's worth of records, if there
  // are any, from the queue to the pipeline, and gives the group's bytes.
  [[nodiscard]] std::optional<Buffer> lay_out(std::chrono::system_clock::time_point time);
  // Does the pipeline's next work for the disk, and says whether there was any.
  bool force(std::uint64_t most_bytes);

  [[nodiscard]] LogPosition appended() const;
  // The address up to which the log is durable.
  [[nodiscard]] std::uint64_t durable() const { return pipeline_.durable(); }
  // The room held for records that are admitted but not yet laid out.
  [[nodiscard]] std::uint64_t reserved() const { return reserved_; }
  [[nodiscard]] std::uint64_t queued_bytes() const { return queued_bytes_; }
  // No record that is admitted so far will pass this address.
  [[nodiscard]] std::uint64_t promised() const {
    const std::uint64_t room = reserved_;  // First, as lay_out() releases it last.
    return pipeline_.appended() + room;
  }

 private:
  struct Queued {
    LogRecord record;
    LogPosition through = 0;
  };

  // Needs the mutex.
  void enqueue(LogRecord record);
  [[nodiscard]] Group take_records();
  void place_loose_end(const Pipeline::Work& work, std::uint64_t ahead);
  void write(std::uint64_t address, Bytes bytes);

  const Segments& segments_;
  const Identity identity_;
  Pipeline& pipeline_;
  LogEndFile& end_file_;
  TailMemory& memory_;
  std::atomic<std::uint64_t> epoch_ = 0;
  std::atomic<std::uint64_t> reserved_ = 0;
  std::atomic<std::uint64_t> queued_bytes_ = 0;

  mutable std::mutex mutex_;  // Guards the next two.
  std::deque<Queued> queue_;
  LogPosition appended_ = 0;

  // The forcing thread's: the segment that it wrote last.
  std::unique_ptr<File> file_;
  Segments::Index file_index_ = 0;
};

// Durably erases the log from `address` to `end`. After a power cut, the next start finds the log
// ending somewhere in that stretch, and erases the rest.
void erase_tail(const Segments& segments, LogEndFile& end_file, std::uint64_t address,
                std::uint64_t end);

}  // namespace strake::storage
