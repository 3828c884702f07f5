#include "engine/prefetch/reservation.hpp"

#include <algorithm>

#include "model/branch.hpp"
#include "model/limits.hpp"

namespace strake::client {
namespace {

// A tree's branches and headers are left out, so that its splits need not wait.
ObjectSet worth_reserving(const Footprint::Hold& hold) {
  if (hold.covered || !hold.part) return {};
  const Page& image = hold.part->image;
  ObjectSet objects = hold.locked;
  if (image.count() == 0 || image[0].kind == Kind::internal)
    objects.remove({0, tree::first_bucket_serial - 1});
  return objects;
}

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
  HashMap<PageId, ObjectSet> read;
  for (const auto& [page, hold] : footprint.holds) read[page] = worth_reserving(hold);
  for (const ObjectId id : written) {
    if (read.at(page_of(id)).contains(serial_of(id))) entry(page_of(id)).written.add(serial_of(id));
  }
  for (protocol::Reserved& reserved : reservation) reserved.read = reserved.written;
  const std::ptrdiff_t written_pages = std::ssize(reservation);

  for (const auto& [page, objects] : read) {
    if (!objects.empty()) entry(page).read.add(objects);
  }
  std::ranges::sort(reservation.begin() + written_pages, reservation.end(), {},
                    &protocol::Reserved::page);
  if (!is_within_limit(reservation)) reservation.resize(written_pages);
  if (!is_within_limit(reservation)) reservation.clear();
  return reservation;
}

}  // namespace strake::client
