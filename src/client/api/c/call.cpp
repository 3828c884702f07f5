#include "api/c/call.hpp"

#include "api/connect/connect.hpp"
#include "engine/connection/unattended.hpp"

using namespace strake;
using namespace strake::c;

// Its handle's state is all that it has: cancelling one closes it.
struct strake_cancellation : strake::c::Resource {
  static constexpr c::Kind kind{"strake_cancellation", true};
};

namespace strake::c {
namespace {

using namespace std::chrono_literals;
using client::Unattended;

// How often a wait looks whether it has been cancelled.
constexpr Duration look_interval = 50ms;
// Time enough for a server that is well to confirm a release.
constexpr Duration longest_ending = 250ms;

class CallsLink final : public api::WrappedLink {
 public:
  using WrappedLink::WrappedLink;

  bool interrupted() override {
    return Unattended::here() ? Unattended::abandoned() : Call::current().is_giving_up();
  }
  void wait(std::unique_lock<std::mutex>& lock, Time deadline, Wakeup& wakeup) override {
    WrappedLink::wait(lock, std::min(deadline, now() + look_interval), wakeup);
  }
};

}  // namespace

Call::~Call() {
  thread_.call = outer_;
  while (pins_ > 0) {
    if (auto closed = handles::unpin(*pinned_[--pins_])) end(std::move(closed));
  }
}

bool Call::is_giving_up() {
  if (ending_by_ != never) return LeaseClock::now() >= ending_by_;
  gave_up_ |= thread_.cancellation != nullptr && !handles::is_open(thread_.cancellation);
  for (std::size_t i = 0; i < pins_; ++i) {
    gave_up_ |= handles::resource_in(*pinned_[i]).is_cancelled();
  }
  return gave_up_;
}

void Call::end(std::unique_ptr<Resource> resource) noexcept {
  Call ending;
  ending.ending_by_ = LeaseClock::now() + longest_ending;
  resource.reset();
}

std::unique_ptr<client::Link> for_calls(std::unique_ptr<client::Link> link) {
  return std::make_unique<CallsLink>(std::move(link));
}

}  // namespace strake::c

strake_code strake_close(void* handle) {
  return guarded([&](Call& /*call*/) {
    if (handle != nullptr) Call::end(handles::close(handle));
  });
}

strake_code strake_new_cancellation(strake_cancellation** cancellation) {
  return give(cancellation, [](Call& /*call*/) {
    return open_handle(std::make_unique<strake_cancellation>(), nullptr);
  });
}

void strake_obey(strake_cancellation* cancellation) { Call::obey(cancellation); }
