#pragma once
#include "engine/cache/stored_cache.hpp"

namespace strake::sim {

// A cache folder, for as long as the simulation lasts.
class MemoryKeeper final : public client::CacheKeeper {
 public:
  std::optional<client::StoredCache> load(std::size_t /*bytes*/) noexcept override { return kept; }
  void save(const client::StoredCache& cache) noexcept override { kept = cache; }

  std::optional<client::StoredCache> kept;
};

}  // namespace strake::sim
