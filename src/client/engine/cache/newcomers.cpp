#include "engine/cache/newcomers.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "model/limits.hpp"

namespace strake::client {
namespace {

// Tracking a copy and evicting it cost about as much as this many notices.
constexpr int notices_for_a_stay = 2;
constexpr int most_earned = 64 * notices_for_a_page;
constexpr int most_owed = 16 * notices_for_a_page;
// One round in so many takes in all that it reads, so that accounts in debt go on having trials.
constexpr std::uint32_t rounds_for_a_sample = 64;
constexpr std::uint32_t rounds_of_a_quick_return = 4;
constexpr std::size_t places_in_a_row = 1024;

}  // namespace

Newcomers::Newcomers(std::size_t capacity)
    : places_(std::bit_ceil(
          std::clamp<std::size_t>(2 * capacity / limits::page, places_in_a_row, 1 << 20))) {
  // A small cache soon shows whether its pages last until they are used again.
  const std::size_t pages = (capacity / limits::page) + 1;
  balances_.fill(static_cast<int>(std::min<std::size_t>(most_earned, pages * notices_for_a_page)));
}

std::size_t Newcomers::place_of(PageId page) const {
  // Neighbours lie side by side, as they are met together.
  return (page + (page / places_ * 0x9e37'79b1)) & (places_ - 1);
}

Newcomers::Sighting& Newcomers::sighting_for(PageId page) {
  const std::size_t place = place_of(page);
  std::vector<Sighting>& row = sightings_[place / places_in_a_row];
  if (row.empty()) row.resize(places_in_a_row);
  return row[place % places_in_a_row];
}

Past Newcomers::past_of(PageId page) const {
  if (sightings_.empty()) return Past::unknown;
  const std::size_t place = place_of(page);
  const std::vector<Sighting>& row = sightings_[place / places_in_a_row];
  if (row.empty()) return Past::unknown;
  const Sighting& last = row[place % places_in_a_row];
  const bool is_first_visit = last.past == Past::seen_once && last.round == round_;
  return last.page != page || is_first_visit ? Past::unknown : last.past;
}

bool Newcomers::is_welcome(PageId page) const {
  return balances_[static_cast<std::size_t>(past_of(page))] >= 0 ||
         round_ % rounds_for_a_sample == 0;
}

void Newcomers::on_sighting(PageId page, CommitNumber version, Usage* trial) {
  if (trial != nullptr) {
    trial->on_trial_since = round_;
    trial->past = past_of(page);
  }
  if (sightings_.empty()) return;
  Sighting& last = sighting_for(page);
  const auto low_bits = static_cast<std::uint32_t>(version);
  Past past = Past::seen_once;
  if (last.page == page) {
    if (last.round == round_) return;
    past =
        round_ - last.round <= rounds_of_a_quick_return ? Past::came_back_quickly : Past::in_vain;
    if (last.version == low_bits) past = Past::unchanged;
  }
  last = {page, low_bits, round_, past};
}

void Newcomers::on_use(Usage& usage) {
  if (usage.on_trial_since == 0 || usage.on_trial_since == round_) return;
  adjust(usage.past, notices_for_a_page);
  usage.on_trial_since = 0;
  usage.proven = true;
}

void Newcomers::on_notice(const Usage& usage) {
  if (usage.on_trial_since != 0) adjust(usage.past, -1);
}

void Newcomers::on_departure(PageId page, CommitNumber version, Usage& usage) {
  const bool proven = std::exchange(usage.proven, false);
  const std::uint32_t tried = std::exchange(usage.on_trial_since, 0);
  if (tried != 0) adjust(usage.past, -notices_for_a_stay);
  if (!sightings_.empty() && (proven || tried != 0)) {
    sighting_for(page) = {page, static_cast<std::uint32_t>(version), tried,
                          proven ? Past::proven : Past::in_vain};
  }
}

void Newcomers::adjust(Past past, int notices) {
  int& balance = balances_[static_cast<std::size_t>(past)];
  balance = std::clamp(balance + notices, -most_owed, most_earned);
  if (balance < 0) sightings_.resize(places_ / places_in_a_row);
}

}  // namespace strake::client
