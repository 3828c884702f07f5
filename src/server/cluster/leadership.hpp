#pragma once
#include "cluster/feed.hpp"
#include "cluster/probation.hpp"

namespace strake::cluster {

// The primary's side of replication in one term. It decides what is durable, how long its lease
// lasts, and which members are in sync.
//
// 1. A record is durable once every member of the in-sync set has forced it. Fewer than three must
//    each have marked it too, since they have no third witness to the log's end.
// 2. The lease runs from the sending of a heartbeat that each of them has answered.
// 3. During a change, both rules must hold for the new set as well.
// 4. A change goes to the register once the whole log as of its beginning would be durable on the
//    new set, and each of that has answered a heartbeat sent since. From then on only the register
//    ends it.
// 5. A change never takes the set below two members.
class Leadership {
 public:
  // The store has begun to lead, and `groups` are its log from the durable point on.
  Leadership(Parts& parts, OpenStore& open, const std::vector<Buffer>& groups, Time now);

  void on_sealed(const Buffer& group, Time now);
  void on_forced(Time now);
  void on_ack(const Name& from, Ack ack, Time now);
  void on_link_lost(const Name& name);
  void on_register(const Configuration& before, Time now);
  void heartbeat(Time now);
  // Changes the in-sync set to suit the members' health.
  void advance(Time now);
  // Sends what the pace now allows.
  void pump(Time now);
  void set_members(std::vector<Address> members) { wanted_members_ = std::move(members); }

  [[nodiscard]] Time lease_end() const;
  [[nodiscard]] bool changing() const { return change_.has_value(); }
  // As they will be once the register has taken every change.
  [[nodiscard]] const std::vector<Address>& members() const { return wanted_members_; }
  // Whether another primary might do better: nobody answers this one or gets its log, or it needs
  // the register and cannot reach it.
  [[nodiscard]] bool stranded(Time now) const;
  [[nodiscard]] Trouble trouble(const Name& name, Time now) const;
  // As Feed's, for any.
  [[nodiscard]] bool cannot_read_log() const {
    return std::ranges::any_of(feeds_, [](const auto& it) { return it.second.cannot_read_log(); });
  }
  // Whether that member could take over now.
  [[nodiscard]] bool could_succeed(const Name& name, Time now) const;

 private:
  struct Change {
    Names in_sync;
    std::vector<Address> members;
    std::uint64_t whole = 0;
    Time began;
    std::optional<Swap> swap;
  };

  // The in-sync set and the one that it is changing to, which may be the same.
  [[nodiscard]] std::array<const Names*, 2> sets() const;
  // The least of something among a set's standbys, or `alone` if it has none.
  template <class Value>
  [[nodiscard]] Value least_of(const Names& set, Value (Feed::*get)() const, Value alone) const;
  void replicate(Time now);
  void compare_members(Time now);
  [[nodiscard]] bool is_slow(const Feed& feed, Time now) const;
  void tell_of_rooms();
  void tell_of_durable_end(Time now);
  [[nodiscard]] Names wanted_set(Time now) const;
  void plan_change(Time now);
  [[nodiscard]] bool ready(const Change& change) const;
  void begin_swap(Time now);

  Parts& parts_;
  OpenStore& open_;
  storage::LogPipeline& log_;
  Time expects_answers_from_;  // Not while a member that it hears is unable to follow.
  Outflow outflow_;
  std::uint64_t told_durable_end_ = 0;
  std::map<Name, Feed> feeds_;  // For every other member, and every one of sets().
  Slowness own_slowness_{parts_.settings};
  std::map<Name, Probation> probations_;
  std::vector<Address> wanted_members_;
  std::optional<Change> change_;
};

}  // namespace strake::cluster
