#pragma once
#include <memory>
#include <string>
#include <string_view>

#include <openssl/ssl.h>

namespace strake::net {

template <class T>
using OpenSslPointer = std::unique_ptr<T, void (*)(T*)>;

// TLS 1.3 for one end of any number of connections, on any threads. A server is known by its
// Ed25519 key alone: there are no authorities, names or dates to check.
class TlsContext {
 public:
  // The caller must compare server_key() with the key that it expects before it sends anything.
  [[nodiscard]] static TlsContext client();
  [[nodiscard]] static TlsContext server(std::string_view private_key);

  [[nodiscard]] OpenSslPointer<SSL> new_connection() const;

  // A sender then updates its key. RFC 8446, 5.5 allows AES-GCM about three times as many.
  std::size_t records_per_key = std::size_t{1} << 23;

 private:
  explicit TlsContext(const SSL_METHOD* method);

  OpenSslPointer<SSL_CTX> context_;
};

[[nodiscard]] OpenSslPointer<EVP_PKEY> load_key(std::string_view private_key);
[[nodiscard]] std::string public_key_of(std::string_view private_key);
// The key that the server proved it holds, once the handshake is done. Empty if it is no Ed25519
// key.
[[nodiscard]] std::string server_key(const SSL& connection);
// Why this thread's last call to OpenSSL failed.
[[nodiscard]] std::string take_tls_error();

}  // namespace strake::net
