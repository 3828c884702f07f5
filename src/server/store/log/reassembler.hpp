#pragma once
#include <map>

#include "base/codec.hpp"
#include "base/containers.hpp"
#include "model/limits.hpp"
#include "store/log/records.hpp"

namespace strake::storage {

// A commit with all of its parts.
struct Reassembled {
  struct Part {
    Redo redo;
    Buffer logged;  // The same bytes, within their group's unless they are a copy.
    std::uint64_t address = 0;
  };

  TransactionId id;
  CommitNumber number = 0;
  SmallVector<Part, 1> parts;
  Buffer note;  // Empty in the log of an earlier format.
};

// Puts transactions together for a reader of the log, who meets their parts among other records.
class Reassembler {
 public:
  // Takes the group's redo, and calls `visit` with each Reassembled, ExtentRecord, EpochRecord and
  // AccountRecord. Each PartRecord is left with the redo that is kept here. Returns how many bytes
  // of that it has copied out of the group.
  template <class Visit>
  std::uint64_t read(Group& group, Visit visit) {
    std::uint64_t copied = 0;
    std::uint64_t end = group_header + encoded_size(std::vector<LogRecord>());
    Buffer note;
    for (LogRecord& record : group.records) {
      end += encoded_size(record);
      const auto take = [&](Redo& redo) {  // It is the last field of its record.
        const std::uint64_t offset = end - redo.size();
        Buffer logged = group.bytes.part(offset, redo.size());
        return Reassembled::Part{std::move(redo), std::move(logged), group.begin.address + offset};
      };
      if (auto* part = std::get_if<PartRecord>(&record)) {
        const auto found = unfinished_.try_emplace(part->id, Unfinished{group.begin}).first;
        Reassembled::Part& taken = found->second.parts.emplace_back(take(part->redo));
        if (would_keep_too_much(found->second, taken)) {
          taken.logged = Buffer::copy(taken.logged.bytes());
          copied += taken.logged.size();
        }
        if (taken.redo.encoded().data() != taken.logged.data()) {
          taken.redo = Redo::parse(taken.logged);
        }
        part->redo = taken.redo;
      } else if (auto* last = std::get_if<CommitRecord>(&record)) {
        Reassembled whole{last->id, last->commit};
        if (auto found = unfinished_.extract(last->id))
          whole.parts = std::move(found.mapped().parts);
        whole.parts.push_back(take(last->redo));
        whole.note = std::exchange(note, {});
        visit(whole);
      } else if (auto* noted = std::get_if<NoteRecord>(&record)) {
        note = std::move(noted->note);
      } else if (const auto* change = std::get_if<SharedAccountRecord>(&record)) {
        visit(**change);
      } else if (const auto* extent = std::get_if<ExtentRecord>(&record)) {
        visit(*extent);
      } else if (const auto* epoch = std::get_if<EpochRecord>(&record)) {
        unfinished_.clear();
        visit(*epoch);
      }
    }
    return copied;
  }

  [[nodiscard]] std::uint64_t unfinished_bytes() const {
    std::uint64_t bytes = 0;
    for (const auto& [id, transaction] : unfinished_) {
      for (const auto& part : transaction.parts) bytes += part.redo.size();
    }
    return bytes;
  }

  // Where a reader that has come to `end` would have to begin again.
  [[nodiscard]] LogPoint resume(LogPoint end) const {
    for (const auto& [id, transaction] : unfinished_) {
      if (transaction.first_group.address < end.address) end = transaction.first_group;
    }
    return end;
  }

 private:
  struct Unfinished {
    LogPoint first_group;
    decltype(Reassembled::parts) parts;
  };

  // A part keeps the log around it in memory until its transaction ends, however long ago that was
  // folded. That is no loss for a short transaction, or where the log is mostly such parts.
  [[nodiscard]] bool would_keep_too_much(const Unfinished& transaction,
                                         const Reassembled::Part& newest) const {
    if (transaction.parts.size() <= limits::small_commit / limits::redo_part) return false;
    const std::uint64_t spanned = newest.address - transaction.first_group.address;
    return spanned - spanned / 5 > unfinished_bytes();
  }

  std::map<TransactionId, Unfinished> unfinished_;
};

}  // namespace strake::storage
