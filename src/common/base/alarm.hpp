#pragma once
#include <atomic>
#include <exception>
#include <functional>
#include <mutex>

namespace strake {

// Carries the first fatal error from any thread to the one that stops the server.
class Alarm {
 public:
  explicit Alarm(std::function<void()> stop) : stop_(std::move(stop)) {}

  // Runs `work`, and sounds if it throws.
  template <class Work>
  void guard(Work&& work) noexcept {
    try {
      std::forward<Work>(work)();
    } catch (...) {
      std::call_once(first_, [this] {
        error_ = std::current_exception();
        sounded_ = true;
        stop_();
      });
    }
  }

  [[nodiscard]] bool sounded() const { return sounded_; }

  void rethrow_if_sounded() const {
    if (sounded_) std::rethrow_exception(error_);
  }

 private:
  std::function<void()> stop_;
  std::once_flag first_;
  std::exception_ptr error_;
  std::atomic<bool> sounded_ = false;
};

}  // namespace strake
