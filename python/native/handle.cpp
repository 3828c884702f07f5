#include "native/handle.hpp"

#include <functional>

#include <fmt/format.h>
#include <strake/errors.hpp>

namespace strake::python {

void Owner::close(bool hurry) {
  if (close_report_) *close_report_ = true;
  end(hurry);
}

void Owner::end(bool hurry) {
  closed_ = true;
  if (born_ != forks()) return;
  const auto dependents = std::exchange(dependents_, {});
  // All at once, since closing one may wait: no commit may begin without the claims that guard it.
  for (const auto& known : dependents) {
    if (const auto dependent = known.lock()) {
      dependent->closed_ = true;
      dependent->orphan();
    }
  }
  std::exception_ptr interruption;
  for (const auto& known : dependents) {
    try {
      if (const auto dependent = known.lock()) dependent->close(hurry || interruption);
    } catch (const py::error_already_set&) {
      interruption = std::current_exception();
    }
  }
  if (turn_.is_stuck()) {
    abandon();
  } else {
    call([&, value = std::move(value_)]() mutable {
      if (hurry || interruption) Call::current().hurry();
      turn_.seize();
      const std::unique_lock turn(turn_, std::adopt_lock);
      value.reset();
    });
  }
  if (interruption) std::rethrow_exception(interruption);
}

void Owner::add_dependent(const std::shared_ptr<Owner>& dependent) {
  if (closed_) {
    dependent->close();
    refuse();
  }
  if (dependents_.size() == dependents_.capacity()) {
    std::erase_if(dependents_, std::mem_fn(&std::weak_ptr<Owner>::expired));
    dependents_.reserve(2 * dependents_.size());
  }
  dependents_.push_back(dependent);
}

void Owner::end_turn() noexcept {
  if (closed_) discard();
  turn_.unlock();
}

// NOLINTNEXTLINE(bugprone-exception-escape): it has nobody to tell of other failures.
void Owner::discard() noexcept {
  if (born_ != forks()) {
    // Ending it would speak on the parent's connection.
    std::ignore = std::make_unique<std::shared_ptr<void>>(std::move(value_)).release();
    return;
  }
  try {
    call([value = std::move(value_)]() mutable { value.reset(); });
  } catch (py::error_already_set& interruption) {
    if (!raise_soon(interruption.value())) interruption.discard_as_unraisable(noun_);
  }
}

Owner::~Owner() { discard(); }

void Owner::refuse() const {
  if (born_ == forks()) throw Misuse(fmt::format("this {} has ended: begin another", noun_));
  throw Misuse(fmt::format(
      "this {} belongs to the process that forked this one: call strake.connect() again here",
      noun_));
}

}  // namespace strake::python
