#pragma once
#include <condition_variable>
#include <deque>
#include <set>
#include <thread>

#include "folder/account_request.hpp"
#include "runtime/roster.hpp"
#include "runtime/service_host.hpp"
#include "runtime/vitals.hpp"

namespace strake::server {

// Carries out the requests of `strake user` in turn, on a thread of its own: it has the core log
// each change, and waits until that is durable. In between it watches the file of keys for damage,
// which would stop the next start.
class Registrar {
 public:
  using Reply = std::function<void(CommandReply)>;

  // `accounts` are the store's or, if it had no room to import them, those that it should have.
  Registrar(const Folder& folder, const Store& store, Accounts accounts, ServiceHost& host,
            Vitals& vitals, Alarm& alarm);
  Registrar(const Registrar&) = delete;
  Registrar& operator=(const Registrar&) = delete;
  ~Registrar();

  [[nodiscard]] const Roster& roster() const { return roster_; }
  // `reply` is called on the registrar's thread, unless the server stops first.
  void submit(AccountRequest request, Reply reply);

 private:
  struct Job {
    AccountRequest request;
    Reply reply;
  };
  struct Stopped {};

  void run();
  [[nodiscard]] std::optional<Job> next_job();
  [[nodiscard]] CommandReply carry_out(const AccountRequest& request);
  // Both say whether the disk had room, and throw Stopped.
  bool import_accounts();
  [[nodiscard]] bool log(const AccountRecord& record);
  void check_keys();

  const Folder& folder_;
  ServiceHost& host_;
  Vitals& vitals_;
  Roster roster_;
  bool imported_;
  std::set<std::string> revoked_salts_;  // So that an add which is sent twice revives none.

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  std::atomic<bool> stopping_ = false;
  std::jthread thread_;
};

}  // namespace strake::server
