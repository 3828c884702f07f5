#include "engine/fork_guard.hpp"

#include <set>

#include "base/forks.hpp"
#include "base/mutex.hpp"

namespace strake::client {

class ForkGuard::All {
 public:
  // Never destroyed, since static destructors may end a connection, or fork.
  static All& get() {
    static auto* const all = new All;
    return *all;
  }

  void add(ForkGuard* guard) {
    const MutexLock lock(mutex_);
    guards_.insert(guard);
  }
  void remove(ForkGuard* guard) {
    const MutexLock lock(mutex_);
    guards_.erase(guard);
  }

 private:
  All() {
    // The first takes the mutexes, and either of the others releases them.
    const auto before = []() STRAKE_UNCHECKED { get().lock(); };
    const auto in_parent = []() STRAKE_UNCHECKED { get().unlock(); };
    const auto in_child = []() STRAKE_UNCHECKED { get().in_child(); };
    on_fork(before, in_parent, in_child);
  }

  void lock() STRAKE_THREAD_SAFETY(acquire_capability(mutex_)) {
    mutex_.lock();
    for (ForkGuard* guard : guards_) guard->mutex_.lock();
  }
  void unlock() STRAKE_THREAD_SAFETY(release_capability(mutex_)) {
    for (ForkGuard* guard : guards_) guard->mutex_.unlock();
    mutex_.unlock();
  }
  void in_child() STRAKE_THREAD_SAFETY(release_capability(mutex_)) {
    for (ForkGuard* guard : guards_) guard->disown_();
    unlock();
  }

  Mutex mutex_;  // It is taken before any of theirs.
  std::set<ForkGuard*> guards_ STRAKE_GUARDED_BY(mutex_);
};

ForkGuard::ForkGuard(std::mutex& mutex, std::function<void()> disown)
    : mutex_(mutex), disown_(std::move(disown)) {
  All::get().add(this);
}

ForkGuard::~ForkGuard() { All::get().remove(this); }

}  // namespace strake::client
