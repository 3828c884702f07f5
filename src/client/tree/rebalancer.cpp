#include "tree/rebalancer.hpp"

#include "engine/connection/unattended.hpp"

namespace strake::tree {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t most_tasks_waiting = 4096;
// Enough for a few splits from far away.
constexpr auto longest_finish = 2s;
constexpr unsigned pause_doublings = 4;  // So closing looks about once a millisecond.
// Pauses double from a millisecond to about two seconds, so it tries for most of a minute.
constexpr unsigned most_doublings = 11;
constexpr unsigned most_retries = 32;

}  // namespace

struct Rebalancer::Deleter {
  std::unique_ptr<Rebalancer> rebalancer;

  void operator()(client::Client* client) {
    // A forked child lacks the thread, which may have held the mutex.
    if (rebalancer->process_ != getpid()) std::ignore = rebalancer.release();
    rebalancer.reset();
    delete client;
  }
};

std::shared_ptr<client::Client> Rebalancer::employ(std::unique_ptr<client::Client> client,
                                                   StartThread start) {
  Deleter deleter{std::make_unique<Rebalancer>(*client, std::move(start))};
  return {client.release(), std::move(deleter)};
}

Rebalancer* Rebalancer::of(const std::shared_ptr<client::Client>& client) {
  const auto* deleter = std::get_deleter<Deleter>(client);
  return deleter != nullptr ? deleter->rebalancer.get() : nullptr;
}

Rebalancer::~Rebalancer() {
  MutexLock lock(mutex_);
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

bool Rebalancer::take(std::span<const RebalanceTask> tasks) noexcept {
  const MutexLock lock(mutex_);
  if (fresh_.size() + put_off_.size() >= most_tasks_waiting) return false;
  try {
    if (!working_) thread_ = start_([this] { work(); });
    working_ = true;
    fresh_.insert(fresh_.end(), tasks.begin(), tasks.end());
  } catch (const std::exception&) {
    return false;
  }
  changed_.notify_all();
  return true;
}

void Rebalancer::await_rest() {
  MutexLock lock(mutex_);
  changed_.wait(lock, [&]() STRAKE_REQUIRES(mutex_) { return !working_; });
}

void Rebalancer::work() {
  const client::Unattended unattended(abandoned_);
  MutexLock lock(mutex_);
  try {
    for (auto groups = next_groups(lock); !groups.empty(); groups = next_groups(lock)) {
      lock.unlock();
      std::vector<RebalanceTask> lost;
      for (std::vector<RebalanceTask>& group : groups) {
        if (abandoned_) break;
        std::ranges::move(rebalance(client_, std::move(group)), std::back_inserter(lost));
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

std::vector<std::vector<RebalanceTask>> Rebalancer::next_groups(
    std::unique_lock<std::mutex>& lock) {
  if (!put_off_.empty()) {
    changed_.wait_until(lock, retry_at_,
                        [&]() STRAKE_REQUIRES(mutex_) { return closing_ || !fresh_.empty(); });
  }
  if (!fresh_.empty()) {
    retries_ = 0;
    return {std::exchange(fresh_, {})};
  }
  if (closing_ || ++retries_ > most_retries) return {};
  // Each alone, so that a leaf that is still in use does not hold back the others.
  std::vector<std::vector<RebalanceTask>> groups;
  for (RebalanceTask& task : std::exchange(put_off_, {})) groups.push_back({std::move(task)});
  return groups;
}

void delegate(const std::shared_ptr<client::Client>& client,
              std::vector<RebalanceTask> tasks) noexcept {
  if (tasks.empty()) return;
  Rebalancer* rebalancer = Rebalancer::of(client);
  if (rebalancer != nullptr && std::ranges::none_of(tasks, &RebalanceTask::urgent) &&
      rebalancer->take(tasks)) {
    return;
  }
  const std::vector<RebalanceTask> lost = rebalance(*client, std::move(tasks));
  if (rebalancer != nullptr && !lost.empty()) std::ignore = rebalancer->take(lost);
}

}  // namespace strake::tree
