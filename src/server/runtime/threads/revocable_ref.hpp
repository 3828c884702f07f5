#pragma once
#include <atomic>
#include <memory>

#include <strake/errors.hpp>

namespace strake::server {

// A reference that its lender can take back, from a thread that may never end. Copies share it.
template <class T>
class RevocableRef {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): it stands in for a reference.
  RevocableRef(T& lent) : shared_(std::make_shared<Shared>(&lent)) {}

  // Throws Unavailable once it has been taken back.
  auto operator->() const {
    ++shared_->uses;
    Use use{std::unique_ptr<Shared, EndUse>(shared_.get()), shared_->lent};
    if (use.lent == nullptr) throw Unavailable("this member is no longer the primary");
    return use;
  }

  // Waits for the calls that are under way.
  void take_back() const {
    shared_->lent = nullptr;
    while (const unsigned uses = shared_->uses) shared_->uses.wait(uses);
  }

 private:
  struct Shared {
    explicit Shared(T* object) : lent(object) {}
    std::atomic<T*> lent;
    std::atomic<unsigned> uses = 0;  // No mutex, since a use may begin under any lock.
  };
  struct EndUse {
    void operator()(Shared* shared) const {
      if (--shared->uses == 0) shared->uses.notify_all();
    }
  };
  struct Use {
    std::unique_ptr<Shared, EndUse> counted;
    T* lent;
    T* operator->() const { return lent; }
  };

  std::shared_ptr<Shared> shared_;
};

}  // namespace strake::server
