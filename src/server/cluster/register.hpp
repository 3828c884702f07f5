#pragma once
#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace strake::cluster {

// A member's name, such as "server-2". No two machines may ever run under one name at once.
using Name = std::string;
using Names = std::vector<Name>;  // Ascending.

[[nodiscard]] inline bool contains(const Names& names, const Name& name) {
  return std::ranges::find(names, name) != names.end();
}

struct Address {
  Name name;
  std::string for_clients;  // As host:port.
  std::string for_members;

  bool operator==(const Address&) const = default;
};

// Who leads, and who may. An operator's command changes only `members`, unless it founds a cluster
// or forces one: it then names a history, keeps the term, and puts one member alone in sync.
struct Configuration {
  std::uint64_t history = 0;  // Of the database. A member that holds another stays out.
  std::uint64_t term = 0;     // Rises with each takeover.
  Name primary;               // Who took over last. It may have died since.
  std::uint64_t epoch = 0;    // Its random id for that reign.
  Names in_sync;              // Each of these has every durable record.
  std::vector<Address> members;

  bool operator==(const Configuration&) const = default;
};

// Rises with each change of the register. Zero if it has never been written.
using Revision = std::uint64_t;

struct Registered {
  Revision revision = 0;
  Configuration configuration;
};

// The one value on which the members agree. Neither call waits. Each is answered through
// Member::on_register() with what the register held at some moment after the call, and after its
// swap if that happened. A request or an answer may be late, out of order or lost; the member asks
// again.
class Register {
 public:
  virtual ~Register() = default;
  virtual void read() = 0;
  virtual void compare_and_swap(Revision expected, const Configuration& next) = 0;
};

}  // namespace strake::cluster
