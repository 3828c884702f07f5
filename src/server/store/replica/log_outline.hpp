#pragma once
#include "store/store.hpp"

namespace strake {

// Which commits and changes to the accounts a member's log holds, durable or not.
struct LogOutline {
  std::vector<Epoch> epochs;
  std::optional<Accounts> accounts;
  CommitNumber commit = 0;
};

// Of a closed store. Throws Corrupt.
[[nodiscard]] LogOutline outline_of_log(Disk& disk);

}  // namespace strake
