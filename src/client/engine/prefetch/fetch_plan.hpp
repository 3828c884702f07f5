#pragma once
#include "engine/cache/page_cache.hpp"
#include "engine/prefetch/holdings.hpp"
#include "engine/prefetch/read_ahead.hpp"

namespace strake::client {

// Decides what one transaction asks for when it misses, beyond the objects that it needs. Every
// call needs the client's mutex.
class FetchPlan {
 public:
  using Requests = std::vector<protocol::PageRequest>;
  struct Planned {
    Requests pages;  // The missed object's comes first.
    std::uint32_t follow_bytes = 0;
    Miss miss = Miss::first;
    bool glance = false;  // What is followed is unlikely to be used again.
    Requests gaps;        // The few that the cache lacks of what the object refers to.
  };

  FetchPlan(PageCache& cache, const Footprint& footprint, const Wishes& wishes)
      : cache_(cache), footprint_(footprint), wishes_(wishes), guesses_(cache.guesses()) {}

  // For an object that the program is waiting to read.
  [[nodiscard]] Planned for_read(ObjectId id, PageId page_limit);
  // For objects that it has said that it will read.
  [[nodiscard]] protocol::PageRequest for_prefetch(protocol::PageObjects wanted);
  // How much to follow from all that one prefetch asks for.
  [[nodiscard]] std::uint32_t follow_bytes_for(std::span<const protocol::PageRequest> prefetch);
  // For a miss that has siblings: how much to follow, instead of what for_read() said.
  [[nodiscard]] std::uint32_t widen(Miss miss, std::size_t siblings);
  // A hint has spent its `bytes`. Guesses go on from there.
  void note_hint(std::size_t bytes);
  // What was followed from that miss has spared a round trip.
  void note_saved_trip(Miss miss);

 private:
  [[nodiscard]] protocol::PageRequest request(protocol::PageObjects wanted,
                                              const PageCache::Copy* copy);
  // Whether the page is to pass the cache by. A tree's nodes have rules of their own.
  [[nodiscard]] bool passes(PageId page, const PageCache::Copy* copy) const {
    return wishes_.seeker == nullptr && !cache_.welcomes(page, copy);
  }
  // Nothing, if the cache lacks so many of the references that the server had better follow all.
  [[nodiscard]] std::optional<Requests> gaps_among_references(const Part& part, Serial serial,
                                                              PageId page_limit);
  void complete_parts(Requests& pages, PageId missed);
  void add_neighbours(Requests& pages);
  // A fetch that reads ahead is large anyway, and so needs no credit.
  [[nodiscard]] std::uint32_t follow_bytes(Miss miss, bool reads_ahead = false);

  [[nodiscard]] std::uint32_t most_to_follow() const;

  PageCache& cache_;
  const Footprint& footprint_;
  const Wishes& wishes_;
  Guesses& guesses_;
  ReadAhead read_ahead_;
  std::vector<PageId> unread_neighbours_;
  SmallVector<PageId, 16> in_part_;  // Some of the pages that it has asked for in part.
  bool has_missed_ = false;
  bool glancing_ = true;         // None of its misses has been at a page that is often used.
  std::size_t saved_trips_ = 0;  // By guesses, since the last miss.
  std::uint32_t last_follow_bytes_ = 0;
};

}  // namespace strake::client
