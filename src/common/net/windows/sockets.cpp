// A socket is a handle, of which only 32 bits count, so it fits an int.
#include "net/sockets.hpp"

#include <winsock2.h>
#include <ws2tcpip.h>

#include <system_error>

#include <boost/asio/detail/winsock_init.hpp>
#include <boost/system/system_category.hpp>

namespace strake::net::sockets {
namespace {

// Without this Asio starts and stops Winsock as the library loads and unloads, under the loader's
// lock, where Windows forbids both.
[[gnu::init_priority(101)]] const boost::asio::detail::winsock_init<>::manual started_by_hand;

// mingw-w64 10 lacks these names.
constexpr int tcp_keep_idle = 3;
constexpr int tcp_max_retransmission_time = 5;
constexpr int tcp_keep_interval = 17;

void set_option(int socket, int level, int name, DWORD value) {
  setsockopt(socket, level, name, reinterpret_cast<const char*>(&value), sizeof value);
}

Transfer transfer_of(int result) {
  if (result >= 0) return {.size = static_cast<std::size_t>(result)};
  const int error = WSAGetLastError();
  return error == WSAEWOULDBLOCK ? Transfer{} : Transfer{.ended = true, .error = error};
}

}  // namespace

void start() {
  WSADATA details;
  const int error = WSAStartup(MAKEWORD(2, 2), &details);
  if (error != 0) throw std::system_error(error, std::system_category(), "WSAStartup");
}

void prepare(int socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  u_long never_block = 1;
  ioctlsocket(socket, FIONBIO, &never_block);
  SetHandleInformation(LongToHandle(socket), HANDLE_FLAG_INHERIT, 0);
}

void probe_silence(int socket, bool wanted) {
  set_option(socket, IPPROTO_TCP, tcp_keep_idle, 1);
  set_option(socket, IPPROTO_TCP, tcp_keep_interval, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, wanted ? 1 : 0);
}

void limit_stall(int socket, std::chrono::seconds limit) {
  set_option(socket, IPPROTO_TCP, tcp_max_retransmission_time, static_cast<DWORD>(limit.count()));
}

// Windows has no such setting, and only servers ask for it.
void limit_unsent(int /*socket*/, int /*bytes*/) {}

Transfer receive(int socket, char* to, std::size_t room) {
  const int result = recv(socket, to, static_cast<int>(room), 0);
  return result == 0 ? Transfer{.ended = true} : transfer_of(result);
}

// Winsock tells of room to write only after it has refused a send, so this goes on until then.
Transfer send(int socket, const char* from, std::size_t size) {
  std::size_t sent = 0;
  while (true) {
    Transfer last = transfer_of(::send(socket, from + sent, static_cast<int>(size - sent), 0));
    if (last.size == 0) return sent == 0 ? last : Transfer{.size = sent};
    if ((sent += last.size) == size) return {.size = sent};
  }
}

std::string describe(int error) { return boost::system::system_category().message(error); }

bool await_readable(int socket, Duration span) {
  WSAPOLLFD wanted{.fd = static_cast<SOCKET>(socket), .events = POLLRDNORM};
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(span);
  return WSAPoll(&wanted, 1, static_cast<int>(timeout.count())) > 0;
}

// SD_BOTH would reset the connection if anything were unread, and lose what is still to be sent.
void shut_down(int socket) { shutdown(socket, SD_SEND); }

void close(int socket) { closesocket(socket); }

}  // namespace strake::net::sockets
