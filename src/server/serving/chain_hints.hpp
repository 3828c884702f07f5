#pragma once
#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <vector>

#include <boost/container/static_vector.hpp>

#include "serving/page_source.hpp"

namespace strake::serving {

// Remembers where chains of references have lately led. Each link of a chain takes four memory
// misses, and only a guess at the later links lets those overlap (journal/340).
//
// A hint is only ever prefetched, so it may be stale, or a mixture of two. Thread-safe.
class ChainHints {
 public:
  static constexpr std::size_t length = 31;
  using Links = boost::container::static_vector<ObjectId, length>;

  explicit ChainHints(std::size_t bytes) : rows_(std::max<std::size_t>(bytes / sizeof(Row), 1)) {}

  // What followed `first` last time, if that is known.
  [[nodiscard]] Links after(ObjectId first) const;
  void note(ObjectId first, std::span<const ObjectId> later);

 private:
  struct alignas(64) Row {
    std::atomic<ObjectId> first;
    std::array<std::atomic<ObjectId>, length> later;  // Up to the first that is zero.
  };

  [[nodiscard]] std::size_t place_of(ObjectId first) const;

  std::vector<Row> rows_;
};

// Starts the memory misses of one breadth-first walk, level by level. A narrow level has too few to
// overlap. So once a chain has shown itself, those of the links that came next last time start too.
class LevelWarmer {
 public:
  using Ids = std::span<const ObjectId>;

  // `hints` may be null.
  LevelWarmer(const PageSource& source, ChainHints* hints) : source_(source), hints_(hints) {}

  // `reached` is all that the walk has met, in order, and `level` is a stretch of it.
  void warm(Ids reached, Ids level);
  // Call it when the walk has ended.
  void leave_hint(Ids reached);

 private:
  const PageSource& source_;
  ChainHints* const hints_;
  std::size_t narrow_levels_ = 0;     // In a row.
  std::optional<std::size_t> start_;  // Where in the walk the present hint was looked up.
  ChainHints::Links hinted_;
};

}  // namespace strake::serving
