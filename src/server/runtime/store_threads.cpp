#include "runtime/store_threads.hpp"

#include <spdlog/spdlog.h>

#include "base/priority.hpp"
#include "net/threads.hpp"

namespace strake::server {
namespace {

// Each waits for the disk about half of the time, and a checkpoint or a prune keeps one for long.
constexpr int maintainers = 4;
// Twice as many as the store lets one commit keep.
constexpr int readers = 8;
constexpr auto maintainer_rest = std::chrono::milliseconds(10);
constexpr auto room_maker_rest = std::chrono::milliseconds(25);
constexpr std::uint64_t steps_per_report = 64;

}  // namespace

StoreThreads::StoreThreads(Store& store, Signal& flush_wanted, std::function<void(Forced)> publish,
                           ServerHealth& server_health, AnchorKeeper& anchor, Alarm& alarm)
    : store_(store),
      flush_wanted_(flush_wanted),
      publish_(std::move(publish)),
      server_health_(server_health),
      anchor_(anchor),
      alarm_(alarm) {
  const auto start = [&](const char* name, void (StoreThreads::*job)()) {
    alarm_.guard([&] {
      threads_.push_back(
          net::start_thread(name, [this, job] { alarm_.guard([&] { (this->*job)(); }); }));
    });
  };
  start("strake-log", &StoreThreads::write);
  start("strake-index", &StoreThreads::index);
  start("strake-room", &StoreThreads::make_room);
  for (int i = 0; i < maintainers; ++i) start("strake-clean", &StoreThreads::maintain);
  for (int i = 0; i < readers; ++i) start("strake-fetch", &StoreThreads::read_for_commits);
}

StoreThreads::~StoreThreads() {
  stopping_ = true;
  flush_wanted_.close();
  index_wanted_.close();  // The log's thread indexes its last group, and all before it.
}

void StoreThreads::write() {
  // It wakes several times in each force, and must not queue for a CPU (journal/39).
  net::move_to_cpu_set_aside();
  set_priority(Priority::urgent);
  for (Time due = never; flush_wanted_.wait_until(due) && !alarm_.sounded();) {
    due = driver_.write();
    anchor_.on_progress();
  }
  if (!alarm_.sounded()) driver_.finish();
}

void StoreThreads::index() {
  set_priority(Priority::urgent);
  while (index_wanted_.wait()) {
    driver_.index();
    anchor_.on_progress();
  }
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
  set_priority(Priority::background);
  while (!stopping_ && !alarm_.sounded()) {
    if (store_.read_for_commits()) continue;
    const MutexLock lock(resting_);
    if (!stopping_) std::this_thread::sleep_for(maintainer_rest / maintainers);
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
