#pragma once
#include <condition_variable>
#include <deque>
#include <set>
#include <thread>

#include "accounts/account_request.hpp"
#include "base/mutex.hpp"
#include "runtime/accounts/active_accounts.hpp"
#include "runtime/archive/archive_steward.hpp"
#include "runtime/connections/service_host.hpp"
#include "runtime/health/server_health.hpp"

namespace strake::server {

// Carries out the requests of `strake user` and `strake grant` in turn, on a thread of its own: it
// has the core log each change, and waits until that is durable. In between it watches the file of
// keys for damage, which would stop the next start, and logs an archive that a start has named.
class AccountService {
 public:
  using Reply = std::function<void(CommandReply)>;

  // `accounts` are the store's or, if it had no room to import them, those that it should have.
  AccountService(const Folder& folder, const Store& store, Accounts accounts, ServiceHost& host,
                 ServerHealth& server_health, ArchiveSteward archive, Alarm& alarm);
  AccountService(const AccountService&) = delete;
  AccountService& operator=(const AccountService&) = delete;
  ~AccountService();

  [[nodiscard]] const ActiveAccounts& active_accounts() const { return active_accounts_; }
  // `reply` is called on the account service's thread, unless the server stops first.
  void submit(AccountRequest request, Reply reply);

 private:
  using Job = std::function<void()>;
  struct Stopped {};

  void add_job(Job job);
  void run();
  [[nodiscard]] std::optional<Job> next_job();
  [[nodiscard]] CommandReply carry_out(const AccountRequest& request);
  [[nodiscard]] protocol::Reply carry_out(NotedGrantChange noted);
  // Both say whether the disk had room, and throw Stopped.
  bool import_accounts();
  [[nodiscard]] bool log(const AccountRecord& record);
  void check_keys();
  void tend_archive();
  void tend_names();

  const Folder& folder_;
  ServiceHost& host_;
  ServerHealth& server_health_;
  ArchiveSteward archive_;
  ActiveAccounts active_accounts_;
  bool imported_;
  std::set<std::string> revoked_salts_;  // So that an add which is sent twice revives none.

  Mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_ STRAKE_GUARDED_BY(mutex_);
  std::atomic<bool> stopping_ = false;
  std::jthread thread_;
};

}  // namespace strake::server
