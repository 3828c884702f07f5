#include "model/stub.hpp"

#include <strake/limits.hpp>

#include "base/codec.hpp"

namespace strake {

static_assert(Stub::pages_for(max_object) <= Stub::direct_chunks);

std::optional<Stub> Stub::read(Bytes bytes) try {
  auto stub = decode<Stub>(bytes);
  const bool known = stub.format == known_format && stub.size <= max_object;
  if (!known || stub.pages.size() != pages_for(stub.size)) return std::nullopt;
  return stub;
} catch (const Malformed&) {
  return std::nullopt;
}

std::optional<Stub> Stub::direct(const Object& object) {
  if (object.kind != Kind::stub) return std::nullopt;
  auto stub = read(object.bytes);
  return stub && is_direct(stub->size) ? stub : std::nullopt;
}

}  // namespace strake
