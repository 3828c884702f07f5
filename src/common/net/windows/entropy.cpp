#include "net/entropy.hpp"

#include <windows.h>

#include <bcrypt.h>

#include "base/check.hpp"

namespace strake::net {

void fill_at_random(void* to, std::size_t size) {
  const NTSTATUS status = BCryptGenRandom(
      nullptr, static_cast<UCHAR*>(to), static_cast<ULONG>(size), BCRYPT_USE_SYSTEM_PREFERRED_RNG);
  check(BCRYPT_SUCCESS(status), "the system has a random generator");
}

}  // namespace strake::net
