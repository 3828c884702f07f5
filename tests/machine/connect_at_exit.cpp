// Uses OpenSSL for itself, and then connects to the URL that it is given from a static destructor.
#include <openssl/ssl.h>

#include <exception>
#include <iostream>
#include <span>

#include <strake/strake.hpp>

namespace {

struct SavesAtExit {
  SavesAtExit() = default;
  SavesAtExit(const SavesAtExit&) = delete;
  SavesAtExit& operator=(const SavesAtExit&) = delete;
  ~SavesAtExit() {
    try {
      std::cout << strake::Database::connect(url).status_json().size() << '\n';
    } catch (const std::exception& error) {
      std::cout << error.what() << '\n';
    }
  }

  const char* url = "";
};

}  // namespace

int main(int count, char** arguments) {
  static SavesAtExit document;
  document.url = std::span(arguments, count).back();
  SSL_CTX_free(SSL_CTX_new(TLS_client_method()));
  return strake::Database::connect(document.url).status_json().empty() ? 1 : 0;
}
