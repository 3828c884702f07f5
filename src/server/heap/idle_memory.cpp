#include "heap/idle_memory.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <functional>
#include <new>
#include <utility>

#include "base/check.hpp"

namespace strake::heap {
namespace {

std::byte* align_down(std::byte* address, std::size_t alignment) {
  return address - (reinterpret_cast<std::uintptr_t>(address) % alignment);
}

bool overlap(IdleMemory::Range one, IdleMemory::Range other) {
  constexpr std::less before;
  return before(one.data(), other.data() + other.size()) &&
         before(other.data(), one.data() + one.size());
}

// Calls `each(first, count)` for each run of bits that are set.
template <std::size_t size, class Each>
void for_each_run(const std::bitset<size> bits, Each each) {
  for (std::size_t first = 0, end = 0; first < size; first = ++end) {
    while (end < size && bits[end]) ++end;
    if (end > first) each(first, end - first);
  }
}

template <std::size_t size>
std::bitset<size> run_of(std::size_t first, std::size_t count) {
  return ~std::bitset<size>() >> (size - count) << first;
}

}  // namespace

IdleMemory::~IdleMemory() {
  while (groups_ != nullptr) munmap(std::exchange(groups_, groups_->next), sizeof(Group));
}

template <class Each>
void IdleMemory::for_each_part(Range range, Each each) {
  while (!range.empty()) {
    std::byte* const begin = align_down(range.data(), huge_page);
    const std::size_t offset = range.data() - begin;
    const std::size_t size = std::min(range.size(), huge_page - offset);
    each(begin, run_of<units>(offset / unit, size / unit));
    range = range.subspan(size);
  }
}

IdleMemory::HugePage* IdleMemory::page_at(std::byte* begin) {
  std::byte* const first = align_down(begin, Group::bytes);
  Group* group = groups_;
  while (group != nullptr && group->begin != first) group = group->next;
  if (group == nullptr) {
    void* const memory =
        mmap(nullptr, sizeof(Group), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return nullptr;
    group = groups_ = new (memory) Group{.next = groups_, .begin = first};
  }
  return &group->pages[(begin - first) / huge_page];
}

bool IdleMemory::keep(Range range) {
  const MutexLock lock(mutex_);
  bool has_records = true;
  for_each_part(range, [&](std::byte* begin, const Units& /*part*/) STRAKE_REQUIRES(mutex_) {
    has_records = has_records && page_at(begin) != nullptr;
  });
  if (!has_records) return false;
  for_each_part(range, [&](std::byte* begin, const Units& part)
                           STRAKE_REQUIRES(mutex_) { page_at(begin)->idle |= part; });
  return true;
}

void IdleMemory::reuse(Range range) {
  for_each_part(range, [&](std::byte* begin, const Units& part) {
    MutexLock lock(mutex_);
    while (overlap(leaving_, range)) has_left_.wait(lock);
    HugePage* const page = page_at(begin);
    check(page != nullptr, "only memory that was kept is reused");
    const Units resident = page->idle & part;
    page->idle &= ~part;
    lock.unlock();
    for_each_run(resident, [&](std::size_t first, std::size_t count) {
      std::memset(begin + (first * unit), 0, count * unit);
    });
  });
}

template <class Each>
void IdleMemory::for_each_idle(Each each) {
  MutexLock lock(mutex_);
  for (Group* group = groups_; group != nullptr; group = group->next) {
    for (std::size_t index = 0; index < group->pages.size(); ++index) {
      if (group->pages[index].idle.none()) continue;
      const HugePage seen = group->pages[index];
      lock.unlock();
      each(group->pages[index], group->begin + (index * huge_page), seen);
      lock.lock();
    }
  }
}

bool IdleMemory::discard(Range range) {
  return madvise(range.data(), range.size(), MADV_DONTNEED) == 0;
}

std::size_t IdleMemory::release_run(HugePage& page, Range run, const Units& bits) {
  MutexLock lock(mutex_);
  if ((page.idle & bits) != bits) return 0;  // Some has been reused meanwhile.
  leaving_ = run;
  lock.unlock();
  const bool went = discard_(run);
  lock.lock();
  if (went) page.idle &= ~bits;
  page.is_split |= went;
  leaving_ = {};
  has_left_.notify_all();
  return went ? run.size() : 0;
}

void IdleMemory::release(std::size_t bytes) {
  std::array<std::size_t, units + 2> by_rank{};
  for_each_idle([&](HugePage& /*page*/, std::byte* /*begin*/, const HugePage& seen) {
    by_rank[seen.rank()] += seen.idle.count() * unit;
  });
  std::size_t least = by_rank.size() - 1;
  for (std::size_t sum = by_rank[least]; sum < bytes && least > 1;) sum += by_rank[--least];
  for (const std::size_t rank : {least + 1, least}) {
    for_each_idle([&](HugePage& page, std::byte* begin, const HugePage& seen) {
      if (bytes == 0 || seen.rank() < rank) return;
      for_each_run(seen.idle, [&](std::size_t first, std::size_t count) {
        const Range run(begin + (first * unit), count * unit);
        bytes -= std::min(bytes, release_run(page, run, run_of<units>(first, count)));
      });
    });
  }
}

}  // namespace strake::heap
