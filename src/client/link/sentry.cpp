#include "link/sentry.hpp"

#include <poll.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <system_error>

namespace strake::net {
namespace {

int or_throw(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), "epoll");
  return result;
}

int watch(int epoll, int socket, std::uint32_t events) {
  epoll_event event{.events = events | EPOLLEXCLUSIVE, .data = {.fd = socket}};
  return epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event);
}

}  // namespace

Lookout::Lookout(int socket) : epoll_(or_throw(epoll_create1(EPOLL_CLOEXEC))) {
  if (watch(epoll_, socket, EPOLLIN) == 0) return;
  const int error = errno;
  close(epoll_);
  throw std::system_error(error, std::generic_category(), "epoll");
}

Lookout::~Lookout() { close(epoll_); }

bool Lookout::wait(Duration span) const {
  using namespace std::chrono_literals;
  if (span < 1ms) {  // Too short for epoll_wait().
    pollfd ready{.fd = epoll_, .events = POLLIN};
    const timespec timeout{0, span.count()};
    return ppoll(&ready, 1, &timeout, nullptr) > 0;
  }
  epoll_event event{};
  return epoll_wait(epoll_, &event, 1, static_cast<int>(span / 1ms)) > 0;
}

// Asio opens its own descriptors first, so that a failure there leaks none.
Sentry::Sentry(boost::asio::io_context& context) : epoll_(context) {
  epoll_.assign(or_throw(epoll_create1(EPOLL_CLOEXEC)));
  wait();
}

void Sentry::add(int socket, std::function<void()> on_ready) {
  or_throw(watch(epoll_.native_handle(), socket, EPOLLIN | EPOLLOUT | EPOLLET));
  handlers_[socket] = std::move(on_ready);
}

void Sentry::remove(int socket) {
  if (handlers_.erase(socket) > 0)
    epoll_ctl(epoll_.native_handle(), EPOLL_CTL_DEL, socket, nullptr);
}

void Sentry::wait() {
  epoll_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                    [this](boost::system::error_code /*error*/) { report(); });
}

void Sentry::report() {
  std::array<epoll_event, 64> events{};
  const int count = epoll_wait(epoll_.native_handle(), events.data(), events.size(), 0);
  for (int i = 0; i < count; ++i) {
    if (const auto* handler = find_in(handlers_, events[i].data.fd)) (*handler)();
  }
  wait();
}

}  // namespace strake::net
