#pragma once
#include <strake/waits.hpp>

#include "protocol/replies.hpp"

namespace strake::client {

// What one attempt has waited for.
class WaitRecord {
 public:
  void add_reading(Duration wait) { waits_.reading += wait; }
  void add_committing(Duration wait) { waits_.committing += wait; }
  void add(protocol::CommitWaits at_server) noexcept;
  // Makes it what last_waits() gives on this thread.
  void publish(std::uint32_t reruns) const;

 private:
  Waits waits_;
};

}  // namespace strake::client
