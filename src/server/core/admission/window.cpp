#include "core/admission/window.hpp"

#include <algorithm>
#include <utility>

namespace strake::core {

// After it has narrowed, the window is near the right size for this long.
constexpr Duration caution = 200ms;

Window::Era Window::take_seat() {
  ++seats_[0];
  return era_;
}

void Window::leave(Era seated_in) {
  if (const auto age = static_cast<std::size_t>(era_ - seated_in); age < seats_.size())
    --seats_.at(age);
}

void Window::adjust(Time now) {
  const Duration span = now - std::exchange(adjusted_, now);
  const auto queue = static_cast<std::size_t>(std::exchange(queued_, {}) / span);
  const std::size_t usual = settings_.usual_queue;
  if (queue > usual) {
    size_ = std::min(size_, seated());
    size_ -= std::min(size_ / 16, (queue - usual + 1) / 2);
    narrowed_ = now;
  } else if (queue >= usual / 4) {
    size_ += (usual - queue) / 2;
  } else {
    size_ += now - narrowed_ > caution ? size_ : size_ / 8;
  }
  size_ = std::clamp(size_, settings_.least_window, 2 * seated() + settings_.least_window);

  const Era present = now.time_since_epoch() / era;
  if (present == era_) return;
  seats_ = {0, present == era_ + 1 ? seats_[0] : 0};
  era_ = present;
}

}  // namespace strake::core
