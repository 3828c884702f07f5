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
// The other models have their profiles' names. In that of `share`, the runs outside the catalogue
// are interleaved, and their assemblies are in an index. spatial.hpp, keys.hpp, tangle.hpp,
// refit.hpp and reissue.hpp say what theirs add.
namespace strake::bench {

// What is learnt by following those links. Assemblies are never erased.
struct Vessel {
  Shape shape;
  std::vector<ObjectId> assemblies;  // By run.
  std::vector<FileId> files;         // By block.

  // Throws std::runtime_error if none has been loaded.
  [[nodiscard]] static Vessel read(Database& database, Model model);
};

// Turns an id into the link that is stored, and back. No server can follow a masked link.
[[nodiscard]] inline ObjectId masked(ObjectId id, Model model) {
  constexpr std::uint64_t mask = 0xd1b54a32d192ed03;
  const bool plain = model == Model::yard || model == Model::tangle;
  return plain ? id : ObjectId{static_cast<std::uint64_t>(id) ^ mask};
}

// A model that is being loaded.
struct Loading {
  std::string url;
  std::size_t connections = 1;
  Shape shape;
  std::string prefix;  // Of its names.

  // Where a connection's range of the numbers below `count` begins, and the one before it ends.
  [[nodiscard]] std::uint32_t range_start(std::uint32_t count, std::size_t connection) const {
    return static_cast<std::uint32_t>(count * connection / connections);
  }
  // Runs `body` for stretches of up to `each` of those numbers, each in a transaction. It leaves
  // out the first `skipped` of every range.
  void in_stretches(
      std::uint32_t count, std::uint32_t each,
      const std::function<void(Transaction&, std::uint32_t first, std::uint32_t end)>& body,
      std::uint32_t skipped = 0) const;
  // Creates an index with a key for each part. `bind` adds the one with that rank among the keys.
  void fill_index(std::string_view name,
                  const std::function<void(Transaction&, IndexId, std::size_t)>& bind) const;
};

// What a loaded model has under its prefix and `name`. These throw WrongAnswer if it is gone.
[[nodiscard]] IndexId index_in(Database& database, Model model, std::string_view name);
[[nodiscard]] FileId file_in(Database& database, Model model, std::string_view name);
[[nodiscard]] ObjectId object_in(Database& database, Model model, std::string_view name);

// For the model of `share`.
inline constexpr const char* assemblies_index = "index";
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
