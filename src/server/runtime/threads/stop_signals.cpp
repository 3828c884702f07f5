#include "runtime/threads/stop_signals.hpp"

#include <csignal>

#include "net/threads.hpp"

namespace strake::server {
namespace {

void mask_stop_signals(int how) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT}) sigaddset(&signals, signal);
  pthread_sigmask(how, &signals, nullptr);
}

}  // namespace

StopSignals::StopSignals(std::function<void()> stop) : signals_(context_, SIGTERM, SIGINT) {
  signals_.async_wait([stop = std::move(stop)](auto /*error*/, int /*signal*/) { stop(); });
  thread_ = net::start_thread("strake-signals", [this] {
    mask_stop_signals(SIG_UNBLOCK);
    context_.run();
  });
  mask_stop_signals(SIG_BLOCK);
}

StopSignals::~StopSignals() {
  context_.stop();
  mask_stop_signals(SIG_UNBLOCK);
}

}  // namespace strake::server
