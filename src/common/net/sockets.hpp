#pragma once
#include <cstddef>
#include <string>

#include "base/time.hpp"

// The calls on a connected TCP socket that differ between systems. Only await_readable() blocks.
namespace strake::net::sockets {

// Call it before the process makes its first socket. Throws std::system_error.
void start();

// Has small writes sent at once, and keeps the socket from the programs that this one starts.
// Like the other settings, it fails only on a socket that has died, which the next read reports.
void prepare(int socket);
// Has TCP ask, after each silent second, whether the other end still knows the connection.
void probe_silence(int socket, bool wanted);
// Ends the connection if what has been sent stays unacknowledged for so long.
void limit_stall(int socket, std::chrono::seconds limit);
// The system then takes only about so many bytes that it cannot send yet.
void limit_unsent(int socket, int bytes);

struct Transfer {
  std::size_t size = 0;  // Zero if the socket is not ready, or has ended.
  bool ended = false;
  int error = 0;  // Why it has ended, for describe(). Zero for the end of the stream.
};

[[nodiscard]] Transfer receive(int socket, char* to, std::size_t room);
// If it takes less than `size`, send the rest when the socket is writable.
[[nodiscard]] Transfer send(int socket, const char* from, std::size_t size);
[[nodiscard]] std::string describe(int error);

// Whether receive() has something to say within `span`.
[[nodiscard]] bool await_readable(int socket, Duration span);
// Tells the other end that no more will come. On Linux it also ends another thread's
// await_readable(), which on Windows lasts until the other end closes or its span has passed.
void shut_down(int socket);
void close(int socket);

}  // namespace strake::net::sockets
