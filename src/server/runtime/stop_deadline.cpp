#include "runtime/stop_deadline.hpp"

#include <poll.h>
#include <unistd.h>

#include <boost/asio/post.hpp>

#include "net/threads.hpp"

namespace strake::server {
namespace {

constexpr std::chrono::seconds longest_stop{30};
constexpr int disk_error_exit = 18;

[[noreturn]] void give_up_stopping() {
  constexpr std::string_view message =
      "strake: a disk or the archive is not answering, so the server ends without it. No "
      "acknowledged commit is lost\n";
  alarm(1);  // In case even this write blocks.
  pollfd errors{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&errors, 1, 0) > 0) std::ignore = write(errors.fd, message.data(), message.size());
  _exit(disk_error_exit);
}

}  // namespace

StopDeadline::StopDeadline() : signals_(context_, SIGTERM, SIGINT) {
  signals_.async_wait([this](auto /*error*/, int /*signal*/) {
    signals_.clear();  // So that a second signal ends the process at once.
    timer_.expires_after(longest_stop);
    timer_.async_wait([](auto /*error*/) { give_up_stopping(); });
  });
  thread_ = net::start_thread("strake-stop", [this] { context_.run(); });
}

void StopDeadline::begin() {
  boost::asio::post(context_, [this] { signals_.cancel(); });
}

}  // namespace strake::server
