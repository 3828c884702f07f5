#include "net/tls.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <strake/errors.hpp>

#include "net/crypto.hpp"
#include "net/openssl_use.hpp"

namespace strake::net {
namespace {

void require(bool succeeded) {
  if (!succeeded) throw Error("cannot set up TLS: " + take_tls_error());
}

// A new context has the system's settings. This replaces each that could prevent a connection.
void replace_system_settings(SSL_CTX* context) {
  SSL_CTX_clear_options(context, SSL_OP_NO_SSL_MASK);
  SSL_CTX_set_security_level(context, 2);
  SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
  require(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
          SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
          SSL_CTX_set_ciphersuites(
              context,
              "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256") == 1 &&
          SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1 &&
          // As strong as the server's key. P-384 would keep a returning crowd waiting for seconds.
          SSL_CTX_set1_groups_list(context, "X25519") == 1);
}

std::string public_part(const EVP_PKEY* key) {
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519) return {};
  std::string raw(key_bytes, '\0');
  std::size_t size = raw.size();
  require(EVP_PKEY_get_raw_public_key(key, reinterpret_cast<unsigned char*>(raw.data()), &size) ==
          1);
  return to_hex(raw);
}

// OpenSSL's own socket transport would raise SIGPIPE, write each 16 KiB record with a system call
// of its own, and read until the socket refuses.
BIO* bio_for(TlsPipe& pipe) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "strake");
    if (made == nullptr) throw std::bad_alloc();
    BIO_meth_set_read(made, [](BIO* bio, char* to, int room) {
      BIO_clear_retry_flags(bio);
      const auto span = std::as_writable_bytes(std::span(to, room));
      const std::size_t size = static_cast<TlsPipe*>(BIO_get_data(bio))->pull(span);
      if (size > 0) return static_cast<int>(size);
      BIO_set_retry_read(bio);
      return -1;
    });
    BIO_meth_set_write(made, [](BIO* bio, const char* from, int size) {
      const auto bytes = std::as_bytes(std::span(from, size));
      return static_cast<TlsPipe*>(BIO_get_data(bio))->push(bytes) ? size : -1;
    });
    BIO_meth_set_ctrl(made, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return made;
  }();
  BIO* bio = BIO_new(method);
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, &pipe);
  BIO_set_init(bio, 1);
  return bio;
}

class ClientSession final : public TlsSession {
 public:
  ClientSession(SSL_CTX& context, TlsPipe& pipe) : tls_(nullptr, free_connection) {
    const OpenSslUse use;
    tls_.reset(SSL_new(&context));
    require(tls_ != nullptr);
    SSL_set_connect_state(tls_.get());
    BIO* bio = bio_for(pipe);
    SSL_set_bio(tls_.get(), bio, bio);
  }

  bool handshake() override {
    const OpenSslUse use;
    if (SSL_do_handshake(tls_.get()) == 1) return true;
    require_starved();
    return false;
  }

  std::size_t read(std::span<std::byte> room) override {
    std::size_t size = 0;
    if (SSL_read_ex(tls_.get(), room.data(), room.size(), &size) == 1) return size;
    require_starved();
    return 0;
  }

  [[nodiscard]] bool has_pending() const override { return SSL_has_pending(tls_.get()) != 0; }

  bool write(Bytes plain) override {
    return SSL_write(tls_.get(), plain.data(), static_cast<int>(plain.size())) > 0;
  }

  bool update_key() override {
    return SSL_key_update(tls_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1;
  }

  [[nodiscard]] std::string server_key() const override {
    const OpenSslUse use;
    const X509* certificate = SSL_get0_peer_certificate(tls_.get());
    return certificate == nullptr ? std::string() : public_part(X509_get0_pubkey(certificate));
  }

 private:
  // OpenSSL has stopped: either it needs more than the pipe gave, or the connection is over.
  void require_starved() const {
    if (BIO_should_retry(SSL_get_rbio(tls_.get())) == 0) throw Disconnected(take_tls_error());
  }

  OpenSslPointer<SSL> tls_;
};

}  // namespace

OpenSslPointer<EVP_PKEY> load_key(std::string_view private_key) {
  const OpenSslUse use;
  const std::string raw = from_hex(private_key);
  OpenSslPointer<EVP_PKEY> key(EVP_PKEY_new_raw_private_key_ex(
                                   OpenSslUse::library(), "ED25519", nullptr,
                                   reinterpret_cast<const unsigned char*>(raw.data()), raw.size()),
                               EVP_PKEY_free);
  require(key != nullptr);
  return key;
}

TlsContext TlsContext::client() {
  const OpenSslUse use;
  SSL_CTX* const context = SSL_CTX_new_ex(OpenSslUse::library(), nullptr, TLS_client_method());
  require(context != nullptr);
  const std::shared_ptr<SSL_CTX> shared(context, SSL_CTX_free);
  replace_system_settings(context);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, TlsSession::read_ahead);
  // A connection keeps its two buffers. They are too large for an allocator's fast path, and
  // SSL_MODE_RELEASE_BUFFERS would free them after every message.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  // The handshake still proves that the server holds the certificate's key.
  SSL_CTX_set_cert_verify_callback(
      context, [](X509_STORE_CTX* /*chain*/, void* /*unused*/) { return 1; }, nullptr);
  return {[shared](TlsPipe& pipe) { return std::make_unique<ClientSession>(*shared, pipe); }};
}

std::string public_key_of(std::string_view private_key) {
  return public_part(load_key(private_key).get());
}

std::string take_tls_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason == nullptr ? "the other end closed it" : reason;
}

}  // namespace strake::net
