#pragma once
#include <atomic>
#include <future>
#include <optional>
#include <vector>

namespace strake::bench {

// Deals the numbers below `count` to whichever thread asks next.
class Dealer {
 public:
  explicit Dealer(std::size_t count) : count_(count) {}
  [[nodiscard]] std::optional<std::size_t> next() {
    const std::size_t number = next_++;
    return number < count_ ? std::optional(number) : std::nullopt;
  }

 private:
  std::size_t count_;
  std::atomic<std::size_t> next_ = 0;
};

// Runs `body(thread)` on that many threads, waits for all, and passes on an exception from any.
template <class Body>
void in_parallel(std::size_t threads, Body body) {
  if (threads == 1) return body(0);
  std::vector<std::future<void>> running;
  running.reserve(threads);
  for (std::size_t thread = 0; thread < threads; ++thread) {
    running.push_back(std::async(std::launch::async, std::ref(body), thread));
  }
  for (auto& result : running) result.get();
}

}  // namespace strake::bench
