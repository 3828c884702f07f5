#include "bench/floor/pages.hpp"

#include <algorithm>

namespace strake::bench::floor {

Pages::Pages(std::uint64_t objects) : memory_(objects / page_objects) {
  Random random{'t'};
  for (Page& page : memory_) {
    for (std::size_t slot = 0; slot < page_objects; ++slot)
      page.offsets[slot] = slot * object_words;
    table_.push_back(&page);
    std::swap(table_.back(), table_[random.below(table_.size())]);
  }
}

// One pass for each step of the search, so that the memory misses within a pass overlap.
void Pages::prefetch(std::span<const Stretch> stretches) const {
  for (const Stretch stretch : stretches)
    prefetch_memory(std::as_bytes(std::span(&table_[stretch.page], 1)));
  for (const Stretch stretch : stretches) {
    __builtin_prefetch(&table_[stretch.page]->offsets[stretch.first]);
  }
  for (const Stretch stretch : stretches) {
    prefetch_memory(std::as_bytes(table_[stretch.page]->find(stretch)));
  }
}

void Pages::copy_words(std::span<const Word> words, std::byte* into) {
  for (const Word& word : words) {
    store(into, word.load(std::memory_order_relaxed));
    into += sizeof word;
  }
}

Bytes Pages::copy(Stretch stretch, Frame& reply) const {
  const std::span into = reply.extend(stretch.bytes());
  copy_words(table_[stretch.page]->find(stretch), into.data());
  return into;
}

void Pages::gather(std::span<const Stretch> stretches, Frame& reply) const {
  prefetch(stretches);
  for (const Stretch stretch : stretches) copy(stretch, reply);
}

// Where the next link is depends on this one's bytes, so no misses overlap.
void Pages::follow(Stretch start, std::uint32_t links, Frame& reply) const {
  for (Stretch link = start; links > 0; --links) {
    Random random{link.page, links, load<std::uint64_t>(copy(link, reply).data())};
    link = Stretch::draw(1, count(), random);
  }
}

void Pages::apply(std::span<const Stretch> stretches, Bytes objects) {
  prefetch(stretches);
  for (const Stretch stretch : stretches) {
    for (Word& word : table_[stretch.page]->find(stretch)) {
      word.store(load<std::uint64_t>(objects.data()), std::memory_order_relaxed);
      objects = objects.subspan(sizeof word);
    }
  }
}

void Pages::copy_page(std::uint32_t number, std::span<std::byte> into) const {
  prefetch_memory(std::as_bytes(std::span(table_[number]->content)));
  copy_words(table_[number]->content, into.data());
}

}  // namespace strake::bench::floor
