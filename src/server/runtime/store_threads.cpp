#include "runtime/store_threads.hpp"

#include <spdlog/spdlog.h>

#include "base/priority.hpp"
#include "net/threads.hpp"

namespace strake::server {
namespace {

constexpr int log_movers = 2;
// Each waits for the disk about half of the time, and a checkpoint or a prune keeps one for long.
constexpr int maintainers = 4;
// Twice as many as the store lets one commit keep.
constexpr int readers = 8;
constexpr auto maintainer_rest = std::chrono::milliseconds(10);
constexpr auto room_maker_rest = std::chrono::milliseconds(25);
constexpr std::uint64_t steps_per_report = 64;

}  // namespace

StoreThreads::StoreThreads(Store& store, std::function<void(Forced)> publish,
                           std::shared_ptr<ServerHealth> health, AnchorKeeper& anchor, Alarm& alarm,
                           std::function<void()> on_followed)
    : store_(store),
      publish_(std::move(publish)),
      on_followed_(std::move(on_followed)),
      health_(std::move(health)),
      anchor_(anchor),
      alarm_(alarm) {
  const auto start = [&](const char* name, void (StoreThreads::*job)()) {
    alarm_.guard([&] {
      threads_.push_back(
          net::start_thread(name, [this, job] { alarm_.guard([&] { (this->*job)(); }); }));
    });
  };
  log_threads_ = log_movers;
  store_.listen_for_reads([this] { read_wanted_.raise(); });
  start("strake-log", &StoreThreads::move_log_on_own_cpu);
  start("strake-index", &StoreThreads::move_log);
  start("strake-room", &StoreThreads::make_room);
  for (int i = 0; i < maintainers; ++i) start("strake-clean", &StoreThreads::maintain);
  for (int i = 0; i < readers; ++i) start("strake-fetch", &StoreThreads::read_for_commits);
}

std::shared_ptr<ServerHealth> StoreThreads::health() const {
  const MutexLock lock(reporting_);
  return health_;
}

void StoreThreads::report_to(std::shared_ptr<ServerHealth> health) {
  const MutexLock lock(reporting_);
  health_.swap(health);  // The last one may take a while to destroy.
}

void StoreThreads::stop() {
  stopping_ = true;
  step_wanted_.close();
  read_wanted_.close();
  store_.listen_for_reads(nullptr);
  threads_.clear();
}

// It wakes several times in each force, and must not queue for a CPU (journal/39). On the same CPU,
// the second thread would queue behind this one's indexing (journal/155).
void StoreThreads::move_log_on_own_cpu() {
  net::move_to_cpu_set_aside();
  move_log();
}

void StoreThreads::move_log() {
  set_priority(Priority::urgent);
  for (Time due = never; !stopping_ && !alarm_.sounded();) {
    if (due > now() && !step_wanted_.wait_until(due)) break;
    if (alarm_.sounded()) return;
    due = driver_.step();
    anchor_.on_progress();
  }
  if (--log_threads_ == 0 && !alarm_.sounded()) driver_.finish();
}

void StoreThreads::make_room() {
  set_priority(Priority::background);
  while (!stopping_ && !alarm_.sounded()) {
    if (!store_.make_room()) std::this_thread::sleep_for(room_maker_rest);
  }
}

void StoreThreads::maintain() {
  set_priority(Priority::background);
  for (std::uint64_t steps = 0; !stopping_ && !alarm_.sounded(); ++steps) {
    if (!store_.clean()) std::this_thread::sleep_for(maintainer_rest);
    if (steps % steps_per_report == 0) log_damage();
  }
}

void StoreThreads::read_for_commits() {
  while (!stopping_ && !alarm_.sounded()) {
    if (!store_.read_for_commits() && !read_wanted_.wait()) return;
  }
}

void StoreThreads::log_damage() {
  if (!logging_.try_lock()) return;
  const MutexLock lock(logging_, std::adopt_lock);
  const std::string damage = store_.status().damage;
  if (damage == std::exchange(logged_damage_, damage)) return;
  if (damage.empty()) return spdlog::info("no page is known to be damaged any more");
  spdlog::error("{}", damage);
}

}  // namespace strake::server
