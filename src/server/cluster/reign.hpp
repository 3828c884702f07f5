#pragma once
#include "cluster/feed.hpp"

namespace strake::cluster {

// One term's primary: what is durable, how long its lease lasts, and who is in sync.
//
// 1. A record is durable once every required member has forced it.
// 2. The lease runs from the sending of a heartbeat that every required member has answered.
// 3. The required members are the in-sync set, and during a change the new set as well.
// 4. A change goes to the register once each member of the new set has forced the whole log as of
//    its beginning, and has answered a heartbeat sent since. From then on only the register ends
//    it.
// 5. A change never leaves fewer than two members.
class Reign {
 public:
  // The store's epoch has begun, after a log that ended at `end`.
  Reign(Parts& parts, OpenStore open, LogPoint end, Time now);

  void on_group(const Buffer& group, Time now);
  void on_ack(const Name& from, const Ack& ack, Time now);
  void on_copy_ack(const Name& from, const CopyAck& ack, Time now);
  void on_register();
  void heartbeat(Time now);
  // Changes the in-sync set to suit the members' health.
  void advance(Time now);

  // When advance() has something to send.
  [[nodiscard]] Time due() const { return pace_.due(); }
  [[nodiscard]] Time lease_end() const;
  [[nodiscard]] bool changing() const { return change_.has_value(); }
  // Whether another primary might do better: nobody answers this one, or it needs the register and
  // cannot reach it.
  [[nodiscard]] bool stranded(Time now) const;
  [[nodiscard]] Trouble trouble(const Name& name, Time now) const;
  // Whether that member could take over now, without asking anyone.
  [[nodiscard]] bool could_succeed(const Name& name, Time now) const;

 private:
  struct Change {
    Names in_sync;
    std::uint64_t whole = 0;
    Time began;
    std::optional<Swap> swap;
  };

  [[nodiscard]] bool required(const Name& name) const;
  void replicate();
  [[nodiscard]] Names wanted_set(Time now) const;
  [[nodiscard]] bool ready(const Change& change) const;

  Parts& parts_;
  OpenStore open_;
  Time expects_answers_from_;  // Not while a member that it hears has no store open.
  RecentLog recent_;
  CatchUpPace pace_;
  std::map<Name, Feed> feeds_;  // For every other member, and every required one.
  std::optional<Change> change_;
  std::uint64_t replicated_ = 0;
};

}  // namespace strake::cluster
