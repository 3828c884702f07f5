#include <pthread.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <condition_variable>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <string_view>
#include <system_error>
#include <thread>
#include <utility>

#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <strake/errors.hpp>

#include "base/check.hpp"
#include "base/mutex.hpp"
#include "base/priority.hpp"
#include "heap/idle_memory.hpp"
#include "heap/ready_memory.hpp"

// One arena, so that what any thread frees every other can use. It asks for memory as it needs it.
// By default a thread trims its cache after each 64 KiB that it allocates, which is every message.
// Once its own tables are large they get huge pages, since freeing a block looks it up there.
// The last line repeats defaults, so as to outrank an /etc/malloc.conf that would hold more memory.
const char* malloc_conf =
    "narenas:1,retain:false,oversize_threshold:0,tcache_max:131072,lg_extent_max_active_fit:64,"
    "tcache_nslots_small_min:128,tcache_gc_incr_bytes:8388608,metadata_thp:auto,"
    "percpu_arena:disabled,thp:default,muzzy_decay_ms:0";

namespace strake::heap {
namespace {

constexpr std::size_t region_size = 128 * huge_page;
constexpr std::size_t longest_lead = 32 * huge_page;
constexpr std::chrono::milliseconds measuring_interval{50};

std::byte* align_up(std::byte* address, std::size_t alignment) {
  return address + -reinterpret_cast<std::uintptr_t>(address) % alignment;
}

// Hands out address space in order, and touches it ahead of time. It never calls the allocator.
class Frontier {
 public:
  explicit Frontier(std::size_t lead) : lead_(lead) {}

  void* take(std::size_t size, std::size_t alignment) {
    const MutexLock lock(mutex_);
    taken_ += size;
    if (size + alignment > region_size / 8) return map(size, alignment);
    if (now_.next == nullptr || align_up(now_.next, alignment) + size > now_.end) {
      now_ = spare_.next != nullptr ? std::exchange(spare_, {}) : new_region();
      if (now_.next == nullptr) return nullptr;
    }
    std::byte* const start = align_up(now_.next, alignment);
    now_.next = start + size;
    if (now_.lead() + 2 * huge_page < wanted_lead()) behind_.notify_one();
    return start;
  }

  [[noreturn]] void touch_ahead() {
    for (MutexLock lock(mutex_);;) {
      const bool now_done = now_.touched == now_.end;
      if (now_done && spare_.next == nullptr && now_.lead() < wanted_lead()) spare_ = new_region();
      Region& region = now_done ? spare_ : now_;
      if (region.next == nullptr || now_.lead() + spare_.lead() >= wanted_lead()) {
        behind_.wait(lock);
        continue;
      }
      std::byte* const page = std::exchange(region.touched, region.touched + huge_page);
      lock.unlock();
      madvise(page, huge_page, MADV_POPULATE_WRITE);
      // It stays huge. But once split by a purge, the kernel must not fill its holes to rejoin it.
      madvise(page, huge_page, MADV_NOHUGEPAGE);
      lock.lock();
    }
  }

 private:
  struct Region {
    std::byte* next = nullptr;
    std::byte* touched = nullptr;
    std::byte* end = nullptr;

    [[nodiscard]] std::size_t lead() const { return std::max<std::ptrdiff_t>(touched - next, 0); }
  };

  static std::byte* map(std::size_t size, std::size_t alignment) {
    alignment = std::max(alignment, huge_page);
    void* memory =
        mmap(nullptr, size + alignment, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) return nullptr;
    madvise(memory, size + alignment, MADV_HUGEPAGE);
    return align_up(static_cast<std::byte*>(memory), alignment);
  }

  static Region new_region() {
    std::byte* const start = map(region_size, huge_page);
    return start != nullptr ? Region{start, start, start + region_size} : Region{};
  }

  // A small server stays small.
  [[nodiscard]] std::size_t wanted_lead() const STRAKE_REQUIRES(mutex_) {
    return std::min(taken_ / 2, lead_);
  }

