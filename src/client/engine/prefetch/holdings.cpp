#include "engine/prefetch/holdings.hpp"

#include "model/references.hpp"
#include "model/stub.hpp"

namespace strake::client {
namespace {

const Page* if_it_has(const Part* part, Serial serial) {
  return part != nullptr && part->has(serial) && part->image.whole() ? &part->image : nullptr;
}

const Part* pointer_to(const std::optional<Part>& part) { return part ? &*part : nullptr; }

}  // namespace

const Page* Holdings::image_with(ObjectId id) const {
  const Serial serial = serial_of(id);
  const Part* taken = nullptr;
  if (footprint_.locking) {
    const Footprint::Hold* hold = find_in(footprint_.holds, page_of(id));
    if (hold != nullptr && hold->locked.contains(serial)) taken = pointer_to(hold->part);
  } else if (const auto* seen = find_in(footprint_.seen, page_of(id))) {
    taken = pointer_to(*seen);
  }
  if (const Page* image = if_it_has(taken, serial)) return image;
  const PageCache::Copy* copy = cache_.find(page_of(id));
  if (copy == nullptr) return nullptr;
  const bool usable = footprint_.snapshot ? copy->valid_at(*footprint_.snapshot) : copy->tracked();
  return usable ? if_it_has(copy, serial) : nullptr;
}

void Walk::add(ObjectId id, std::uint32_t depth) {
  constexpr std::size_t few = 8;  // A walk that reaches more is likely to reach hundreds.
  if (reached_.size() == few) reached_.reserve(48 * few);
  if (reached_.insert(id).second) unvisited_.push_back({id, depth});
}

std::size_t Walk::go_on(const Holdings& holdings, std::size_t bytes, std::size_t most_edge,
                        PageId page_limit) {
  const auto read = [&](Bytes content, std::uint32_t further) {
    bytes -= std::min(bytes, followed_overhead + content.size());
    if (further == 0) return;
    for_each_reference(content, page_limit, [&](ObjectId id) { add(id, further - 1); });
  };
  // Says whether it holds all of the object that it could be sent.
  const auto visit = [&](const protocol::Lead lead) {
    const Page* image = holdings.image_with(lead.id);
    if (image == nullptr) return false;
    const auto object = image->find(serial_of(lead.id));
    read(object && object->kind == Kind::plain ? object->bytes : Bytes(), lead.depth);
    const auto stub = object ? Stub::direct(*object) : std::nullopt;
    if (!stub || stub->size > bytes) return true;
    return std::ranges::all_of(stub->pages, [&](PageId page) {
      const Page* chunks = holdings.image_with(object_id(page, chunk_serial));
      const auto chunk = chunks != nullptr ? chunks->find(chunk_serial) : std::nullopt;
      if (chunk) read(chunk->bytes, lead.depth);
      return chunk.has_value();
    });
  };

  unvisited_.insert(unvisited_.begin(), edge_.begin(), edge_.end());
  edge_.clear();
  std::size_t next = 0;
  for (; next < unvisited_.size() && bytes > 0 && edge_.size() < most_edge; ++next) {
    const std::size_t before = bytes;
    if (visit(unvisited_[next])) continue;
    edge_.push_back(unvisited_[next]);
    bytes = before;  // It will be visited again.
  }
  unvisited_.erase(unvisited_.begin(), unvisited_.begin() + static_cast<std::ptrdiff_t>(next));
  return bytes;
}

}  // namespace strake::client
