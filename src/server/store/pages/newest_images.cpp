#include "store/pages/newest_images.hpp"

#include <mutex>
#include <thread>

#include "model/limits.hpp"

namespace strake::storage {

// It is held for a few instructions, so a longer wait means that the holder has lost its CPU.
bool NewestImages::Place::try_lock() {
  constexpr int most_tries = 256;
  for (int tries = 0; tries < most_tries; ++tries) {
    if (tries > 0 && locked.test(std::memory_order_relaxed)) continue;
    if (!locked.test_and_set(std::memory_order_acquire)) return true;
  }
  return false;
}

void NewestImages::Place::lock() {
  while (!try_lock()) std::this_thread::yield();
}

NewestImages::NewestImages(std::uint64_t memory_bytes)
    : blocks_(std::bit_floor(
          std::clamp<std::uint64_t>(memory_bytes / limits::page / block_places, 1, 1 << 20))) {}

NewestImages::~NewestImages() {
  for (const auto& block : blocks_) delete block.load();
}

NewestImages::Place* NewestImages::place_of(PageId id) const {
  Block* block = blocks_[block_of(id)].load(std::memory_order_acquire);
  return block != nullptr ? &(*block)[id % block_places] : nullptr;
}

void NewestImages::list(PageId id, CommitNumber commit, const Page& page) {
  if (place_of(id) == nullptr) {
    auto made = std::make_unique<Block>();
    Block* none = nullptr;
    if (blocks_[block_of(id)].compare_exchange_strong(none, made.get()))
      std::ignore = made.release();
  }
  Place& place = *place_of(id);
  const std::unique_lock lock(place, std::try_to_lock);
  if (!lock) return;
  place.page = page;
  place.commit = commit;
  place.hint.store(page.encoded().data(), std::memory_order_relaxed);
  place.id = id;
  place.touched = false;
}

void NewestImages::unlist(PageId id, CommitNumber commit) {
  Place& place = *place_of(id);
  const std::lock_guard lock(place);
  if (!place.has(id, commit)) return;
  place.page = {};
  place.commit = 0;
  place.hint.store(nullptr, std::memory_order_relaxed);
}

std::optional<Page> NewestImages::find(PageId id, CommitNumber commit, bool touch) {
  Place* place = place_of(id);
  if (place == nullptr || commit == 0) return std::nullopt;
  warm_image(id);  // Counting one more owner would otherwise wait for its first line alone.
  const std::unique_lock lock(*place, std::try_to_lock);
  if (!lock || !place->has(id, commit)) return std::nullopt;
  place->touched |= touch;
  return place->page;
}

bool NewestImages::take_touch(PageId id, CommitNumber commit) {
  Place& place = *place_of(id);
  const std::lock_guard lock(place);
  return place.has(id, commit) && std::exchange(place.touched, false);
}

void NewestImages::warm_place(PageId id) const {
  if (const Place* place = place_of(id)) warm_one(*place);
}

void NewestImages::warm_image(PageId id) const {
  constexpr std::size_t usual_slots = 320;  // In bytes. The count of owners is before them.
  const Place* place = place_of(id);
  const std::byte* image = place != nullptr ? place->hint.load(std::memory_order_relaxed) : nullptr;
  if (image != nullptr) warm({image, usual_slots});
}

}  // namespace strake::storage
