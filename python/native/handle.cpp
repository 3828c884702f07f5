#include "native/handle.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

namespace strake::python {

void Turn::lock(bool patient) {
  if (owner_ == std::this_thread::get_id()) {
    throw Misuse("a signal handler or finalizer used what its thread was already using");
  }
  if (!mutex_.try_lock()) {
    Call scope;
    scope.leave();
    while (!scope.interrupted() && !mutex_.try_lock_for(std::chrono::milliseconds(20))) {
      if (!patient) scope.mind_signals();
    }
    scope.finish(nullptr);
  }
  owner_ = std::this_thread::get_id();
}

void Owner::close(bool patient) {
  closed_ = true;
  if (born_ != forks()) return;
  turn_.lock(patient);
  const std::unique_lock turn(turn_, std::adopt_lock);
  call([value = std::move(value_)]() mutable { value.reset(); });
}

// NOLINTNEXTLINE(bugprone-exception-escape): a destructor has nobody to tell of other failures.
Owner::~Owner() {
  if (born_ != forks()) {
    // Ending it would speak on the parent's connection.
    std::ignore = std::make_unique<std::shared_ptr<void>>(std::move(value_)).release();
    return;
  }
  try {
    call([&] { value_.reset(); });
  } catch (py::error_already_set& interruption) {
    interruption.discard_as_unraisable(noun_);
  }
}

void Owner::refuse() const {
  if (born_ == forks()) throw Misuse(fmt::format("this {} has ended: begin another", noun_));
  throw Misuse(fmt::format(
      "this {} belongs to the process that forked this one: call strake.connect() again here",
      noun_));
}

}  // namespace strake::python
