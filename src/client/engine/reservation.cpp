#include "engine/reservation.hpp"

#include <algorithm>

#include "model/limits.hpp"

namespace strake::client {
namespace {

bool is_within_limit(const Reservation& reservation) {
  std::size_t ranges = 0;
  for (const auto& [page, read, written] : reservation) {
    ranges += read.ranges().size() + written.ranges().size();
  }
  return ranges <= limits::reserved_ranges;
}

}  // namespace

Reservation reservation_for(const Footprint& footprint, std::span<const ObjectId> written,
                            const Reservation& earlier) {
  Reservation reservation;
  HashMap<PageId, std::size_t> places;
  const auto entry = [&](PageId page) -> protocol::Reserved& {
    const auto [place, is_new] = places.try_emplace(page, reservation.size());
    if (is_new) reservation.push_back({page});
    return reservation[place->second];
  };
  for (const protocol::Reserved& kept : earlier) {
    if (!kept.written.empty()) entry(kept.page).written = kept.written;
  }
  for (const ObjectId id : written) {
    if (!footprint.holds.at(page_of(id)).covered) entry(page_of(id)).written.add(serial_of(id));
  }
  for (protocol::Reserved& reserved : reservation) reserved.read = reserved.written;
  const std::ptrdiff_t written_pages = std::ssize(reservation);

  for (const auto& [page, hold] : footprint.holds) {
    if (!hold.covered && !hold.locked.empty()) entry(page).read.add(hold.locked);
  }
  std::ranges::sort(reservation.begin() + written_pages, reservation.end(), {},
                    &protocol::Reserved::page);
  if (!is_within_limit(reservation)) reservation.resize(written_pages);
  if (!is_within_limit(reservation)) reservation.clear();
  return reservation;
}

}  // namespace strake::client
