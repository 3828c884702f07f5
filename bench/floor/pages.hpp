#pragma once
#include <atomic>

#include "bench/floor/channel.hpp"
#include "bench/floor/wire.hpp"

namespace strake::bench::floor {

inline constexpr std::size_t page_bytes = 8192;

// The model in memory. An object is found through a table of pages and then a table of slots, as
// it must be if pages can move and objects can change size. Shared by threads, with no locks: a
// reader may see part of a write.
class Pages {
 public:
  explicit Pages(std::uint64_t objects);

  [[nodiscard]] std::uint32_t count() const { return static_cast<std::uint32_t>(table_.size()); }
  [[nodiscard]] bool has(Stretch stretch) const {
    return stretch.page < count() && stretch.objects > 0 &&
           std::uint32_t{stretch.first} + stretch.objects <= page_objects;
  }

  // These two add the objects to `reply`.
  void gather(std::span<const Stretch> stretches, Frame& reply) const;
  void follow(Stretch start, std::uint32_t links, Frame& reply) const;

  void apply(std::span<const Stretch> stretches, Bytes objects);
  // Fills the start of `into`, which has room for a page.
  void copy_page(std::uint32_t number, std::span<std::byte> into) const;

 private:
  using Word = std::atomic<std::uint64_t>;
  static constexpr std::size_t object_words = object_bytes / sizeof(Word);

  struct alignas(page_bytes) Page {
    std::array<std::uint16_t, page_objects> offsets{};
    std::array<Word, page_objects * object_words> content{};

    [[nodiscard]] std::span<Word> find(Stretch stretch) {
      return std::span(content).subspan(offsets[stretch.first], stretch.objects * object_words);
    }
  };

  static void copy_words(std::span<const Word> words, std::byte* into);
  void prefetch(std::span<const Stretch> stretches) const;
  // Returns the copy.
  Bytes copy(Stretch stretch, Frame& reply) const;

  std::vector<Page> memory_;
  std::vector<Page*> table_;
};

}  // namespace strake::bench::floor
