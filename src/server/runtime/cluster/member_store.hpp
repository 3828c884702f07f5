#pragma once
#include "runtime/accounts/account_service.hpp"
#include "runtime/archive/archiver.hpp"
#include "runtime/cluster/archive_posts.hpp"
#include "runtime/cluster/reader_service.hpp"
#include "runtime/serve.hpp"
#include "runtime/store_threads.hpp"
#include "store/as_member.hpp"

namespace strake::server {

// What outlives every opening of a member's store.
struct MemberResources {
  const ServeOptions& options;
  const Folder& folder;
  WatchedDisk& disk;
  Workers& workers;
  Alarm& alarm;
  AnchorKeeper& anchor;
  const Lineage lineage;  // The folder's.
  std::shared_ptr<ArchiveChoice> archive;
};

// One opening of a member's store, with its threads. It begins as a standby's, and may come to be
// served.
class MemberStore {
 public:
  // Recovers. Throws as Store does.
  MemberStore(const MemberResources& resources, AsMember how, ServerHealth::Addition addition);
  MemberStore(const MemberStore&) = delete;
  MemberStore& operator=(const MemberStore&) = delete;
  ~MemberStore() { stop(); }

  [[nodiscard]] Store& store() { return store_; }
  // Each service has a new one.
  [[nodiscard]] std::shared_ptr<ServerHealth> server_health() const { return threads_->health(); }
  void wake_log() { threads_->on_work(); }

  // Learns which archive the log names. A standby keeps log for that.
  void follow_archive();
  // What they do in the archive for a primary. Neither call waits.
  struct Standbys {
    std::function<std::future<void>(const ArchiveClaimed&)> check;  // Null if there is no need.
    ArchiveMarker::Helpers mark;
  };
  // `on_archive_changed` is called again and again once the log names another archive.
  void serve(PrimaryLease& primary_lease, std::function<void()> on_archive_changed,
             const Standbys& standbys);
  // Both are null until then.
  [[nodiscard]] ServiceHost* service() const { return served_by_; }
  [[nodiscard]] AccountService* account_service() const { return account_service_.get(); }
  // Has the archiver copy the last commits, and leave the archive to the next primary. It waits
  // only for a moment, and then leaves the archiver behind.
  void leave_archive() { archiving_.reset(); }
  // From now on service() is null, and it hears of no more commits.
  void withdraw_service();
  // After that, destroys it, and leaves the store as a standby's.
  void end_service();
  // For a standby. It has that service until the second is called, and gives it up to be destroyed.
  ReaderService& admit_readers(std::function<void()> ask_primary);
  [[nodiscard]] std::unique_ptr<ReaderService> withdraw_readers();
  // Ends every thread that uses the store.
  void stop();

 private:
  [[nodiscard]] std::shared_ptr<ServerHealth> new_health() const;

  const MemberResources& resources_;
  const ServerHealth::Addition addition_;
  Store store_;
  Mutex choosing_;
  bool has_chosen_ STRAKE_GUARDED_BY(choosing_) = false;  // The archive to serve with.
  std::optional<Archiving> archiving_;
  std::unique_ptr<ServiceHost> service_;
  Mutex publishing_;
  std::atomic<ServiceHost*> served_by_ = nullptr;
  std::unique_ptr<ReaderService> readers_ STRAKE_GUARDED_BY(publishing_);
  std::unique_ptr<StoreThreads> threads_;
  std::unique_ptr<AccountService> account_service_;
};

}  // namespace strake::server
