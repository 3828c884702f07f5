#pragma once
#include "engine/cache/part.hpp"
#include "protocol/handshake.hpp"

namespace strake::client {

// A copy as an earlier process left it. A file stores this, so a change to it needs a new stamp.
struct StoredCopy {
  PageId page = 0;
  CommitNumber version = 0;
  CommitNumber current_through = 0;
  std::uint32_t page_size = 0;
  ObjectSet known;
  Page image;
};

struct StoredCache {
  // No copy is of a later state. They are of use only if the server's history has this one.
  protocol::CachedState state;
  std::vector<StoredCopy> copies;
};

// Where a Client's cache outlasts it. Whatever goes wrong there costs only time.
class CacheKeeper {
 public:
  virtual ~CacheKeeper() = default;
  // Up to about so many bytes of it, or nothing.
  [[nodiscard]] virtual std::optional<StoredCache> load(std::size_t bytes) noexcept = 0;
  virtual void save(const StoredCache& cache) noexcept = 0;
};

}  // namespace strake::client
