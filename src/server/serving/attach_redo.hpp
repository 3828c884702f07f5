#pragma once
#include "coherence/errand.hpp"

namespace strake::serving {

// Gives the notices that go with a fetch's reply their redo, where the fetch asks for that, as far
// as it is in memory and the reply has room (N16).
void attach_redo(const Store& store, const coherence::Gathering& gathering,
                 std::span<protocol::Change> changes);

}  // namespace strake::serving
