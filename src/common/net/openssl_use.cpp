#include "net/openssl_use.hpp"

#include <mutex>
#include <vector>

#include <openssl/crypto.h>
#include <strake/errors.hpp>

#include "base/forks.hpp"

namespace strake::net {
namespace {

struct OpenSslState {
  OpenSslState();

  // These outlive main().
  std::shared_mutex* mutex = new std::shared_mutex;  // Guards the rest.
  std::vector<SSL*>* unfreed =
      new std::vector<SSL*>;  // So that the host's leak checker is content.
  bool usable = false;
};

OpenSslState& openssl_state() {
  static OpenSslState state;
  return state;
}

void before_clean_up() {
  const std::scoped_lock lock(*openssl_state().mutex);
  openssl_state().usable = false;
}

// If Strake is the first to use OpenSSL, there is no clean-up.
OpenSslState::OpenSslState()
    : usable(OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1 &&
             OPENSSL_atexit(before_clean_up) == 1) {
  // mingw-w64 sets a lock up at its first use, and fails if two threads make that together.
  mutex->lock();
  mutex->unlock();
  // In the child the mutex belongs to a thread of another process, which alone could unlock it.
  on_fork([] { openssl_state().mutex->lock(); }, [] { openssl_state().mutex->unlock(); },
          [] { std::construct_at(openssl_state().mutex); });
}

}  // namespace

OpenSslUse::OpenSslUse() : lock_(*openssl_state().mutex) {
  if (openssl_state().usable) return;
  throw Error("cannot connect, since the program has shut OpenSSL down; connect before it exits");
}

OSSL_LIB_CTX* OpenSslUse::library() {
  static OSSL_LIB_CTX* const own = OSSL_LIB_CTX_new();
  if (own == nullptr) throw Error("cannot set up OpenSSL");
  return own;
}

void ignore_openssl_settings() {
  if (OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT | OPENSSL_INIT_NO_LOAD_CONFIG, nullptr) != 1) {
    throw Error("cannot set up OpenSSL");
  }
}

void free_connection(SSL* connection) {
  OpenSslState& state = openssl_state();
  if (const std::shared_lock lock(*state.mutex); state.usable) return SSL_free(connection);
  const std::scoped_lock lock(*state.mutex);
  state.unfreed->push_back(connection);
}

}  // namespace strake::net
