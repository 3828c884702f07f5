#pragma once
#include "engine/cache/footprint.hpp"

namespace strake::client {

// What a rerun locks and refreshes before its first read, so that it wins in one round trip. The
// written pages come first, in the order that the program wrote them: that is how its other updates
// take their turns, so another order would deadlock with those.
using Reservation = std::vector<protocol::Reserved>;

// For the rerun of an attempt that has read what is in `footprint` and has changed `written`. The
// writes of `earlier` are kept. It is empty if the writes are too many, and leaves out other pages
// if those are.
[[nodiscard]] Reservation reservation_for(const Footprint& footprint,
                                          std::span<const ObjectId> written,
                                          const Reservation& earlier);

}  // namespace strake::client
