#include "runtime/cluster/member_store.hpp"

#include "archive/link.hpp"
#include "runtime/archive/archive_hooks.hpp"
#include "runtime/sizing.hpp"
#include "store/commit/handover.hpp"
#include "store/replica/replica.hpp"

namespace strake::server {
namespace {

constexpr auto time_to_leave_archive = std::chrono::milliseconds(300);

}  // namespace

MemberStore::MemberStore(const MemberResources& resources, AsMember how,
                         ServerHealth::Addition addition)
    : resources_(resources),
      addition_(std::move(addition)),
      store_(resources.disk, fitted(resources.options.store), how) {
  store_.tail().wait_for_follower(resources.options.archive_required.value_or(false) &&
                                  !is_archive_skipped(resources.folder.directory()));
  follow_archive();
  const auto publish = [this](Forced forced) {
    const MutexLock lock(publishing_);
    if (ServiceHost* const served = served_by_) served->on_forced(std::move(forced));
  };
  const auto on_followed = [this] {
    const MutexLock lock(publishing_);
    if (readers_) readers_->catch_up();
  };
  threads_ = std::make_unique<StoreThreads>(store_, publish, new_health(), resources.anchor,
                                            resources.alarm, on_followed);
}

std::shared_ptr<ServerHealth> MemberStore::new_health() const {
  return std::make_shared<ServerHealth>(resources_.folder, resources_.disk, addition_);
}

void MemberStore::follow_archive() {
  const MutexLock lock(choosing_);
  if (has_chosen_) return;
  resources_.archive->learn(store_.accounts());
  store_.tail().keep_log(resources_.archive->place().has_value());
}

void MemberStore::serve(PrimaryLease& primary_lease, std::function<void()> on_archive_changed,
                        const Standbys& standbys) {
  follow_archive();
  MutexLock lock(choosing_);
  has_chosen_ = true;
  const std::optional<ArchivePlace> archive = resources_.archive->place();
  lock.unlock();
  const std::shared_ptr<ServerHealth> health = server_health();
  mark_left_archives(*resources_.archive, store_);
  resources_.archive->forget_earlier_paths();  // One that hangs would slow every takeover.
  if (archive) {
    const auto report_loss = [&primary_lease](const Alarm& alarm) {
      try {
        alarm.rethrow_if_sounded();
      } catch (const Error& proof) {
        primary_lease.on_lost_commit(proof.what());
      }
    };
    const Time deadline = LeaseClock::now() + ArchiveGate::longest_wait;
    archiving_.emplace(*archive, resources_.folder, store_,
                       std::shared_ptr<ArchiveGate>(health, &health->archive()),
                       ArchiverThread::Use::succeeding, report_loss);
    archiving_->limit_wait(time_to_leave_archive);
    if (archiving_->has_halted()) return;
    if (standbys.check) {
      const auto checked =
          standbys.check({store_.replica().log().progress().term, store_.epochs().back().after});
      // If the archive has not been reached, the first commit waits for its mark instead.
      if (health->archive().reached() != 0)
        std::ignore = checked.wait_for(deadline - LeaseClock::now());
    }
    mark_what_archive_lacks(health->archive(), *archive, store_, standbys.mark);
  }
  core::Settings settings =
      core_settings(resources_.folder.keys(), resources_.lineage, resources_.options.store);
  // The lease held when the Hello was let in.
  settings.is_serving_quorum = [&primary_lease] { return primary_lease.needs_a_standby(); };
  settings.old_leases_ended = true;
  service_ = std::make_unique<ServiceHost>(
      std::move(settings), pool_bytes(resources_.options.store), store_,
      ServiceHost::Dependencies{resources_.workers, [this] { threads_->on_work(); }, *health,
                                resources_.alarm, &primary_lease});
  served_by_ = service_.get();
  const ArchiveSteward::Rule rule{resources_.options.archive_required.value_or(false),
                                  resources_.folder.directory(), &store_.tail()};
  account_service_ = std::make_unique<AccountService>(
      resources_.folder, store_, store_.accounts().value(), *service_, *health,
      ArchiveSteward(resources_.archive, archive, rule, *health, std::move(on_archive_changed)),
      resources_.alarm);
}

void MemberStore::withdraw_service() {
  const MutexLock lock(publishing_);
  served_by_ = nullptr;
}

void MemberStore::end_service() {
  account_service_.reset();
  leave_archive();
  service_.reset();
  store_.handover().cancel();
  threads_->report_to(new_health());
  {
    const MutexLock lock(choosing_);
    has_chosen_ = false;
  }
  follow_archive();
}

ReaderService& MemberStore::admit_readers(std::function<void()> ask_primary) {
  core::Settings settings =
      core_settings(resources_.folder.keys(), resources_.lineage, resources_.options.store);
  settings.on_standby = true;
  settings.is_serving_quorum = [] { return true; };  // Its primary has confirmed each Hello.
  store_.replica().prepare_for_readers();
  auto readers = std::make_unique<ReaderService>(
      std::move(settings), pool_bytes(resources_.options.store), store_,
      ServiceHost::Dependencies{resources_.workers, [] {}, *server_health(), resources_.alarm,
                                nullptr, std::move(ask_primary)});
  const MutexLock lock(publishing_);
  readers_ = std::move(readers);
  readers_->catch_up();
  return *readers_;
}

std::unique_ptr<ReaderService> MemberStore::withdraw_readers() {
  const MutexLock lock(publishing_);
  store_.replica().log().followed().close();
  return std::move(readers_);
}

void MemberStore::stop() {
  std::ignore = withdraw_readers();
  if (service_) service_->drain();
  account_service_.reset();
  leave_archive();
  threads_->stop();
  served_by_ = nullptr;
  service_.reset();
}

}  // namespace strake::server
