#pragma once
#include <array>
#include <atomic>
#include <utility>
#include <vector>

#include <strake/ids.hpp>

namespace strake::client {

// The objects that a transaction has begun to write, until a message takes them to the server.
//
// While it is open, the transaction's own thread may write without the client's mutex, and note
// that here. Every other call needs the mutex. A write that races with close() counts as before it.
class WriteNotes {
 public:
  // Call when nothing is in the way of a write to any object, and close() when something may be.
  void open() { open_.store(true, std::memory_order_relaxed); }
  void close() { open_.store(false, std::memory_order_relaxed); }

  // These two need no mutex. The second is for when the first is true.
  [[nodiscard]] bool has_room() const {
    return open_.load(std::memory_order_relaxed) &&
           added_.load(std::memory_order_relaxed) - moved_.load(std::memory_order_acquire) < room;
  }
  void add(ObjectId id) {
    const std::size_t added = added_.load(std::memory_order_relaxed);
    recent_[added % room] = id;
    added_.store(added + 1, std::memory_order_release);
  }

  // Makes room for add(). Says how many ids have been added since the last call.
  std::size_t make_room() {
    const std::size_t added = added_.load(std::memory_order_acquire);
    std::size_t moved = moved_.load(std::memory_order_relaxed);
    const std::size_t count = added - moved;
    if (earlier_.empty()) earlier_.reserve(count);
    for (; moved != added; ++moved) earlier_.push_back(recent_[moved % room]);
    moved_.store(moved, std::memory_order_release);
    return count;
  }
  [[nodiscard]] bool empty() const { return earlier_.empty() && moved_ == added_; }
  [[nodiscard]] std::vector<ObjectId> take() {
    make_room();
    return std::exchange(earlier_, {});
  }
  // On the transaction's own thread.
  void clear() {
    earlier_.clear();
    moved_ = added_.load();
  }

 private:
  static constexpr std::size_t room = 128;

  std::atomic<bool> open_ = false;
  std::atomic<std::size_t> added_ = 0;
  std::atomic<std::size_t> moved_ = 0;  // To `earlier_`.
  std::array<ObjectId, room> recent_;
  std::vector<ObjectId> earlier_;
};

}  // namespace strake::client
