#include "runtime/cluster/store_host.hpp"

#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "core/sessions/history_signer.hpp"
#include "core/status.hpp"
#include "net/crypto.hpp"
#include "serving/confirmations.hpp"
#include "store/replica/replica.hpp"

namespace strake::server {
namespace {

using namespace std::chrono_literals;
using cluster::Member;
using protocol::Cause;

// The heir can shake hands about this fast.
constexpr Duration time_for_each_warning = 500us;
constexpr Duration longest_warning = 1s;
constexpr Duration time_for_a_handshake = 100ms;
constexpr Duration usual_recovery = 5s;

// A full disk refuses commits only on the primary. The cluster's status names a standby's.
StoreStatus as_standby(StoreStatus status) {
  status.disk_full = false;
  return status;
}

}  // namespace

void StoreHost::in_turn(std::function<void()> step) {
  steps_.post([this, step = std::move(step)] {
    if (!resources_.alarm.sounded()) resources_.alarm.guard(step);
  });
}

void StoreHost::change_route(std::function<void(Routing::State&)> change) {
  route_changes_.post([this, change = std::move(change)] {
    resources_.alarm.guard([&] {
      routing_.visit(change);
      listener_.look_again();
    });
  });
}

void StoreHost::heed_anchor(std::uint64_t history, const LogOutline& log) {
  if (const auto objection = resources_.anchor.judge(history, log)) {
    owner_.tell([reason = objection->reason, has_store = opened() != nullptr](
                    Member& member, Time) { member.on_old_disk(reason, has_store); });
  }
}

void StoreHost::open(AsMember how) {
  in_turn([this, how] {
    try {
      auto store =
          std::make_unique<MemberStore>(resources_, how, std::bind_front(&Owner::add_to, &owner_));
      const MutexLock lock(mutex_);
      open_ = std::move(store);
    } catch (const std::exception& failure) {
      if (dynamic_cast<const NotFound*>(&failure) != nullptr) {
        heed_anchor(MemberFile::read(resources_.folder.directory()).membership.history, {});
      }
      return owner_.tell([error = std::current_exception()](Member& member, Time now) {
        member.on_no_store(error, now);
      });
    }
    spdlog::info("recovered to commit {}", opened()->store().newest().commit());
    heed_anchor(opened()->store().history(), opened()->store().replica().log().outline());
    owner_.tell(
        [&store = opened()->store()](Member& member, Time now) { member.on_opened(store, now); });
  });
  in_turn([this] {
    const MutexLock lock(mutex_);
    tried_to_open_ = true;
    tried_.notify_all();
  });
}

void StoreHost::await_first_opening() {
  MutexLock lock(mutex_);
  tried_.wait_for(lock, started_ + usual_recovery - LeaseClock::now(),
                  [this]() STRAKE_REQUIRES(mutex_) { return tried_to_open_; });
}

void StoreHost::close() {
  in_turn([this] {
    dismiss_clients();
    end_readers_service();
    MutexLock lock(mutex_);
    auto closing = std::move(open_);
    if (closing) last_accounts_ = closing->store().accounts();
    lock.unlock();
    closing.reset();
    owner_.tell(&Member::on_closed);
  });
}

void StoreHost::start_serving(MemberStore::Standbys standbys) {
  in_turn([this, standbys = std::move(standbys)] {
    opened()->serve(owner_, [this] { owner_.tell(&Member::on_archive_changed); }, standbys);
    routing_.visit([this](Routing::State& route) {
      route.host = opened()->service();
      route.account_service = opened()->account_service();
    });
    listener_.look_again();
    const MutexLock lock(answering_);
    primarys_service_ = service();
  });
}

void StoreHost::resume_serving() {
  change_route([](Routing::State& route) {
    if (route.host != nullptr) route.host->resume();
  });
}

void StoreHost::warn_clients(const cluster::Address& heir) {
  in_turn([this, heir] {
    const protocol::Failure notice{.cause = Cause::moving,
                                   .message = "the primary is about to hand over to " + heir.name,
                                   .holder = heir.for_clients};
    if (service() != nullptr &&
        service()->tell_all(notice, time_for_each_warning, longest_warning)) {
      std::this_thread::sleep_for(time_for_a_handshake);
    }
    owner_.tell(&Member::on_clients_warned);
  });
}

void StoreHost::stop_serving(const std::optional<cluster::Address>& successor) {
  in_turn([this, successor] {
    if (service() == nullptr) return;
    if (successor) {
      stop_admitting();
      const protocol::Failure notice{.cause = Cause::leaving,
                                     .message = "the primary is handing over to " + successor->name,
                                     .holder = successor->for_clients};
      service()->recall(notice, [this](Time last_lost) {
        owner_.tell(
            [last_lost](Member& member, Time now) { member.on_leases_returned(last_lost, now); });
      });
    } else {
      dismiss_clients();
    }
    opened()->leave_archive();
  });
}

void StoreHost::end_service() {
  in_turn([this] {
    dismiss_clients();
    {
      const MutexLock lock(mutex_);  // Its holders use the service.
      open_->withdraw_service();
    }
    opened()->end_service();
    owner_.tell(&Member::on_service_ended);
  });
}

std::optional<CommitNumber> StoreHost::visible_commit() {
  const MutexLock lock(answering_);
  if (primarys_service_ == nullptr || !primarys_service_->may_serve()) return std::nullopt;
  return primarys_service_->visible_commit();
}

void StoreHost::admit_readers() {
  in_turn([this] {
    route_readers_to(&opened()->admit_readers([this] { owner_.tell(&Member::on_reader); }));
  });
}

void StoreHost::confirm(const Confirmation& confirmation) {
  const MutexLock lock(answering_);
  if (readers_service_ != nullptr) readers_service_->confirmations().on_answer(confirmation);
}

void StoreHost::dismiss_readers() {
  in_turn([this] {
    end_readers_service();
    owner_.tell(&Member::on_readers_gone);
  });
}

void StoreHost::route_readers_to(ReaderService* readers) {
  ServiceHost* const host = readers != nullptr ? &readers->host() : nullptr;
  {
    const MutexLock in_use(mutex_);  // Its holders use the service.
    const MutexLock lock(answering_);
    readers_service_ = host;
  }
  routing_.visit([&](Routing::State& route) {
    route.readers_host = host;
    route.readers_accounts = readers != nullptr ? &readers->accounts() : nullptr;
  });
  listener_.look_again();
}

void StoreHost::end_readers_service() {
  route_readers_to(nullptr);
  if (const auto readers = opened() != nullptr ? opened()->withdraw_readers() : nullptr) {
    readers->host().dismiss_all({Cause::unavailable, "this standby no longer serves readers"});
  }
}

void StoreHost::stop_admitting() {
  {
    const MutexLock lock(answering_);
    primarys_service_ = nullptr;
  }
  routing_.visit([](Routing::State& route) {
    route.host = nullptr;
    route.account_service = nullptr;
  });
  listener_.look_again();
}

void StoreHost::dismiss_clients() {
  stop_admitting();
  if (service() == nullptr) return;
  service()->dismiss_all({Cause::not_primary, "this member is no longer the primary"});
}

void StoreHost::list_members(std::vector<std::string> addresses) {
  change_route([this, addresses = std::move(addresses)](Routing::State& route) {
    if (!route.members) route.members = {.signed_lineage = lineage_};
    route.members->addresses = addresses;
    if (route.host != nullptr) route.host->tell_all(*route.members);
  });
}

void StoreHost::note_quorum(bool in_serving_quorum) {
  change_route([in_serving_quorum](Routing::State& route) {
    if (route.members) route.members->in_serving_quorum = in_serving_quorum;
  });
}

void StoreHost::reject_with(protocol::Failure rejection) {
  change_route(
      [rejection = std::move(rejection)](Routing::State& route) { route.rejection = rejection; });
}

std::optional<Accounts> StoreHost::accounts() {
  const MutexLock lock(mutex_);
  return open_ ? open_->store().accounts() : last_accounts_;
}

bool StoreHost::accepts_account(const protocol::Hello& hello) {
  auto known = accounts();
  return known && ActiveAccounts(*std::move(known)).verify(hello.account, hello.secret, [](Role) {
  }) == ActiveAccounts::Finding::admitted;
}

std::vector<std::string> StoreHost::problems() {
  const MutexLock lock(mutex_);
  if (!open_) return {};
  const StoreStatus store = open_->store().status();
  const std::string status = core::Report().to_json(
      service() != nullptr ? store : as_standby(store), open_->server_health()->what_was_told());
  return nlohmann::json::parse(status).at("problems");
}

void StoreHost::follow_archive() {
  const MutexLock lock(mutex_);
  if (open_) open_->follow_archive();
}

ArchiveWritten StoreHost::written_archive() {
  const MutexLock lock(mutex_);
  if (service() == nullptr) return {};
  const auto server_health = open_->server_health();
  ArchiveGate& gate = server_health->archive();
  return {gate.is_stuck() ? 0 : gate.reached(), open_->store().newest().commit(),
          mark_of(open_->store().accounts()).revision};
}

std::optional<ArchiveMark> StoreHost::overdue_mark() {
  const MutexLock lock(mutex_);
  return service() != nullptr ? open_->server_health()->archive().overdue_mark() : std::nullopt;
}

std::optional<CommitNumber> StoreHost::newest_commit() {
  const MutexLock lock(mutex_);
  return open_ ? std::optional(open_->store().newest().commit()) : std::nullopt;
}

std::optional<DurablePosition> StoreHost::durable_position() {
  const MutexLock lock(mutex_);
  if (!open_) return std::nullopt;
  Store& store = open_->store();
  return server::durable_position(store, [&store] { return store.replica().pages().epochs(); });
}

void StoreHost::note_backup(CommitNumber commit) {
  MutexLock lock(mutex_);
  const auto server_health = open_ ? open_->server_health() : nullptr;
  lock.unlock();
  if (server_health) server_health->archive().on_backup(commit);
}

std::optional<std::string> StoreHost::status_json() {
  const MutexLock lock(mutex_);
  if (service() != nullptr) return service()->status(3s);
  core::Report report;
  if (open_) {
    const Store& store = open_->store();
    report.state = {.history = store.history(), .commit = store.newest().commit()};
    core::HostReport host = open_->server_health()->report();
    if (resources_.archive->place())
      host.archive = core::HostReport::Archive();  // For the log that it keeps.
    MutexLock finding(answering_);
    ServiceHost* const readers = readers_service_;
    finding.unlock();
    const auto of_readers = readers != nullptr ? readers->report(3s) : nullptr;
    return (of_readers ? *of_readers : report).to_json(as_standby(store.status()), host);
  }
  core::HostReport host;
  owner_.add_to(host);
  return report.to_json({}, host);
}

void StoreHost::stop() {
  steps_.stop();
  route_changes_.stop();
  dismiss_clients();
  end_readers_service();
  if (opened()) opened()->stop();
}

std::optional<protocol::Hello> StoreHost::challenge(std::span<const OldLogin> old_logins) const {
  const Store& store = opened()->store();
  const std::optional<Accounts> accounts = store.accounts();
  if (!accounts || accounts->by_name.empty()) return std::nullopt;
  // Any of them may be one that an old folder lacks.
  const auto& [name, account] =
      *std::next(accounts->by_name.begin(), net::random_number() % accounts->by_name.size());
  const Keys& keys = resources_.folder.keys();
  const core::Settings settings{.signing_key = keys.signing};
  protocol::Hello hello{
      .account = name,
      .secret = secret_of(keys, name, account.salt),
      .witness = core::HistorySigner(settings, store).attest(store.newest().commit()),
      .lineage = owner_.needs_a_standby() ? quorums_lineage_ : lineage_};
  if (!old_logins.empty() && net::random_number() % 2 == 0) {
    const OldLogin& login = old_logins[net::random_number() % old_logins.size()];
    hello.account = login.account;
    hello.secret = login.secret;
  }
  return hello;
}

void StoreHost::finish() {
  if (opened() != nullptr) opened()->store().close();
}

}  // namespace strake::server
