#pragma once
#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "base/mutex.hpp"

namespace strake::storage {

// Epoch-based reclamation: frees what has been unlinked from a shared structure once no reader can
// still be looking at it. Readers take no lock and count no references. Thread-safe.
//
// Time passes in phases, and a reader counts itself into the current one. The next phase begins
// only when the one before has no readers. So what is retired in one phase can go two phases later.
class Reclaimer {
 public:
  // While a guard lives, nothing that is retired after its start is freed. Its thread must not wait
  // meanwhile for the disk, a client or a commit.
  class Guard {
   public:
    explicit Guard(const Reclaimer& reclaimer);
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { readers_->fetch_sub(1, std::memory_order_release); }

   private:
    std::atomic<std::uint32_t>* readers_;
  };

  explicit Reclaimer(std::uint64_t allowed_bytes) : allowed_bytes_(allowed_bytes) {}

  // `item` must be out of the reach of new readers, and keeps `bytes` of memory in use.
  template <class Item, class Free>
  void retire(std::unique_ptr<Item, Free> item, std::uint64_t bytes) {
    retire({item.release(), [](void* retired) { Free()(static_cast<Item*>(retired)); }}, bytes);
  }
  // Frees what it can, and never waits for a reader. Best called with no mutex held.
  void collect();
  void collect_if_due() {
    if (due_.load(std::memory_order_relaxed)) collect();
  }

  // What waits to be freed beyond the allowance, because a reader has stalled. The store then takes
  // that much less memory for other things.
  [[nodiscard]] std::uint64_t overdue_bytes() const { return overdue_bytes_; }

 private:
  using Retired = std::unique_ptr<void, void (*)(void*)>;
  struct Batch {
    std::vector<Retired> items;
    std::uint64_t bytes = 0;
  };
  // Threads spread over these, so that they seldom share a cache line.
  struct alignas(64) Stripe {
    std::array<std::atomic<std::uint32_t>, 2> readers{};  // In even and odd phases.
  };

  void retire(Retired item, std::uint64_t bytes);
  [[nodiscard]] bool has_readers(std::uint64_t phase) const;
  void recount() STRAKE_REQUIRES(mutex_);

  mutable std::array<Stripe, 32> stripes_;
  alignas(64) std::atomic<std::uint64_t> phase_ = 1;
  std::atomic<std::uint64_t> overdue_bytes_ = 0;
  std::atomic<bool> due_ = false;
  const std::uint64_t allowed_bytes_;
  alignas(64) Mutex mutex_;
  Batch current_ STRAKE_GUARDED_BY(mutex_);
  Batch previous_ STRAKE_GUARDED_BY(mutex_);
  std::uint64_t bytes_since_collection_ STRAKE_GUARDED_BY(mutex_) = 0;
};

}  // namespace strake::storage
