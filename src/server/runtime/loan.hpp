#pragma once
#include <atomic>
#include <memory>
#include <shared_mutex>

#include <strake/errors.hpp>

namespace strake::server {

// A reference that its lender can take back, from a thread that may never end. Copies share it.
template <class T>
class Loan {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): it stands in for a reference.
  Loan(T& lent) : shared_(std::make_shared<Shared>(&lent)) {}

  // Throws Unavailable once it has been taken back.
  auto operator->() const {
    Use use{std::shared_lock(shared_->in_use), shared_->lent};
    if (use.lent == nullptr) throw Unavailable("this member is no longer the primary");
    return use;
  }

  // Waits for the calls that are under way.
  void take_back() const {
    shared_->lent = nullptr;
    const std::scoped_lock lock(shared_->in_use);
  }

 private:
  struct Shared {
    explicit Shared(T* object) : lent(object) {}
    std::atomic<T*> lent;
    std::shared_mutex in_use;
  };
  struct Use {
    std::shared_lock<std::shared_mutex> lock;
    T* lent;
    T* operator->() const { return lent; }
  };

  std::shared_ptr<Shared> shared_;
};

}  // namespace strake::server
