#pragma once
#include <pybind11/pybind11.h>
#include <unistd.h>

#include <atomic>
#include <exception>
#include <optional>
#include <variant>

#include <strake/ids.hpp>

#include "engine/connection/link.hpp"

namespace strake::python {

namespace py = pybind11;

// Counts the forks that led to this process. What was opened under another count is the parent's.
[[nodiscard]] unsigned forks();

// Runs `f`, a call to Python's C API. While the interpreter shuts down, it ends any daemon thread
// that wants its lock by unwinding the stack, which C++ frames do not survive. That stops here.
template <class F>
auto or_hang(F f) {
  struct Hang {
    bool armed = true;
    ~Hang() {
      while (armed) pause();
    }
  } hang;
  const auto result = f();
  hang.armed = false;
  return result;
}

// Takes a new reference from the C API, or throws its error.
[[nodiscard]] py::object steal(PyObject* result);

// Throws what a handler raises. Python would run them as soon as a call returned, and drop its
// result, so a call whose result cannot be had again does this last.
void run_signal_handlers();

// For what a handler has raised within a finalizer, which cannot pass it on: the script gets it at
// one of its next steps. False if Python has no room to keep it.
[[nodiscard]] bool raise_soon(const py::object& exception);

// Whether an exception of this class is meant to end the program, as Ctrl-C's is.
[[nodiscard]] bool ends_the_program(py::handle type);

// This thread's own flag, which another sets to make its waits give up.
using Haste = std::atomic<bool>;
[[nodiscard]] inline Haste& haste() {
  static thread_local Haste flag = false;
  return flag;
}

template <class... Arguments>
py::object invoke(py::handle function, Arguments&&... arguments) {
  const py::tuple tuple = py::make_tuple(std::forward<Arguments>(arguments)...);
  return steal(or_hang([&] { return PyObject_CallObject(function.ptr(), tuple.ptr()); }));
}

// One call from Python into the library. It keeps the interpreter's lock until it first has to
// wait, so a cached read pays nothing for letting other threads run.
//
// 1. No thread asks for the interpreter's lock while it holds a client's mutex.
// 2. Once a signal handler has raised, this call and those around it give up as they would at a
//    timeout, which the library handles at every wait. Then they raise what the handler did.
// 3. While a script's code runs, nothing points into the stack beneath it: a greenlet may switch
//    that stack for another.
class Call {
 public:
  Call() : outer_(std::exchange(current_, this)) {}
  Call(const Call&) = delete;
  Call& operator=(const Call&) = delete;
  ~Call() { current_ = outer_; }

  [[nodiscard]] static Call& current() { return *current_; }

  // Let go of the interpreter's lock, and take it back. Each may be repeated.
  void leave();
  void rejoin();

  // Calls a script's function, with the interpreter's lock. Returns null if it has raised. A call
  // that is interrupted within it interrupts this one too.
  [[nodiscard]] PyObject* run_script(py::handle function, py::handle argument);
  // Runs signal handlers now and then. It has left, before and after.
  void mind_signals();
  // Runs those that are pending, with the interpreter's lock.
  void handle_signals();
  [[nodiscard]] bool interrupted() const { return static_cast<bool>(interruption_); }
  [[nodiscard]] const py::object& interruption() const { return interruption_; }
  // Makes this call, and no other, give up and raise the exception.
  void end_with(const py::object& exception) { interruption_ = exception; }
  // Makes it give up and raise Misuse, once the flag, if any, is set.
  void end_if(const bool* abandoned) { abandoned_ = abandoned; }
  // Gives its waits a moment more, which is enough for a server that is well.
  void hurry();
  [[nodiscard]] bool is_giving_up() const;
  // The call has committed this transaction, which an interruption must not hide.
  void note_commit(const TransactionId& id) { committed_ = id; }

  // Rejoins, and throws the interruption or else `error`, if there is either.
  void finish(const std::exception_ptr& error) {
    if (saved_ != nullptr) rejoin();
    if (committed_) handle_signals();
    if (interruption_ || error) [[unlikely]] {
      raise(error);
    }
  }

 private:
  void interrupt(const py::object& exception);
  [[noreturn]] void raise(const std::exception_ptr& error);

  static inline thread_local Call* current_ = nullptr;  // NOLINT(readability-identifier-naming)
  Call* outer_;
  PyThreadState* saved_ = nullptr;
  const bool* abandoned_ = nullptr;
  std::optional<Time> give_up_at_;
  std::optional<TransactionId> committed_;
  py::object interruption_;
};

// Every use of the library goes through here. `f` must not touch Python's objects.
template <class F>
auto call(F f) {
  if constexpr (std::is_void_v<decltype(f())>) {
    call([&] { return f(), std::monostate{}; });
  } else {
    Call scope;
    std::optional<decltype(f())> result;
    std::exception_ptr error;
    try {
      result.emplace(f());
    } catch (const std::exception&) {
      error = std::current_exception();
    }
    scope.finish(error);
    return std::move(*result);
  }
}

// Makes a link's waits those of the present Call.
[[nodiscard]] std::unique_ptr<client::Link> for_python(std::unique_ptr<client::Link> link);

}  // namespace strake::python
