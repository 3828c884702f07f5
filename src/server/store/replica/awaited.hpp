#pragma once
#include <functional>
#include <map>
#include <vector>

#include "base/mutex.hpp"
#include "store/disk/disk.hpp"

namespace strake::storage {

// The damaged pages or blocks for which readers are waiting, until another member sends a good
// copy. Thread-safe.
template <class Key, class Copy>
class Awaited {
 public:
  explicit Awaited(Disk& disk) : disk_(disk) {}

  // `on_wanted` is called on a reader's thread, when that begins to wait. Null ends all waits.
  void listen(std::function<void()> on_wanted) {
    const MutexLock lock(mutex_);
    on_wanted_ = std::move(on_wanted);
  }

  [[nodiscard]] bool has_listener() {
    const MutexLock lock(mutex_);
    return on_wanted_ != nullptr;
  }

  // Gives up after about two seconds.
  [[nodiscard]] std::optional<Copy> await(const Key& key) {
    constexpr int most_polls = 2000;
    MutexLock lock(mutex_);
    if (!on_wanted_) return std::nullopt;
    const auto notify = on_wanted_;
    const auto answer =
        answers_.try_emplace(key, std::make_shared<std::optional<Copy>>()).first->second;
    for (int polls = 0; !*answer && on_wanted_ && polls < most_polls; ++polls) {
      lock.unlock();
      if (polls == 0) notify();
      disk_.sleep(std::chrono::milliseconds(1));
      lock.lock();
    }
    if (!*answer && answer.use_count() == 2) answers_.erase(key);  // Nobody else waits for it.
    return *answer;
  }

  [[nodiscard]] std::vector<Key> wanted(std::size_t most) {
    std::vector<Key> keys;
    const MutexLock lock(mutex_);
    for (const auto& [key, answer] : answers_) {
      if (keys.size() < most) keys.push_back(key);
    }
    return keys;
  }

  void give(const Key& key, const Copy& copy) {
    const MutexLock lock(mutex_);
    if (const auto found = answers_.extract(key)) *found.mapped() = copy;
  }

 private:
  Disk& disk_;
  Mutex mutex_;  // Guards the rest, and the answers.
  std::function<void()> on_wanted_ STRAKE_GUARDED_BY(mutex_);
  std::map<Key, std::shared_ptr<std::optional<Copy>>> answers_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::storage
