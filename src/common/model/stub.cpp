#include "model/stub.hpp"

#include <algorithm>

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

bool Stub::has_repeats(std::span<const PageId> chunks) {
  if (std::ranges::adjacent_find(chunks, std::greater_equal()) == chunks.end()) return false;
  std::vector<PageId> sorted(chunks.begin(), chunks.end());
  std::ranges::sort(sorted);
  return std::ranges::adjacent_find(sorted) != sorted.end();
}

std::optional<Stub> Stub::direct(const Object& object) {
  if (object.kind != Kind::stub) return std::nullopt;
  auto stub = read(object.bytes);
  return stub && is_direct(stub->size) && !has_repeats(stub->pages) ? stub : std::nullopt;
}

}  // namespace strake
