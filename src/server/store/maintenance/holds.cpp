#include "store/maintenance/holds.hpp"

namespace strake::storage {

void Holds::begin() {
  first_ = segments_.take_last_spares();
  begun_ = true;
}

std::vector<Segments::Index> Holds::sift(const std::vector<Segments::Index>& retired,
                                         bool out_of_room) {
  if (!begun_) return retired;
  const bool in_the_way = in_the_way_.exchange(false) || out_of_room;
  const std::uint64_t held = log_bytes();
  if (held == 0) return {};
  std::uint64_t allowed =
      std::min(most_log_bytes_, (held + disk_.free_bytes(Segments::folder)) / 2);
  if (in_the_way) allowed = std::min(allowed, held - held / 8 - 1);

  std::vector<Segments::Index> released;
  while (log_bytes() > allowed ||
         (log_bytes() > 0 && log_begin() + segments_.size() <= wanted_from_)) {
    released.push_back(first_++);
  }
  return released;
}

}  // namespace strake::storage
