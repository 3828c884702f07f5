// Starts a link on a thread that stops at each allocation, for long enough that a tick may come.
#include <atomic>
#include <cstdlib>
#include <thread>

#include "link/dial.hpp"

namespace {

using namespace std::chrono_literals;
using strake::client::Link;

thread_local bool dawdling = false;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

// Like a client, it uses the link at each tick.
struct Listener final : Link::Listener {
  void on_connected(Link::Attempt /*attempt*/) override {}
  void on_frame(Link::Attempt /*attempt*/, strake::Bytes /*frame*/) override {}
  void on_closed(Link::Attempt /*attempt*/, const strake::protocol::Failure& /*why*/) override {}
  void on_tick() override {
    link->rest_until(strake::never);
    ticked = true;
  }

  std::unique_ptr<Link> link;
  std::atomic<bool> ticked = false;
};

}  // namespace

// NOLINTBEGIN(*-no-malloc, *-owning-memory, readability-inconsistent-declaration-parameter-name)
[[gnu::noinline]] void* operator new(std::size_t size) {
  if (dawdling) std::this_thread::sleep_for(120ms);
  if (void* block = std::malloc(size)) return block;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t /*size*/) noexcept {
  std::free(block);
}
// NOLINTEND(*-no-malloc, *-owning-memory, readability-inconsistent-declaration-parameter-name)

int main(int /*count*/, char** arguments) {
  Listener listener;
  listener.link = strake::net::dial(arguments[1]).link;
  dawdling = true;
  listener.link->start(listener);
  dawdling = false;
  while (!listener.ticked) std::this_thread::sleep_for(1ms);
  listener.link->stop();
}
