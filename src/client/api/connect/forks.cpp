#include "api/connect/forks.hpp"

#include <pthread.h>

#include <strake/errors.hpp>

#include "disk/file_access.hpp"

namespace strake::api {
namespace {

using client::Client;

// The process's clients. Each is frozen during a fork, so that the child gets none half changed.
class Clients {
 public:
  // It is never destroyed, since static destructors may connect or fork.
  static Clients& all() {
    static auto* const clients = new Clients;
    return *clients;
  }

  void add(const std::shared_ptr<Client>& client) {
    const std::scoped_lock lock(mutex_);
    if (known_.size() == known_.capacity()) {
      std::erase_if(known_, [](const auto& known) { return known.expired(); });
    }
    known_.push_back(client);
  }

 private:
  Clients() {
    // Its handlers then run first after a fork. thaw() may destroy a client, which waits for its
    // disk.
    disk::FileAccess::prepare_for_forks();
    if (pthread_atfork([] { all().freeze(); }, [] { all().thaw(); }, [] { all().disown(); }) != 0) {
      throw LimitExceeded("cannot connect, since this process can have no more memory; free some");
    }
  }

  void freeze() {
    mutex_.lock();
    for (const auto& known : known_) {
      if (auto client = known.lock()) frozen_.emplace_back(std::move(client))->freeze();
    }
  }

  void thaw() {
    const auto frozen = std::exchange(frozen_, {});
    for (const auto& client : frozen) client->thaw();
    mutex_.unlock();
  }

  void disown() {
    for (const auto& client : frozen_) client->disown();
    known_.clear();
    thaw();
  }

  std::mutex mutex_;  // Guards both, and is held during a fork.
  std::vector<std::weak_ptr<Client>> known_;
  std::vector<std::shared_ptr<Client>> frozen_;
};

}  // namespace

void guard_against_forks(const std::shared_ptr<Client>& client) { Clients::all().add(client); }

}  // namespace strake::api
