#pragma once
#include <array>
#include <bitset>
#include <condition_variable>
#include <cstddef>
#include <span>

#include "base/mutex.hpp"

namespace strake::heap {

inline constexpr std::size_t huge_page = std::size_t{2} << 20;

// Keeps what the allocator has no use for, and chooses what goes back to the system.
//
// Giving back any of a huge page splits it for good, and a memory miss in the rest then takes about
// twice as long. Nearly every huge page has a little free memory. So only as much goes back as
// must: from those that are split already, and then from the emptiest (journal/341).
//
// It never calls the allocator. Ranges are in whole pages of the system. Thread-safe.
class IdleMemory {
 public:
  using Range = std::span<std::byte>;

  // Gives a range back to the system, and says whether it could.
  using Discard = bool (*)(Range);
  static bool discard(Range range);

  explicit IdleMemory(Discard how = discard) : discard_(how) {}
  IdleMemory(const IdleMemory&) = delete;
  IdleMemory& operator=(const IdleMemory&) = delete;
  ~IdleMemory();

  // Says whether it could take the range.
  [[nodiscard]] bool keep(Range range);
  // Hands back some of what it took, filled with zeros.
  void reuse(Range range);
  // Gives at least so many bytes back to the system, or else all that it has. That is slow, so
  // it holds up no other call, but for one that wants the very range which is leaving. For one
  // thread at a time.
  void release(std::size_t bytes);

 private:
  static constexpr std::size_t unit = 4096;
  static constexpr std::size_t units = huge_page / unit;
  using Units = std::bitset<units>;

  struct HugePage {
    Units idle;  // And resident.
    bool is_split = false;

    // Those of a higher rank go back first.
    [[nodiscard]] std::size_t rank() const { return is_split ? units + 1 : idle.count(); }
  };
  struct Group {
    static constexpr std::size_t bytes = 1024 * huge_page;
    Group* next = nullptr;
    std::byte* begin = nullptr;
    std::array<HugePage, bytes / huge_page> pages{};
  };

  // Calls `each(begin, Units)` for the part of the range that is in each huge page. The caller
  // holds any mutex that `each` needs.
  template <class Each>
  static void for_each_part(Range range, Each each) STRAKE_UNCHECKED;
  // Null if there is no memory for its record.
  [[nodiscard]] HugePage* page_at(std::byte* begin) STRAKE_REQUIRES(mutex_);
  // Calls `each(page, begin, copy_of_page)` for those that have idle memory, with no mutex held.
  template <class Each>
  void for_each_idle(Each each);
  // Says how many bytes went.
  [[nodiscard]] std::size_t release_run(HugePage& page, Range run, const Units& bits);

  const Discard discard_;
  Mutex mutex_;
  std::condition_variable has_left_;
  Range leaving_ STRAKE_GUARDED_BY(mutex_);
  Group* groups_ STRAKE_GUARDED_BY(mutex_) = nullptr;  // None is ever removed.
};

}  // namespace strake::heap
