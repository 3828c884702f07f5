#pragma once
#include <atomic>
#include <cstdint>

#include "engine/part.hpp"

namespace strake::client {

// The objects that an update is reading from one cached page, as a bit for each of some slots.
//
// Its thread marks them without the client's mutex. Whoever needs to know its reads takes the marks
// first, which closes them in the same atomic step. So each read is either taken or refused.
class ReadMarks {
 public:
  struct Taken {
    PageId page = 0;
    std::size_t first_slot = 0;
    std::uint64_t bits = 0;
  };

  // These need the mutex. `part` must stay where and as it is until forget().
  void open(PageId page, const Part& part, std::size_t slot) {
    page_ = page;
    part_ = &part;
    first_slot_ = slot / width * width;
    marked_ = bit(slot);
    word_.store(is_open | marked_, std::memory_order_relaxed);
  }
  [[nodiscard]] Taken take() {
    if ((word_.load(std::memory_order_relaxed) & is_open) == 0) return {};
    return {page_, first_slot_, word_.exchange(0, std::memory_order_relaxed) & ~is_open};
  }

  // The rest are for the update's own thread. Call forget() after take().
  void forget() { part_ = nullptr; }
  [[nodiscard]] bool forgotten() const { return part_ == nullptr; }
  // Null unless it was opened for this page. Otherwise another thread may be taking its marks.
  [[nodiscard]] const Part* part_of(PageId page) const { return page == page_ ? part_ : nullptr; }
  // Says whether the object may be read.
  [[nodiscard]] bool mark(std::size_t slot) {
    if (!covers(slot)) return false;
    if ((word_.fetch_or(bit(slot), std::memory_order_relaxed) & is_open) == 0) return false;
    marked_ |= bit(slot);
    return true;
  }
  [[nodiscard]] bool has_marked(std::size_t slot) const {
    return covers(slot) && (marked_ & bit(slot)) != 0;
  }

 private:
  static constexpr std::size_t width = 63;
  static constexpr std::uint64_t is_open = std::uint64_t{1} << width;

  [[nodiscard]] bool covers(std::size_t slot) const { return slot - first_slot_ < width; }
  [[nodiscard]] std::uint64_t bit(std::size_t slot) const {
    return std::uint64_t{1} << (slot - first_slot_);
  }

  std::atomic<std::uint64_t> word_ = 0;
  std::uint64_t marked_ = 0;
  const Part* part_ = nullptr;
  std::size_t first_slot_ = 0;
  PageId page_ = 0;
};

}  // namespace strake::client
