#pragma once
#include <functional>
#include <mutex>
#include <optional>

#include "protocol/handshake.hpp"
#include "runtime/guest.hpp"
#include "runtime/workers.hpp"

namespace strake::server {

// A connection until it has said hello. Its handshake waits behind the work of admitted clients.
class Stranger final : public Task {
 public:
  struct Greeting {
    Guest guest;
    protocol::Hello hello;
  };

  // `done` is called on a worker once it has said hello or gone, unless it is turned away first.
  Stranger(Guest guest, std::function<void()> done)
      : done_(std::move(done)), guest_(std::move(guest)) {}

  // After `done`. Nothing if it has gone.
  [[nodiscard]] std::optional<Greeting> take_greeting();
  // The connection is closed when this returns. It is logged if there is a reason.
  void turn_away(std::optional<std::string_view> reason);

 private:
  void run(Reasons reasons) override;
  // Says whether it has said hello.
  [[nodiscard]] bool listen();

  const std::function<void()> done_;
  std::mutex mutex_;  // Guards the rest.
  std::optional<Guest> guest_;
  std::optional<protocol::Hello> hello_;
  bool shaken_ = false;
  bool hung_up_ = false;
};

}  // namespace strake::server
