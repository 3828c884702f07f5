#pragma once
#include <memory>
#include <mutex>
#include <thread>

#include "native/call.hpp"

namespace strake::python {

// The right to use something that is for one thread at a time. The interpreter's lock is not
// enough, since a call lets go of that to wait.
class Turn {
 public:
  // Waits for other threads. Throws Misuse if this one has the turn already, and unless it is
  // `patient`, what a signal handler raises.
  void lock(bool patient = false);
  void unlock() {
    owner_ = {};
    mutex_.unlock();
  }

 private:
  std::timed_mutex mutex_;
  std::thread::id owner_;  // Guarded by the interpreter's lock.
};

// Owns one of the library's objects for a Python object, which a script may use from any thread,
// after closing it, or after a fork.
class Owner {
 public:
  Owner(const Owner&) = delete;
  Owner& operator=(const Owner&) = delete;
  virtual ~Owner();

  [[nodiscard]] bool closed() const { return closed_; }
  // Lets a call that is under way finish first. See Turn::lock for `patient`.
  void close(bool patient = false);
  // Throws Misuse after close() or a fork.
  void check() const {
    if (closed_ || born_ != forks()) [[unlikely]] {
      refuse();
    }
  }

 protected:
  Owner(std::shared_ptr<void> value, const char* noun) : value_(std::move(value)), noun_(noun) {}

  // check(), and the turn.
  [[nodiscard]] std::unique_lock<Turn> take_turn() {
    check();
    std::unique_lock turn(turn_);
    check();
    return turn;
  }
  [[nodiscard]] const std::shared_ptr<void>& value() const { return value_; }

 private:
  [[noreturn]] void refuse() const;

  std::shared_ptr<void> value_;
  const char* noun_;
  Turn turn_;
  bool closed_ = false;
  unsigned born_ = forks();
};

template <class T>
class Handle : public Owner {
 public:
  struct Held {
    std::unique_lock<Turn> turn;
    T* value;
    T* operator->() const { return value; }
  };

  Handle(T value, const char* noun) : Owner(std::make_shared<T>(std::move(value)), noun) {}

  [[nodiscard]] Held hold() { return {take_turn(), static_cast<T*>(value().get())}; }

  // Calls `f(T&)`, whose result must not point into the T.
  template <class F>
  auto use(F f) {
    const Held held = hold();
    return call([&] { return f(*held.value); });
  }

  // The same without a turn, for a T that threads may share.
  template <class F>
  auto share(F f) {
    check();
    return call([&, shared = std::static_pointer_cast<T>(value())]() mutable {
      return f(*std::exchange(shared, nullptr));
    });
  }
};

// A class whose objects close at the end of a `with` block.
template <class T>
py::class_<T, std::shared_ptr<T>> closable(py::module_& module, const char* name) {
  py::class_<T, std::shared_ptr<T>> type(module, name);
  type.def("close", [](T& self) { self.close(); });
  type.def("__enter__", [](T& self) {
    return self.check(), py::cast(self, py::return_value_policy::reference);
  });
  type.def("__exit__", [](T& self, const py::args& /*exception*/) { self.close(); });
  return type;
}

}  // namespace strake::python
