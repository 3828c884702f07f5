#pragma once
#include <map>

#include "runtime/accounts/account_service.hpp"
#include "runtime/archive/archiver.hpp"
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
  const Lineage lineage;  // The folder's.
};

// Where the other members were told to archive, by their names.
using OthersArchives = std::map<std::string, std::filesystem::path>;

// One opening of a member's store, with its threads. It begins as a standby's, and may come to be
// served, once.
class MemberStore {
 public:
  // Recovers. Throws as Store does.
  MemberStore(const MemberResources& resources, AsMember how, ServerHealth::Addition addition);
  MemberStore(const MemberStore&) = delete;
  MemberStore& operator=(const MemberStore&) = delete;
  ~MemberStore() { stop(); }

  [[nodiscard]] Store& store() { return store_; }
  [[nodiscard]] const std::shared_ptr<ServerHealth>& server_health() const {
    return server_health_;
  }
  void wake_writer() { flush_wanted_.raise(); }
  void wake_indexer() { threads_->wake_indexer(); }

  void serve(PrimaryLease& primary_lease, const OthersArchives& others);
  // Both are null until then.
  [[nodiscard]] ServiceHost* service() const { return served_by_; }
  [[nodiscard]] AccountService* account_service() const { return account_service_.get(); }
  // Has the archiver copy the last commits, and leave the archive to the next primary. It waits
  // only for a moment, and then leaves the archiver behind.
  void leave_archive();
  // Ends every thread that uses the store.
  void stop();

 private:
  struct Archiving;

  const MemberResources& resources_;
  Store store_;
  const std::shared_ptr<ServerHealth> server_health_;
  std::shared_ptr<Archiving> archiving_;
  Signal flush_wanted_;
  std::unique_ptr<ServiceHost> service_;
  std::atomic<ServiceHost*> served_by_ = nullptr;
  std::unique_ptr<StoreThreads> threads_;
  std::unique_ptr<AccountService> account_service_;
};

}  // namespace strake::server
