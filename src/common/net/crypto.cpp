#include "net/crypto.hpp"

#include <iterator>

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <boost/algorithm/hex.hpp>
#include <strake/errors.hpp>

#include "net/entropy.hpp"
#include "net/openssl_use.hpp"
#include "net/tls.hpp"

namespace strake::net {

bool is_hex(std::string_view text, std::size_t bytes) {
  return text.size() == 2 * bytes &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

std::string to_hex(std::string_view bytes) {
  std::string hex;
  boost::algorithm::hex_lower(bytes, std::back_inserter(hex));
  return hex;
}

std::string from_hex(std::string_view hex) {
  std::string bytes;
  boost::algorithm::unhex(hex, std::back_inserter(bytes));
  return bytes;
}

std::string random_hex(std::size_t bytes) {
  std::string random(bytes, '\0');
  fill_at_random(random.data(), bytes);
  return to_hex(random);
}

std::uint64_t random_number() {
  std::uint64_t number = 0;
  fill_at_random(&number, sizeof number);
  return number;
}

std::array<char, 32> authenticate(std::string_view key, std::string_view message) {
  const OpenSslUse use;
  std::array<char, 32> code{};
  if (EVP_Q_mac(OpenSslUse::library(), "HMAC", nullptr, "SHA256", nullptr, key.data(), key.size(),
                reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                reinterpret_cast<unsigned char*>(code.data()), code.size(), nullptr) == nullptr) {
    throw Error("OpenSSL cannot compute HMAC-SHA-256: " + take_tls_error());
  }
  return code;
}

std::string derive_secret(std::string_view key, std::string_view subject) {
  return to_hex({authenticate(key, subject).data(), secret_bytes});
}

bool same_secret(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace strake::net
