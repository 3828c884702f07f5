#pragma once
#include "serving/extras.hpp"

// Objects are opaque, so any aligned word that is a live object's id counts as a reference. Each of
// these adds to `extras`, nearest first, and a large object comes with its chunks.
namespace strake::serving {

// Guesses what a client will ask for next: the objects that those which it has named refer to,
// and so on, a whole level at a time while that fits the fetch's `follow_bytes`. With `siblings`
// the client is known to read whole levels, so part of one is sent too.
void guess(Extras& extras);
// Adds the fetch's `leads` and what they refer to, as far as fits its `reach_bytes`. Words that
// prove to name nothing are added as absent, so that the client does not ask about them again.
// Says whether it came to their end.
[[nodiscard]] bool follow_leads(Extras& extras);
// Adds the chunks of the stubs that the fetch names and is being sent, within its `reach_bytes`.
void add_chunks(Extras& extras);

}  // namespace strake::serving
