#include "tls/server_tls.hpp"

#include <array>
#include <cerrno>
#include <cstdlib>
#include <optional>
#include <vector>

#include <gnutls/gnutls.h>
#include <gnutls/x509.h>
#include <strake/errors.hpp>
#include <strake/text.hpp>

#include "base/buffer.hpp"
#include "net/crypto.hpp"

// GnuTLS starts when a server needs it, and not when the program is loaded.
extern "C" {
GNUTLS_SKIP_GLOBAL_INIT
}

namespace strake::server {
namespace {

// The system's settings could forbid the only algorithms that clients offer, and GnuTLS has no call
// to ignore them. NOLINTNEXTLINE(concurrency-mt-unsafe): there is no other thread before main().
[[maybe_unused]] const int settings_ignored = setenv("GNUTLS_SYSTEM_PRIORITY_FILE", "/dev/null", 1);

constexpr const char* algorithms =
    "NONE:+VERS-TLS1.3:+AES-128-GCM:+AES-256-GCM:+CHACHA20-POLY1305:+AEAD:+GROUP-X25519:"
    "+SIGN-EDDSA-ED25519:+CTYPE-X509";

void require(int result) {
  if (result < 0) throw Error(std::string("cannot set up TLS: ") + gnutls_strerror(result));
}

template <class Handle>
using Owned = std::unique_ptr<std::remove_pointer_t<Handle>, void (*)(Handle)>;

// Calls `make(Handle*)`.
template <class Handle, class Make>
Owned<Handle> own(Make make, void (*release)(Handle)) {
  Handle handle = nullptr;
  require(make(&handle));
  return {handle, release};
}

gnutls_datum_t datum_of(std::string& bytes) {
  return {reinterpret_cast<unsigned char*>(bytes.data()), static_cast<unsigned>(bytes.size())};
}

// TLS wants a certificate, but this one only carries the key.
Owned<gnutls_certificate_credentials_t> credentials_for(std::string_view private_key) {
  std::string secret = net::from_hex(private_key);
  std::string known = net::from_hex(net::public_key_of(private_key));
  const gnutls_datum_t secret_part = datum_of(secret);
  const gnutls_datum_t public_part = datum_of(known);
  const auto key = own(gnutls_x509_privkey_init, gnutls_x509_privkey_deinit);
  require(gnutls_x509_privkey_import_ecc_raw(key.get(), GNUTLS_ECC_CURVE_ED25519, &public_part,
                                             nullptr, &secret_part));

  const auto owned_certificate = own(gnutls_x509_crt_init, gnutls_x509_crt_deinit);
  gnutls_x509_crt_t certificate = owned_certificate.get();
  constexpr time_t no_expiry = -1;
  require(gnutls_x509_crt_set_version(certificate, 3));
  require(gnutls_x509_crt_set_serial(certificate, "\1", 1));
  require(gnutls_x509_crt_set_dn(certificate, "CN=strake", nullptr));
  require(gnutls_x509_crt_set_activation_time(certificate, 0));
  require(gnutls_x509_crt_set_expiration_time(certificate, no_expiry));
  require(gnutls_x509_crt_set_key(certificate, key.get()));
  require(gnutls_x509_crt_sign2(certificate, certificate, key.get(), GNUTLS_DIG_SHA512, 0));

  auto credentials =
      own(gnutls_certificate_allocate_credentials, gnutls_certificate_free_credentials);
  require(gnutls_certificate_set_x509_key(credentials.get(), &certificate, 1, key.get()));
  return credentials;
}

// What all of one context's sessions refer to.
struct SharedSettings {
  Owned<gnutls_certificate_credentials_t> credentials;
  Owned<gnutls_priority_t> priorities;
};

class ServerSession final : public net::TlsSession {
 public:
  ServerSession(std::shared_ptr<const SharedSettings> settings, net::TlsPipe& pipe)
      : settings_(std::move(settings)), pipe_(pipe), tls_(own(start, gnutls_deinit)) {
    gnutls_session_t tls = tls_.get();
    require(gnutls_priority_set(tls, settings_->priorities.get()));
    require(gnutls_credentials_set(tls, GNUTLS_CRD_CERTIFICATE, settings_->credentials.get()));
    gnutls_handshake_set_timeout(tls, 0);  // The listener has a deadline.
    // By default the environment could have the keys written to a file.
    gnutls_session_set_keylog_function(
        tls, [](gnutls_session_t, const char*, const gnutls_datum_t*) { return 0; });
    gnutls_transport_set_ptr(tls, this);
    gnutls_transport_set_pull_function(tls, [](void* self, void* to, std::size_t room) {
      return static_cast<ServerSession*>(self)->pull({static_cast<std::byte*>(to), room});
    });
    gnutls_transport_set_push_function(tls, [](void* self, const void* from, std::size_t size) {
      return static_cast<ServerSession*>(self)->push({static_cast<const std::byte*>(from), size});
    });
    // The default would take `this` for a socket. pull() says soon enough if there is nothing.
    gnutls_transport_set_pull_timeout_function(tls, [](void*, unsigned) { return 1; });
  }

