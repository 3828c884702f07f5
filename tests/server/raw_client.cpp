#include "server/raw_client.hpp"

#include <poll.h>

#include "model/limits.hpp"
#include "net/channel.hpp"
#include "support/process.hpp"

namespace strake::test {

struct RawClient::Wire {
  [[nodiscard]] short poll_for(short events, std::chrono::milliseconds patience) const {
    pollfd watched{descriptor, events, 0};
    poll(&watched, 1, static_cast<int>(patience.count()));
    return watched.revents;
  }

  void await_input() const {
    if (poll_for(POLLIN, hang_time) == 0) throw std::runtime_error("the server sends nothing");
  }

  int descriptor = -1;
  std::optional<net::Channel> channel;
};

RawClient::RawClient(const std::string& url, Stage stage)
    : url_(net::Url::parse(url)), wire_(std::make_unique<Wire>()) {
  static net::asio::io_context never_run;
  static const auto tls = net::TlsContext::client();
  net::Socket socket(never_run);
  socket.connect({net::asio::ip::make_address(url_.address.host), url_.address.port});
  wire_->descriptor = socket.native_handle();
  wire_->channel.emplace(tls, std::move(socket));
  if (stage == Stage::connected) return;

  while (!wire_->channel->handshake()) wire_->await_input();
  if (stage == Stage::encrypted) return;

  send_frame(encode(hello()));
  const auto answer = receive().value();
  if (const auto* failure = std::get_if<protocol::Failure>(&answer)) failure->raise();
}

RawClient::~RawClient() = default;

protocol::Hello RawClient::hello() const {
  return {.account = url_.account, .secret = url_.secret, .label = "raw"};
}

void RawClient::send_plain(std::string_view bytes) {
  ::send(wire_->descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
}

bool RawClient::send_frame(Buffer frame, std::chrono::milliseconds patience) {
  return send_frame(protocol::Frame{std::move(frame)}, patience);
}

bool RawClient::send_frame(protocol::Frame frame, std::chrono::milliseconds patience) {
  wire_->channel->queue(std::move(frame));
  while (wire_->channel->flush() != net::Channel::Flow::idle) {
    if (wire_->poll_for(POLLOUT, patience) == 0) return false;
  }
  return wire_->poll_for(POLLRDHUP, {}) == 0;
}

void RawClient::begin_frame(Buffer frame, std::size_t bytes) {
  net::Channel& channel = *wire_->channel;
  const std::size_t rest = frame.size() - bytes;
  channel.queue(std::move(frame));
  while (channel.flush() != net::Channel::Flow::idle && channel.backlog() > rest) {
    std::this_thread::yield();
  }
}

std::optional<protocol::ServerFrame> RawClient::receive() {
  const auto frame = receive_frame();
  if (!frame) return std::nullopt;
  if (frame->kind != protocol::Frame::Kind::message) throw Malformed("it is not a whole message");
  return decode<protocol::ServerFrame>(frame->bytes.bytes());
}

std::optional<protocol::Frame> RawClient::receive_frame() {
  try {
    for (;; wire_->await_input()) {
      if (auto frame = wire_->channel->receive_frame(limits::server_frame)) return frame;
    }
  } catch (const net::Disconnected&) {
    return std::nullopt;
  }
}

protocol::Reply RawClient::ask(const protocol::ClientMessage& message) {
  send(message);
  while (true) {
    const auto frame = receive().value();
    if (const auto* failure = std::get_if<protocol::Failure>(&frame)) return *failure;
    const auto& answers = std::get<protocol::ServerMessage>(frame).answers;
    if (!answers.empty()) return answers.back().reply;
  }
}

std::optional<protocol::Failure> RawClient::last_words() {
  std::optional<protocol::Failure> words;
  while (const auto frame = receive()) {
    if (const auto* failure = std::get_if<protocol::Failure>(&*frame)) words = *failure;
  }
  return words;
}

void RawClient::await_hang_up() {
  std::array<char, 4096> ignored{};
  do {
    wire_->await_input();
  } while (recv(wire_->descriptor, ignored.data(), ignored.size(), 0) > 0);
}

}  // namespace strake::test
