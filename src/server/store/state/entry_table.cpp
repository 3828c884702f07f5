#include "store/state/entry_table.hpp"

namespace strake::storage {

void EntryTable::add(const EntriesRecord& record) {
  if (record.number < number_) return;
  number_ = record.number;
  for (const auto& [key, value] : record.entries) rows_[key] = {value, number_};
}

EntriesRecord EntryTable::all() const {
  EntriesRecord record{number_};
  for (const auto& [key, row] : rows_) {
    if (row.value) record.entries.push_back({key, row.value});
  }
  return record;
}

EntriesRecord EntryTable::changed_after(std::uint64_t number) const {
  EntriesRecord record{number_};
  if (number == number_) return record;
  for (const auto& [key, row] : rows_) {
    if (row.changed_in > number) record.entries.push_back({key, row.value});
  }
  return record;
}

void EntryTable::forget_erased_through(std::uint64_t number) {
  std::erase_if(rows_, [&](const auto& entry) {
    return !entry.second.value && entry.second.changed_in <= number;
  });
}

}  // namespace strake::storage
