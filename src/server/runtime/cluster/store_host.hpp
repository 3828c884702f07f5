#pragma once
#include "cluster/member.hpp"
#include "runtime/cluster/member_store.hpp"
#include "runtime/door.hpp"

namespace strake::server {

// Opens and closes a member's store, and starts and stops serving it: see cluster::Host, whose
// calls these are. It does so in the order asked, on a thread that may wait.
class StoreHost {
 public:
  using Event = std::function<void(cluster::Member& member, Time now)>;
  // How it reaches the member, from any thread.
  class Owner : public Mandate {
   public:
    virtual void tell(Event event) = 0;
    virtual void add_to(core::HostReport& report) = 0;
  };

  StoreHost(const Grounds& grounds, Reception& reception, Door& door, Owner& owner)
      : grounds_(grounds), reception_(reception), door_(door), owner_(owner) {}

  // These are for the member's thread.
  void open(AsMember how);
  void close();
  void wake_writer() { open_->wake_writer(); }
  void wake_indexer() { open_->wake_indexer(); }
  void start_serving();
  void resume_serving();
  void warn_clients(const cluster::Address& heir);
  void stop_serving(const std::optional<cluster::Address>& successor);
  // What clients are told of the cluster, and while this member does not serve.
  void list_members(protocol::Members members);
  void excuse(protocol::Failure excuse);

  // These are for any thread that may wait. The accounts are the newest that it has had.
  [[nodiscard]] std::optional<Accounts> accounts();
  // Whether its store is open, and those show every revocation in its log.
  [[nodiscard]] bool revocations_are_settled();
  [[nodiscard]] std::vector<std::string> problems();
  void note_backup(CommitNumber commit);
  // As `strake status --json`. Nothing if the core does not answer.
  [[nodiscard]] std::optional<std::string> status_json();

  // Ends every thread that uses the store. No other call may follow but the next.
  void stop();
  // Records a clean stop, once the member has gone. Gives the newest commit, if the store is open.
  std::optional<CommitNumber> finish();

 private:
  void in_turn(std::function<void()> step);
  void at_desk(std::function<void(Reception::State&)> change);
  void stop_admitting();
  void dismiss_clients();
  [[nodiscard]] ServiceHost* service() const { return open_ ? open_->service() : nullptr; }

  const Grounds& grounds_;
  Reception& reception_;
  Door& door_;
  Owner& owner_;

  // Guards the next two. Only steps change them, so they read them without it. So does the member's
  // thread, while it knows the store to be open.
  std::mutex mutex_;
  std::unique_ptr<MemberStore> open_;
  std::optional<Accounts> last_accounts_;  // When it was last closed.

  JobPool steps_{{"strake-store"}};
  // Clients are sent on even while a step waits for a frozen disk.
  JobPool desk_{{"strake-desk"}};
};

}  // namespace strake::server