  bool handshake() override {
    if (!greeted_ && !check_greeting()) return false;
    const bool done = run([&] { return gnutls_handshake(tls_.get()); }).has_value();
    in_mid_record_ = in_mid_record_ && !done;
    return done;
  }

  std::size_t read(std::span<std::byte> room) override {
    const auto size = run([&] { return gnutls_record_recv(tls_.get(), room.data(), room.size()); });
    if (!size) return 0;
    if (*size == 0) throw net::Disconnected("the other end closed it");
    in_mid_record_ = false;
    return *size;
  }

  [[nodiscard]] bool has_pending() const override {
    return in_mid_record_ || !ahead_.empty() || gnutls_record_check_pending(tls_.get()) > 0;
  }

  bool write(Bytes plain) override {
    while (!plain.empty()) {
      const ssize_t size = gnutls_record_send(tls_.get(), plain.data(), plain.size());
      if (size <= 0) return false;
      plain = plain.subspan(size);
    }
    return true;
  }

  bool update_key() override { return gnutls_session_key_update(tls_.get(), 0) == 0; }

 private:
  static int start(gnutls_session_t* tls) {
    // The channel updates the keys.
    return gnutls_init(tls,
                       GNUTLS_SERVER | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS | GNUTLS_NO_AUTO_REKEY);
  }

  // Says whether anything has come. GnuTLS would take some strangers' bytes for the start of SSL 2,
  // and wait for the rest.
  bool check_greeting() {
    constexpr std::byte handshake_record{22};
    read_ahead_of_library();
    greeted_ = !ahead_.empty();
    if (!greeted_ || ahead_.front() == handshake_record) return greeted_;
    const bool is_http = text_of(ahead_).find(" HTTP/") != std::string_view::npos;
    throw net::Disconnected(is_http ? "it sent an http request" : "it does not speak TLS");
  }

  // What `step()` gives, or nothing if it needs more than the pipe gives. GnuTLS also stops after a
  // record that has no data, such as a key update, and must then be called again.
  template <class Step>
  std::optional<std::size_t> run(Step step) {
    for (starved_ = false; !starved_;) {
      const auto result = step();
      if (result >= 0) return result;
      const auto error = static_cast<int>(result);
      if (error == GNUTLS_E_AGAIN || error == GNUTLS_E_INTERRUPTED) continue;
      gnutls_alert_send_appropriate(tls_.get(), error);
      throw net::Disconnected(gnutls_strerror(error));
    }
    return std::nullopt;
  }

  // GnuTLS asks for each record's header and body apart. An idle session keeps no buffer.
  void read_ahead_of_library() {
    std::array<std::byte, read_ahead> fresh;  // NOLINT(*-member-init): the pipe fills it.
    ahead_.assign(fresh.begin(), fresh.begin() + pipe_.pull(fresh));
  }

  ssize_t pull(std::span<std::byte> room) noexcept try {
    if (ahead_.empty()) read_ahead_of_library();
    const std::size_t size = std::min(room.size(), ahead_.size() - given_);
    starved_ = size == 0;
    if (starved_) return fail(EAGAIN);
    copy_bytes(Bytes(ahead_).subspan(given_, size), room.data());
    if (given_ += size; given_ == ahead_.size()) {
      ahead_ = std::vector<std::byte>();
      given_ = 0;
    }
    in_mid_record_ = true;
    return static_cast<ssize_t>(size);
  } catch (const std::bad_alloc&) {
    return fail(ENOMEM);
  }

  ssize_t push(Bytes bytes) noexcept {
    return pipe_.push(bytes) ? std::ssize(bytes) : fail(ENOMEM);
  }

  ssize_t fail(int error) {
    gnutls_transport_set_errno(tls_.get(), error);
    return -1;
  }

  const std::shared_ptr<const SharedSettings> settings_;
  net::TlsPipe& pipe_;
  const Owned<gnutls_session_t> tls_;
  std::vector<std::byte> ahead_;
  std::size_t given_ = 0;  // Of `ahead_`.
  bool greeted_ = false;
  bool starved_ = false;        // The last pull found nothing.
  bool in_mid_record_ = false;  // GnuTLS has pulled bytes since it last gave any.
};

}  // namespace

net::TlsContext server_tls(std::string_view private_key) {
  static const int started = gnutls_global_init();
  require(started);
  gnutls_global_set_log_level(0);  // The environment could have it log each connection's keys.
  const auto parse = [](gnutls_priority_t* made) {
    return gnutls_priority_init(made, algorithms, nullptr);
  };
  const auto settings = std::make_shared<const SharedSettings>(
      SharedSettings{credentials_for(private_key), own(parse, gnutls_priority_deinit)});
  return {
      [settings](net::TlsPipe& pipe) { return std::make_unique<ServerSession>(settings, pipe); }};
}

}  // namespace strake::server
