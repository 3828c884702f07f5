#pragma once
#include "base/buffer.hpp"
#include "model/address.hpp"

namespace strake {

// What following counts for an object beyond its bytes.
inline constexpr std::size_t followed_overhead = 24;

// Objects are opaque, so any aligned word may be the id of another. Calls `each(ObjectId)` for the
// words that lie outside the library's first extents, and on a page below `page_limit`.
template <class Each>
void for_each_reference(Bytes bytes, PageId page_limit, Each each) {
  for (std::size_t at = 0; at + sizeof(ObjectId) <= bytes.size(); at += sizeof(ObjectId)) {
    const auto id = load<ObjectId>(bytes.data() + at);
    if (page_of(id) < page_limit && extent_of(page_of(id)) >= system_files) each(id);
  }
}

}  // namespace strake
