#pragma once
#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/buffer.hpp"
#include "base/time.hpp"
#include "model/limits.hpp"

// What keeps a connection's session alive, however long its messages take or wait. These frames
// are not numbered, and pass the messages that wait at either end.
namespace strake::protocol {

struct Frame {
  enum class Kind : std::uint8_t {
    message,    // A whole one, or its last piece.
    piece,      // A leading piece of a client's message.
    heartbeat,  // A Heartbeat from the client, or a Receipt from the server.
  };

  Buffer bytes;
  Kind kind = Kind::message;

  // What it takes of the client's window.
  [[nodiscard]] std::size_t cost() const { return bytes.size() + 64; }
};

// From a client's first heartbeat on, nothing else renews its session's lease.
struct Heartbeat {
  // When the client last received a byte, on the server's clock. The lease runs from then.
  std::optional<Time> heard;
  bool answer = false;  // Send a Receipt at once.
  // Once a Receipt has said `paced`: all the bytes that the client has read from its socket.
  std::optional<std::uint64_t> read;
};

struct Receipt {
  std::uint64_t taken = 0;  // The cost of the frames taken in since the first heartbeat.
  Time sent;
  bool arriving = false;  // More of the next frame has just come over a slow link.
  bool paced = false;     // From now on the server sends only a window ahead of `Heartbeat::read`.
};

// The most that either end's window lets it send ahead.
inline constexpr std::size_t largest_window = 1 * limits::mib;

// Whatever is on its way when a link slows down delays the signs of life, so a window is no larger
// than a fast link of that length can use.
[[nodiscard]] inline std::size_t useful_window(Duration round_trip) {
  constexpr std::size_t bytes_per_microsecond = 32;
  return std::clamp<std::size_t>(round_trip / std::chrono::microseconds(1) * bytes_per_microsecond,
                                 128 * limits::kib, largest_window);
}

// A paced client sends a heartbeat as soon as it has read this much since the last.
inline constexpr std::size_t bytes_per_heartbeat = 2 * limits::kib;

}  // namespace strake::protocol
