#pragma once
#include "bench/check/connection.hpp"
#include "bench/cli/commands.hpp"
#include "bench/work/address.hpp"

namespace strake::bench {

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
