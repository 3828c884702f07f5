#include "model/adds.hpp"

namespace strake {

bool Adds::is_well_formed() const {
  return encoded_.size() % entry_size == 0 && count() > 0 && count() <= most;
}

std::size_t Adds::offset_of(std::size_t index) const {
  return load<std::uint32_t>(&encoded_[index * entry_size]);
}

std::uint64_t Adds::amount_of(std::size_t index) const {
  return load<std::uint64_t>(&encoded_[(index * entry_size) + sizeof(std::uint32_t)]);
}

Buffer Adds::with(std::uint32_t offset, std::uint64_t amount) const {
  // Adds to one integer merge, but not past one that overlaps it, where a carry makes order matter.
  std::size_t place = count();
  for (std::size_t index = 0; index < count(); ++index) {
    const std::size_t other = offset_of(index);
    if (other < offset + integer_size && offset < other + integer_size) {
      place = other == offset ? index : count();
    }
  }
  if (place < count()) amount += amount_of(place);
  return Buffer::build(std::max(count(), place + 1) * entry_size, [&](std::byte* to) {
    copy_bytes(encoded_, to);
    store(to + (place * entry_size), offset);
    store(to + (place * entry_size) + sizeof offset, amount);
  });
}

std::size_t Adds::reach() const {
  std::size_t end = 0;
  for (std::size_t index = 0; index < count(); ++index) {
    end = std::max(end, offset_of(index) + integer_size);
  }
  return end;
}

void Adds::apply(std::byte* object) const {
  for (std::size_t index = 0; index < count(); ++index) {
    std::byte* const integer = object + offset_of(index);
    store(integer, load<std::uint64_t>(integer) + amount_of(index));
  }
}

}  // namespace strake
