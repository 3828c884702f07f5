#include "sim/server_process.hpp"

#include "base/check.hpp"
#include "base/steps.hpp"
#include "core/sessions/proofs.hpp"
#include "sim/checkers.hpp"
#include "sim/owner_checker.hpp"
#include "sim/wait_checker.hpp"

namespace strake::sim {

ServerProcess::ServerProcess(Scheduler& scheduler, Machine& machine, ServerOptions options,
                             OnExit on_exit)
    : scheduler_(scheduler),
      machine_(machine),
      options_(std::move(options)),
      on_exit_(std::move(on_exit)),
      log_signal_(scheduler) {}

void ServerProcess::start(Disk& disk) {
  thread([this, &disk] { recover(disk); });
}

void ServerProcess::end(Exit exit, const std::string& reason) {
  if (std::exchange(ended_, true)) return;
  scheduler_.trace("server ends: {}", reason);
  log_signal_.notify();
  if (follower_) follower_->on_end();
  on_exit_(exit, reason);
}

void ServerProcess::free_service() {
  for (const auto& socket : sockets_) socket->forget_session();
  sockets_.clear();
  forced_.clear();
  service_.reset();
}

void ServerProcess::stop_service() {
  stopping_service_ = true;
  ++stopped_services_;
  while (service_threads_ > 0) rest(100us);
  if (follower_) follower_->leave();
  if (ended_) throw Killed{};
  follower_.reset();
  free_service();
  timer_ = never;
  stopping_service_ = false;
}

void ServerProcess::bury() {
  free_service();
  driver_.reset();
  follower_.reset();
  store_.reset();
}

void ServerProcess::thread(Action body) {
  ++threads_;
  scheduler_.spawn(machine_, [this, alive = shared_from_this(), body = std::move(body)] {
    try {
      if (!ended_) body();
    } catch (const DiskError& error) {
      end(Exit::disk_error, error.what());
    } catch (const Error& error) {
      end(service_ ? Exit::halted : Exit::refused_to_start, error.what());
    } catch (const Killed&) {
      check(ended_, "only an ended process is unwound");
    }
    --threads_;
  });
}

// Runs `action` on a thread of its own, unless the service has been stopped by then.
void ServerProcess::later(Duration delay, Action action) {
  if (stopping_service_) return;
  const auto run = [this, service = stopped_services_, action = std::move(action)] {
    if (service != stopped_services_) return;
    ++service_threads_;
    action();
    --service_threads_;
  };
  machine_.post(delay, [this, alive = shared_from_this(), run] {
    if (!ended_) thread(run);
  });
}

void ServerProcess::turn(const Action& of_service) {
  const std::uint64_t before = scheduler_.steps_of_task();
  of_service();
  longest_turn_ = std::max(longest_turn_, scheduler_.steps_of_task() - before);
}

void ServerProcess::rest(Duration span) {
  scheduler_.sleep(span);
  if (ended_) throw Killed{};
}

void ServerProcess::recover(Disk& disk) {
  scheduler_.trace("server starts");
  run_id_ = scheduler_.dice().next();
  store_.emplace(disk, options_.store, run_id_);
  scheduler_.trace("server has recovered commit {}", store_->newest().commit());
  start_follower();
  serve();
  run_store();
}

void ServerProcess::start_follower() {
  if (options_.follower) (follower_ = options_.follower(*this))->start();
}

void ServerProcess::check_locks(const core::Parts& core, Time now) {
  const std::uint64_t steps = steps_taken;
  auto breach = checkers_->locks.check(core);
  if (!breach) breach = core::WaitChecker::check(core.transactions, now);
  if (!breach) breach = checkers_->copies.breach();
  steps_taken = steps;
  if (breach) end(Exit::halted, *breach);
}

void ServerProcess::serve(bool on_standby) {
  options_.core.on_standby = on_standby;
  if (options_.checks_locks) {
    if (const auto breach = check_owners(*store_)) end(Exit::halted, *breach);
    checkers_ = std::make_shared<Checkers>();
    checkers_->locks.on_commit = options_.on_commit;
    options_.core.inspect = std::bind_front(&ServerProcess::check_locks, this);
  }
  if (const core::Settings& core = options_.core; core.lineage.generation != 0) {
    members_ = {.signed_lineage = core::sign_lineage(core.lineage, false, core.tls_key)};
  }
  if (options_.core.is_serving_quorum) {  // A member. Its clients know the others' addresses.
    members_ = members_.value_or(protocol::Members());
    members_->in_serving_quorum = true;
  }
  service_.emplace(options_.core, *store_, static_cast<serving::Host&>(*this), nullptr);
  set_timer(now());
}

void ServerProcess::run_store() {
  driver_.emplace(*store_, static_cast<LogDriver::Host&>(*this));
  for (int i = 0; i < 2; ++i) thread([this] { move_log(); });
  for (Duration& last_step : last_steps_) thread([this, &last_step] { maintain(last_step); });
  for (unsigned i = 0; i < options_.readers; ++i) thread([this] { read_for_commits(); });
}

void ServerProcess::flush() { driver_->on_work(); }

void ServerProcess::wake() {
  step_wanted_ = true;
  log_signal_.notify(options_.thread_latency);
}

void ServerProcess::move_log() {
  for (Time due = never; !ended_;) {
    if (due <= now() || std::exchange(step_wanted_, false)) {
      due = driver_->step();
    } else {
      log_signal_.wait(due == never ? 1h : machine_.until(due));
    }
  }
}

// Now and then, groups pile up to be indexed together, or the cleaners run before the core hears.
Duration ServerProcess::indexing_latency() {
  const Duration longest = options_.longest_indexing;
  if (longest <= options_.thread_latency || scheduler_.dice().percent(80)) return latency();
  return scheduler_.dice().scale(longest / 16, longest);
}

void ServerProcess::await_followers(CommitNumber durable) {
  if (const auto follower = follower_) follower->await(durable);
  if (options_.longest_indexing > options_.thread_latency) rest(indexing_latency());
}

void ServerProcess::publish(Forced forced) {
  scheduler_.trace("server has forced commit {}", forced.state.commit());
  if (!service_ || stopping_service_) return;
  const Duration lag = indexing_latency();
  forced_.emplace_back(scheduler_.now() + lag, std::move(forced));
  if (forced_.size() == 1) later(lag, [this] { tell_of_forces(); });
}

void ServerProcess::tell_of_forces() {
  turn([&] { service_->on_forced(std::move(forced_.front().second)); });
  forced_.pop_front();
  if (forced_.empty()) return;
  later(std::max(forced_.front().first - scheduler_.now(), Duration{}),
        [this] { tell_of_forces(); });
}

void ServerProcess::maintain(Duration& last_step) {
  const Duration interval = options_.maintenance_interval;
  while (true) {
    const Duration began = scheduler_.now();
    constexpr std::array states{DiskState{}, DiskState{.slow = true},
                                DiskState{.slow = true, .stalling = true}};
    store_->note_disk(states.at((run_id_ + began / 5s) % states.size()));
    const bool found_work = options_.readers > 0 ? store_->clean() : store_->maintain();
    last_step = began;
    rest(found_work ? latency() : scheduler_.dice().scale(interval / 2, interval));
  }
}

void ServerProcess::read_for_commits() {
  while (true) rest(store_->read_for_commits() ? latency() : options_.maintenance_interval);
}

bool ServerProcess::maintained_since(Duration time) const {
  return std::ranges::min(last_steps_) >= time;
}

void ServerProcess::set_timer(Time due) {
  if (due >= timer_) return;
  timer_ = due;
  later(machine_.until(due) + latency(), [this, due] {
    if (timer_ != due) return;
    timer_ = never;
    turn([&] { set_timer(service_->on_timer()); });
  });
}

void ServerProcess::defer(serving::Job job) {
  hand_over([this, run = std::move(job.run)] { run(options_.turn_at_disk); });
}

void ServerProcess::change_accounts(AccountRecord record, std::function<void(Admission)> done) {
  hand_over([this, record = std::move(record), done = std::move(done)] {
    service_->change_accounts(record, done);
  });
}

void ServerProcess::accept(Connection& connection) {
  adopt(connection);
  connection.send(to_client, {Packet::Kind::open});
}

void ServerProcess::adopt(Connection& connection) {
  ClientSocket::Owner& owner = *this;
  ClientSocket& socket = *sockets_.emplace_back(
      std::make_shared<ClientSocket>(owner, scheduler_.dice(), connection, options_.congestion));
  connection.receivers[to_server] = [this, alive = shared_from_this(), &socket](
                                        Connection& from, const Packet& packet) {
    if (ended_) return from.send(to_client, {Packet::Kind::close});
    socket.receive(packet);
  };
}

void ServerProcess::each_connection(const std::function<void(Connection&)>& visit) const {
  for (const auto& socket : sockets_) {
    if (Connection* connection = socket->connection()) visit(*connection);
  }
}

}  // namespace strake::sim
