#pragma once
#include "bench/model/objects.hpp"

// The model of `roam`. An area is a header and 60 assemblies, each stored beside its 19 parts. An
// assembly's first part is also a link of a cable route, which crosses the ship. Each header names
// the first link of one route.
namespace strake::bench {

inline constexpr std::uint32_t area_assemblies = 60;
inline constexpr std::uint32_t area_objects = 1 + area_assemblies * run_objects;
inline constexpr std::uint32_t shortest_route = 30;
inline constexpr std::uint32_t longest_route = 90;

[[nodiscard]] inline std::uint32_t areas_in(const Shape& shape) {
  return static_cast<std::uint32_t>(shape.objects() / area_objects);
}

// An object of that model: a Head, plain references, and random bytes. A header refers to its
// route and then to its assemblies, an assembly to its parts, and a link to the next one or to
// zero.
class Node {
 public:
  struct Head {
    std::uint32_t checksum = 0;  // Of all that follows it.
    std::uint32_t weight = 0;    // An assembly's is the sum of its parts'.
    std::uint32_t version = 0;   // Counts the edits of an assembly, or of a link's route.
    std::uint16_t author = 0;    // Tells apart two edits that claim one version.
    std::uint16_t references = 0;
  };

  Node() = default;
  // Points into `bytes`. Throws WrongAnswer if they fail their checksum.
  explicit Node(Bytes bytes);

  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] const Head& head() const { return head_; }
  // Throws WrongAnswer if it has no such reference.
  [[nodiscard]] ObjectId reference(std::size_t index) const;
  [[nodiscard]] Bytes references() const {
    return bytes_.subspan(sizeof(Head), head_.references * sizeof(ObjectId));
  }

 private:
  Bytes bytes_;
  Head head_;
};

// A Node that is about to be stored.
class Draft {
 public:
  Draft(std::size_t size, std::span<const ObjectId> references);
  // The same size, head and references.
  explicit Draft(const Node& node);

  [[nodiscard]] Node::Head& head() { return head_; }
  void refer(std::size_t index, ObjectId id) {
    store(&content_[sizeof head_ + index * sizeof id], id);
  }
  // Gives it a new payload and its checksum.
  [[nodiscard]] Bytes finish(Random& random);

 private:
  std::size_t size_;
  Node::Head head_;
  std::array<std::byte, 700> content_;
};

}  // namespace strake::bench
