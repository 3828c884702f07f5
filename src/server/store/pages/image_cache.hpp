#pragma once
#include <array>
#include <bit>
#include <memory>

#include <boost/intrusive/list.hpp>

#include "model/page.hpp"
#include "store/disk/frame.hpp"
#include "store/pages/live_page.hpp"

namespace strake::storage {

// What an allocator with four size classes to a doubling sets aside for a Buffer.
constexpr std::uint64_t allocated_size(std::uint64_t size) {
  size = Buffer::capacity_for(size) + Buffer::overhead;
  return round_up(size, std::bit_floor(size) / 4);
}

// Decides which built images stay in memory: by tier, and within a tier by second chance.
// The versions of pages own the entries; this only ranks them. Not thread-safe.
class ImageCache {
 public:
  // In the order of eviction.
  enum class Tier : std::uint8_t {
    old,      // Only snapshots can see it.
    current,  // A page's newest image, or a milestone.
    derived,  // Any other of a page. Beyond a small allowance it has only spare room.
  };

  class Entry : public boost::intrusive::list_base_hook<> {
   public:
    Entry(ImageCache& cache, Tier tier, PageId id, CommitNumber commit, Page page)
        : cache_(cache), page_(std::move(page)), commit_(commit), id_(id), tier_(tier) {
      link();
    }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { unlink(); }

    [[nodiscard]] PageId id() const { return id_; }
    [[nodiscard]] CommitNumber commit() const { return commit_; }
    [[nodiscard]] const Page& page() const { return page_; }
    [[nodiscard]] Tier tier() const { return tier_; }
    void touch() { touched_ = true; }
    // Says which live page rests on this image, if any, or that its size has changed.
    void lend_to(const LivePage* live) {
      const auto bytes = static_cast<std::uint32_t>(live != nullptr ? live->memory_bytes() : 0);
      const std::uint64_t growth = std::uint64_t{bytes} - std::exchange(live_bytes_, bytes);
      cache_.queue(tier_).bytes += growth;
      cache_.live_bytes_ += growth;
      touched_ = take_touch();
      live_ = live;
    }
    void move_to(Tier tier) {
      if (tier == tier_) return;
      unlink();
      tier_ = tier;
      link();
    }

   private:
    friend ImageCache;
    // Also stands for the page's entry in the index.
    static constexpr std::size_t overhead = 320;

    [[nodiscard]] bool take_touch() {
      const bool there = live_ != nullptr && live_->take_touch();
      return std::exchange(touched_, false) || there;
    }
    [[nodiscard]] std::uint64_t bytes() const {
      return overhead + allocated_size(page_.size()) + live_bytes_;
    }
    void link() {
      cache_.queue(tier_).entries.push_back(*this);
      cache_.queue(tier_).bytes += bytes();
    }
    void unlink() {
      cache_.queue(tier_).entries.erase(cache_.queue(tier_).entries.iterator_to(*this));
      cache_.queue(tier_).bytes -= bytes();
    }

    ImageCache& cache_;
    const LivePage* live_ = nullptr;
    Page page_;
    CommitNumber commit_;
    PageId id_;
    std::uint32_t live_bytes_ = 0;
    Tier tier_;
    bool touched_ = false;
  };

  [[nodiscard]] std::uint64_t bytes() const {
    return queues_[0].bytes + queues_[1].bytes + queues_[2].bytes;
  }

  [[nodiscard]] std::uint64_t bytes_in(Tier tier) const {
    return queues_[static_cast<std::size_t>(tier)].bytes;
  }

  // The part of those that live pages take.
  [[nodiscard]] std::uint64_t live_bytes() const { return live_bytes_; }

  // The entry to drop next, while the cache is over `allowance`.
  [[nodiscard]] Entry* victim(std::uint64_t allowance) {
    // Old images come and go in crowds, and the holes that they leave need room too.
    const std::uint64_t limit = allowance - (bytes_in(Tier::old) > 0 ? allowance / 12 : 0);
    if (bytes() <= limit) return nullptr;
    Queue& derived = queue(Tier::derived);
    const bool crowded = bytes() - bytes_in(Tier::old) > allowance;
    if (derived.bytes > allowance / (crowded ? 128 : 32) && derived.entries.size() > 1)
      return &coldest(derived);
    return &coldest(*std::ranges::find_if(queues_, [](const Queue& q) { return q.bytes > 0; }));
  }

 private:
  struct Queue {
    boost::intrusive::list<Entry> entries;
    std::uint64_t bytes = 0;
  };

  Queue& queue(Tier tier) { return queues_[static_cast<std::size_t>(tier)]; }

  static Entry& coldest(Queue& queue) {
    auto& entries = queue.entries;
    // Readers go on touching meanwhile, so it goes round once at most.
    for (std::size_t left = entries.size(); left > 0 && entries.front().take_touch(); --left) {
      entries.splice(entries.end(), entries, entries.begin());
    }
    return entries.front();
  }

  std::array<Queue, 3> queues_;
  std::uint64_t live_bytes_ = 0;
};

}  // namespace strake::storage
