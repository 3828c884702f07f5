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
  void connect(Attempt attempt) override { link_->connect(attempt); }
  void disconnect() override { link_->disconnect(); }
  void rest_until(Time time) override { link_->rest_until(time); }
  Time now() override { return link_->now(); }
  std::uint64_t random() override { return link_->random(); }
  void wake() override { link_->wake(); }

  // A child that was forked inside view() or update() must not write to its parent's socket.
  void send(Buffer frame) override {
    if (born_ == forks()) link_->send(std::move(frame));
  }
  bool interrupted() override { return Call::current().interrupted() || born_ != forks(); }

  void wait(std::unique_lock<std::mutex>& lock, Time deadline) override {
    Call& call = Call::current();
    call.leave();
    link_->wait(lock, std::min(deadline, now() + signal_interval));
    lock.unlock();
    call.mind_signals();
    lock.lock();
  }

 private:
  std::unique_ptr<Link> link_;
  unsigned born_ = forks();
};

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
  if (PyErr_CheckSignals() != 0) interrupt(take_exception());
  signals_due_.reset();
  leave();
}

void Call::interrupt(const py::object& exception) {
  for (Call* call = this; call != nullptr; call = call->outer_) call->interruption_ = exception;
}

void Call::raise(const std::exception_ptr& error) {
  if (!interruption_) std::rethrow_exception(error);
  // So that whoever interrupts a commit can still ask how it ended.
  try {
    if (error) std::rethrow_exception(error);
  } catch (const OutcomeUnknown& doubt) {
    PyException_SetCause(interruption_.ptr(), to_exception(doubt).release().ptr());
  } catch (const std::exception&) {
    throw_exception(interruption_);
  }
  throw_exception(interruption_);
}

std::unique_ptr<client::Link> for_python(std::unique_ptr<client::Link> link) {
  return std::make_unique<PythonLink>(std::move(link));
}

}  // namespace strake::python
