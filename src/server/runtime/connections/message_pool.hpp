#pragma once
#include <atomic>
#include <functional>

#include "base/mutex.hpp"
#include "core/sessions/shares.hpp"

namespace strake::server {

// Limits the memory that all connections use for messages. Each has an allowance of its own, and
// draws on the pool only beyond that. When the pool runs out, core::who_gives_way() chooses which
// connections are closed. Thread-safe.
class MessagePool {
 public:
  // One connection's part, for one thread at a time.
  class Holder {
   public:
    // `oust` is called if it must give way to another. That is on the other's thread and under the
    // pool's mutex, so it should only post a message.
    Holder(MessagePool& pool, std::uint64_t connection, const core::Peer& peer,
           std::function<void()> oust)
        : id(connection), pool_(pool), peer_(peer), oust_(std::move(oust)) {}
    Holder(const Holder&) = delete;
    Holder& operator=(const Holder&) = delete;
    ~Holder() { let_go(); }

    // Notes what it now keeps. If that fails, it must let go of everything.
    [[nodiscard]] bool cover(std::size_t kept) { return pool_.cover(*this, kept); }
    void let_go() { std::ignore = cover(0); }

    const std::uint64_t id;

   private:
    friend MessagePool;

    MessagePool& pool_;
    const core::Peer& peer_;
    const std::function<void()> oust_;
    std::size_t asked_ = 0;
    std::size_t drawn_ = 0;  // This and the next are guarded by the pool.
    bool ousted_ = false;
  };

  explicit MessagePool(std::size_t size) : size_(size) {}

  // Whether work that can wait should.
  [[nodiscard]] bool tight() const { return drawn_ > size_ / 2; }

 private:
  bool cover(Holder& holder, std::size_t kept);
  void set_drawn(Holder& holder, std::size_t drawn) STRAKE_REQUIRES(mutex_);

  const std::size_t size_;
  Mutex mutex_;
  std::atomic<std::size_t> drawn_ = 0;
  core::ByAccount<Holder> drawing_ STRAKE_GUARDED_BY(mutex_);
};

}  // namespace strake::server
