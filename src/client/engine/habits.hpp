#pragma once
#include <vector>

#include "engine/footprint.hpp"
#include "engine/page_cache.hpp"

namespace strake::client {

// Learns what this session's updates keep reading, without writing it, on pages that others keep
// changing: the top of a tree, say. The server hears of a cached read too late to make a writer
// wait for it, so an update announces these as it begins. This spares reruns, and decides no
// answer.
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
