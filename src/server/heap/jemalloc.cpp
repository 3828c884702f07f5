#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <cstdint>
#include <fstream>
#include <mutex>
#include <thread>
#include <utility>

#include <jemalloc/jemalloc.h>

#include "base/check.hpp"
#include "base/priority.hpp"
#include "heap/ready_memory.hpp"

// One arena, so that what any thread frees every other can use. It asks for memory as it needs it.
// By default a thread trims its cache after each 64 KiB that it allocates, which is every message.
const char* malloc_conf =
    "narenas:1,retain:false,oversize_threshold:0,tcache_max:131072,lg_extent_max_active_fit:64,"
    "tcache_nslots_small_min:128,tcache_gc_incr_bytes:8388608";

namespace strake::heap {
namespace {

constexpr std::size_t huge_page = std::size_t{2} << 20;
constexpr std::size_t region_size = 128 * huge_page;
constexpr std::size_t last_lead = 32 * huge_page;  // Once the pool is used up.
constexpr unsigned most_touchers = 7;
constexpr std::chrono::milliseconds measuring_interval{50};

std::byte* align_up(std::byte* address, std::size_t alignment) {
  return address + -reinterpret_cast<std::uintptr_t>(address) % alignment;
}

// Hands out address space in order, and touches it ahead of time. It never calls the allocator.
//
// The first region is the pool, which is as large as the limit. Others follow only if holes have
// made the heap outgrow that.
class Frontier {
 public:
  Frontier(std::size_t limit, std::size_t expected)
      : limit_(limit), expected_(expected), region_(new_region(limit)) {}

  void* take(std::size_t size, std::size_t alignment) {
    const std::scoped_lock lock(mutex_);
    taken_ += size;
    if (region_.next == nullptr || align_up(region_.next, alignment) + size > region_.end) {
      if (size + alignment > region_size / 8) return map(size, alignment);
      region_.keep_splits();
      region_ = new_region(region_size);
      if (region_.next == nullptr) return nullptr;
    }
    std::byte* const start = align_up(region_.next, alignment);
    region_.next = start + size;
    if (region_.lead() + 2 * huge_page < wanted_lead()) behind_.notify_one();
    return start;
  }

  // Touches one more huge page, if any is wanted within `patience`.
  bool touch_ahead(std::chrono::milliseconds patience) {
    std::unique_lock lock(mutex_);
    const auto wanted = [&] {
      return region_.touched < region_.end && region_.lead() < wanted_lead();
    };
    if (!behind_.wait_for(lock, patience, wanted)) return false;
    std::byte* const page = std::exchange(region_.touched, region_.touched + huge_page);
    lock.unlock();
    madvise(page, huge_page, MADV_POPULATE_WRITE);
    return true;
  }

  // Huge pages stay so. But once a purge has split one, the kernel must not fill its holes to
  // rejoin it. This holds up all other faults, so it is left until then.
  void prepare_for_purge() {
    const std::scoped_lock lock(mutex_);
    region_.keep_splits();
  }

 private:
  struct Region {
    std::byte* begin = nullptr;
    std::byte* next = nullptr;
    std::byte* touched = nullptr;
    std::byte* end = nullptr;

    [[nodiscard]] std::size_t lead() const { return std::max<std::ptrdiff_t>(touched - next, 0); }
    void keep_splits() const { madvise(begin, touched - begin, MADV_NOHUGEPAGE); }
  };

  static std::byte* map(std::size_t size, std::size_t alignment) {
    alignment = std::max(alignment, huge_page);
    void* memory = mmap(nullptr, size + alignment, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) return nullptr;
    madvise(memory, size + alignment, MADV_HUGEPAGE);
    return align_up(static_cast<std::byte*>(memory), alignment);
  }

  static Region new_region(std::size_t size) {
    size = std::max(size / huge_page * huge_page, region_size);
    std::byte* const start = map(size, huge_page);
    return start != nullptr ? Region{start, start, start, start + size} : Region{};
  }

  // A small server stays small. The limit must also cover stacks and code.
  [[nodiscard]] std::size_t wanted_lead() const {
    const std::size_t ready =
        std::min(std::max(expected_, taken_ > limit_ / 4 ? 2 * taken_ : 0), limit_ / 8 * 7);
    return std::max(ready - std::min(ready, taken_),
                    std::min({taken_ / 2, limit_ / 64, last_lead}));
  }

