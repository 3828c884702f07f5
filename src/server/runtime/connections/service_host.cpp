#include "runtime/connections/service_host.hpp"

#include <future>

#include "core/status.hpp"
#include "folder/errors.hpp"
#include "runtime/connections/complaints.hpp"
#include "runtime/connections/connection.hpp"
#include "store/replica/followed_log.hpp"

namespace strake::server {
namespace {

// So few replies leave soonest from the thread that caused them. More would hold that thread up.
constexpr std::size_t few_replies = 4;

}  // namespace

thread_local ServiceHost::Woken* ServiceHost::woken_by_this_thread = nullptr;

ServiceHost::ServiceHost(core::Settings settings, std::size_t pool_bytes, Store& store,
                         Dependencies dependencies)
    : store_(store),
      workers_(dependencies.workers),
      on_append_(dependencies.on_append),
      server_health_(dependencies.server_health),
      alarm_(dependencies.alarm),
      primary_lease_(dependencies.primary_lease),
      ask_primary_(dependencies.ask_primary),
      pool_(pool_bytes),
      readers_(store),
      timer_(Timer::start(workers_,
                          [this] { use_service([this] { set_timer(service_.on_timer()); }); })),
      service_(std::move(settings), store, *this, &server_health_) {
  timer_->set(LeaseClock::now());
  server_health_.set_client_reporter([this](core::HostReport& report) {
    report.worker_waits = workers_.waits();
    report.fresh_work = workers_.backlog();
    report.measure_links = [this] {
      core::HostReport::Links links;
      for (const auto& [id, connection] : connections()) connection->describe(links);
      return links;
    };
  });
}

// NOLINTNEXTLINE(bugprone-exception-escape): failing here is a crash, which recovery handles.
ServiceHost::~ServiceHost() {
  drain();
  // The log's last state may still be parked, and this goes after it.
  use_service([this] { std::ignore = service_.on_timer(); });
  timer_->stop();
  dismiss_all({protocol::Cause::unavailable, "the server is stopping; try again once it is back"});
  {
    MutexLock lock(mutex_);
    emptied_.wait(lock, [this]() STRAKE_REQUIRES(mutex_) { return connections_.empty(); });
  }
  readers_.stop();
  server_health_.set_client_reporter(nullptr);
}

void ServiceHost::admit(IncomingClient incoming_client, const protocol::Hello& hello,
                        std::size_t seats) {
  const std::uint64_t id = ++last_connection_;
  const auto connection = std::make_shared<Connection>(id, std::move(incoming_client), *this);
  {
    const MutexLock lock(mutex_);
    connections_[id] = connection;
  }
  connection->open(hello, seats);
}

ServiceHost::Connections ServiceHost::connections() {
  const MutexLock lock(mutex_);
  return connections_;
}

void ServiceHost::forget(std::uint64_t connection, bool kept_read_lease) {
  const MutexLock lock(mutex_);
  connections_.erase(connection);
  if (kept_read_lease) last_lost_ = now();
  note_if_empty();
}

void ServiceHost::note_if_empty() {
  if (!connections_.empty()) return;
  if (on_gone_) std::exchange(on_gone_, nullptr)(last_lost_);
  emptied_.notify_all();
}

void ServiceHost::resume() {
  for (const auto& [id, connection] : connections()) connection->Task::wake();
}

bool ServiceHost::tell_all(const protocol::ServerFrame& frame, Duration pause, Duration longest) {
  const Connections all = connections();
  for (Time due = now(); const auto& [id, connection] : all) {
    static_cast<serving::Transport&>(*connection).send(frame);
    due += std::min<Duration>(pause, longest / all.size());
    std::this_thread::sleep_for(due - now());
  }
  return !all.empty();
}

void ServiceHost::dismiss_all(const protocol::Failure& last_words) {
  drain();
  for (const auto& [id, connection] : connections()) connection->dismiss(last_words);
}

void ServiceHost::recall(const protocol::Failure& notice, std::function<void(Time)> on_gone) {
  drain();
  recall_notice_ = notice;
  recalling_ = true;
  resume();
  const MutexLock lock(mutex_);
  on_gone_ = std::move(on_gone);
  note_if_empty();
}

void ServiceHost::change_accounts(AccountRecord record, std::function<void(Admission)> done) {
  use_service([&] { service_.change_accounts(std::move(record), std::move(done)); });
}

void ServiceHost::on_forced(Forced forced) {
  use_service([&] { service_.on_forced(std::move(forced)); });
}

void ServiceHost::on_followed(Followed followed) {
  use_service([&] { service_.on_followed(std::move(followed)); });
}

std::shared_ptr<const core::Report> ServiceHost::report(Duration patience) {
  const auto promise = std::make_shared<std::promise<std::shared_ptr<const core::Report>>>();
  auto report = promise->get_future();
  defer({.kind = serving::Job::Kind::inquiry,
         .run = [this, promise](const auto& /*turn*/) { promise->set_value(service_.report()); }});
  return report.wait_for(patience) == std::future_status::ready ? report.get() : nullptr;
}

std::optional<std::string> ServiceHost::status(Duration patience) {
  const auto answer = report(patience);
  if (!answer) return std::nullopt;
  return answer->to_json(store_.status(), server_health_.report());
}

void ServiceHost::halt(const std::string& reason) {
  if (primary_lease_ != nullptr) return primary_lease_->on_lost_commit(reason);
  alarm_.guard([&] { throw Halted(reason); });
}

void ServiceHost::on_replaced(const std::string& reason) {
  primary_lease_ != nullptr ? primary_lease_->on_replaced(reason) : halt(reason);
}

void ServiceHost::note_ousted(const core::Peer& peer, const std::string& reason) {
  complain(peer.address, reason);
}

void ServiceHost::defer(serving::Job job) {
  job.run = [this, run = std::move(job.run)](const serving::Job::Turn& turn) {
    use_service([&] { run(turn); });
  };
  readers_.post(std::move(job));
}

void ServiceHost::respond_to(const Woken& woken) {
  for (const auto& connection : woken) {
    woken.size() <= few_replies ? alarm_.guard([&] { connection->respond(); })
                                : connection->Task::wake();
  }
}

}  // namespace strake::server
