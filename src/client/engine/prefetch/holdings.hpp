#pragma once
#include "engine/cache/footprint.hpp"
#include "engine/cache/page_cache.hpp"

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

// Follows references breadth first, as far as a transaction's holdings go. It can go on once they
// have grown, and meets each object once.
class Walk {
 public:
  // Starts from this object too, and goes `depth` references from it.
  void add(ObjectId id, std::uint32_t depth = std::numeric_limits<std::uint32_t>::max());
  // Reads objects for about `bytes`, and says what is left of those. It stops early at an edge of
  // `most_edge` objects. Pages from `page_limit` on do not exist.
  std::size_t go_on(const Holdings& holdings, std::size_t bytes, std::size_t most_edge,
                    PageId page_limit);
  // What it has reached and the holdings lack, in the order that it reached them.
  [[nodiscard]] const std::vector<protocol::Lead>& edge() const { return edge_; }

 private:
  HashSet<ObjectId> reached_;
  std::vector<protocol::Lead> edge_;
  std::vector<protocol::Lead> unvisited_;
};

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
