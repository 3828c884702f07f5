#pragma once
#include <map>

#include "model/redo.hpp"
#include "protocol/check_outs.hpp"

// Check-outs as the objects of `check_out_page`. Commits write them, so the log, archives, backups
// and standbys carry them like any other data. docs/internals/formats.md has the form.
namespace strake::core {

using protocol::CheckedOut;

// A check-out's place on the page: a block of serials, over which its encoding is cut into pieces.
using CheckOutSlot = std::uint32_t;

// The slots of standing and broken check-outs come first. Then come those of EndedCheckOuts, and
// then those of CheckIns.
inline constexpr CheckOutSlot first_ended_slot = 1U << 23;
inline constexpr CheckOutSlot first_mark_slot = 1U << 24;

// Call it in ascending order of slot. Null stands for an empty slot.
void replace_check_out(RedoBuilder& redo, CheckOutSlot slot, const CheckedOut* before,
                       const CheckedOut* after);
// Both throw Malformed, or Corrupt if the page is not whole. The second gives only those that stand
// or are broken.
[[nodiscard]] std::map<CheckOutSlot, CheckedOut> read_slots(const Page& page);
[[nodiscard]] std::map<CheckOutSlot, CheckedOut> read_check_outs(const Page& page);

}  // namespace strake::core
