#pragma once
#include "engine/client.hpp"
#include "store/store.hpp"

namespace strake::dump {

// A client of a core of its own, over a store that nobody else can reach. So the library's
// ordinary code builds its trees and large objects. For one thread; must not outlive `store`.
// `flush` forces all that has been appended, and gives the newest state.
[[nodiscard]] std::shared_ptr<client::Client> local_client(Store& store,
                                                           std::function<Forced()> flush);

}  // namespace strake::dump
