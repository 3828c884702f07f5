// What becomes of a Client in a forked child.
#include "engine/client.hpp"

namespace strake::client {
namespace {

class DeadLink final : public Link {
 public:
  void start(Listener& /*listener*/) override {}
  void stop() override {}
  void dial(Attempt /*attempt*/, const std::string& /*address*/) override {}
  void transmit(Attempt /*attempt*/, Buffer /*frame*/) override {}
  void hang_up(Attempt /*attempt*/) override {}
  Time now() override { return {}; }
  std::uint64_t random() override { return 0; }
  void wait(std::unique_lock<std::mutex>& /*lock*/, Time /*deadline*/) override {}
  void wake() override {}
  bool interrupted() override { return true; }
};

}  // namespace

void Client::disown() {
  // Its sockets are the parent's, and its locks may be held by threads that did not come along.
  std::ignore = std::exchange(link_, std::make_unique<DeadLink>()).release();
  trouble_ = {protocol::Cause::misuse,
              "this connection belongs to the process that forked this one: connect again here"};
  disowned_ = true;
  if (current_) end_session(trouble_);
}

}  // namespace strake::client
