#pragma once
#include <condition_variable>
#include "base/mutex.hpp"
#include "cluster/member.hpp"
#include "core/sessions/proofs.hpp"
#include "folder/member_file.hpp"
#include "runtime/cluster/member_store.hpp"
#include "runtime/listener/listener.hpp"

namespace strake::server {

// Opens and closes a member's store, and starts and stops serving it: see cluster::Host, whose
// calls these are. It does so in the order asked, on a thread that may wait.
class StoreHost {
 public:
  using Event = std::function<void(cluster::Member& member, Time now)>;
  // How it reaches the member, from any thread.
  class Owner : public PrimaryLease {
   public:
    virtual void tell(Event event) = 0;
    virtual void add_to(core::HostReport& report) = 0;
  };

  StoreHost(const MemberResources& resources, Routing& routing, Listener& listener, Owner& owner)
      : resources_(resources), routing_(routing), listener_(listener), owner_(owner) {}

  // These are for the member's thread.
  void open(AsMember how);
  void close();
  void wake_log() { opened()->wake_log(); }
  void start_serving(MemberStore::Standbys standbys);
  void resume_serving();
  void warn_clients(const cluster::Address& heir);
  void stop_serving(const std::optional<cluster::Address>& successor);
  void end_service();
  [[nodiscard]] std::optional<CommitNumber> visible_commit();
  void admit_readers();
  void confirm(const Confirmation& confirmation);
  void dismiss_readers();
  // As in Links::Events. Only while it serves.
  [[nodiscard]] std::optional<protocol::Hello> challenge(
      std::span<const OldLogin> old_logins) const;
  // What clients are told of the cluster, and while this member does not serve.
  void list_members(std::vector<std::string> addresses);
  void note_quorum(bool in_serving_quorum);
  void reject_with(protocol::Failure rejection);

  // These are for any thread that may wait. The first gives up a few seconds after the start.
  void await_first_opening();
  // The newest that it has had.
  [[nodiscard]] std::optional<Accounts> accounts();
  [[nodiscard]] bool accepts_account(const protocol::Hello& hello);
  [[nodiscard]] std::vector<std::string> problems();
  void follow_archive();
  [[nodiscard]] ArchiveWritten written_archive();
  [[nodiscard]] std::optional<ArchiveMark> overdue_mark();
  [[nodiscard]] std::optional<CommitNumber> newest_commit();
  [[nodiscard]] std::optional<DurablePosition> durable_position();
  void note_backup(CommitNumber commit);
  // As `strake status --json`. Nothing if the core does not answer.
  [[nodiscard]] std::optional<std::string> status_json();

  // Ends every thread that uses the store. No other call may follow but the next.
  void stop();
  // Records a clean stop, once the member has gone.
  void finish();

 private:
  void in_turn(std::function<void()> step);
  void change_route(std::function<void(Routing::State&)> change);
  void heed_anchor(std::uint64_t history, const LogOutline& log);
  void stop_admitting();
  void dismiss_clients();
  void route_readers_to(ReaderService* readers);
  void end_readers_service();
  // `open_` without the mutex. Only steps change it, so this is for them, for the member's thread
  // while it knows the store to be open, and for anyone after stop().
  [[nodiscard]] MemberStore* opened() const STRAKE_UNCHECKED { return open_.get(); }
  [[nodiscard]] ServiceHost* service() const { return opened() ? opened()->service() : nullptr; }

  const MemberResources& resources_;
  Routing& routing_;
  Listener& listener_;
  Owner& owner_;
  const protocol::SignedLineage lineage_ =
      core::sign_lineage(resources_.lineage, false, resources_.folder.keys().tls);
  const protocol::SignedLineage quorums_lineage_ =
      core::sign_lineage(resources_.lineage, true, resources_.folder.keys().tls);

  Mutex mutex_;
  std::unique_ptr<MemberStore> open_ STRAKE_GUARDED_BY(mutex_);
  std::optional<Accounts> last_accounts_ STRAKE_GUARDED_BY(mutex_);  // When it was last closed.
  bool tried_to_open_ STRAKE_GUARDED_BY(mutex_) = false;
  std::condition_variable tried_;
  const Time started_ = LeaseClock::now();

  // The services that the member's thread may call, so nobody waits while they hold this.
  Mutex answering_;
  ServiceHost* primarys_service_ STRAKE_GUARDED_BY(answering_) = nullptr;
  ServiceHost* readers_service_ STRAKE_GUARDED_BY(answering_) = nullptr;

  JobPool steps_{{"strake-store"}};
  // Clients are sent on even while a step waits for a frozen disk.
  JobPool route_changes_{{"strake-desk"}};
};

}  // namespace strake::server
