#include "server/view_pace.hpp"

namespace strake::server {
namespace {

constexpr int rest_per_read = 3;
constexpr Duration longest_rest = std::chrono::seconds(2);
// A read that takes this long has queued, and views then give way for a multiple of its time.
constexpr Duration slow_read = std::chrono::milliseconds(40);
constexpr int yielding_per_slow_read = 30;
constexpr Duration longest_yielding = std::chrono::seconds(10);
constexpr Duration between_looks = std::chrono::milliseconds(5);

}  // namespace

void ViewPace::take_turn(const std::function<void()>& read) {
  std::unique_lock lock(mutex_);
  const std::uint64_t ticket = tickets_++;
  changed_.wait(lock, [&] { return serving_ == ticket; });
  const auto must_wait = [&](Time now) {
    return (behind_() || now < yielding_until_) && (reading_ > 0 || now < rested_);
  };
  while (!stopped_ && must_wait(LeaseClock::now())) changed_.wait_for(lock, between_looks);
  ++serving_;
  ++reading_;
  changed_.notify_all();
  lock.unlock();

  const Time began = LeaseClock::now();
  read();
  const Time ended = LeaseClock::now();

  lock.lock();
  --reading_;
  rested_ = ended + std::min(rest_per_read * (ended - began), longest_rest);
}

void ViewPace::note_urgent_read(Duration took) {
  if (took < slow_read) return;
  const Time until = LeaseClock::now() + std::min(yielding_per_slow_read * took, longest_yielding);
  const std::lock_guard lock(mutex_);
  yielding_until_ = std::max(yielding_until_, until);
}

void ViewPace::stop() {
  const std::lock_guard lock(mutex_);
  stopped_ = true;
}

}  // namespace strake::server
