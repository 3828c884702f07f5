#pragma once
#include <optional>

#include "model/address.hpp"
#include "model/grants.hpp"

// The messages of `strake ls`.
namespace strake::protocol {

// Answered by Sizes, for some of the extents from `first` on.
struct AskSizes {
  ExtentIndex first = 0;
};

// Of the pages that have objects, at about the time of the request.
struct Size {
  static constexpr bool extensible = true;
  Resource resource;
  std::uint64_t pages = 0;
  std::uint64_t bytes = 0;
  std::uint64_t chunk_bytes = 0;  // The part of `bytes` that is in the chunks of large objects.
};

struct Sizes {
  std::vector<Size> all;
  std::optional<ExtentIndex> next;  // Where to go on, if there are more.
};

}  // namespace strake::protocol
