#pragma once
#include <string>

#include "bench/check/connection.hpp"

// The least that a store must offer for `roam` to run on it.
namespace strake::bench {

// One attempt at a transaction. A missing object is a WrongAnswer.
class Objects {
 public:
  virtual ~Objects() = default;
  // The bytes last until the attempt ends.
  [[nodiscard]] virtual Bytes read(ObjectId id) = 0;
  virtual void prefetch(std::span<const ObjectId> ids) = 0;
  virtual void write(ObjectId id, Bytes bytes) = 0;
  virtual void erase(ObjectId id) = 0;
  [[nodiscard]] virtual ObjectId create_near(ObjectId neighbour, Bytes bytes) = 0;

  // For loading. Objects are created side by side, in the file that the attempt last began.
  virtual void begin_file(const std::string& name) = 0;
  [[nodiscard]] virtual ObjectId create(Bytes bytes) = 0;
  // The one object that can be found without a reference.
  [[nodiscard]] virtual std::optional<ObjectId> root() = 0;
  virtual void set_root(ObjectId id) = 0;
};

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;
  // Reruns `body` until it has committed, serializably and durably.
  virtual void transact(Connection::Purpose purpose, const std::function<void(Objects&)>& body) = 0;
  [[nodiscard]] virtual Counters counters() = 0;
};

}  // namespace strake::bench
