#pragma once
#include <cstdint>
#include <optional>

#include "net/channel.hpp"
#include "runtime/link_figures.hpp"

namespace strake::server {

// Keeps a connection from filling a deep queue on its way. TCP would fill it, lose a packet, and
// then be silent for longer than a session's lease. So while its own bytes queue for seconds, its
// socket holds only what arrives in about two. No other connection is ever held back.
class QueueGuard {
 public:
  // Call about once a second.
  void mind(net::Channel& channel, Time now);

 private:
  // In bytes, or nothing for no limit.
  [[nodiscard]] std::optional<int> window_for(const Outflow& sample, Duration elapsed) const;

  Time sampled_;
  std::uint64_t delivered_ = 0;
  bool limited_ = false;
};

}  // namespace strake::server
