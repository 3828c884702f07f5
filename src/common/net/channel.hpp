#pragma once
#include <array>
#include <optional>
#include <vector>

#include <boost/asio/basic_stream_socket.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/buffer.hpp"
#include "base/codec.hpp"
#include "base/containers.hpp"
#include "net/tls.hpp"
#include "net/trickle.hpp"
#include "protocol/heartbeat.hpp"

namespace strake::net {

namespace asio = boost::asio;
using Socket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;

// Frames over TLS, each two bits of kind, 30 bits of length, and the bytes. Both ends use it.
//
// No call blocks, and each does a bounded amount of work: one read or one write of a `slice`, so
// that a thread can serve many channels in turn. One thread at a time may use it.
class Channel final : private TlsPipe {
 public:
  static constexpr std::size_t slice = std::size_t{64} << 10;

  enum class Flow : std::uint8_t {
    idle,     // Everything is sent.
    more,     // Flush again.
    blocked,  // Flush again when it is writable.
  };

  Channel(const TlsContext& tls, Socket socket);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  // Whether the handshake is done. If not, call again when it is readable. Throws Disconnected.
  [[nodiscard]] bool handshake();
  // Has TCP ask, after each silent second, whether the other end still knows the connection.
  void probe_silence(bool wanted) const;
  [[nodiscard]] const TlsSession& tls() const { return *tls_; }
  [[nodiscard]] std::string server_key() const { return tls_->server_key(); }

  // The next frame. If there is none, call again when it is readable; never wait before that.
  // Throws Disconnected, or Malformed if the frame is longer than `limit`.
  [[nodiscard]] std::optional<protocol::Frame> receive_frame(std::size_t limit);
  // Likewise, where only a whole message may come.
  [[nodiscard]] std::optional<Buffer> receive(std::size_t limit);
  // All that has been read from the socket, whether or not it has made a frame yet.
  [[nodiscard]] std::uint64_t bytes_read() const { return bytes_read_; }
  // Call it when there is no frame. Says whether a slow link has just delivered more of one.
  [[nodiscard]] bool trickled(Time now);

  // For a caller that hears only when the socket becomes readable, and passes that on. Once
  // receive() has given nothing, it may wait if the socket is drained, and must call again if not.
  void note_readable() { drained_ = false; }
  [[nodiscard]] bool drained() const { return drained_; }

  void queue(protocol::Frame frame);
  void queue(Buffer message) { queue(protocol::Frame{std::move(message)}); }
  // If the connection has failed, or memory has run out, the frames are dropped and receive()
  // reports the end.
  Flow flush() noexcept;
  // As queue(encode(value)) and flush().
  template <class T>
  Flow send(const T& value) {
    if (const auto flow = try_send(value)) return *flow;
    queue(encode(value));
    return flush();
  }
  // Likewise, but only for a message of up to a slice that need not wait. It is encoded in one
  // pass, on the stack, and shares its record with the small frames that are queued.
  template <class T>
  [[nodiscard]] std::optional<Flow> try_send(const T& value) {
    if (!sealed_.empty() || taken_ > 0 || queued_bytes() >= record) return std::nullopt;
    std::array<std::byte, slice> plain;  // NOLINT(*-member-init): only what is written is read.
    const std::span body = std::span(plain).subspan(queued_bytes() + header_.size());
    const auto size = encode_within(body, value);
    if (!size) return std::nullopt;
    store(plain.data() + take_queued(plain), header_for(protocol::Frame::Kind::message, *size));
    seal({plain.data(), body.data() + *size});
    return write_sealed();
  }
  // The kernel then takes only about so many bytes that it cannot send yet. The rest stay here,
  // where the sender can see that the link is slow.
  void limit_unsent(int bytes) const;
  // Bytes queued and not yet encrypted.
  [[nodiscard]] std::size_t backlog() const { return backlog_; }
  // The memory that a frame takes while it arrives.
  [[nodiscard]] std::size_t arriving() const { return body_ != nullptr ? room_ : 0; }

  // `then()` is called on the socket's thread, unless the channel is closed or moved first.
  template <class Then>
  void when_readable(Then then) {
    when(Socket::wait_read, std::move(then));
  }
  template <class Then>
  void when_writable(Then then) {
    when(Socket::wait_write, std::move(then));
  }

  // Hands the socket to the thread that runs `context`. If that throws, it is withdrawn.
  void move_to(asio::io_context& context);
  // Takes the socket out of Asio's hands, and gives it. From then on the caller does the waiting.
  [[nodiscard]] int withdraw();
  [[nodiscard]] int descriptor() const { return descriptor_; }
  // A withdrawn socket keeps its number until the channel is destroyed.
  void close();

 private:
  static constexpr std::size_t record = std::size_t{16} << 10;  // The most that TLS seals at once.
  using Plain = SmallVector<std::byte, record>;

  [[nodiscard]] static std::uint32_t header_for(protocol::Frame::Kind kind, std::size_t size);

  template <class Then>
  void when(Socket::wait_type ready, Then then) {
    socket_.async_wait(ready, [then = std::move(then)](boost::system::error_code error) {
      if (error != asio::error::operation_aborted) then();
    });
  }

  std::size_t pull(std::span<std::byte> room) noexcept override;
  bool push(Bytes bytes) noexcept override;

  bool fill(std::span<std::byte> part);
  void make_room(std::size_t size);
  void end_turn();
  // With a header for each frame.
  [[nodiscard]] std::size_t queued_bytes() const {
    return backlog_ + (queued_.size() * header_.size());
  }
  // Moves as much of the queue as fits, and says how many bytes that is.
  std::size_t take_queued(std::span<std::byte> plain);
  void seal_queued();
  void seal(Bytes plain);
  Flow write_sealed();
  void abandon_output();

  Socket socket_;
  const int descriptor_;
  bool withdrawn_ = false;
  const std::unique_ptr<TlsSession> tls_;
  const std::size_t records_per_key_;
  std::size_t records_ = 0;  // Sent under the present key.

  std::uint64_t bytes_read_ = 0;
  Trickle trickle_;
  bool has_read_ = false;          // This turn's one read of the socket is spent.
  bool drained_ = false;           // The last read took all that had come.
  std::optional<int> read_error_;  // Zero for the end of the stream.
  std::array<std::byte, sizeof(std::uint32_t)> header_{};
  std::shared_ptr<std::byte[]> body_;  // Set once the header is whole.
  std::size_t room_ = 0;               // Of `body_`.
  std::size_t filled_ = 0;             // Of the header or the body.

  SmallVector<protocol::Frame, 2> queued_;
  std::size_t taken_ = 0;  // Of the first queued frame.
  std::size_t backlog_ = 0;
  std::vector<char> sealed_;
  std::size_t sent_ = 0;      // Of `sealed_`.
  bool lone_record_ = false;  // Is being sealed, and so need not wait for others in `sealed_`.
  bool can_send_ = true;
};

}  // namespace strake::net
