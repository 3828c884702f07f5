#pragma once
#include <memory>

#include "bench/check/object_store.hpp"
#include "bench/model/area.hpp"

namespace strake::bench {

// All that a client of `roam` knows before it reads. It finds everything else by reference.
struct Ship {
  Shape shape;
  std::vector<ObjectId> headers;  // By area.

  // Throws std::runtime_error if none has been loaded.
  [[nodiscard]] static Ship read(ObjectStore& store);
};

// Builds the model, over that many connections. Returns false if it was there already, and throws
// if one of another size is. A load that is cut short can be started again.
bool load_ship(const std::function<std::unique_ptr<ObjectStore>()>& connect, Shape shape,
               std::size_t connections);

}  // namespace strake::bench