  const std::size_t limit_;
  const std::size_t expected_;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable behind_;
  Region region_;
  std::size_t taken_ = 0;
};

Frontier* frontier = nullptr;  // Never destroyed: its thread outlives main().

// The hooks that are left out make jemalloc keep what it no longer needs, for reuse.
extent_hooks_t hooks{
    .alloc = [](extent_hooks_t*, void* wanted_address, std::size_t size, std::size_t alignment,
                bool* zeroed, bool* committed, unsigned) -> void* {
      if (wanted_address != nullptr) return nullptr;
      *zeroed = *committed = true;
      return frontier->take(size, alignment);
    },
    .purge_forced =
        [](extent_hooks_t*, void* extent, std::size_t, std::size_t offset, std::size_t size,
           unsigned) {
          return madvise(static_cast<std::byte*>(extent) + offset, size, MADV_DONTNEED) != 0;
        },
    .split = [](extent_hooks_t*, void*, std::size_t, std::size_t, std::size_t, bool,
                unsigned) { return false; },
    .merge = [](extent_hooks_t*, void*, std::size_t, void*, std::size_t, bool,
                unsigned) { return false; },
};

std::size_t statistic(const char* name) {
  std::size_t value = 0;
  std::size_t size = sizeof value;
  check(mallctl(name, &value, &size, nullptr, 0) == 0, "jemalloc keeps statistics");
  return value;
}

std::uint64_t resident_bytes() {
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * getpagesize();
}

// What cannot be examined counts for nothing, and the store will say why.
std::uint64_t bytes_in(const std::filesystem::path& folder) {
  std::uint64_t total = 0;
  for (const char* part : {"log", "pages"}) {
    std::error_code error;
    for (std::filesystem::directory_iterator file(folder / part, error), end; file != end;
         file.increment(error)) {
      if (const auto size = file->file_size(error); !error) total += size;
    }
  }
  return total;
}

// The holes that one size of object leaves may suit no other, so the heap can grow though its
// contents do not.
[[noreturn]] void stay_ready_within(std::uint64_t limit) {
  for (;;) {
    const auto due = std::chrono::steady_clock::now() + measuring_interval;
    while (frontier->touch_ahead(measuring_interval) && std::chrono::steady_clock::now() < due) {
    }
    if (resident_bytes() <= limit - limit / 128) continue;
    frontier->prepare_for_purge();
    mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0);
  }
}

template <class Work>
void run_apart(const char* name, Work work) {
  std::thread([name, work] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    pthread_setname_np(pthread_self(), name);
    set_priority(Priority::background);
    work();
  }).detach();
}

}  // namespace

std::optional<HeapUse> measure() {
  using Clock = std::chrono::steady_clock;
  static std::atomic<Clock::time_point> due;
  const auto now = Clock::now();
  if (auto was = due.load();
      now < was || !due.compare_exchange_strong(was, now + measuring_interval)) {
    return std::nullopt;
  }
  std::uint64_t refresh = 1;
  mallctl("epoch", nullptr, nullptr, &refresh, sizeof refresh);
  const std::size_t allocated = statistic("stats.allocated");
  const std::size_t active = std::max(statistic("stats.active"), allocated);
  return HeapUse{allocated + statistic("stats.metadata"), active - allocated};
}

void keep_memory_ready(std::uint64_t limit, const std::filesystem::path& folder) {
  // The pages, the log's tail and old versions can all be in memory at once.
  const std::uint64_t expected = 2 * bytes_in(folder);
  frontier = new Frontier(limit, expected);
  run_apart("strake-heap", [limit] { stay_ready_within(limit); });
  // One thread cannot touch memory as fast as recovery reads the log into it.
  const auto helpers = std::min<std::uint64_t>(expected / region_size, most_touchers);
  for (std::uint64_t i = 0; i < helpers; ++i) {
    run_apart("strake-touch", [] {
      while (frontier->touch_ahead({})) {
      }
    });
  }

  extent_hooks_t* chosen = &hooks;
  ssize_t for_ever = -1;
  check(mallctl("arena.0.extent_hooks", nullptr, nullptr, static_cast<void*>(&chosen),
                sizeof(void*)) == 0 &&
            mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &for_ever, sizeof for_ever) == 0,
        "jemalloc is the allocator");
}

}  // namespace strake::heap
