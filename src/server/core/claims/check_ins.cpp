#include "core/claims/check_ins.hpp"

namespace strake::core {
namespace {

constexpr std::int64_t most_marks = 4096;
constexpr std::size_t most_unmarked = 4096;

}  // namespace

void CheckIns::load(std::map<CheckOutSlot, CheckedOut>& stored) {
  const auto first = stored.lower_bound(first_mark_slot);
  *this = {};
  marks_.insert(first, stored.end());
  stored.erase(first, stored.end());
  for (const auto& [slot, mark] : marks_) {
    numbers_.insert(mark.number);
    count_ = std::max(count_, mark.since.time_since_epoch().count());
  }
}

std::pair<CheckOutSlot, CheckedOut> CheckIns::next_mark(CheckOutNumber number) const {
  using Clock = std::chrono::system_clock;
  return {first_mark_slot + static_cast<CheckOutSlot>(count_ % most_marks),
          {.number = number, .since = Clock::time_point(Clock::duration(count_ + 1))}};
}

void CheckIns::add_mark(CheckOutNumber number) {
  const auto [slot, mark] = next_mark(number);
  numbers_.erase(std::exchange(marks_[slot], mark).number);
  numbers_.insert(number);
  ++count_;
}

void CheckIns::add_unmarked(CheckOutNumber number) {
  numbers_.insert(unmarked_.emplace_back(number));
  if (unmarked_.size() <= most_unmarked) return;
  numbers_.erase(unmarked_.front());
  unmarked_.pop_front();
}

}  // namespace strake::core
