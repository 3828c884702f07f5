#include "bench/model/area.hpp"

namespace strake::bench {

Node::Node(Bytes bytes) : bytes_(bytes) {
  if (bytes.size() < sizeof head_ || !is_sealed(bytes)) {
    throw WrongAnswer("an object fails its checksum");
  }
  head_ = load<Head>(bytes.data());
}

ObjectId Node::reference(std::size_t index) const {
  if (index >= head_.references) throw WrongAnswer("a link leads to the wrong kind of object");
  return load<ObjectId>(&references()[index * sizeof(ObjectId)]);
}

Draft::Draft(std::size_t size, std::span<const ObjectId> references)
    : size_(size), head_{.references = static_cast<std::uint16_t>(references.size())} {
  std::ranges::copy(std::as_bytes(references), &content_[sizeof head_]);
}

Draft::Draft(const Node& node) : size_(node.size()), head_(node.head()) {
  std::ranges::copy(node.references(), &content_[sizeof head_]);
}

Bytes Draft::finish(Random& random) {
  const auto object = std::span(content_).first(size_);
  store(object.data(), head_);
  random.fill(object.subspan(sizeof head_ + head_.references * sizeof(ObjectId)));
  seal(object);
  return object;
}

}  // namespace strake::bench
