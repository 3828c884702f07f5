#pragma once
#include <variant>

#include "base/codec.hpp"
#include "store/log_position.hpp"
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

// Keeps a type's number for a later use, and is refused when read.
struct ReservedType {
  [[nodiscard]] static std::uint8_t encoded() { return 0; }
  [[noreturn]] static ReservedType parse(std::uint8_t /*byte*/) {
    throw Malformed("it is of an unknown type");
  }
};

// Held by pointer, so that the common records stay small.
class SharedAccountRecord {
 public:
  SharedAccountRecord() = default;
  explicit SharedAccountRecord(AccountRecord record)
      : record_(std::make_shared<const AccountRecord>(std::move(record))) {}
  const AccountRecord& operator*() const { return *record_; }

  [[nodiscard]] const AccountRecord& encoded() const { return *record_; }
  [[nodiscard]] static SharedAccountRecord parse(AccountRecord record) {
    Accounts trial;
    apply_record(trial, record);  // So that no later use can find it malformed.
    return SharedAccountRecord(std::move(record));
  }

 private:
  std::shared_ptr<const AccountRecord> record_;
};

// Type 4 is for a cluster's terms.
using LogRecord = std::variant<PartRecord, CommitRecord, ExtentRecord, EpochRecord, ReservedType,
                               SharedAccountRecord>;

// Records that were forced together.
struct Group {
  LogPoint begin;
  LogPoint end;
  std::vector<LogRecord> records;
  std::chrono::system_clock::time_point time;
  Buffer bytes;  // As they lie in the log.
};

// Begins a group, at a block boundary, in a frame of its own. The records follow, and then a
// block of parity.
struct GroupHeader {
  std::uint64_t history = 0;
  std::uint64_t epoch = 0;
  // Where the group lies. All that comes before was forced before this was written.
  LogPoint begin;
  std::uint64_t size = 0;                      // Of the records.
  std::uint64_t checksum = 0;                  // Of the records.
  std::chrono::system_clock::time_point time;  // For restoring to a time of day.
};
inline constexpr std::size_t group_header = 68;
// For the header's frame. In format 1 it was the salt itself.
constexpr std::uint64_t group_seed(std::uint64_t salt) { return ~salt; }

}  // namespace strake::storage
