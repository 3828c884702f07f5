#include "link/socket_watcher.hpp"

#include <sys/epoll.h>

#include <array>
#include <system_error>

#include <boost/asio/posix/stream_descriptor.hpp>

namespace strake::net {
namespace {

int control(int epoll, int operation, int socket, SocketWatcher::Interest interest) {
  epoll_event event{.events = EPOLLONESHOT, .data = {.fd = socket}};
  if (interest.reading) event.events |= EPOLLIN;
  if (interest.writing) event.events |= EPOLLOUT;
  return epoll_ctl(epoll, operation, socket, &event);
}

int or_throw(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), "epoll");
  return result;
}

}  // namespace

struct SocketWatcher::System {
  explicit System(boost::asio::io_context& context)
      : epoll(context, or_throw(epoll_create1(EPOLL_CLOEXEC))) {}

  boost::asio::posix::stream_descriptor epoll;
};

SocketWatcher::SocketWatcher(boost::asio::io_context& context)
    : system_(std::make_unique<System>(context)) {}

SocketWatcher::~SocketWatcher() = default;

void SocketWatcher::add(int socket, std::function<void()> on_ready) {
  handlers_[socket] = std::move(on_ready);
  or_throw(control(system_->epoll.native_handle(), EPOLL_CTL_ADD, socket, {}));
}

void SocketWatcher::remove(int socket) {
  if (handlers_.erase(socket) > 0)
    control(system_->epoll.native_handle(), EPOLL_CTL_DEL, socket, {});
}

void SocketWatcher::expect(int socket, Interest interest) {
  control(system_->epoll.native_handle(), EPOLL_CTL_MOD, socket, interest);
}

void SocketWatcher::resume() {
  if (waiting_) return;
  system_->epoll.async_wait(boost::asio::posix::descriptor_base::wait_read,
                            [this](boost::system::error_code /*error*/) { report(); });
  waiting_ = true;
}

void SocketWatcher::report() {
  waiting_ = false;
  std::array<epoll_event, 64> events{};
  const int count = epoll_wait(system_->epoll.native_handle(), events.data(), events.size(), 0);
  for (int i = 0; i < count; ++i) {
    if (const auto* handler = find_in(handlers_, events[i].data.fd)) (*handler)();
  }
  resume();
}

}  // namespace strake::net
