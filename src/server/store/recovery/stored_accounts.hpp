#pragma once
#include <optional>

#include "store/accounts.hpp"
#include "store/disk/disk.hpp"

namespace strake {

// Reads a store's accounts, with every change that has been confirmed. It changes nothing, and the
// store may be open elsewhere. Nothing if they have yet to be imported. Throws Corrupt or
// DiskError.
[[nodiscard]] std::optional<Accounts> stored_accounts(Disk& disk);

}  // namespace strake
