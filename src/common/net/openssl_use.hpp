#pragma once
#include <shared_mutex>

#include <openssl/ssl.h>

namespace strake::net {

// Held while OpenSSL's process-wide state is in use: to set up or free a connection, and to
// shake hands. That state is shared with the host program, and two things wait meanwhile:
//
// 1. OpenSSL's clean-up at exit, which runs if the host used OpenSSL first. A static destructor may
//    still connect after that, and gets an error.
// 2. A fork, whose child would inherit OpenSSL's locks taken.
class OpenSslUse {
 public:
  // Throws Error if OpenSSL has been cleaned up.
  OpenSslUse();

  // Has OpenSSL's own algorithms, whichever the system's settings provide or prefer. Every call
  // that picks an algorithm must name it: the default context follows those settings.
  [[nodiscard]] static OSSL_LIB_CTX* library();

 private:
  std::shared_lock<std::shared_mutex> lock_;
};

// Keeps the whole process from loading the system's settings. Only a program of Strake's own may
// call this, before any other use of OpenSSL: the library leaves that choice to its host.
void ignore_openssl_settings();

// SSL_free(), unless OpenSSL has been cleaned up.
void free_connection(SSL* connection);

}  // namespace strake::net