  const std::size_t lead_;
  Mutex mutex_;
  std::condition_variable behind_;
  Region now_ STRAKE_GUARDED_BY(mutex_);
  Region spare_ STRAKE_GUARDED_BY(mutex_);
  std::size_t taken_ STRAKE_GUARDED_BY(mutex_) = 0;
};

// Never destroyed: their threads outlive main().
Frontier* frontier = nullptr;
IdleMemory* idle = nullptr;

IdleMemory::Range range_in(void* extent, std::size_t offset, std::size_t size) {
  return {static_cast<std::byte*>(extent) + offset, size};
}

// A purge decommits, and only falls back on `purge_forced`. Hooks that are left out make jemalloc
// keep what it no longer needs, for reuse.
extent_hooks_t hooks{
    .alloc = [](extent_hooks_t*, void* wanted_address, std::size_t size, std::size_t alignment,
                bool* zeroed, bool* committed, unsigned) -> void* {
      if (wanted_address != nullptr) return nullptr;
      *zeroed = *committed = true;
      return frontier->take(size, alignment);
    },
    .commit =
        [](extent_hooks_t*, void* extent, std::size_t, std::size_t offset, std::size_t size,
           unsigned) {
          idle->reuse(range_in(extent, offset, size));
          return false;
        },
    .decommit = [](extent_hooks_t*, void* extent, std::size_t, std::size_t offset, std::size_t size,
                   unsigned) { return !idle->keep(range_in(extent, offset, size)); },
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

// The holes that one size of object leaves may suit no other, so the heap can grow though its
// contents do not.
[[noreturn]] void stay_within(std::uint64_t limit) {
  // For what it grows by between two looks.
  const std::uint64_t margin = std::max(limit / 128, std::min<std::uint64_t>(limit / 12, 16 << 20));
  for (std::uint64_t before = 0;;) {
    const std::uint64_t resident = resident_bytes();
    if (resident + margin > limit) {
      mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0);  // What is free becomes idle.
      idle->release(resident + (2 * margin) - limit);
    }
    const bool closing_in =
        resident != std::exchange(before, resident) && resident + 4 * margin > limit;
    std::this_thread::sleep_for(closing_in ? measuring_interval / 10 : measuring_interval);
  }
}

template <class Work>
void run_for_ever(const char* name, Work work) {
  std::thread([name, work] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    pthread_setname_np(pthread_self(), name);
    work();
  }).detach();
}

}  // namespace

void use_own_settings(char** arguments) {
  // NOLINTBEGIN(concurrency-mt-unsafe): there is no other thread yet.
  const char* variable = std::getenv("MALLOC_CONF");
  struct stat link{};
  const bool outranked = variable != nullptr ? std::string_view(variable) != malloc_conf
                                             : lstat("/etc/malloc.conf", &link) == 0;
  if (!outranked) return;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): that is how the kernel gives it.
  const auto* program = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  if (setenv("MALLOC_CONF", malloc_conf, 1) == 0) execv(program, arguments);
  // NOLINTEND(concurrency-mt-unsafe)
  throw Misuse(
      fmt::format("MALLOC_CONF or /etc/malloc.conf would defeat the bound on memory, and {} could "
                  "not run again without them ({}); remove them",
                  program, std::generic_category().message(errno)));
}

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

void stop_caching() {
  bool enabled = false;
  mallctl("thread.tcache.enabled", nullptr, nullptr, &enabled, sizeof enabled);
}

void keep_memory_ready(std::uint64_t limit) {
  frontier = new Frontier(std::min(limit / 64, longest_lead));
  idle = new IdleMemory;
  run_for_ever("strake-heap", [] {
    set_priority(Priority::background);  // A virtual machine takes milliseconds over each page.
    frontier->touch_ahead();
  });
  run_for_ever("strake-trim", [limit] { stay_within(limit); });

  extent_hooks_t* chosen = &hooks;
  ssize_t for_ever = -1;
  check(mallctl("arena.0.extent_hooks", nullptr, nullptr, static_cast<void*>(&chosen),
                sizeof(void*)) == 0 &&
            mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &for_ever, sizeof for_ever) == 0,
        "jemalloc is the allocator");
}

}  // namespace strake::heap
