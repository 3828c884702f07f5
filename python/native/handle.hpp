#pragma once
#include <memory>
#include <vector>

#include "api/rerun.hpp"
#include "native/turn.hpp"

namespace strake::python {

// Owns one of the library's objects for a Python object, which a script may use from any thread,
// after closing it, or after a fork.
class Owner {
 public:
  Owner(const Owner&) = delete;
  Owner& operator=(const Owner&) = delete;
  virtual ~Owner();

  [[nodiscard]] const bool& closed() const { return closed_; }
  // Lets another thread's call finish first, unless it is in a `hurry` or is interrupted. A call
  // that a signal handler has broken into finishes the closing as it returns.
  void close(bool hurry = false);
  // Any close() sets the flag, even one that comes after end().
  void report_close_to(std::shared_ptr<bool> flag) { close_report_ = std::move(flag); }
  // The package's own close(), which is not reported.
  void end(bool hurry);
  // Returns `made`, which will be closed with this.
  template <class T>
  std::shared_ptr<T> adopt(std::shared_ptr<T> made) {
    add_dependent(made);
    return made;
  }
  // Call before holding this while waiting for another.
  void lead() { turn_.lead(); }
  // Throws Misuse after close() or a fork.
  void check() const {
    if (closed_ || born_ != forks()) [[unlikely]] {
      refuse();
    }
  }

 protected:
  struct EndTurn {
    void operator()(Owner* owner) const { owner->end_turn(); }
  };
  using HeldTurn = std::unique_ptr<Owner, EndTurn>;

  Owner(std::shared_ptr<void> value, const char* noun) : value_(std::move(value)), noun_(noun) {}

  // check(), and then the turn, by when it may have been closed.
  [[nodiscard]] HeldTurn take_turn() {
    check();
    turn_.lock();
    return HeldTurn(this);
  }
  [[nodiscard]] const std::shared_ptr<void>& value() const { return value_; }

 private:
  // close() cannot wait for the call that is using the value.
  virtual void abandon() {}
  // It is about to be closed, because what adopted it has been.
  virtual void orphan() {}
  void add_dependent(const std::shared_ptr<Owner>& dependent);
  void end_turn() noexcept;
  void discard() noexcept;
  [[noreturn]] void refuse() const;

  std::shared_ptr<void> value_;
  const char* noun_;
  Turn turn_;
  std::vector<std::weak_ptr<Owner>> dependents_;
  bool closed_ = false;
  std::shared_ptr<bool> close_report_;
  unsigned born_ = forks();
};

template <class T>
class Handle : public Owner {
 public:
  struct Held {
    HeldTurn turn;
    T* value;
    T* operator->() const { return value; }
  };

  Handle(T value, const char* noun) : Owner(std::make_shared<T>(std::move(value)), noun) {}

  // Its value is null if it was closed while this thread waited.
  [[nodiscard]] Held try_hold() {
    return {take_turn(), closed() ? nullptr : static_cast<T*>(value().get())};
  }
  [[nodiscard]] Held hold() {
    Held held = try_hold();
    check();
    return held;
  }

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

  // The same, for an `f` that ends with a commit, which an interruption must not hide.
  template <class F>
  void commit_with(F f) {
    share([&](T& value) {
      f(value);
      Call::current().note_commit(api::last_committed());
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
  type.def("__exit__", [](T& self, py::handle exception_type, const py::args& /*rest*/) {
    self.close(ends_the_program(exception_type));
  });
  return type;
}

}  // namespace strake::python
