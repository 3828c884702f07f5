#include "runtime/stranger.hpp"

#include <fmt/core.h>

#include "runtime/complaints.hpp"

namespace strake::server {
namespace {

constexpr std::size_t hello_limit = 1024;

class OtherVersion : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

protocol::Hello decode_hello(Bytes frame) {
  if (const auto version = Decoder(frame).get<std::uint32_t>(); version != protocol::version) {
    throw OtherVersion(
        fmt::format("the client speaks version {} of the protocol and the server version {}; use a "
                    "client library that matches the server",
                    version, protocol::version));
  }
  return decode<protocol::Hello>(frame);
}

}  // namespace

std::optional<Stranger::Greeting> Stranger::take_greeting() {
  const std::scoped_lock lock(mutex_);
  if (!guest_ || !hello_) return std::nullopt;
  return Greeting{*std::exchange(guest_, std::nullopt), std::move(*hello_)};
}

void Stranger::turn_away(std::optional<std::string_view> reason) {
  const std::scoped_lock lock(mutex_);
  if (guest_ && reason) complain(guest_->peer.address, *reason);
  leave();
  guest_.reset();
}

void Stranger::run(Reasons reasons) {
  const std::scoped_lock lock(mutex_);
  if (!guest_) return;
  hung_up_ = hung_up_ || (reasons & reason::hung_up) != 0;
  if ((reasons & reason::spare) == 0) {
    if ((reasons & reason::readable) != 0) continue_later();
    return;
  }
  Guest& guest = *guest_;
  try {
    if (!listen()) {
      if (hung_up_ || !guest.channel->drained()) continue_later();
      return;
    }
  } catch (const net::Disconnected& error) {
    complain(guest.peer.address, fmt::format("its connection ended early: {}", error.what()));
  } catch (const Malformed& error) {
    refuse(guest, {protocol::Cause::misuse,
                   fmt::format("the server cannot accept the first message: {}", error.what())});
  } catch (const OtherVersion& error) {
    refuse(guest, {protocol::Cause::denied, error.what()});
  }
  leave();
  if (!hello_) guest_.reset();
  done_();
}

bool Stranger::listen() {
  net::Channel& channel = *guest_->channel;
  channel.note_readable();
  shaken_ = shaken_ || channel.handshake();
  const auto frame = shaken_ ? channel.receive(hello_limit) : std::nullopt;
  if (frame) hello_ = decode_hello(frame->bytes());
  return frame.has_value();
}

}  // namespace strake::server
