#include "native/call.hpp"

#include <pthread.h>

#include "native/errors.hpp"

namespace strake::python {
namespace {

constexpr Duration signal_interval = std::chrono::milliseconds(50);

unsigned fork_count = 0;
[[maybe_unused]] const int counting_forks = pthread_atfork(nullptr, nullptr, [] { ++fork_count; });

class PythonLink final : public client::Link {
 public:
  explicit PythonLink(std::unique_ptr<Link> link) : link_(std::move(link)) {}

  void start(Listener& listener) override { link_->start(listener); }
  void stop() override { link_->stop(); }
  std::vector<std::string> addresses() override { return link_->addresses(); }
  void dial(Attempt attempt, const std::string& address) override { link_->dial(attempt, address); }
  void hang_up(Attempt attempt) override { link_->hang_up(attempt); }
  void rest_until(Time time) override { link_->rest_until(time); }
  Time now() override { return link_->now(); }
  std::uint64_t random() override { return link_->random(); }
  void wake() override { link_->wake(); }
  void transmit(Attempt attempt, Buffer frame) override {
    link_->transmit(attempt, std::move(frame));
  }
  bool interrupted() override {
    return client::Unattended::here() ? link_->interrupted() : Call::current().interrupted();
  }

  void wait(std::unique_lock<std::mutex>& lock, Time deadline) override {
    if (client::Unattended::here()) return link_->wait(lock, deadline);  // No Python thread.
    Call& call = Call::current();
    call.leave();
    link_->wait(lock, std::min(deadline, now() + signal_interval));
    lock.unlock();
    call.mind_signals();
    lock.lock();
  }

 private:
  std::unique_ptr<Link> link_;
};

// Holds a list for the interruptions within the script's function that is running. Each thread and
// each greenlet has its own.
PyObject* interruptions() {
  static PyObject* const variable = PyContextVar_New("strake interruptions", nullptr);
  return variable;
}

}  // namespace

unsigned forks() { return fork_count; }

py::object steal(PyObject* result) {
  if (result == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(result);
}

void Call::leave() {
  if (saved_ != nullptr) return;
  saved_ = PyEval_SaveThread();
  if (!signals_due_) signals_due_ = LeaseClock::now() + signal_interval;
}

void Call::rejoin() {
  if (saved_ == nullptr) return;
  or_hang([&] { return PyEval_RestoreThread(std::exchange(saved_, nullptr)), true; });
}

void Call::mind_signals() {
  if (interrupted() || LeaseClock::now() < signals_due_) return;
  rejoin();
  current_ = nullptr;
  const bool raised = PyErr_CheckSignals() != 0;
  current_ = this;
  if (raised) interrupt(take_exception());
  signals_due_.reset();
  leave();
}

void Call::interrupt(const py::object& exception) {
  interruption_ = exception;
  PyObject* around = nullptr;
  if (PyContextVar_Get(interruptions(), nullptr, &around) != 0) PyErr_Clear();
  if (around != nullptr) py::reinterpret_steal<py::list>(around).append(exception);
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
  if (!interruption_) std::rethrow_exception(error);
  throw_exception(interruption_);
}

void run_signal_handlers() {
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

std::unique_ptr<client::Link> for_python(std::unique_ptr<client::Link> link) {
  return std::make_unique<PythonLink>(std::move(link));
}

}  // namespace strake::python
