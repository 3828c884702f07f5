#include "engine/writing/sought_keys.hpp"

namespace strake::client {

void SoughtKeys::make_room() {
  constexpr std::size_t few = 8;
  constexpr std::size_t usual = 256;
  constexpr std::size_t many_bytes = 4 * limits::mib;
  if (keys_.size() + (notes_.size() * sizeof(Note)) >= many_bytes) {
    HashSet<ObjectId> noted(notes_.size());
    SoughtKeys first;
    first.notes_.reserve(notes_.size());
    for (const auto& [id, offset, length, root] : notes_) {
      if (noted.insert(id).second) first.note(id, root, tree::Key(keys_).substr(offset, length));
    }
    *this = std::move(first);
  }
  notes_.reserve(notes_.empty() ? few : std::max(usual, 2 * notes_.size()));
  keys_.reserve(keys_.size() * notes_.capacity() / std::max(notes_.size(), few));
}

std::optional<SoughtKeys::Sought> SoughtKeys::find(ObjectId id) const {
  enum Match : std::uint8_t { bucket, page, root, none };
  const Note* best = nullptr;
  std::pair<Match, std::size_t> best_rank{none, 0};
  for (const Note& note : notes_) {
    const ObjectId noted = note.id;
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
