#pragma once
#include <variant>

#include "store/store.hpp"

namespace strake::storage {

// Counts only if the commit record of its transaction follows in the same epoch.
struct PartRecord {
  TransactionId id;
  Redo redo;
};

struct CommitRecord {
  TransactionId id;
  CommitNumber commit = 0;
  Redo redo;
};

struct EpochRecord {
  std::uint64_t index = 0;  // How many epochs came before.
  Epoch epoch;
};

// Follows the EpochRecord of a cluster's primary.
struct TermRecord {
  std::uint64_t term = 0;
};

// Each keeps its place, which is its type on disk.
using LogRecord = std::variant<PartRecord, CommitRecord, ExtentRecord, EpochRecord, TermRecord,
                               AccountsRecord, EntriesRecord>;

// Records that are forced together.
struct Group {
  LogPoint begin;
  LogPoint end;
  std::uint64_t durable = 0;  // The address up to which its writer knew the log to be durable.
  std::chrono::system_clock::time_point time;
  std::vector<LogRecord> records;
  Buffer bytes;  // As they were written.
  std::size_t records_offset = 0;
  bool mended = false;  // The disk's copy has a damaged sector.
  // Only for a group that this store laid out: how many appends it completes.
  std::optional<LogPosition> through;
};

}  // namespace strake::storage
