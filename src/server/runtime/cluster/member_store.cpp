#include "runtime/cluster/member_store.hpp"

#include <future>

#include <spdlog/spdlog.h>

#include "net/threads.hpp"
#include "runtime/sizing.hpp"

namespace strake::server {
namespace {

constexpr auto time_to_leave_archive = std::chrono::milliseconds(300);

}  // namespace

// Owns all that an archiver uses, so that one which hangs can outlive the store.
struct MemberStore::Archiving {
  Archiving(const Grounds& grounds, Store& lent, Mandate& primary, std::shared_ptr<Vitals> shared)
      : store(lent),
        mandate(primary),
        folder(grounds.folder),
        vitals(std::move(shared)),
        archiver(grounds.options.archive.value(), folder, store, vitals->archive(), alarm,
                 ArchiverThread::Use::succeeding) {}

  void report_loss() noexcept {
    try {
      try {
        alarm.rethrow_if_sounded();
      } catch (const Error& proof) {
        mandate->on_lost_commit(proof.what());
      }
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the reign is over.
    }
  }

  const Loan<Store> store;
  const Loan<Mandate> mandate;
  const Folder folder;
  const std::shared_ptr<Vitals> vitals;
  Alarm alarm{[this] { report_loss(); }};
  ArchiverThread archiver;
};

MemberStore::MemberStore(const Grounds& grounds, AsMember how, Vitals::Addition addition)
    : grounds_(grounds),
      store_(grounds.disk, fitted(grounds.options.store), how),
      vitals_(std::make_shared<Vitals>(grounds.folder, grounds.disk, std::move(addition))) {
  const auto publish = [this](Forced forced) {
    vitals_->archive().let_through(forced.state.commit());
    if (ServiceHost* const served = served_by_) served->on_forced(std::move(forced));
  };
  threads_ =
      std::make_unique<StoreThreads>(store_, flush_wanted_, publish, *vitals_, grounds.alarm);
}

void MemberStore::serve(Mandate& mandate) {
  if (grounds_.options.archive) {
    archiving_ = std::make_shared<Archiving>(grounds_, store_, mandate, vitals_);
    if (archiving_->alarm.sounded()) return;
  }
  core::Settings settings = core_settings(grounds_.folder.keys(), grounds_.options.store);
  settings.old_leases_ended = true;
  service_ =
      std::make_unique<ServiceHost>(std::move(settings), pool_bytes(grounds_.options.store), store_,
                                    ServiceHost::Surroundings{grounds_.workers, flush_wanted_,
                                                              *vitals_, grounds_.alarm, &mandate});
  served_by_ = service_.get();
  registrar_ = std::make_unique<Registrar>(grounds_.folder, store_, store_.accounts().value(),
                                           *service_, *vitals_, grounds_.alarm);
}

void MemberStore::leave_archive() {
  if (!archiving_) return;
  const Loan<Store> lent = archiving_->store;
  archiving_->mandate.take_back();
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
  registrar_.reset();
  leave_archive();
  threads_.reset();
  served_by_ = nullptr;
  service_.reset();
}

}  // namespace strake::server
