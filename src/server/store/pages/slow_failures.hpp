#pragma once
#include <atomic>
#include <map>
#include <utility>

#include "base/mutex.hpp"
#include "base/time.hpp"
#include "store/pages/slabs.hpp"

namespace strake::storage {

// Whether to read an image again that is known to be slow to fail.
enum class Retry : bool { no, yes };

// The images that are slow to fail, as on a disk that retries a bad sector. One thread at a time
// tries each again, so that it cannot occupy them all. An image counts only once it has failed both
// before and after a read elsewhere that worked, so an outage of the whole disk leaves none.
// No I/O or clock. Thread-safe.
class SlowFailures {
 public:
  using Key = std::pair<std::uint64_t, CommitNumber>;  // Its location's bits, and its commit.
  static constexpr Duration slow = std::chrono::milliseconds(250);

  // One thread's leave to read an image, which is forgotten unless that fails slowly again.
  class Turn {
   public:
    Turn(SlowFailures& failures, Key key, Retry retry) : failures_(failures), key_(std::move(key)) {
      if (!failures_.any_) return;
      const MutexLock lock(failures_.mutex_);
      const auto known = failures_.images_.find(key_);
      if (known == failures_.images_.end()) return;
      State& state = known->second;
      granted_ = state == State::suspect || (state == State::bad && retry == Retry::yes);
      again_ = granted_;
      leads_ = granted_ && state == State::bad;
      if (leads_) state = State::being_tried;
    }
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() {
      if (!again_) return;
      const MutexLock lock(failures_.mutex_);
      failures_.images_.erase(key_);
      failures_.any_ = !failures_.images_.empty();
    }

    [[nodiscard]] bool granted() const { return granted_; }
    // `disk_works` is from a read elsewhere, made since the failure.
    void failed_slowly(bool disk_works) {
      if (!disk_works) return;
      const MutexLock lock(failures_.mutex_);
      State& state = failures_.images_.try_emplace(key_, State::suspect).first->second;
      if (std::exchange(again_, false) && (leads_ || state == State::suspect)) state = State::bad;
      failures_.any_ = true;
    }

   private:
    SlowFailures& failures_;
    const Key key_;
    bool granted_ = true;
    bool again_ = false;  // It had failed before this turn began.
    bool leads_ = false;
  };

 private:
  enum class State : std::uint8_t { suspect, bad, being_tried };

  Mutex mutex_;
  std::map<Key, State> images_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<bool> any_ = false;
};

}  // namespace strake::storage
