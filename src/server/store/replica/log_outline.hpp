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
// Throws Corrupt unless a member could open it by giving up the damaged end of its log.
void require_sound_up_to_checkpoint(Disk& disk);

}  // namespace strake
