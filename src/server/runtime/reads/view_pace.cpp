#include "runtime/reads/view_pace.hpp"

#include <bit>
#include <span>

namespace strake::server {
namespace {

constexpr int rest_per_read = 3;
constexpr Duration longest_view_rest = std::chrono::seconds(2);
// A read has queued behind those of views if it takes this long, and twice as long as without them.
// They then give way for a multiple of its time.
constexpr Duration slow_read = std::chrono::milliseconds(40);
constexpr int yielding_per_slow_read = 30;
constexpr Duration longest_yielding = std::chrono::seconds(10);
// Any disk has hiccups. So reads may be held up for a thirtieth of the time, and this long on end.
constexpr Duration longest_hiccup = std::chrono::milliseconds(200);
constexpr Duration forgiven = yielding_per_slow_read * longest_hiccup;
// Views that never pause leave no way to measure the disk without them, except by giving way.
constexpr Duration usual_time_lasts = std::chrono::seconds(10);
constexpr Duration shortest_patience = std::chrono::milliseconds(800);
constexpr Duration patience_per_page = std::chrono::milliseconds(200);
constexpr int bulk_patience = 4;  // A scan has that many requests under way.
constexpr Duration longest_patience = std::chrono::seconds(5);  // Half of the commands' timeout.
constexpr Duration between_looks = std::chrono::milliseconds(5);

}  // namespace

Time ViewPace::due_for(std::size_t pages, bool bulk) {
  const Duration wait = shortest_patience + patience_per_page * static_cast<int>(pages);
  return LeaseClock::now() + std::min(bulk ? bulk_patience * wait : wait, longest_patience);
}

void ViewPace::take_turn(const std::function<void()>& read, std::size_t pages, Time due) {
  MutexLock lock(mutex_);
  const std::uint64_t ticket = tickets_++;
  waiting_.insert(ticket);
  const auto must_wait = [&](Time now) STRAKE_REQUIRES(mutex_) {
    return now < due && (behind_() || now < yielding_until_) &&
           (reading_ > 0 || now < rested_ || *waiting_.begin() != ticket);
  };
  for (Time now = LeaseClock::now(); !stopped_ && must_wait(now); now = LeaseClock::now()) {
    changed_.wait_for(lock, now < rested_ ? std::min(rested_ - now, between_looks) : between_looks);
  }
  waiting_.erase(ticket);
  const bool first = ++reading_ == 1;
  const std::uint64_t number = ++begun_;
  lock.unlock();

  const Time began = LeaseClock::now();
  read();
  const Time ended = LeaseClock::now();

  lock.lock();
  --reading_;
  last_ended_ = ended;
  if (first && number == begun_) usual_.note(pages, ended - began, ended);
  rested_ = ended + std::min(rest_per_read * (ended - began), longest_view_rest);
  changed_.notify_all();
}

void ViewPace::note_urgent_read(Duration took, std::size_t pages) {
  const Time now = LeaseClock::now();
  const MutexLock lock(mutex_);
  if (reading_ == 0 && last_ended_ < now - took) return usual_.note(pages, took, now);
  if (took < std::max(slow_read, 2 * usual_.of(pages, now))) return;
  // Reads that were held up together count once.
  const Duration anew = std::clamp(now - held_up_until_, Duration{}, took);
  held_up_until_ = std::max(held_up_until_, now);
  made_up_at_ = std::max(made_up_at_, now) + yielding_per_slow_read * anew;
  if (made_up_at_ <= now + forgiven) return;
  const Time until = now + std::min(yielding_per_slow_read * took, longest_yielding);
  yielding_until_ = std::max(yielding_until_, until);
  made_up_at_ = yielding_until_ + forgiven;
}

void ViewPace::stop() {
  const MutexLock lock(mutex_);
  stopped_ = true;
  changed_.notify_all();
}

std::size_t ViewPace::UsualTimes::class_of(std::size_t pages) const {
  return std::min<std::size_t>(std::bit_width(pages / 2), by_size_.size() - 1);
}

void ViewPace::UsualTimes::note(std::size_t pages, Duration took, Time now) {
  Usual& usual = by_size_[class_of(pages)];
  usual = {now < usual.expires ? (3 * usual.took + took) / 4 : took, now + usual_time_lasts};
}

// A request takes no less than a smaller one.
Duration ViewPace::UsualTimes::of(std::size_t pages, Time now) const {
  Duration longest{};
  for (const Usual& usual : std::span(by_size_).first(class_of(pages) + 1)) {
    if (now < usual.expires) longest = std::max(longest, usual.took);
  }
  return longest;
}

}  // namespace strake::server
