#include "runtime/core_runner.hpp"

#include <sys/prctl.h>

#include "folder/errors.hpp"
#include "runtime/complaints.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;

// How long a borrowed thread goes on taking other threads' events. About the cost of a wake-up.
constexpr Duration borrowed_share = 50us;
// How long the own thread waits for more before it lets others run the core again.
constexpr Duration longest_spin = 50us;
// Output leaves at the end of a turn. Longer ones would have the threads take turns at being idle.
constexpr Duration longest_turn = 200us;
constexpr std::size_t usual_deliveries = 16;  // In a turn.
constexpr Duration timer_slack = 1us;
constexpr Duration longest_sleep = 1s;

}  // namespace

CoreRunner::CoreRunner(core::Settings settings, Store& store, Signal& flush_wanted, Alarm& alarm)
    : flush_wanted_(flush_wanted),
      alarm_(alarm),
      core_(std::move(settings), store, *this, LeaseClock::now()),
      due_(core_.next_timer()) {}

CoreRunner::~CoreRunner() { stop(); }

void CoreRunner::start(Outlet& outlet, const net::Cpus& cpus) {
  outlet_ = &outlet;
  thread_ = net::start_thread("strake-core", [this] { run(); }, cpus);
}

void CoreRunner::stop() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void CoreRunner::submit(Event event) { submit({&event, 1}); }

void CoreRunner::submit(std::span<Event> events) {
  std::unique_lock lock(mutex_);
  if (stopping_) return;
  std::ranges::move(events, std::back_inserter(inbox_));
  see_to_mail(lock);
}

void CoreRunner::submit(Forced forced) {
  std::unique_lock lock(mutex_);
  if (stopping_) return;
  forced_.push_back(std::move(forced));
  see_to_mail(lock);
}

bool CoreRunner::has_work() const { return !forced_.empty() || !inbox_.empty() || !batch_.empty(); }

void CoreRunner::see_to_mail(std::unique_lock<std::mutex>& lock) {
  has_mail_ = true;
  if (runner_ != Runner::nobody) return;

  const Time enough = LeaseClock::now() + borrowed_share;
  do {
    take_turn(lock, Runner::nobody);
  } while (runner_ == Runner::nobody && has_work() && LeaseClock::now() < enough);
  if (runner_ != Runner::nobody) return;
  if (has_work()) runner_ = Runner::own;
  const bool own_thread_needed = runner_ == Runner::own || due_ < armed_ || stopping_;
  lock.unlock();
  if (own_thread_needed) changed_.notify_one();
}

void CoreRunner::run() {
  prctl(PR_SET_TIMERSLACK, timer_slack.count());
  std::unique_lock lock(mutex_);
  while (runner_ != Runner::nobody || has_work() || !stopping_) {
    const Time now = LeaseClock::now();
    if (runner_ == Runner::own) {
      do {
        take_turn(lock, Runner::own);
      } while (expect_mail(lock));
      runner_ = Runner::nobody;
    } else if (runner_ == Runner::nobody && (has_work() || due_ <= now)) {
      take_turn(lock, Runner::nobody);
    } else {
      // A borrowed thread that is running the core will see whether this one is needed.
      armed_ = std::min(due_ <= now ? never : due_, now + longest_sleep);
      changed_.wait_for(lock, armed_ - now);
    }
  }
}

// Spins for a moment, and says whether there are events.
bool CoreRunner::expect_mail(std::unique_lock<std::mutex>& lock) {
  if (has_work()) return true;
  has_mail_ = false;
  lock.unlock();
  const Time until = LeaseClock::now() + longest_spin;
  while (!has_mail_ && LeaseClock::now() < until) {
  }
  lock.lock();
  return has_work();
}

// Feeds events to the core, with `lock` released meanwhile.
void CoreRunner::take_turn(std::unique_lock<std::mutex>& lock, Runner afterwards) {
  runner_ = Runner::at_work;
  if (batch_.empty()) batch_.swap(inbox_);
  Forces forces = std::exchange(forced_, {});
  lock.unlock();

  alarm_.guard([&] { feed_core(std::move(forces)); });
  if (fed_ == batch_.size() || alarm_.sounded()) {
    batch_.clear();
    fed_ = 0;
  }
  if (std::exchange(must_flush_, false)) flush_wanted_.raise();
  const bool has_output = !staged_.empty() && !alarm_.sounded();
  if (has_output) alarm_.guard([&] { outlet_->put(std::move(staged_)); });
  staged_.clear();
  const Time due = alarm_.sounded() ? never : core_.next_timer();

  lock.lock();
  runner_ = afterwards;
  due_ = due;
  if (!has_output) return;
  // Waking takes system calls, during which another thread may run the core.
  lock.unlock();
  outlet_->wake();
  lock.lock();
}

// Forces go first, since they release locks. The timer goes last, since events may renew what it
// would end.
void CoreRunner::feed_core(Forces forces) {
  if (alarm_.sounded()) return;
  for (Forced& forced : forces) core_.on_forced(std::move(forced), LeaseClock::now());
  Time now = LeaseClock::now();
  for (const Time enough = now + longest_turn; fed_ < batch_.size(); now = LeaseClock::now()) {
    if (now > enough) return;
    anticipate();
    std::visit([&](auto& known) { apply(known, now); }, batch_[fed_++]);
  }
  if (core_.next_timer() <= now) core_.on_timer(now);
}

// Events were written on other CPUs, so their memory is a long way off.
void CoreRunner::anticipate() const {
  const auto later = std::span(batch_).subspan(fed_ + 1);
  if (later.size() > 1) warm_one(later[1]);
  if (const auto* next = later.empty() ? nullptr : std::get_if<Received>(&later.front())) {
    core_.anticipate(next->connection, next->message);
  }
}

void CoreRunner::apply(Opened& event, Time now) {
  const ConnectionId connection = ++last_connection_;
  core::Peer peer = event.guest.peer;
  deliver(connection, std::move(event.guest));
  core_.on_open(connection, std::move(peer), event.hello, now, event.seats);
}

void CoreRunner::apply(Received& event, Time now) {
  if (!draining_) core_.on_message(event.connection, std::move(event.message), now);
}

void CoreRunner::apply(Alive& event, Time /*now*/) {
  core_.on_heartbeat(event.connection, event.heard);
}
void CoreRunner::apply(Paused& event, Time /*now*/) { deliver(event.connection, Resume{}); }
void CoreRunner::apply(Closed& event, Time now) {
  core_.on_close(event.connection, now);
  close(event.connection);
}
void CoreRunner::apply(AccountsChanging& event, Time now) {
  core_.change_accounts(std::move(*event.record), std::move(event.done), now);
}
void CoreRunner::apply(Inspection& event, Time now) { event.report.set_value(core_.report(now)); }
void CoreRunner::apply(Draining& /*event*/, Time /*now*/) { draining_ = true; }

template <class Item>
void CoreRunner::deliver(ConnectionId connection, Item&& item) {
  if (staged_.empty()) staged_.reserve(usual_deliveries);
  staged_.emplace_back(connection, std::forward<Item>(item));
}

void CoreRunner::send(ConnectionId connection, core::Outgoing&& outgoing) {
  deliver(connection, std::move(outgoing));
}

void CoreRunner::close(ConnectionId connection) { deliver(connection, Close{}); }

void CoreRunner::note_ousted(const core::Peer& peer, const std::string& reason) {
  complain(peer.address, reason);
}

void CoreRunner::flush() { must_flush_ = true; }

void CoreRunner::halt(const std::string& reason) {
  alarm_.guard([&] { throw Halted(reason); });
  draining_ = true;
}

}  // namespace strake::server
