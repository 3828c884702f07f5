#pragma once
#include "store/log/reader.hpp"
#include "store/state/checkpoints.hpp"

namespace strake::storage {

// Reads, a little at a time, what only a start or a rare question would otherwise read: the root,
// the journal, the files of commit numbers and the log. So it finds their damage while memory still
// has what they hold. For the thread whose turn it is to checkpoint, except where it says.
//
//   a copy of the root           is written again
//   the journal                  is replaced by the next checkpoint
//   a file of commit numbers     is retired early. Its transactions are still known to have
//   committed the log                      is folded and checkpointed, so that no start needs it
class StateScrub {
 public:
  StateScrub(Disk& disk, Checkpoints& checkpoints, Receipts& receipts, const Segments& segments,
             const LogWriter& log);

  // Takes a step if the last was long enough ago.
  void step_if_due(bool disk_is_quick);

  // From any thread. The log should be folded and checkpointed up to this address.
  [[nodiscard]] std::uint64_t log_damaged_before() const { return log_damaged_before_; }
  [[nodiscard]] std::uint64_t damaged_files() const { return damaged_files_; }

 private:
  enum class Part : std::uint8_t { root, journal, receipts, log };

  // Each says whether its part is done. The first and last throw for damage.
  [[nodiscard]] bool read_journal(const Root& root);
  [[nodiscard]] bool read_receipts();
  [[nodiscard]] bool read_log(const Root& root);
  // Says the same, having dealt with any damage.
  [[nodiscard]] bool step();

  Disk& disk_;
  Checkpoints& checkpoints_;
  Receipts& receipts_;
  const Segments& segments_;
  const LogWriter& log_;

  Time due_;
  Part part_ = Part::root;
  // Where this pass has come to in each part.
  struct Position {
    std::uint64_t journal = 0;  // Its number.
    std::uint64_t journal_offset = 0;
    CommitNumber receipts_first = 0;
    std::uint64_t receipts_block = 0;
    LogPoint log;
  } at_;

  std::atomic<std::uint64_t> log_damaged_before_ = 0;
  std::atomic<std::uint64_t> damaged_files_ = 0;
};

}  // namespace strake::storage
