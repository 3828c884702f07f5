#pragma once
#include "bench/check/connection.hpp"
#include "bench/cli/commands.hpp"
#include "bench/work/address.hpp"

namespace strake::bench {

struct ObjectChanges {
  std::vector<std::pair<ObjectId, std::string>> created, written;
  std::vector<ObjectId> erased;
};

// One connection to another store, for one purpose. Failures throw std::runtime_error.
class Session : public Access {
 public:
  // Returns false if the transaction lost a conflict.
  [[nodiscard]] virtual bool attempt(const std::function<void(Access&)>& body) = 0;

  // The size of the model, once it is all there.
  [[nodiscard]] virtual std::optional<std::uint64_t> loaded() = 0;
  virtual void begin_load() = 0;
  virtual void load(const Shape& shape, RunNumber first, std::uint32_t runs) = 0;
  virtual void end_load(const Shape& shape) = 0;

  // For `roam`, which knows objects only by their ids.
  virtual void make_room_for_objects() = 0;
  // As attempt(), and it commits what `body` returns.
  [[nodiscard]] virtual bool attempt_on_objects(const std::function<ObjectChanges()>& body) = 0;
  // Within an attempt, in one round trip. The bytes last until the attempt ends.
  virtual void get_objects(std::span<const ObjectId> ids,
                           const std::function<void(ObjectId, Bytes)>& found) = 0;
  // Within an attempt. A positive number that no other call gets.
  [[nodiscard]] virtual std::uint64_t new_serial() = 0;

  // The server must be on this machine.
  [[nodiscard]] virtual double cpu_seconds() = 0;
};

using Dial = std::unique_ptr<Session> (*)(const Address& address, Connection::Purpose purpose);

// A store whose URL is SCHEME://HOST:PORT/VIEWS/EDITS. The clients of a process take turns on
// that many connections for views and for edits, as they would behind an application server.
[[nodiscard]] System peer(std::string_view scheme, Dial dial);

std::unique_ptr<Session> dial_postgres_objects(const Address& address, Connection::Purpose purpose);
std::unique_ptr<Session> dial_postgres_groups(const Address& address, Connection::Purpose purpose);
std::unique_ptr<Session> dial_valkey(const Address& address, Connection::Purpose purpose);

}  // namespace strake::bench
