#pragma once
#include <array>
#include <atomic>
#include <vector>

#include "model/page.hpp"

namespace strake::storage {

// A short cut to the cached images that readers want. The way through a page's chain takes a mutex
// and four memory misses, each of which waits for the last. Here a page's place follows from its
// id, so it takes one, and those of many pages can overlap (journal/41). Thread-safe.
//
// It lists only what the image cache holds, and may forget any of that.
class NewestImages {
 public:
  // It takes memory only as it is used, and at most 64 bytes for each page that would fit.
  explicit NewestImages(std::uint64_t memory_bytes);
  NewestImages(const NewestImages&) = delete;
  NewestImages& operator=(const NewestImages&) = delete;
  ~NewestImages();

  void list(PageId id, CommitNumber commit, const Page& page);
  void unlist(PageId id, CommitNumber commit);
  [[nodiscard]] std::optional<Page> find(PageId id, CommitNumber commit, bool touch);
  // Whether find() has touched it since the last call.
  [[nodiscard]] bool take_touch(PageId id, CommitNumber commit);

  // Each starts a memory miss. Call the first for several pages, and then the second.
  void warm_place(PageId id) const;
  void warm_image(PageId id) const;

 private:
  struct alignas(64) Place {
    Page page;
    CommitNumber commit = 0;  // Zero if it is vacant.
    // The page's bytes. It is read without the lock, and so only ever prefetched.
    std::atomic<const std::byte*> hint = nullptr;
    PageId id = 0;
    bool touched = false;
    std::atomic_flag locked;

    [[nodiscard]] bool has(PageId page_id, CommitNumber version) const {
      return id == page_id && commit == version;
    }
    [[nodiscard]] bool try_lock();
    void lock();
    void unlock() { locked.clear(std::memory_order_release); }
  };
  static constexpr std::size_t block_places = 64;
  using Block = std::array<Place, block_places>;

  [[nodiscard]] std::size_t block_of(PageId id) const {
    return id / block_places & (blocks_.size() - 1);
  }
  // Null if its block has not been made.
  [[nodiscard]] Place* place_of(PageId id) const;

  std::vector<std::atomic<Block*>> blocks_;  // A power of two. It owns them.
};

}  // namespace strake::storage
