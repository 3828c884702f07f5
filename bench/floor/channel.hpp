#pragma once
#include <openssl/evp.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.hpp"
#include "bench/work/address.hpp"

namespace strake::bench::floor {

// Memory in which a message is built or received, and encrypted where it lies. On the wire it is
// the body's size, the body, and a tag.
class Frame {
 public:
  void clear() { size_ = 0; }
  // Makes the body longer, and returns the new part. It lasts until the next call.
  [[nodiscard]] std::span<std::byte> extend(std::size_t bytes);
  template <class T>
  void add(const T& value) {
    store(extend(sizeof value).data(), value);
  }
  [[nodiscard]] Bytes body() const { return Bytes(memory_).subspan(head_bytes, size_); }

 private:
  friend class Channel;
  static constexpr std::size_t head_bytes = sizeof(std::uint64_t);
  static constexpr std::size_t tag_bytes = 16;

  std::vector<std::byte> memory_ = std::vector<std::byte>(std::size_t{128} << 10);
  std::size_t size_ = 0;
};

// Returns a socket for a Channel. Throws std::runtime_error.
[[nodiscard]] int connect_to(const Address& address);

// An encrypted connection. One thread may send while another receives. Its calls throw
// std::runtime_error once it has broken.
class Channel {
 public:
  // Takes over a connected socket.
  explicit Channel(int socket);
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;
  ~Channel();

  [[nodiscard]] int socket() const { return socket_; }

  // Leaves the body unreadable.
  void send(Frame& frame);
  // Reads once, which waits only if nothing has come. Says whether the frame now has a message.
  [[nodiscard]] bool receive(Frame& frame);

 private:
  class Cipher {
   public:
    explicit Cipher(bool seals);
    void seal(std::span<std::byte> body, std::byte* tag);
    void open(std::span<std::byte> body, std::byte* tag);

   private:
    void transform(std::span<std::byte> body);
    [[nodiscard]] bool finish();

    std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_;
    std::array<std::uint64_t, 2> nonce_{};
  };

  int socket_;
  Cipher out_{true};
  Cipher in_{false};
  std::vector<std::byte>
      unfinished_;  // The start of a message, so that the frame can serve others.
};

}  // namespace strake::bench::floor
