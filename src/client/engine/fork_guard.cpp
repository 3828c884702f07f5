#include "engine/fork_guard.hpp"

#include <pthread.h>

#include <new>
#include <set>

namespace strake::client {

class ForkGuard::All {
 public:
  // Never destroyed, since static destructors may end a connection, or fork.
  static All& get() {
    static auto* const all = new All;
    return *all;
  }

  void add(ForkGuard* guard) {
    const std::scoped_lock lock(mutex_);
    guards_.insert(guard);
  }
  void remove(ForkGuard* guard) {
    const std::scoped_lock lock(mutex_);
    guards_.erase(guard);
  }

 private:
  All() {
    if (pthread_atfork([] { get().lock(); }, [] { get().unlock(); }, [] { get().in_child(); }) != 0)
      throw std::bad_alloc();
  }

  void lock() {
    mutex_.lock();
    for (ForkGuard* guard : guards_) guard->mutex_.lock();
  }
  void unlock() {
    for (ForkGuard* guard : guards_) guard->mutex_.unlock();
    mutex_.unlock();
  }
  void in_child() {
    for (ForkGuard* guard : guards_) guard->disown_();
    unlock();
  }

  std::mutex mutex_;  // Guards `guards_`. It is taken before any of theirs.
  std::set<ForkGuard*> guards_;
};

ForkGuard::ForkGuard(std::mutex& mutex, std::function<void()> disown)
    : mutex_(mutex), disown_(std::move(disown)) {
  All::get().add(this);
}

ForkGuard::~ForkGuard() { All::get().remove(this); }

}  // namespace strake::client
