#pragma once
#include "cluster/membership.hpp"

namespace strake::cluster {

// Who leads, and who may.
struct Configuration {
  Term term;
  Name primary;             // Who took over last. It may have died since.
  std::uint64_t epoch = 0;  // Its random id for that term.
  Names in_sync;            // Each of these has every durable record.
  std::vector<Address> members;
  ListVersion version;

  bool operator==(const Configuration&) const = default;
};

// Rises with each change of one founding's register. Zero if it has never been written.
using Revision = std::uint64_t;

struct Registered {
  Revision revision = 0;
  Configuration configuration;
};

// Names one etcd cluster. The members found a new one whenever the last cannot go on.
struct Founding {
  std::uint64_t number = 0;
  std::uint64_t token = 0;  // Random, and zero for none. It is part of the register's key.

  bool operator==(const Founding&) const = default;
};

// The state of a member's own etcd process.
struct Voter {
  // Of the last found() or join(), once the voter before that call is known to be dead.
  Founding founding;
  bool seated = false;  // It runs, and is no learner.
  Names seats;          // Who has a vote in that etcd, as last seen. Only for the status.
  std::string problem;  // Likewise: why it does not run, or cannot write.

  bool operator==(const Voter&) const = default;
};

// The one value on which the members agree, and this member's voter in the etcd that keeps it. No
// call waits. Each change of the voter is told to Member::on_voter().
//
// 1. Every start of a voter is on an empty folder, and a voter never outlives its member.
// 2. Only found() starts a new etcd cluster, and only once. A voter that dies joins as by join().
// 3. Reads and swaps go only through this member's own voter, and are dropped while it has no seat.
class Register {
 public:
  virtual ~Register() = default;

  // Each of these three first ends the voter, if there is one.
  // Starts one as a first seat of a new cluster. The others in `seats` do the same.
  virtual void found(const Founding& founding, const std::vector<Address>& seats) = 0;
  // Keeps trying to get one a seat, through a quorum of the other members' voters of that very
  // founding: it removes its old seat and those of former members, adds a learner and promotes it.
  virtual void join(const Founding& founding) = 0;
  virtual void leave() = 0;

  // Each of these two is answered through Member::on_register() with what the register held at some
  // moment after the call, and after its swap if that happened. A request or an answer may be late,
  // out of order or lost; the member asks again. An `expected` of zero creates the register.
  virtual void read() = 0;
  virtual void compare_and_swap(Revision expected, const Configuration& next) = 0;
};

}  // namespace strake::cluster
