#pragma once
#include "core/check_out_table.hpp"

// Check-outs as the store's entries. Each has one for itself and one for each page, so that
// checking in a part of it logs only that part. docs/formats.md has the form.
namespace strake::core {

struct StoredCheckOuts {
  CheckOutTable::Edits edits;  // That make them from nothing.
  std::uint64_t last_number = 0;
};

[[nodiscard]] std::vector<StoredEntry> entries_for(const CheckOutTable::Edits& edits);
// The entry that keeps a new check-out's number from being given again.
[[nodiscard]] StoredEntry last_number_entry(std::uint64_t number);
// Takes the whole table, by ascending key. Throws Corrupt.
[[nodiscard]] StoredCheckOuts read_check_outs(const EntriesRecord& stored);

// Null if there are none.
[[nodiscard]] const ObjectSet* objects_on(const protocol::Subjects& subjects, PageId page);

}  // namespace strake::core
