#pragma once
#include "store/space/space.hpp"

namespace strake::storage {

// As in Store.
[[nodiscard]] Admission import_pages(std::span<const std::pair<PageId, Page>> pages,
                                     Contents& contents, Space& space);

// For a job that its caller tries until it is done.
[[nodiscard]] inline Admission as_admission(Progress progress) {
  if (progress == Progress::no_room) return Admission::disk_full;
  return progress == Progress::some ? Admission::granted : Admission::later;
}

}  // namespace strake::storage
