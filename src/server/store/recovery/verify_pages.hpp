#pragma once
#include "store/state/contents.hpp"

namespace strake::storage {

// Builds every page of a store that nothing else uses, on that many threads, the caller's included.
// Throws Corrupt for the first page that is damaged.
void verify_pages(Contents& contents, std::size_t threads, const OnProgress& progress);

}  // namespace strake::storage
