#pragma once
#include <functional>
#include <span>
#include <vector>

#include <strake/strake.hpp>

#include "bench/model/objects.hpp"
#include "bench/work/shared.hpp"

// How the model lies in Strake. The name "vessel" leads through groups of links to the top
// assemblies and to the blocks, and each block through more groups to its assemblies.
//
// The model of `share` has the name "share", and differs in three ways: outside the catalogue its
// runs are interleaved and their assemblies are in an index, and its links to parts are masked.
namespace strake::bench {

// What is learnt by following those links. Assemblies are never erased.
struct Vessel {
  Shape shape;
  std::vector<ObjectId> assemblies;  // By run.
  std::vector<FileId> files;         // By block.

  // Throws std::runtime_error if none has been loaded.
  [[nodiscard]] static Vessel read(Database& database, Model model);
};

// Turns a part's id into the link that its assembly stores, and back.
[[nodiscard]] inline ObjectId masked(ObjectId id, Model model) {
  constexpr std::uint64_t mask = 0xd1b54a32d192ed03;
  return model == Model::share ? ObjectId{static_cast<std::uint64_t>(id) ^ mask} : id;
}

// For the model of `share`.
[[nodiscard]] IndexId index_of_assemblies(View& view);
[[nodiscard]] std::string index_key(RunNumber run);

// One copy of a Vessel for this process and those forked later.
class SharedVessel {
 public:
  // Valid while the SharedVessel lives.
  struct Ids {
    Shape shape;
    std::span<const ObjectId> assemblies;
    std::span<const FileId> files;
  };

  // The first caller runs `read`, and the others wait for it. If it fails they wait for ever, so
  // whoever forked them must end them.
  [[nodiscard]] Ids get(const std::function<Vessel()>& read) const;

 private:
  struct Summary {
    Counter callers, assemblies, files;
    Counter objects;  // Set last.
  };
  Shared<Summary> summary_;
  Shared<ObjectId> assemblies_{Shape(largest_model).top(top_pages * tops_per_page)};
  Shared<FileId> files_{Shape(largest_model).blocks()};
};

// Builds the model, over that many connections. Returns false if it was there already, and throws
// if one of another size is. A load that is cut short can be started again.
bool load_vessel(const std::string& url, Model model, Shape shape, std::size_t connections);

}  // namespace strake::bench
