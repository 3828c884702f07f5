#pragma once
#include <atomic>

namespace strake::client {

// While it lives, its thread works for the library, and no caller waits for it. So its waits are
// not counted as round trips, and they end once `abandoned` is set.
class Unattended {
 public:
  explicit Unattended(const std::atomic<bool>& abandoned) { flag_ = &abandoned; }
  Unattended(const Unattended&) = delete;
  Unattended& operator=(const Unattended&) = delete;
  ~Unattended() { flag_ = nullptr; }

  // These are about the calling thread.
  [[nodiscard]] static bool here() { return flag_ != nullptr; }
  [[nodiscard]] static bool abandoned() { return here() && flag_->load(); }

 private:
  static inline thread_local const std::atomic<bool>* flag_ = nullptr;
};

}  // namespace strake::client
