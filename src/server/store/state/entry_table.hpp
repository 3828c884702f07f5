#pragma once
#include <map>

#include "model/entries.hpp"

namespace strake::storage {

// The entries, and the record that last changed each. An erased one is remembered until a
// checkpoint has said that it is gone.
class EntryTable {
 public:
  // Ignores a record that is older than the last. One of the same number repeats or continues it.
  void add(const EntriesRecord& record);

  [[nodiscard]] std::uint64_t number() const { return number_; }
  // By ascending key.
  [[nodiscard]] EntriesRecord all() const;
  [[nodiscard]] EntriesRecord changed_after(std::uint64_t number) const;
  void forget_erased_through(std::uint64_t number);

 private:
  struct Row {
    std::optional<Buffer> value;
    std::uint64_t changed_in = 0;
  };

  std::map<std::string, Row> rows_;
  std::uint64_t number_ = 0;
};

}  // namespace strake::storage
