#pragma once
#include <strake/waits.hpp>

#include "protocol/replies.hpp"

namespace strake::client {

// What one attempt has waited for.
class WaitRecord {
 public:
  // While it lives, what ends on its thread is the library's own, and is not published.
  class Hidden {
   public:
    Hidden() { ++hidden_; }
    Hidden(const Hidden&) = delete;
    Hidden& operator=(const Hidden&) = delete;
    ~Hidden() { --hidden_; }
  };

  void add_reading(Duration wait) { waits_.reading += wait; }
  void add_committing(Duration wait) { waits_.committing += wait; }
  void add(protocol::CommitWaits at_server) noexcept;
  [[nodiscard]] const Waits& so_far() const { return waits_; }
  // Makes it what last_waits() gives on this thread.
  void publish(std::uint32_t reruns) const;

 private:
  static inline thread_local unsigned hidden_ = 0;  // NOLINT(readability-identifier-naming)
  Waits waits_;
};

}  // namespace strake::client
