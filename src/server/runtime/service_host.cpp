#include "runtime/service_host.hpp"

#include "folder/errors.hpp"
#include "net/threads.hpp"
#include "runtime/connection.hpp"

namespace strake::server {
namespace {

// These threads mostly wait, so there may be enough to fill a disk's queue.
constexpr std::size_t most_reading_threads = 32;
constexpr std::size_t fewest_scanning_threads = 4;
// So few replies leave soonest from the thread that caused them. More would hold that thread up.
constexpr std::size_t few_replies = 4;
constexpr Duration time_for_each_warning = std::chrono::microseconds(500);
constexpr Duration longest_warning = std::chrono::seconds(1);
constexpr Duration time_for_a_handshake = std::chrono::milliseconds(100);

}  // namespace

thread_local ServiceHost::Woken* ServiceHost::woken_by_this_thread = nullptr;

ServiceHost::ServiceHost(core::Settings settings, std::size_t frame_memory, Store& store,
                         Surroundings surroundings)
    : around_(std::move(surroundings)),
      frames_(frame_memory),
      reads_({"strake-read", most_reading_threads}),
      scans_({"strake-scan", std::max(fewest_scanning_threads, net::usable_cpus() / 2),
              Priority::background}),
      timer_(Timer::start(around_.workers,
                          [this] { use_service([this] { set_timer(service_.on_timer()); }); })),
      service_(std::move(settings), store, *this, &around_.vitals) {
  timer_->set(now());
  around_.vitals.set_client_reporter([this](core::HostReport& report) { report_clients(report); });
}

// NOLINTNEXTLINE(bugprone-exception-escape): failing here is a crash, which recovery handles.
ServiceHost::~ServiceHost() {
  stop({protocol::Cause::unavailable, "the server is stopping; try again once it is back"});
  around_.vitals.set_client_reporter(nullptr);
}

bool ServiceHost::may_serve() const {
  return !draining_ && !around_.alarm.sounded() && (!around_.may_serve || around_.may_serve());
}

void ServiceHost::admit(Guest guest, protocol::Hello hello) {
  const std::scoped_lock lock(admitting_);
  held_.push_back({std::move(guest), std::move(hello)});
  open_held();
}

void ServiceHost::open_held() {
  for (; !held_.empty() && may_serve(); held_.pop_front()) {
    auto& [guest, hello] = held_.front();
    const std::uint64_t id = ++last_connection_;
    const auto connection = std::make_shared<Connection>(id, std::move(guest), *this);
    {
      const std::scoped_lock lock(mutex_);
      connections_[id] = connection;
    }
    connection->open(hello);
  }
}

void ServiceHost::forget(std::uint64_t connection, bool lost) {
  const std::scoped_lock lock(mutex_);
  if (lost) last_lost_ = now();
  connections_.erase(connection);
  note_if_empty();
}

void ServiceHost::note_if_empty() {
  if (!connections_.empty()) return;
  if (on_gone_) std::exchange(on_gone_, nullptr)(last_lost_);
  emptied_.notify_all();
}

void ServiceHost::on_revoked(std::string_view account) {
  const std::scoped_lock lock(admitting_);
  // They hear why when they try again.
  std::erase_if(held_, [&](const auto& held) { return held.guest.peer.account == account; });
  use_service([&] { service_.on_revoked(account); });
}

void ServiceHost::on_forced(Forced forced) {
  use_service([&] { service_.on_forced(std::move(forced)); });
}

std::shared_ptr<const core::Report> ServiceHost::report() {
  std::shared_ptr<const core::Report> report;
  use_service([&] { report = service_.report(); });
  return report;
}

void ServiceHost::report_clients(core::HostReport& report) {
  report.worker_waits = around_.workers.waits();
  std::unique_lock lock(mutex_);
  const auto all = connections_;
  lock.unlock();
  for (const auto& [id, connection] : all) connection->describe(report);
}

void ServiceHost::resume() {
  const std::scoped_lock admitting(admitting_);
  open_held();
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, connection] : connections_) connection->Task::wake();
}

void ServiceHost::refuse_held(const protocol::Failure& failure) {
  const std::scoped_lock lock(admitting_);
  for (auto& held : std::exchange(held_, {})) refuse(held.guest, failure);
}

void ServiceHost::warn(const protocol::Failure& notice) {
  std::unique_lock lock(mutex_);
  const auto all = connections_;
  lock.unlock();
  if (all.empty()) return;
  const Duration step = std::min(time_for_each_warning, longest_warning / std::ssize(all));
  for (Time due = now(); const auto& [id, connection] : all) {
    static_cast<serving::Outlet&>(*connection).send(notice);
    std::this_thread::sleep_for((due += step) - now());
  }
  std::this_thread::sleep_for(time_for_a_handshake);
}

void ServiceHost::recall(const protocol::Failure& notice, std::function<void(Time)> on_gone) {
  drain();
  refuse_held(notice);
  std::unique_lock lock(mutex_);
  on_gone_ = std::move(on_gone);
  note_if_empty();
  const auto remaining = connections_;
  lock.unlock();
  for (const auto& [id, connection] : remaining) connection->recall(notice);
}

void ServiceHost::stop(const protocol::Failure& last_words) {
  drain();
  timer_->stop();
  refuse_held(last_words);
  std::unique_lock lock(mutex_);
  const auto remaining = connections_;
  lock.unlock();
  for (const auto& [id, connection] : remaining) connection->dismiss(last_words);
  lock.lock();
  emptied_.wait(lock, [this] { return connections_.empty(); });
  lock.unlock();
  reads_.stop();
  scans_.stop();
}

void ServiceHost::halt(const std::string& reason) {
  around_.alarm.guard([&] { throw Halted(reason); });
}

void ServiceHost::defer(std::function<void()> job, bool bulk) {
  (bulk ? scans_ : reads_).post([this, job = std::move(job)] { use_service(std::cref(job)); });
}

void ServiceHost::respond_to(const Woken& woken) {
  for (const auto& connection : woken) {
    woken.size() <= few_replies ? around_.alarm.guard([&] { connection->respond(); })
                                : connection->Task::wake();
  }
}

}  // namespace strake::server
