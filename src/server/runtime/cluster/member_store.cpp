#include "runtime/cluster/member_store.hpp"

#include <future>

#include <spdlog/spdlog.h>

#include "net/threads.hpp"
#include "runtime/archive/archive_hooks.hpp"
#include "runtime/sizing.hpp"

namespace strake::server {
namespace {

constexpr auto time_to_leave_archive = std::chrono::milliseconds(300);

}  // namespace

// Owns all that an archiver uses, so that one which hangs can outlive the store.
struct MemberStore::Archiving {
  Archiving(const MemberResources& resources, Store& lent, PrimaryLease& primary,
            std::shared_ptr<ServerHealth> shared)
      : store(lent),
        primary_lease(primary),
        folder(resources.folder),
        server_health(std::move(shared)),
        archiver(resources.options.archive.value(), folder, store, server_health->archive(), alarm,
                 ArchiverThread::Use::succeeding) {}

  void report_loss() noexcept {
    try {
      try {
        alarm.rethrow_if_sounded();
      } catch (const Error& proof) {
        primary_lease->on_lost_commit(proof.what());
      }
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it no longer leads.
    }
  }

  const RevocableRef<Store> store;
  const RevocableRef<PrimaryLease> primary_lease;
  const Folder folder;
  const std::shared_ptr<ServerHealth> server_health;
  Alarm alarm{[this] { report_loss(); }};
  ArchiverThread archiver;
};

MemberStore::MemberStore(const MemberResources& resources, AsMember how,
                         ServerHealth::Addition addition)
    : resources_(resources),
      store_(resources.disk, fitted(resources.options.store), how),
      server_health_(
          std::make_shared<ServerHealth>(resources.folder, resources.disk, std::move(addition))) {
  const auto publish = [this](Forced forced) {
    server_health_->archive().let_through(forced.state.commit());
    if (ServiceHost* const served = served_by_) served->on_forced(std::move(forced));
  };
  threads_ = std::make_unique<StoreThreads>(store_, flush_wanted_, publish, *server_health_,
                                            resources.alarm);
}

void MemberStore::serve(PrimaryLease& primary_lease, const OthersArchives& others) {
  if (resources_.options.archive) {
    archiving_ = std::make_shared<Archiving>(resources_, store_, primary_lease, server_health_);
    if (archiving_->alarm.sounded()) return;
  }
  std::optional<std::filesystem::path> marked = resources_.options.archive;
  for (const auto& [member, archive] : others) {
    if (!marked) marked = archive;
    pass_archive_over(archive, *marked, store_.history());
  }
  mark_what_archive_lacks(server_health_->archive(), marked, resources_.folder, store_);
  core::Settings settings =
      core_settings(resources_.folder.keys(), resources_.lineage, resources_.options.store);
  // The lease held when the Hello was let in.
  settings.is_serving_quorum = [&primary_lease] { return primary_lease.needs_a_standby(); };
  settings.old_leases_ended = true;
  service_ = std::make_unique<ServiceHost>(
      std::move(settings), pool_bytes(resources_.options.store), store_,
      ServiceHost::Dependencies{resources_.workers, flush_wanted_, *server_health_,
                                resources_.alarm, &primary_lease});
  served_by_ = service_.get();
  account_service_ =
      std::make_unique<AccountService>(resources_.folder, store_, store_.accounts().value(),
                                       *service_, *server_health_, resources_.alarm);
}

void MemberStore::leave_archive() {
  if (!archiving_) return;
  const RevocableRef<Store> lent = archiving_->store;
  archiving_->primary_lease.take_back();
  archiving_->archiver.finish();
  const auto left = std::make_shared<std::promise<void>>();
  const auto leaving = left->get_future();
  const auto last_owner = std::make_shared<std::shared_ptr<Archiving>>(std::move(archiving_));
  net::start_thread("strake-archive", [last_owner, left] {
    last_owner->reset();
    left->set_value();
  }).detach();
  if (leaving.wait_for(time_to_leave_archive) != std::future_status::ready) {
    spdlog::warn("the archive does not answer, so the next primary must copy the last commits");
  }
  lent.take_back();
}

void MemberStore::stop() {
  if (service_) service_->drain();
  account_service_.reset();
  leave_archive();
  threads_.reset();
  served_by_ = nullptr;
  service_.reset();
}

}  // namespace strake::server
