#include "core/claim_table.hpp"

#include <algorithm>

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

Failure claimed_by(const ClaimTable::Claim& claim, ObjectId object) {
  return {Cause::claimed,
          fmt::format("object {} is claimed by {}; ask them to release it", fmt::underlying(object),
                      claim.holder),
          object, claim.holder};
}

}  // namespace

std::optional<Failure> ClaimTable::take(Owner owner, Claim claim, std::uint64_t claimant) {
  const SessionId session = owner.first;
  if (claimant != 0) claimants_[session] = claimant;
  if (claims_.contains(owner)) return Failure{Cause::misuse, "that key already names a claim"};
  if (ranges_[session] + weight(claim) > limits::claimed_objects) {
    return Failure{Cause::limit_exceeded,
                   fmt::format("a connection may claim {} scattered objects; release some claims",
                               limits::claimed_objects)};
  }
  for (const auto& [page, objects] : claim.objects) {
    if (auto failure = obstacle(session, page, objects)) return failure;
  }
  if (!claim.objects.empty()) supersede(owner, claim.objects.front().page);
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
  claimants_.erase(session);
}

bool ClaimTable::succeeds(SessionId later, SessionId earlier) const {
  const std::uint64_t* one = find_in(claimants_, later);
  const std::uint64_t* other = find_in(claimants_, earlier);
  return earlier < later && one != nullptr && other != nullptr && *one == *other;
}

void ClaimTable::supersede(Owner owner, PageId first_page) {
  const std::vector<Part>* parts = find_in(pages_, first_page);
  if (parts == nullptr) return;
  const auto old = std::ranges::find_if(*parts, [&](const Part& part) {
    return part.owner.second == owner.second && succeeds(owner.first, part.owner.first);
  });
  if (old != parts->end()) release(old->owner);
}

std::optional<Failure> ClaimTable::missing(SessionId session, std::span<const Key> keys) const {
  if (std::ranges::all_of(keys, [&](Key key) { return claims_.contains({session, key}); })) {
    return std::nullopt;
  }
  return Failure{Cause::claim_lost,
                 "the server does not have a claim that this transaction relies on; release the "
                 "claim, take a new one and read its objects again"};
}

std::optional<Failure> ClaimTable::obstacle(SessionId session, PageId page,
                                            const ObjectSet& objects) const {
  const std::vector<Part>* parts = find_in(pages_, page);
  if (parts == nullptr) return std::nullopt;
  for (const Part& part : *parts) {
    const auto serial = part.owner.first != session ? part.objects->overlap(objects) : std::nullopt;
    if (!serial || succeeds(session, part.owner.first)) continue;
    return claimed_by(claims_.at(part.owner), object_id(page, *serial));
  }
  return std::nullopt;
}

std::optional<Failure> ClaimTable::obstacle(const std::string& account,
                                            const protocol::Subjects& subjects,
                                            const SpaceMap& space) const {
  const auto on_page = [&](PageId page, const ObjectSet& objects) -> std::optional<Failure> {
    const std::vector<Part>* parts = find_in(pages_, page);
    if (parts == nullptr) return std::nullopt;
    for (const Part& part : *parts) {
      const auto serial = part.objects->overlap(objects);
      if (serial && claims_.at(part.owner).account != account) {
        return claimed_by(claims_.at(part.owner), object_id(page, *serial));
      }
    }
    return std::nullopt;
  };
  for (const auto& [page, objects] : subjects.objects) {
    if (auto failure = on_page(page, objects)) return failure;
  }
  if (subjects.files.empty()) return std::nullopt;
  for (const auto& [page, parts] : pages_) {
    const ExtentIndex extent = extent_of(page);
    if (space.exists(extent) && std::ranges::binary_search(subjects.files, space[extent].file)) {
      if (auto failure = on_page(page, ObjectSet::all())) return failure;
    }
  }
  return std::nullopt;
}

}  // namespace strake::core
