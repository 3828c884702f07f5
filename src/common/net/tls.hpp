#pragma once
#include <functional>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

#include <openssl/types.h>
#include <strake/ids.hpp>

namespace strake::net {

// The connection has ended, or what came over it was not TLS.
class Disconnected : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The encrypted side of a TlsSession.
class TlsPipe {
 public:
  // Says how many bytes it has given. With none, more may come later.
  [[nodiscard]] virtual std::size_t pull(std::span<std::byte> room) noexcept = 0;
  // Takes all of them, unless memory has run out.
  [[nodiscard]] virtual bool push(Bytes bytes) noexcept = 0;

 protected:
  ~TlsPipe() = default;
};

// One end of a TLS connection, as a library runs it. One thread at a time may use it.
class TlsSession {
 public:
  // The most that it pulls at once.
  static constexpr std::size_t read_ahead = std::size_t{64} << 10;

  virtual ~TlsSession() = default;
  // Whether the handshake is done, or needs more than the pipe gives. Throws Disconnected.
  [[nodiscard]] virtual bool handshake() = 0;
  // Says how many bytes it has given: none if it needs more than the pipe gives. Throws
  // Disconnected.
  [[nodiscard]] virtual std::size_t read(std::span<std::byte> room) = 0;
  // Whether it has pulled any bytes that read() has yet to give.
  [[nodiscard]] virtual bool has_pending() const = 0;
  // These two say whether they could.
  [[nodiscard]] virtual bool write(Bytes plain) = 0;
  [[nodiscard]] virtual bool update_key() = 0;
  // The key that the server proved it holds, once a client's handshake is done. Empty if it is no
  // Ed25519 key.
  [[nodiscard]] virtual std::string server_key() const { return {}; }
};

// TLS 1.3 for one end of any number of connections, on any threads. A server is known by its
// Ed25519 key alone: there are no authorities, names or dates to check.
struct TlsContext {
  // The caller must compare server_key() with the key that it expects before it sends anything.
  [[nodiscard]] static TlsContext client();

  // The pipe must outlive the session.
  std::function<std::unique_ptr<TlsSession>(TlsPipe&)> open;
  // A sender then updates its key. RFC 8446, 5.5 allows AES-GCM about three times as many.
  std::size_t records_per_key = std::size_t{1} << 23;
};

template <class T>
using OpenSslPointer = std::unique_ptr<T, void (*)(T*)>;

[[nodiscard]] OpenSslPointer<EVP_PKEY> load_key(std::string_view private_key);
[[nodiscard]] std::string public_key_of(std::string_view private_key);
// Why this thread's last call to OpenSSL failed.
[[nodiscard]] std::string take_tls_error();

}  // namespace strake::net
