#include "tree/janitor.hpp"

#include "engine/unattended.hpp"

namespace strake::tree {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t most_chores_waiting = 4096;
// Enough for a few splits from far away.
constexpr auto longest_finish = 2s;
constexpr unsigned pause_doublings = 4;  // So closing looks about once a millisecond.
// Pauses double from a millisecond to about two seconds, so it tries for most of a minute.
constexpr unsigned most_doublings = 11;
constexpr unsigned most_retries = 32;

}  // namespace

struct Janitor::Deleter {
  std::unique_ptr<Janitor> janitor;

  void operator()(client::Client* client) {
    // A forked child lacks the thread, which may have held the mutex.
    if (janitor->process_ != getpid()) std::ignore = janitor.release();
    janitor.reset();
    delete client;
  }
};

std::shared_ptr<client::Client> Janitor::employ(std::unique_ptr<client::Client> client,
                                                StartThread start) {
  Deleter deleter{std::make_unique<Janitor>(*client, std::move(start))};
  return {client.release(), std::move(deleter)};
}

Janitor* Janitor::of(const std::shared_ptr<client::Client>& client) {
  const auto* deleter = std::get_deleter<Deleter>(client);
  return deleter != nullptr ? deleter->janitor.get() : nullptr;
}

Janitor::~Janitor() {
  std::unique_lock lock(mutex_);
  closing_ = true;
  changed_.notify_all();
  // It waits through the client, so that a language binding can cut that short.
  for (const Time until = client_.now() + longest_finish; working_ && !client_.over(until);) {
    lock.unlock();
    client_.back_off(pause_doublings);
    lock.lock();
  }
  if (!working_) return;
  lock.unlock();
  abandoned_ = true;
  client_.wake_waiters();
}

bool Janitor::take(std::span<const Chore> chores) noexcept {
  const std::scoped_lock lock(mutex_);
  if (fresh_.size() + put_off_.size() >= most_chores_waiting) return false;
  try {
    if (!working_) thread_ = start_([this] { work(); });
    working_ = true;
    fresh_.insert(fresh_.end(), chores.begin(), chores.end());
  } catch (const std::exception&) {
    return false;
  }
  changed_.notify_all();
  return true;
}

void Janitor::await_rest() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return !working_; });
}

void Janitor::work() {
  const client::Unattended unattended(abandoned_);
  std::unique_lock lock(mutex_);
  try {
    for (auto groups = next_groups(lock); !groups.empty(); groups = next_groups(lock)) {
      lock.unlock();
      std::vector<Chore> lost;
      for (std::vector<Chore>& group : groups) {
        if (abandoned_) break;
        std::ranges::move(keep_up(client_, std::move(group)), std::back_inserter(lost));
      }
      lock.lock();
      if (put_off_.empty()) {
        retry_at_ =
            std::chrono::steady_clock::now() + (1ms * (1 << std::min(retries_, most_doublings)));
      }
      std::ranges::move(lost, std::back_inserter(put_off_));
    }
  } catch (const std::bad_alloc&) {
    if (!lock) lock.lock();  // The tree is right without them.
  }
  put_off_.clear();
  working_ = false;
  changed_.notify_all();
}

std::vector<std::vector<Chore>> Janitor::next_groups(std::unique_lock<std::mutex>& lock) {
  if (!put_off_.empty()) {
    changed_.wait_until(lock, retry_at_, [&] { return closing_ || !fresh_.empty(); });
  }
  if (!fresh_.empty()) {
    retries_ = 0;
    return {std::exchange(fresh_, {})};
  }
  if (closing_ || ++retries_ > most_retries) return {};
  // Each alone, so that a leaf that is still in use does not hold back the others.
  std::vector<std::vector<Chore>> groups;
  for (Chore& chore : std::exchange(put_off_, {})) groups.push_back({std::move(chore)});
  return groups;
}

void delegate(const std::shared_ptr<client::Client>& client, std::vector<Chore> chores) noexcept {
  if (chores.empty()) return;
  Janitor* janitor = Janitor::of(client);
  if (janitor != nullptr && std::ranges::none_of(chores, &Chore::urgent) && janitor->take(chores)) {
    return;
  }
  const std::vector<Chore> lost = keep_up(*client, std::move(chores));
  if (janitor != nullptr && !lost.empty()) std::ignore = janitor->take(lost);
}

}  // namespace strake::tree
