#pragma once
#include <deque>
#include <string>
#include <vector>

#include <strake/strake.hpp>

#include "bench/work/shared.hpp"

namespace strake::bench {

// Objects that count their edits, and what is known of each count. Shared by threads. Its calls
// throw WrongAnswer if a count cannot be right.
class Totals {
 public:
  struct Use {
    std::size_t total = 0;
    enum How : std::uint8_t {
      read,
      raise,
      raise_in_turn
    } how = read;  // The last reads for update.
  };

  Totals();

  // Creates that many in a file of their own, and returns the number of the first. Before any use.
  std::size_t add_file(Database& database, std::size_t count);
  [[nodiscard]] ObjectId id(std::size_t total) const { return totals_[total].id; }

  // One transaction, which is a view if it only reads. It adds to `attempts` as it begins each.
  void use(Database& database, std::span<const Use> uses, std::uint32_t& attempts);
  // Reads them all. Returns how many there are.
  std::size_t audit(Database& database);

  // Ends all use.
  void drop(Database& database);

 private:
  struct Total {
    ObjectId id{};
    Counter begun, acknowledged;  // Edits.
  };

  std::string prefix_;
  std::size_t files_ = 0;
  std::deque<Total> totals_;
};

}  // namespace strake::bench
