#pragma once
#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <deque>
#include <vector>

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

  [[nodiscard]] Head head(PageId page) const {
    const Rows* rows = find(extent_of(page));
    return rows ? rows->heads[page % extent_pages].load(std::memory_order_acquire) : Head{};
  }

  void set_head(PageId page, Head head) {
    rows_of(page).heads[page % extent_pages].store(head, std::memory_order_release);
  }

  // Where the base image is.
  [[nodiscard]] Location location(PageId page) const {
    std::uint64_t bits = 0;
    if (const Rows* rows = find(extent_of(page))) {
      std::memcpy(&bits, rows->locations[page % extent_pages].data(), Location::bytes);
    }
    return Location(bits);
  }

  void set_location(PageId page, Location location) {
    const std::uint64_t bits = location.bits();
    std::memcpy(rows_of(page).locations[page % extent_pages].data(), &bits, Location::bytes);
  }

  [[nodiscard]] bool has(ExtentIndex extent) const { return find(extent) != nullptr; }
  [[nodiscard]] std::uint64_t extents() const { return extents_; }
  [[nodiscard]] std::uint64_t memory_bytes() const { return extents_ * sizeof(Rows); }

  // Calls `visit(ExtentIndex)` for each extent that has a written page, in ascending order.
  template <class Visit>
  void for_each_extent(Visit visit) const {
    for (ExtentIndex high = 0; high < fan_out; ++high) {
      const Directory* directory = root_[high];
      for (ExtentIndex low = 0; directory != nullptr && low < fan_out; ++low) {
        if ((*directory)[low].load()) visit(high * fan_out + low);
      }
    }
  }

 private:
  struct Rows {
    std::array<std::atomic<Head>, extent_pages> heads;
    std::array<std::array<std::byte, Location::bytes>, extent_pages> locations;
  };
  static constexpr ExtentIndex fan_out = 4096;
  using Directory = std::array<std::atomic<Rows*>, fan_out>;
  // An allocator would round one extent's rows up to 16 bytes a page.
  static constexpr std::uint64_t most_rows_per_allocation = (2 << 20) / sizeof(Rows);

  [[nodiscard]] Rows* find(ExtentIndex extent) const {
    const Directory* directory = root_[extent / fan_out];
    return directory ? (*directory)[extent % fan_out].load() : nullptr;
  }

  // Only the thread that indexes redo meets new extents.
  Rows& rows_of(PageId page) {
    const ExtentIndex extent = extent_of(page);
    if (Rows* rows = find(extent)) return *rows;
    if (unused_.empty()) {
      unused_ = allocations_.emplace_back(std::min(extents_ + 1, most_rows_per_allocation));
    }
    Rows& rows = unused_.front();
    unused_ = unused_.subspan(1);
    ++extents_;
    auto& directory = root_[extent / fan_out];
    if (!directory.load()) directory = &directories_.emplace_back();
    (*directory.load())[extent % fan_out] = &rows;
    return rows;
  }

  std::array<std::atomic<Directory*>, fan_out> root_{};
  std::deque<Directory> directories_;
  std::deque<std::vector<Rows>> allocations_;
  std::span<Rows> unused_;
  std::atomic<std::uint64_t> extents_ = 0;
};

}  // namespace strake::storage
