#pragma once
#include "coherence/pending_reply.hpp"
#include "store/store.hpp"

namespace strake::serving {

// Adds their redo to a message's changes, as far as it is still in memory: in the neighbourhoods
// `with_redo`. `gathering` is null unless it answers a fetch.
void attach_redo(const Store& store, std::span<const PageId> with_redo,
                 const coherence::Gathering* gathering, std::span<protocol::Change> changes);

}  // namespace strake::serving
