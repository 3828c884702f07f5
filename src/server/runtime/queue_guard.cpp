#include "runtime/queue_guard.hpp"

#include <sys/socket.h>

#include <algorithm>

namespace strake::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration shortest_sample = 400ms;
constexpr Duration harmless_queueing = 400ms;
constexpr double seconds_in_flight = 2;
constexpr double least_window = 16'384;
constexpr double most_window = 200'000;  // About all that Linux lets a program ask for.
constexpr int buffer_locks = 72;         // SO_BUF_LOCK, which Linux has from 5.15.

// Lets the kernel size the socket's buffers, and says whether it can be told to.
bool unlock_buffers(int socket) {
  const int none = 0;
  return setsockopt(socket, SOL_SOCKET, buffer_locks, &none, sizeof none) == 0;
}

}  // namespace

std::optional<int> QueueGuard::window_for(const Outflow& sample, Duration elapsed) const {
  if (sample.delivered < delivered_ || sample.queueing < harmless_queueing / (limited_ ? 4 : 1)) {
    return std::nullopt;
  }
  const double rate = static_cast<double>(sample.delivered - delivered_) /
                      std::chrono::duration<double>(elapsed).count();
  const double window = std::max(rate * seconds_in_flight, least_window);
  if (window > most_window || (!limited_ && static_cast<double>(sample.in_flight) <= window)) {
    return std::nullopt;
  }
  return static_cast<int>(window);
}

void QueueGuard::mind(net::Channel& channel, Time now) {
  if (now - sampled_ < shortest_sample) return;
  const int socket = channel.descriptor();
  const Outflow sample = measure_outflow(socket);
  const std::optional<int> window = window_for(sample, now - sampled_);
  sampled_ = now;
  delivered_ = sample.delivered;
  if (!window && !limited_) return;
  limited_ = window.has_value();
  channel.write_in_sips(limited_);
  if (!unlock_buffers(socket) || !window) return;
  const int half = *window / 2;  // The kernel doubles it.
  setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &half, sizeof half);
}

}  // namespace strake::server
