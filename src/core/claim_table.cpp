#include "core/claim_table.hpp"

#include <fmt/format.h>

#include "model/limits.hpp"

namespace strake::core {
namespace {

std::size_t weight(const ClaimTable::Claim& claim) {
  std::size_t ranges = 1;
  for (const auto& part : claim.objects)
    ranges += std::max<std::size_t>(part.objects.ranges().size(), 1);
  return ranges;
}

}  // namespace

std::optional<Failure> ClaimTable::take(Owner owner, Claim claim) {
  const SessionId session = owner.first;
  if (claims_.contains(owner)) return Failure{Cause::misuse, "that key already names a claim"};
  if (ranges_[session] + weight(claim) > limits::claimed_objects) {
    return Failure{Cause::limit_exceeded,
                   fmt::format("a connection may claim {} scattered objects; release some claims",
                               limits::claimed_objects)};
  }
  for (const auto& [page, objects] : claim.objects) {
    if (auto failure = obstacle(session, page, objects)) return failure;
  }
  ranges_[session] += weight(claim);
  const Claim& taken = claims_[owner] = std::move(claim);
  for (const auto& [page, objects] : taken.objects) pages_[page].push_back({owner, &objects});
  return std::nullopt;
}

void ClaimTable::release(Owner owner) {
  const auto claim = claims_.find(owner);
  if (claim == claims_.end()) return;
  for (const auto& claimed : claim->second.objects) {
    std::vector<Part>& parts = pages_[claimed.page];
    std::erase_if(parts, [&](const Part& part) { return part.owner == owner; });
    if (parts.empty()) pages_.erase(claimed.page);
  }
  ranges_[owner.first] -= weight(claim->second);
  claims_.erase(claim);
}

void ClaimTable::release_all(SessionId session) {
  for (auto claim = claims_.lower_bound({session, 0});
       claim != claims_.end() && claim->first.first == session;) {
    release((claim++)->first);
  }
  ranges_.erase(session);
  abandoned_.erase(session);
}

void ClaimTable::abandon(SessionId session, Time until, Time now) {
  if (until <= now || ranges_of(session) == 0) return release_all(session);
  abandoned_.insert(session);
  lapses_.emplace(until, session);
}

void ClaimTable::on_timer(Time now) {
  for (; next_timer() <= now; lapses_.erase(lapses_.begin())) release_all(lapses_.begin()->second);
}

std::optional<Failure> ClaimTable::obstacle(SessionId session, PageId page,
                                            const ObjectSet& objects) const {
  const std::vector<Part>* parts = find_in(pages_, page);
  if (parts == nullptr) return std::nullopt;
  for (const Part& part : *parts) {
    const auto serial = part.owner.first != session ? part.objects->overlap(objects) : std::nullopt;
    if (!serial) continue;
    const ObjectId object = object_id(page, *serial);
    if (abandoned(part.owner.first)) {
      return Failure{
          Cause::unavailable,
          fmt::format("a claim on object {} is ending; try again shortly", fmt::underlying(object)),
          object};
    }
    const std::string& holder = claims_.at(part.owner).holder;
    return Failure{Cause::claimed,
                   fmt::format("object {} is claimed by {}; ask them to release it",
                               fmt::underlying(object), holder),
                   object, holder};
  }
  return std::nullopt;
}

}  // namespace strake::core
