#pragma once
#include "store/accounts.hpp"

namespace strake::backup {

// Leaves `restored` only the grants and members that `newest` has too, so that a restore undoes no
// `strake ungrant`. Gives a line for each that it took away.
[[nodiscard]] std::vector<std::string> keep_ungrants(Accounts& restored, const Accounts& newest);
// A line for each grant and member that only `newest` has.
[[nodiscard]] std::vector<std::string> later_grants(const Accounts& restored,
                                                    const Accounts& newest);

}  // namespace strake::backup
