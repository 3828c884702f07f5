#include "net/sockets.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <system_error>

namespace strake::net::sockets {
namespace {

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

Transfer transfer_of(ssize_t result) {
  if (result >= 0) return {.size = static_cast<std::size_t>(result)};
  return errno == EAGAIN ? Transfer{} : Transfer{.ended = true, .error = errno};
}

}  // namespace

void start() {}

void prepare(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  fcntl(socket, F_SETFD, FD_CLOEXEC);
}

void probe_silence(int socket, bool wanted) {
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, static_cast<int>(wanted));
}

void limit_stall(int socket, std::chrono::seconds limit) {
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT,
             static_cast<int>(std::chrono::milliseconds(limit).count()));
}

void limit_unsent(int socket, int bytes) {
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, bytes);
}

Transfer receive(int socket, char* to, std::size_t room) {
  const ssize_t result = recv(socket, to, room, MSG_DONTWAIT);
  return result == 0 ? Transfer{.ended = true} : transfer_of(result);
}

Transfer send(int socket, const char* from, std::size_t size) {
  return transfer_of(::send(socket, from, size, MSG_DONTWAIT | MSG_NOSIGNAL));
}

std::string describe(int error) { return std::generic_category().message(error); }

bool await_readable(int socket, Duration span) {
  constexpr std::chrono::seconds second(1);
  pollfd wanted{.fd = socket, .events = POLLIN};
  const timespec timeout{span / second, (span % second).count()};
  return ppoll(&wanted, 1, &timeout, nullptr) > 0;
}

void shut_down(int socket) { shutdown(socket, SHUT_RDWR); }

void close(int socket) { ::close(socket); }

}  // namespace strake::net::sockets
