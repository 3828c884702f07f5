#pragma once
#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <deque>
#include <vector>

#include "base/buffer.hpp"
#include "base/mutex.hpp"
#include "model/address.hpp"
#include "store/pages/location.hpp"

namespace strake::storage {

// What the store knows of every page, in 15 bytes each. Any thread may read a page's head without
// a lock. All else for one extent needs the caller's lock.
class PageTable {
 public:
  struct Head {
    std::uint64_t newest : 47 = 0;  // The last commit that changed the page.
    std::uint64_t dirty : 1 = 0;    // Whether that is later than its base image.
    std::uint64_t size_units : 16 = 0;

    static constexpr std::uint64_t size_unit = 128;
    [[nodiscard]] static Head of(CommitNumber newest, bool dirty, std::uint64_t size_bound) {
      return {newest, dirty ? 1U : 0U, std::min<std::uint64_t>(size_bound / size_unit + 1, 0xffff)};
    }
    // The newest image is no larger than this, unless that is past any page's limit.
    [[nodiscard]] std::uint64_t size_bound() const { return size_units * size_unit; }
  };

  static constexpr std::size_t row_bytes = sizeof(Head) + Location::bytes;

  [[nodiscard]] Head head(PageId page) const {
    const Rows* rows = find(page);
    return rows ? rows->heads[page % pages_per_rows].load(std::memory_order_acquire) : Head{};
  }

  void warm_head(PageId page) const {
    if (const Rows* rows = find(page)) warm_one(rows->heads[page % pages_per_rows]);
  }

  void set_head(PageId page, Head head) {
    rows_of(page).heads[page % pages_per_rows].store(head, std::memory_order_release);
  }

  // Where the base image is.
  [[nodiscard]] Location location(PageId page) const {
    std::uint64_t bits = 0;
    if (const Rows* rows = find(page)) {
      std::memcpy(&bits, rows->locations[page % pages_per_rows].data(), Location::bytes);
    }
    return Location(bits);
  }

  void set_location(PageId page, Location location) {
    const std::uint64_t bits = location.bits();
    std::memcpy(rows_of(page).locations[page % pages_per_rows].data(), &bits, Location::bytes);
  }

  [[nodiscard]] bool has(ExtentIndex extent) const {
    const Directory* directory = root_[extent / fan_out];
    return directory != nullptr && has_any((*directory)[extent % fan_out]);
  }
  [[nodiscard]] std::uint64_t extents() const { return extents_; }
  [[nodiscard]] std::uint64_t memory_bytes() const { return rows_ * sizeof(Rows); }

  // Calls `visit(ExtentIndex)` for each extent that has a written page, in ascending order.
  template <class Visit>
  void for_each_extent(Visit visit) const {
    for (ExtentIndex high = 0; high < fan_out; ++high) {
      const Directory* directory = root_[high];
      for (ExtentIndex low = 0; directory != nullptr && low < fan_out; ++low) {
        if (has_any((*directory)[low])) visit(high * fan_out + low);
      }
    }
  }

 private:
  static constexpr PageId pages_per_rows = 8;
  struct Rows {
    std::array<std::atomic<Head>, pages_per_rows> heads;
    std::array<std::array<std::byte, Location::bytes>, pages_per_rows> locations;
  };
  // An extent gets its rows in stretches, which begin at these pages. Most files use few of theirs.
  static constexpr std::array<PageId, 5> stretch_begin{0, 8, 32, 128, extent_pages};
  using Stretches = std::array<std::atomic<Rows*>, stretch_begin.size() - 1>;
  static constexpr ExtentIndex fan_out = 4096;
  using Directory = std::array<Stretches, fan_out>;
  // An allocator would round one extent's rows up to 16 bytes a page.
  static constexpr std::uint64_t most_rows_per_allocation = (2 << 20) / sizeof(Rows);

  [[nodiscard]] static bool has_any(const Stretches& stretches) {
    return std::ranges::any_of(stretches, [](const auto& rows) { return rows.load() != nullptr; });
  }

  [[nodiscard]] static std::size_t stretch_of(PageId page) {
    std::size_t stretch = 0;
    // With no branch, since none could be predicted.
    for (const PageId begin : {stretch_begin[1], stretch_begin[2], stretch_begin[3]}) {
      stretch += page % extent_pages >= begin ? 1 : 0;
    }
    return stretch;
  }

  [[nodiscard]] Rows* find(PageId page) const {
    const ExtentIndex extent = extent_of(page);
    const std::size_t stretch = stretch_of(page);
    const Directory* directory = root_[extent / fan_out];
    Rows* first = directory ? (*directory)[extent % fan_out][stretch].load() : nullptr;
    return first ? first + (page % extent_pages - stretch_begin[stretch]) / pages_per_rows
                 : nullptr;
  }

  Rows& rows_of(PageId page) {
    if (Rows* rows = find(page)) return *rows;
    const MutexLock lock(growing_);
    const ExtentIndex extent = extent_of(page);
    const std::size_t stretch = stretch_of(page);
    const std::size_t count =
        (stretch_begin[stretch + 1] - stretch_begin[stretch]) / pages_per_rows;
    if (unused_.size() < count) {
      unused_ = allocations_.emplace_back(std::min(rows_ + count, most_rows_per_allocation));
    }
    auto& directory = root_[extent / fan_out];
    if (!directory.load()) directory = &directories_.emplace_back();
    if (!has(extent)) ++extents_;
    (*directory.load())[extent % fan_out][stretch] = unused_.data();
    unused_ = unused_.subspan(count);
    rows_ += count;
    return *find(page);
  }

  std::array<std::atomic<Directory*>, fan_out> root_{};
  Mutex growing_;
  std::deque<Directory> directories_ STRAKE_GUARDED_BY(growing_);
  std::deque<std::vector<Rows>> allocations_ STRAKE_GUARDED_BY(growing_);
  std::span<Rows> unused_ STRAKE_GUARDED_BY(growing_);
  std::atomic<std::uint64_t> extents_ = 0;
  std::atomic<std::uint64_t> rows_ = 0;
};

}  // namespace strake::storage
