#pragma once
#include <variant>

#include "base/codec.hpp"
#include "store/log/log_position.hpp"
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

// Goes with the EpochRecord of a cluster's primary, and comes again if that halts.
struct TermRecord {
  Term term;
  std::uint64_t history = 0;
  std::string halted;  // Why nobody may serve this log in that history. Usually empty.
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

// Says who made the commit that comes next, which is in the same group. It counts as part of that
// record's append.
struct NoteRecord {
  Buffer note;  // A trail::Note.
};

using LogRecord = std::variant<PartRecord, CommitRecord, ExtentRecord, EpochRecord, TermRecord,
                               SharedAccountRecord, NoteRecord>;

[[nodiscard]] inline bool is_note(const LogRecord& record) {
  return std::holds_alternative<NoteRecord>(record);
}

// Records that were forced together.
struct Group {
  LogPoint begin;
  LogPoint end;
  std::vector<LogRecord> records;
  std::chrono::system_clock::time_point time;
  Buffer bytes;               // As they lie in the log.
  std::uint64_t durable = 0;  // As in its header.
};

// Begins a group, at a block boundary, in a frame of its own. The records follow, and then a
// block of parity.
struct GroupHeader {
  // The log before this address was durable when the group was sealed. Formats 1 and 3 have the
  // history here.
  std::uint64_t durable = 0;
  std::uint64_t epoch = 0;
  // Where the group lies. A single server has forced all that comes before, when it writes this.
  LogPoint begin;
  std::uint64_t size = 0;                      // Of the records.
  std::uint64_t checksum = 0;                  // Of the records.
  std::chrono::system_clock::time_point time;  // For restoring to a time of day.
};
inline constexpr std::size_t group_header = 68;
// For the header's frame. In format 1 it was the salt itself, and in format 3 its complement.
constexpr std::uint64_t group_seed(std::uint64_t salt) { return salt + 2; }

// For Forced::leading_parts, from a group that has been applied.
inline void take_leading_parts(Group& group, std::vector<Redo>& parts) {
  for (LogRecord& record : group.records) {
    if (auto* part = std::get_if<PartRecord>(&record)) parts.push_back(std::move(part->redo));
  }
}

// Or `earlier`, if that is the greater.
[[nodiscard]] inline CommitNumber last_commit_in(const Group& group, CommitNumber earlier) {
  for (const LogRecord& record : group.records) {
    if (const auto* commit = std::get_if<CommitRecord>(&record)) {
      earlier = std::max(earlier, commit->commit);
    }
  }
  return earlier;
}

}  // namespace strake::storage
