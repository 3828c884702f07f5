#include "net/tls.hpp"

#include <openssl/err.h>
#include <strake/errors.hpp>

#include "net/crypto.hpp"
#include "net/openssl_use.hpp"

namespace strake::net {
namespace {

// The most that one system call reads.
constexpr std::size_t read_ahead = std::size_t{64} << 10;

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
          SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
          SSL_CTX_set_num_tickets(context, 0) == 1);
}

std::string public_part(const EVP_PKEY* key) {
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519) return {};
  std::string raw(key_bytes, '\0');
  std::size_t size = raw.size();
  require(EVP_PKEY_get_raw_public_key(key, reinterpret_cast<unsigned char*>(raw.data()), &size) ==
          1);
  return to_hex(raw);
}

// TLS wants a certificate, but this one only carries the key.
OpenSslPointer<X509> certify(EVP_PKEY& key) {
  OpenSslPointer<X509> certificate(X509_new_ex(OpenSslUse::library(), nullptr), X509_free);
  require(certificate != nullptr);
  X509_NAME* name = X509_get_subject_name(certificate.get());
  require(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC,
                                     reinterpret_cast<const unsigned char*>("strake"), -1, -1,
                                     0) == 1 &&
          X509_set_issuer_name(certificate.get(), name) == 1 &&
          ASN1_TIME_set_string(X509_getm_notBefore(certificate.get()), "700101000000Z") == 1 &&
          ASN1_TIME_set_string(X509_getm_notAfter(certificate.get()), "99991231235959Z") == 1 &&
          X509_set_pubkey(certificate.get(), &key) == 1 &&
          X509_sign(certificate.get(), &key, nullptr) > 0);
  return certificate;
}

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

TlsContext::TlsContext(const SSL_METHOD* method) : context_(nullptr, SSL_CTX_free) {
  const OpenSslUse use;
  context_.reset(SSL_CTX_new_ex(OpenSslUse::library(), nullptr, method));
  SSL_CTX* context = context_.get();
  require(context != nullptr);
  replace_system_settings(context);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, read_ahead);
  // Idle connections hold no buffers, and busy ones reuse memory that is in the CPU's cache.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
}

TlsContext TlsContext::client() {
  TlsContext tls(TLS_client_method());
  // The handshake still proves that the server holds the certificate's key.
  SSL_CTX_set_cert_verify_callback(
      tls.context_.get(), [](X509_STORE_CTX* /*chain*/, void* /*unused*/) { return 1; }, nullptr);
  return tls;
}

TlsContext TlsContext::server(std::string_view private_key) {
  TlsContext tls(TLS_server_method());
  const auto key = load_key(private_key);
  require(SSL_CTX_use_certificate(tls.context_.get(), certify(*key).get()) == 1 &&
          SSL_CTX_use_PrivateKey(tls.context_.get(), key.get()) == 1);
  return tls;
}

OpenSslPointer<SSL> TlsContext::new_connection() const {
  const OpenSslUse use;
  OpenSslPointer<SSL> connection(SSL_new(context_.get()), free_connection);
  require(connection != nullptr);
  if (SSL_CTX_get0_certificate(context_.get()) != nullptr) {
    SSL_set_accept_state(connection.get());
  } else {
    SSL_set_connect_state(connection.get());
  }
  return connection;
}

std::string public_key_of(std::string_view private_key) {
  return public_part(load_key(private_key).get());
}

std::string server_key(const SSL& connection) {
  const OpenSslUse use;
  const X509* certificate = SSL_get0_peer_certificate(&connection);
  return certificate == nullptr ? std::string() : public_part(X509_get0_pubkey(certificate));
}

std::string take_tls_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason == nullptr ? "the other end closed it" : reason;
}

}  // namespace strake::net
