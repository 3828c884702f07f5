#pragma once
#include <exception>
#include <memory>

#include "cluster/host.hpp"
#include "cluster/settings.hpp"
#include "store/replica/log_outline.hpp"
#include "store/store.hpp"

namespace strake::cluster {

// One server's part in a cluster, for as long as its process lives: events in, effects out. It has
// no I/O, clock or thread of its own, and no call waits for the disk. Call it from one thread at a
// time, except where a call says otherwise. Each `now` is read after its event has happened, and
// never falls. Destroy it once its jobs and the store's threads have stopped, and before the store.
class Member {
 public:
  // Why a command was not carried out, in words for an operator.
  using Refusal = std::optional<std::string>;

  // It calls nobody yet. Its first on_timer() is due at once. Only deferred jobs touch the disk.
  Member(const Settings& settings, Membership membership, Disk& disk, Host& host,
         Register& the_register, Time now);
  ~Member();

  // Whether a client's Hello or message, which has arrived by `now`, may be acted on. If not, hold
  // it until Host::resume_serving() or Host::stop_serving(). From any thread, with no lock.
  [[nodiscard]] bool may_serve(Time now) const;
  // Whether a standby has to confirm that. Likewise from any thread.
  [[nodiscard]] bool needs_a_standby() const;
  // Whether it is such a primary, or hears one.
  [[nodiscard]] bool in_serving_quorum(Time now) const;

  // `from` is as the link has authenticated it.
  void on_message(const Name& from, Message message, Time now);
  // A link from that member was closed or reset, or has carried no byte for a second.
  void on_link_lost(const Name& from, Lane lane, Time now);
  // `founding` is the one in which the request was made.
  void on_register(const Founding& founding, const Registered& registered, Time now);
  void on_voter(const Voter& voter, Time now);

  // Before its store is first opened: an earlier process took a copy, and did not finish its check.
  void on_unchecked_copy();
  // Before either of the next two: its machine knows that the disk has gone back.
  void on_old_disk(const std::string& reason, bool has_store);
  void on_opened(Store& store, Time now);
  // Throws the error again if no other member can mend it, as for a part shared with another
  // folder.
  void on_no_store(const std::exception_ptr& error, Time now);
  void on_closed(Time now);
  void on_clients_warned(Time now);
  // `last_lost` is when a session last ended without its client's Goodbye, or Time::min().
  void on_service_ended(Time now);
  void on_leases_returned(Time last_lost, Time now);
  // A Hello or a message of a client that prefers a standby waits for the primary's confirmation.
  // Repeat it for a Hello that finds no service.
  void on_reader(Time now);
  void on_readers_gone(Time now);
  // Whether clients fail to reach this member. While they do, it leaves leading to another.
  void on_unreachable(bool unreachable, Time now);
  // Likewise for what the host finds wrong with its disks.
  void on_disk_trouble(Trouble trouble, Time now);
  // A Hello, for which may_serve() has said yes, shows a commit that this primary lacks. Nobody
  // serves that log again.
  void on_lost_commit(const std::string& reason, Time now);
  // What a client or another generation's primary has shown, which the service has not judged. It
  // is authentic, and is either a position with this member's own lineage, or a list by itself.
  void on_witness(const Evidence& evidence, Time now);
  // Whether the archive has a confirmed change that outline() lacks. That outweighs vouch().
  void on_archive_read(bool is_ahead, Time now);
  // As in Report.
  void on_archive_sought(ArchiveWait wait, bool lacks, Time now);
  // The primary gives up its store, so that whoever serves next uses the archive that is now set.
  void on_archive_changed(Time now);

  // Due at next_timer(), which any event may move.
  void on_timer(Time now);
  [[nodiscard]] Time next_timer() const;

  // An operator's commands. Each only begins its work, whose end shows in status().
  //
  // Hands over to `successor`, or to the best standby if that is empty.
  [[nodiscard]] Refusal switch_over(const Name& successor, Time now);
  // This disk has not been put back since it last caught up. Two members that are vouched for go on
  // without the third, and one of Stage::alone by itself: so `init` and `force` end with this call.
  [[nodiscard]] Refusal vouch(Time now);
  static constexpr std::string_view already_serving =
      "the cluster is serving, so nobody need be vouched for";
  // The ends of its refusals that may pass.
  static constexpr std::string_view another_recovers =
      "a member that may have more is still recovering";
  static constexpr std::string_view awaits_clients =
      "it has only just started, and a client may yet show a later commit";
  static constexpr std::string_view hears_nobody =
      "hears no other member, and one is never enough. Start another, or see `strake cluster "
      "force`";
  // For the primary. Adds a member, in place of `replaced` unless that is empty. It may be lost in
  // a failover, and is safe to repeat.
  [[nodiscard]] Refusal add_member(const Address& added, const Name& replaced, Time now);
  // Reads the whole store, and mends it from the other members. Repeat it with the same `request`
  // for as long as it gives `still_checking`. It gives nothing once the store is sound.
  [[nodiscard]] Refusal check_store(std::uint64_t request);
  static constexpr std::string_view still_checking = "it is still reading its database";

  [[nodiscard]] Status status(Time now) const;
  // Nothing unless its store is open.
  [[nodiscard]] std::optional<LogOutline> outline() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace strake::cluster
