#pragma once
#include <atomic>
#include <memory>

#include "base/containers.hpp"
#include "model/address.hpp"
#include "model/page.hpp"

namespace strake {

// What a read of a page has shown.
enum class Finding : std::uint8_t {
  none_yet,
  replaced,  // Nothing, since a later version took the place of the one to be read.
  whole,
  healed,  // Whole, though it was listed as damaged.
  damaged,
  disk_failed,  // Nothing, since the whole disk fails to read.
};

// All that an add needs to know of its object.
struct ObjectShape {
  Kind kind{};
  std::size_t size = 0;
};

struct PageReport {
  std::atomic<Finding> finding = Finding::none_yet;
  ObjectSet asked_about;                // Fixed once the read begins.
  HashMap<Serial, ObjectShape> shapes;  // Of those that exist. Fixed once there is a finding.
  std::optional<Page> check_outs;       // Likewise: their page, if it is that one and is whole.
};
using PageCheck = std::shared_ptr<PageReport>;

// The reads that the store makes for one commit, of pages that it lacks in memory. The cache might
// not keep those. They end with that commit, since a page may rot before the next.
struct PageChecks {
  HashMap<PageId, PageCheck> of_pages;
  std::uint64_t queue = 0;  // Where its reads take their turns, once it has ordered any.
};

}  // namespace strake
