#include "native/call.hpp"

#include <pthread.h>

#include "api/connect/connect.hpp"
#include "engine/connection/unattended.hpp"
#include "native/errors.hpp"

namespace strake::python {
namespace {

using client::Unattended;

constexpr Duration signal_interval = std::chrono::milliseconds(50);

unsigned fork_count = 0;
[[maybe_unused]] const int counting_forks = pthread_atfork(nullptr, nullptr, [] { ++fork_count; });

class PythonLink final : public api::WrappedLink {
 public:
  using WrappedLink::WrappedLink;

  // A child that was forked inside view() or update() must not write to its parent's socket.
  void send(Attempt attempt, Buffer frame) override {
    if (born_ == forks()) WrappedLink::send(attempt, std::move(frame));
  }
  bool interrupted() override {
    if (Unattended::here()) return Unattended::abandoned();
    return Call::current().is_giving_up() || born_ != forks();
  }

  void wait(std::unique_lock<std::mutex>& lock, Time deadline, Wakeup& wakeup) override {
    if (Unattended::here()) return WrappedLink::wait(lock, deadline, wakeup);
    Call& call = Call::current();
    call.leave();
    WrappedLink::wait(lock, std::min(deadline, now() + signal_interval), wakeup);
    lock.unlock();
    call.mind_signals();
    lock.lock();
  }

 private:
  unsigned born_ = forks();
};

// Holds a list for the interruptions within the script's function that is running. Each thread and
// each greenlet has its own.
PyObject* interruptions() {
  static PyObject* const variable = PyContextVar_New("strake interruptions", nullptr);
  return variable;
}

// That list, or null outside any such function.
py::object interruptions_here() {
  PyObject* list = nullptr;
  if (PyContextVar_Get(interruptions(), nullptr, &list) != 0) PyErr_Clear();
  return py::reinterpret_steal<py::object>(list);
}

}  // namespace

unsigned forks() { return fork_count; }

py::object steal(PyObject* result) {
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

void run_signal_handlers() {
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

bool raise_soon(const py::object& exception) {
  struct Pending {
    py::object exception;
    py::object within;
  };
  const auto raise = [](void* argument) {
    const std::unique_ptr<Pending> due(static_cast<Pending*>(argument));
    // If the function that it came in has ended, the call that ran that has raised it.
    if (due->within && !due->within.is(interruptions_here())) return 0;
    PyErr_SetObject(py::type::handle_of(due->exception).ptr(), due->exception.ptr());
    return -1;
  };
  auto pending = std::make_unique<Pending>(exception, interruptions_here());
  if (Py_AddPendingCall(raise, pending.get()) != 0) return false;
  std::ignore = pending.release();
  return true;
}

bool ends_the_program(py::handle type) {
  return PyErr_GivenExceptionMatches(type.ptr(), PyExc_KeyboardInterrupt) != 0 ||
         PyErr_GivenExceptionMatches(type.ptr(), PyExc_SystemExit) != 0;
}

void Call::leave() {
  if (saved_ != nullptr) return;
  saved_ = PyEval_SaveThread();
}

void Call::rejoin() {
  if (saved_ == nullptr) return;
  or_hang([&] { return PyEval_RestoreThread(std::exchange(saved_, nullptr)), true; });
}

void Call::mind_signals() {
  // It spans calls: inside list(scan), Python runs no handlers between the many short waits.
  static thread_local Time due{};
  if (interrupted() || LeaseClock::now() < due) return;
  rejoin();
  handle_signals();
  due = LeaseClock::now() + signal_interval;
  leave();
}

void Call::handle_signals() {
  if (interrupted()) return;
  current_ = nullptr;
  const bool raised = PyErr_CheckSignals() != 0;
  current_ = this;
  if (raised) {
    interrupt(take_exception());
  } else if (abandoned_ != nullptr && *abandoned_) {
    end_with(to_exception(Misuse("this transaction was closed while it waited: begin another")));
  }
}

void Call::hurry() { give_up_at_ = LeaseClock::now() + signal_interval; }

bool Call::is_giving_up() const {
  return interrupted() || haste() || (give_up_at_ && LeaseClock::now() >= *give_up_at_);
}

void Call::interrupt(const py::object& exception) {
  end_with(exception);
  if (const py::object around = interruptions_here()) py::list(around).append(exception);
}

PyObject* Call::run_script(py::handle function, py::handle argument) {
  const py::list within;
  const py::object token = steal(PyContextVar_Set(interruptions(), within.ptr()));
  current_ = nullptr;
  PyObject* result = or_hang([&] { return PyObject_CallOneArg(function.ptr(), argument.ptr()); });
  current_ = this;
  const py::error_scope kept;
  if (PyContextVar_Reset(interruptions(), token.ptr()) != 0) PyErr_Clear();
  if (!within.empty()) interrupt(within[0]);
  return result;
}

void Call::raise(const std::exception_ptr& error) {
  // So that whoever interrupts a commit can still ask how it ended.
  try {
    if (error) std::rethrow_exception(error);
    if (committed_) {
      throw OutcomeUnknown("the commit was interrupted; ask for its outcome", *committed_);
    }
  } catch (const OutcomeUnknown& doubt) {
    handle_signals();  // Or one that is due would run as the error is built, and replace it.
    if (!interruption_) throw;
    PyException_SetCause(interruption_.ptr(), to_exception(doubt).release().ptr());
  } catch (const std::exception&) {
    if (!interruption_) throw;
  }
  throw_exception(interruption_);
}

std::unique_ptr<client::Link> for_python(std::unique_ptr<client::Link> link) {
  return std::make_unique<PythonLink>(std::move(link));
}

}  // namespace strake::python
