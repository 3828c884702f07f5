#pragma once
#include <memory>
#include <optional>

#include "base/codec.hpp"
#include "net/url.hpp"
#include "protocol/heartbeat.hpp"
#include "protocol/replies.hpp"

namespace strake::test {

// Speaks to a server one step at a time, so that a test can leave any step out or do it wrong.
// Calls block, and throw std::runtime_error if the server hangs.
class RawClient {
 public:
  enum class Stage { connected, encrypted, welcomed };

  explicit RawClient(const std::string& url, Stage stage = Stage::welcomed);
  RawClient(const RawClient&) = delete;
  RawClient& operator=(const RawClient&) = delete;
  ~RawClient();

  [[nodiscard]] protocol::Hello hello() const;

  // Past TLS, straight to the socket.
  void send_plain(std::string_view bytes);
  // Both return false if the server has hung up, or has read nothing for `patience`.
  bool send_frame(Buffer frame, std::chrono::milliseconds patience = std::chrono::seconds(60));
  bool send(const protocol::ClientMessage& message) { return send_frame(encode(message)); }
  bool send_frame(protocol::Frame frame,
                  std::chrono::milliseconds patience = std::chrono::seconds(60));
  // Sends only the beginning of a large frame: at least `bytes` of it.
  void begin_frame(Buffer frame, std::size_t bytes = 0);

  // Nothing once the server has hung up.
  [[nodiscard]] std::optional<protocol::ServerFrame> receive();
  // Likewise, but it may be a LinkAck.
  [[nodiscard]] std::optional<protocol::Frame> receive_frame();
  // Sends the message and waits for a reply, or for the Failure that ends the session.
  [[nodiscard]] protocol::Reply ask(const protocol::ClientMessage& message);
  // Reads until the server hangs up, and returns the reason that it gave, if any.
  [[nodiscard]] std::optional<protocol::Failure> last_words();
  // The same for a connection that is not encrypted.
  void await_hang_up();

 private:
  struct Wire;

  net::Url url_;
  std::unique_ptr<Wire> wire_;
};

}  // namespace strake::test
