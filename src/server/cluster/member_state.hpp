#pragma once
#include "cluster/disk_watch.hpp"
#include "cluster/follower.hpp"
#include "cluster/foundings.hpp"
#include "cluster/leadership.hpp"
#include "cluster/member.hpp"
#include "cluster/reader_gate.hpp"
#include "cluster/service_gate.hpp"
#include "cluster/witnesses.hpp"

namespace strake::cluster {

// The parts of a member, and what passes between them.
//
// 1. It follows and stands only once it has read the register, and it refuses terms before the
//    highest that it knows.
// 2. It is trusted to have all that it ever acknowledged once it has led, or has forced a primary's
//    whole log, in this process and founding and on this copy of the store.
// 3. It follows, leads or takes a copy, never two at once. After leading, it reopens its store,
//    unless it has handed over with all of its log durable.
// 4. Its disk records the founding, and that it has met another member, before it begins to follow
//    one or adds one to the in-sync set.
// 5. It gives up none of its log for a primary that has halted, since that may be what was lost.
struct Member::State {
  State(const Settings& settings, Membership membership, Disk& disk, Host& host,
        Register& the_register, Time now);

  // Does whatever the present state calls for. Events that are frequent skip it.
  void advance(Time now);
  void heartbeat(Time now);
  [[nodiscard]] Report report(Time now) const;
  void announce(Report self, Time now);
  [[nodiscard]] bool in_serving_quorum(Time now) const;
  void take_witness(const Evidence& evidence, Time now);
  void judge_witnesses(Time now);

  void on_register(const Registered& registered, Time now);
  void on_opened(Store& store);
  void on_report(const Name& from, const Report& report, Time now);
  void on(const Name& from, Append append, Time now);
  void on(const Name& from, Ack ack, Time now);
  void on(const Name& from, const Handover& handover, Time now);
  void on(const Name& from, const SwapWanted& wanted, Time now);
  void on(const Name& from, const SwapSettled& settled, Time now);
  void on(const Name& from, const CopyWanted& wanted, Time now);
  void on(const Name& from, Copy copy, Time now);
  void on(const Name& from, const PagesWanted& wanted, Time now);
  void on(const Name& from, const PageCopies& copies, Time now);
  void on(const Name& from, const ReceiptsWanted& wanted, Time now);
  void on(const Name& from, const ReceiptsCopy& copy, Time now);
  void on(const Name& from, const LogWanted& wanted, Time now);
  void on(const Name& from, LogCopy copy, Time now);
  void on(const Name& from, const CacheWanted& wanted, Time now);
  void on(const Name& from, const CacheListing& listing, Time now);
  void on(const Name& from, const RelayWanted& wanted, Time now);
  void on(const Name& from, RelayedLog relayed, Time now);
  void on(const Name& from, const StateWanted& wanted, Time now);
  void on(const Name& from, const StateShown& shown, Time now);

  // These are for a member that leads.
  [[nodiscard]] std::optional<Name> best_successor(Time now) const;
  void step_down(const Name& next, const std::string& reason, Time now);
  void resign(const std::string& reason, Time now);
  // The service that it has handed over has ended.
  void finish_retiring(Time now);
  void halt(const std::string& reason, Time now);
  [[nodiscard]] const Address& address_of(const Name& member) const;

  Parts parts;
  StoreKeeper keeper;
  DiskWatch watch;
  Election election;
  Foundings foundings;
  ServiceGate gate;
  ReaderGate readers{parts};
  Witnesses witnesses;
  bool trusted = false;
  bool unreachable = false;
  Trouble disk_trouble = Trouble::none;
  bool behind_archive = false;
  ArchiveWait archive_wait{};
  bool lacks_archive = false;
  Trouble left_for = Trouble::none;  // Why it gave up leading, until its store is open again.

  std::optional<Follower> follower;
  std::optional<Leadership> leadership;
  Name heir;                      // While its clients are warned of a switchover.
  std::optional<Name> successor;  // Once it has stopped serving.

  const Time started;
  Time next_heartbeat;
  Time woken = Time::min();

 private:
  // What the others are told of at once.
  using News =
      std::tuple<Founding, Revision, Term, Role, bool, bool, std::optional<Proposal::Step>>;

  // From a handover until the service has ended, it can neither follow nor stand.
  struct Retirement {
    Time began;
    std::optional<std::pair<Name, Append>> unanswered;  // The latest.
  };

  [[nodiscard]] storage::LogPipeline& log() { return keeper.open()->store.replica().log(); }
  void check_rules();
  void save_membership();
  void set_members(const std::vector<Address>& members, ListVersion version);
  void learn_register(const Registered& registered, Time now);
  void forget_register(const std::string& reason, Time now);
  void learn_term(Term term, Time now);
  // Says whether a message of that term counts.
  [[nodiscard]] bool heeds(const Name& from, Term term, Time now);
  void on_forced(Time now);
  void note_work(Time now);
  [[nodiscard]] bool needs_copy(Time now) const;
  void tend_store(Time now);
  void campaign(Time now);
  void rule(Time now);
  void hand_over(Time now);
  void stop_leading(const std::string& reason, Time now);
  void halt_for_a_witness(Time now);

  const Jobs::Owner owner_ = Jobs::new_owner();
  std::uint64_t incarnation_ = 0;  // Zero until its first heartbeat.
  News announced_;
  std::optional<Retirement> retirement_;
  Time read_at_ = Time::min();
  Time next_mark_ = Time::min();
};

}  // namespace strake::cluster
