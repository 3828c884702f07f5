#include "net/crypto.hpp"

#include <unistd.h>

#include <array>
#include <iterator>

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <boost/algorithm/hex.hpp>

#include "base/check.hpp"

namespace strake::net {
namespace {

void fill_at_random(void* to, std::size_t size) {
  check(getentropy(to, size) == 0, "the system has a random generator");
}

}  // namespace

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

std::string derive_secret(std::string_view key, std::string_view subject) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  check(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
             reinterpret_cast<const unsigned char*>(subject.data()), subject.size(), digest.data(),
             nullptr) != nullptr,
        "OpenSSL has HMAC-SHA-256");
  return to_hex({reinterpret_cast<const char*>(digest.data()), secret_bytes});
}

bool same_secret(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace strake::net
