#pragma once
#include <functional>
#include <memory>

#include "net/call.hpp"

namespace strake::server {

// A channel that drives itself, on the one thread that runs its context. It ends with its last
// owner, and then reports nothing more. No event comes before the call that caused it returns.
class Wire : public std::enable_shared_from_this<Wire> {
 public:
  struct Events {
    std::function<void(Buffer frame)> on_frame;  // May throw Malformed, which ends the wire.
    std::function<void(const std::string& reason)> on_end;
  };

  Wire(net::asio::io_context& context, const net::TlsContext& tls, std::size_t frame_limit,
       Events events)
      : context_(context), tls_(tls), frame_limit_(frame_limit), events_(std::move(events)) {}

  // Call one of these two, once.
  void begin(net::Socket socket);
  // Sends `greeting` once the other end has proved `key`.
  void dial(const net::Address& address, std::string key, Buffer greeting);

  [[nodiscard]] bool connected() const { return channel_ && !ended_; }
  [[nodiscard]] bool ready() const { return ready_; }
  [[nodiscard]] std::uint64_t bytes_read() const { return channel_ ? channel_->bytes_read() : 0; }
  // Dropped unless it is ready().
  void send(Buffer frame);
  // The same as sending its encoding, with one copy fewer.
  template <class T>
  void send_encoded(const T& value) {
    if (!ready_ || write_is_due_) return send(encode(value));
    note(channel_->send(value));
  }

 private:
  // A handler that calls `step` with the wire, if that still exists.
  template <class Step>
  auto then(Step step);

  void read();
  void write() { note(channel_->flush()); }
  void note(net::Channel::Flow flow);
  void end(const std::string& reason);

  net::asio::io_context& context_;
  const net::TlsContext& tls_;
  const std::size_t frame_limit_;
  const Events events_;

  std::shared_ptr<net::Call> call_;
  std::optional<net::Channel> channel_;
  std::string key_;
  std::optional<Buffer> greeting_;
  bool ended_ = false;
  bool ready_ = false;
  bool write_is_due_ = false;
};

}  // namespace strake::server
