#pragma once
#include "core/settings.hpp"
#include "core/transaction.hpp"

// The rules that say when a waiter may overrule the holder of a lock.
namespace strake::core {

// How long each lock of that attempt is safe from being overruled.
[[nodiscard]] Duration patience_for(const protocol::Begin& begin, const Settings& settings);

// Why `waiter` must fail, if it waits for an update whose function began it. That one cannot end
// first, and to overrule it would rerun its function, and so commit the waiter again and again.
[[nodiscard]] std::optional<Failure> defeats_enclosing(const Transaction& waiter);

}  // namespace strake::core
