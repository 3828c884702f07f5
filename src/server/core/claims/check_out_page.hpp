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

// Call these in ascending order of slot.
void put_check_out(RedoBuilder& redo, CheckOutSlot slot, const CheckedOut& check_out);
void erase_check_out(RedoBuilder& redo, CheckOutSlot slot, const CheckedOut& check_out);
// Throws Malformed, or Corrupt if the page is not whole.
[[nodiscard]] std::map<CheckOutSlot, CheckedOut> read_check_outs(const Page& page);

}  // namespace strake::core
