#pragma once
#include <deque>
#include <map>

#include "cluster/messages.hpp"
#include "sim/scheduler.hpp"

namespace strake::sim {

// The network between members. It is less kind than real links: a message that was held may arrive
// after later ones, and at a later process than it was meant for.
class Wires {
 public:
  enum class Fate : std::uint8_t { pass, lose, hold };
  using Name = cluster::Name;
  using Deliver = std::function<void(const Name& from, const Name& to, cluster::Message)>;

  Wires(Scheduler& scheduler, Deliver deliver)
      : scheduler_(scheduler), deliver_(std::move(deliver)) {}

  void send(const Name& from, const Name& to, const cluster::Message& message);
  // For what is sent that way from now on.
  void set(const Name& from, const Name& to, Fate fate);
  // Lets what has been held that way go on.
  void release(const Name& from, const Name& to);

  // Decides for each message on a wire that passes them.
  std::function<Fate(const Name& from, const Name& to, const cluster::Message&)> filter;
  Duration most_delay = 100us;
  Duration time_per_byte{};  // In each lane of each wire.

 private:
  struct Queue {
    std::deque<Buffer> in_flight;
    Duration busy_until{};
  };
  struct Wire {
    Fate fate = Fate::pass;
    std::map<cluster::Lane, Queue> lanes;
    std::vector<cluster::Message> held;
  };

  void carry(const Name& from, const Name& to, const cluster::Message& message);

  Scheduler& scheduler_;
  Deliver deliver_;
  std::map<std::pair<Name, Name>, Wire> wires_;
};

}  // namespace strake::sim
