#pragma once
#include "net/tls.hpp"

namespace strake::server {

// The accepting end of TLS, which proves that it holds the Ed25519 key. Throws Error.
//
// GnuTLS runs it, since it spends half of OpenSSL's time on a small record (journal/132). Clients
// use OpenSSL, which their host programs and Windows have.
[[nodiscard]] net::TlsContext server_tls(std::string_view private_key);

}  // namespace strake::server
