#pragma once
#include <vector>

#include <strake/strake.hpp>

#include "bench/model/objects.hpp"

// How the model lies in Strake. The name "vessel" leads through groups of links to the top
// assemblies and to the blocks, and each block through more groups to its assemblies.
namespace strake::bench {

// What a process learns once by following those links. Assemblies are never erased.
struct Vessel {
  Shape shape;
  std::vector<ObjectId> assemblies;  // By run.
  std::vector<FileId> files;         // By block.

  // Throws std::runtime_error if none has been loaded.
  [[nodiscard]] static Vessel read(Database& database);
};

// Builds the model, over that many connections. Returns false if it was there already, and throws
// if one of another size is. A load that is cut short can be started again.
bool load_vessel(const std::string& url, Shape shape, std::size_t connections);

}  // namespace strake::bench
