#pragma once
#include <functional>
#include <list>
#include <span>
#include <vector>

#include "base/mutex.hpp"
#include "model/page.hpp"

namespace strake::server {

// Keeps a crowd that wants one slow page from taking every thread. Thread-safe.
class ReadsUnderWay {
 public:
  using Call = std::function<void()>;
  static constexpr std::size_t crowd = 4;

  ReadsUnderWay() = default;
  // For so few threads that a smaller crowd must do.
  explicit ReadsUnderWay(std::size_t threads) : crowd_(std::min(crowd, threads / 2)) {}

  // Calls `read`, which must not throw, unless a crowd is reading one of the pages and shares no
  // page but these. Then it returns false, and calls `retry` once one of those reads has ended.
  // With no `retry`, it always reads.
  [[nodiscard]] bool try_read(std::span<const PageId> pages, const Call& read, const Call& retry);

 private:
  struct Waiter {
    PageId page = 0;
    Call retry;
  };
  using Pages = std::vector<PageId>;  // Sorted.

  [[nodiscard]] bool is_crowded(PageId page, const Pages& wanted) const STRAKE_REQUIRES(mutex_);

  const std::size_t crowd_ = crowd;
  Mutex mutex_;
  std::list<Pages> reads_ STRAKE_GUARDED_BY(mutex_);
  std::vector<Waiter> waiters_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::server
