#pragma once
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
    heartbeat,  // A Heartbeat from the client, or a LinkAck from the server.
  };

  Buffer bytes;
  Kind kind = Kind::message;

  // What it takes of the client's window.
  [[nodiscard]] std::size_t cost() const { return bytes.size() + 64; }
};

// From a client's first heartbeat on, nothing else renews its session's lease.
struct Heartbeat {
  static constexpr bool extensible = true;
  // When the client last received a byte, on the server's clock. The lease runs from then.
  std::optional<Time> heard;
  bool answer = false;  // Send a LinkAck at once.
};

struct LinkAck {
  static constexpr bool extensible = true;
  std::uint64_t taken = 0;  // The cost of the frames taken in since the first heartbeat.
  Time sent;
  bool arriving = false;  // More of the next frame has just come over a slow link.
};

// The most that a client's window lets it send ahead of the acks.
inline constexpr std::size_t largest_window = 1 * limits::mib;

}  // namespace strake::protocol
