#include "engine/writing/sought_keys.hpp"

namespace strake::client {

std::optional<SoughtKeys::Sought> SoughtKeys::find(ObjectId id) const {
  enum Match : std::uint8_t { bucket, page, root, none };
  const Note* best = nullptr;
  std::pair<Match, std::size_t> best_rank{none, 0};
  for (const auto& [noted, note] : notes_) {
    Match match = note.root == page_of(id) ? root : none;
    if (page_of(noted) == page_of(id)) match = page;
    // A split may have taken the key to another page.
    if (serial_of(noted) == serial_of(id) && serial_of(id) >= fresh_serials) match = bucket;
    if (const std::pair rank(match, note.offset); rank < best_rank) {
      best_rank = rank;
      best = &note;
    }
  }
  if (best == nullptr) return std::nullopt;
  return Sought{best->root, tree::Key(keys_).substr(best->offset, best->length),
                best_rank.first == bucket};
}

}  // namespace strake::client
