#include "net/entropy.hpp"

#include <unistd.h>

#include "base/check.hpp"

namespace strake::net {

void fill_at_random(void* to, std::size_t size) {
  check(getentropy(to, size) == 0, "the system has a random generator");
}

}  // namespace strake::net
