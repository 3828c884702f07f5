#pragma once
#include "engine/footprint.hpp"
#include "engine/page_cache.hpp"

namespace strake::client {

// What a transaction would not need to be sent again: what it has taken, and what the cache could
// give it after an exchange. This is only for deciding what to ask for. It needs the mutex.
class Holdings {
 public:
  Holdings(const Footprint& footprint, PageCache& cache) : footprint_(footprint), cache_(cache) {}

  // A sound image that speaks for the object, present or absent. Null if there is none.
  [[nodiscard]] const Page* image_with(ObjectId id) const;

 private:
  const Footprint& footprint_;
  PageCache& cache_;
};

// Where following must be left to the server.
struct Frontier {
  std::vector<protocol::Lead> leads;  // By descending depth.
  std::size_t bytes = 0;              // What is left of the budget.
};

// Follows references from `ids` as far as the holdings go. Pages from `page_limit` on do not exist.
[[nodiscard]] Frontier find_frontier(const Holdings& holdings, std::span<const ObjectId> ids,
                                     std::uint32_t depth, std::size_t bytes, PageId page_limit);

// Says which keys a transaction is looking for, when it has to ask the server for a tree's node.
class Seeker {
 public:
  // For those whose way the holdings do not show to its end.
  [[nodiscard]] virtual std::vector<protocol::Seek> seeks(const Holdings& holdings) const = 0;

 protected:
  ~Seeker() = default;
};

// What is to come along with an object that a transaction has to fetch.
struct Wishes {
  const Seeker* seeker = nullptr;
  bool chunks = false;  // If it is a stub.
};

// While it exists, a stub that has to be fetched comes with its chunks.
class WithChunks {
 public:
  explicit WithChunks(Wishes& wishes) : wishes_(wishes) { wishes_.chunks = true; }
  WithChunks(const WithChunks&) = delete;
  WithChunks& operator=(const WithChunks&) = delete;
  ~WithChunks() { wishes_.chunks = false; }

 private:
  Wishes& wishes_;
};

}  // namespace strake::client
