#pragma once
#include "model/page.hpp"

namespace strake {

// What is left of a page whose stored image is damaged: the objects that have been written whole
// or erased since. Of any other serial, nothing is known. It is stored and sent in a page's place:
//
//   u64 1 << 63 | size of `objects`, their image, `erased`, u64 `lost_through`
struct Remnant {
  Page objects;
  ObjectSet erased;
  // The rest of the page is as it was after this commit, so a copy at least that new mends it.
  CommitNumber lost_through = 0;

  [[nodiscard]] static bool is_encoded_in(Bytes image);
  [[nodiscard]] static Remnant parse(const Buffer& image);  // Throws Malformed.
  // Nothing if the page is whole.
  [[nodiscard]] static std::optional<Remnant> of(const Page& page);
  [[nodiscard]] Page as_page() const;

  [[nodiscard]] ObjectSet known() const;
  // The whole page, given a copy of it as of `lost_through` or later.
  [[nodiscard]] Page mended(const Page& copy) const { return copy.replace(known(), objects); }
};

}  // namespace strake
