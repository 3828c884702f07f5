#pragma once
#include <vector>

#include "engine/cache/footprint.hpp"
#include "engine/cache/page_cache.hpp"

namespace strake::client {

// Predicts an update's reads. It learns which objects this session's updates keep reading, without
// writing them, on pages that others keep changing, such as the top of a tree. The server hears of
// a cached read too late to make a writer wait for it, so an update announces these as it begins.
// This saves reruns, and never affects results.
class Habits {
 public:
  // An update is committing these parts.
  void learn(const Footprint& update, std::span<const Redo> parts, PageCache& cache, Time now);
  // What the last two have both read.
  [[nodiscard]] const std::vector<protocol::PageObjects>& expected() const { return expected_; }

 private:
  std::vector<protocol::PageObjects> last_;
  std::vector<protocol::PageObjects> expected_;
};

}  // namespace strake::client
