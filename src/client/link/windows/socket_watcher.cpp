// WSAEventSelect() changes what a socket signals without waking anyone, as epoll_ctl() does. All
// the sockets signal one event, and WSAPoll() then says which are ready. Asio cannot wait for an
// event and for sockets together, so a thread waits for the event.
#include "link/socket_watcher.hpp"

#include <winsock2.h>

#include <system_error>
#include <vector>

#include <boost/asio/post.hpp>

#include "base/mutex.hpp"
#include "net/threads.hpp"

namespace strake::net {

struct SocketWatcher::System {
  explicit System(boost::asio::io_context& served) : context(served) {
    if (event == nullptr) {
      throw std::system_error(static_cast<int>(GetLastError()), std::system_category());
    }
  }
  System(const System&) = delete;
  System& operator=(const System&) = delete;
  ~System() { CloseHandle(event); }

  // The sockets that are ready, of which nothing more is then expected.
  std::vector<WSAPOLLFD> take_ready() {
    const MutexLock lock(mutex);
    std::vector<WSAPOLLFD> sockets;
    for (const auto& [socket, events] : expected) {
      if (events != 0) sockets.push_back({.fd = static_cast<SOCKET>(socket), .events = events});
    }
    // If the poll fails, all count as ready: a handler that is called for nothing does no harm.
    if (!sockets.empty() && WSAPoll(sockets.data(), static_cast<ULONG>(sockets.size()), 0) >= 0) {
      std::erase_if(sockets, [](const WSAPOLLFD& socket) { return socket.revents == 0; });
    }
    for (const WSAPOLLFD& socket : sockets) expected[static_cast<int>(socket.fd)] = 0;
    return sockets;
  }

  boost::asio::io_context& context;
  const HANDLE event = CreateEventW(nullptr, FALSE, FALSE, nullptr);
  Mutex mutex;
  HashMap<int, SHORT> expected STRAKE_GUARDED_BY(mutex);  // WSAPoll()'s events, for each socket.
};

SocketWatcher::SocketWatcher(boost::asio::io_context& context)
    : system_(std::make_unique<System>(context)) {}

SocketWatcher::~SocketWatcher() = default;

void SocketWatcher::add(int socket, std::function<void()> on_ready) {
  handlers_[socket] = std::move(on_ready);
  const MutexLock lock(system_->mutex);
  system_->expected[socket] = 0;
}

void SocketWatcher::remove(int socket) {
  expect(socket, {});
  {
    const MutexLock lock(system_->mutex);
    system_->expected.erase(socket);
  }
  handlers_.erase(socket);
}

void SocketWatcher::expect(int socket, Interest interest) {
  const MutexLock lock(system_->mutex);
  SHORT* events = find_in(system_->expected, socket);
  if (events == nullptr) return;
  *events = (interest.reading ? POLLRDNORM : 0) | (interest.writing ? POLLWRNORM : 0);
  const long signals = (interest.reading ? FD_READ : 0) | (interest.writing ? FD_WRITE : 0);
  if (WSAEventSelect(socket, system_->event, signals != 0 ? signals | FD_CLOSE : 0) != 0) {
    SetEvent(system_->event);
  }
}

void SocketWatcher::resume() {
  SetEvent(system_->event);  // An exception may have cut a report short.
  if (waiting_) return;
  start_thread("strake-watch", [this] {
    while (WaitForSingleObject(system_->event, INFINITE) == WAIT_OBJECT_0) {
      try {
        boost::asio::post(system_->context, [this] { report(); });
      } catch (const std::bad_alloc&) {
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
        SetEvent(system_->event);
      }
    }
  }).detach();
  waiting_ = true;
}

void SocketWatcher::report() {
  for (const WSAPOLLFD& socket : system_->take_ready()) {
    if (const auto* handler = find_in(handlers_, static_cast<int>(socket.fd))) (*handler)();
  }
}

}  // namespace strake::net
