#pragma once
#include <atomic>
#include <functional>
#include <mutex>

#include "core/shares.hpp"
#include "model/limits.hpp"

namespace strake::server {

// Bounds the frames that all connections have on their way in or out. Thread-safe.
class FramePool {
 public:
  // What a connection may keep without asking.
  static constexpr std::size_t own_bytes = 32 * limits::kib;

  // One connection's use of the pool, for one thread at a time.
  class Use {
   public:
    // `oust` is called if the connection must end to make room for another. That is on the other's
    // thread and under the pool's mutex, so it should only post a message.
    Use(FramePool& pool, core::Shares::Holder id, core::Peer peer, std::function<void()> oust)
        : pool_(pool), id_(id), peer_(std::move(peer)), oust_(std::move(oust)) {}
    Use(const Use&) = delete;
    Use& operator=(const Use&) = delete;
    ~Use() { keep(0); }

    // Says whether the connection may keep that much.
    bool keep(std::size_t bytes);

   private:
    FramePool& pool_;
    const core::Shares::Holder id_;
    const core::Peer peer_;
    const std::function<void()> oust_;
    std::size_t drawn_ = 0;
  };

  explicit FramePool(std::size_t size) : size_(size), shares_(size) {}

  // Whether connections should do without what only makes them faster.
  [[nodiscard]] bool scarce() const { return used_ > size_ / 2; }

 private:
  void forget(core::Shares::Holder id);

  const std::size_t size_;
  std::atomic<std::size_t> used_ = 0;
  std::mutex mutex_;  // Guards the rest.
  core::Shares shares_;
  HashMap<core::Shares::Holder, const Use*> uses_;
};

}  // namespace strake::server
