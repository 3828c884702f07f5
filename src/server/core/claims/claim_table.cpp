#include "core/claims/claim_table.hpp"

#include <fmt/format.h>

#include "core/claims/check_out_table.hpp"
#include "model/limits.hpp"

namespace strake::core {
namespace {

std::size_t weight(const ClaimTable::Claim& claim) {
  std::size_t ranges = 0;
  for (const auto& part : claim.objects)
    ranges += std::max<std::size_t>(part.objects.ranges().size(), 1);
  return std::max<std::size_t>(ranges, 1);
}

}  // namespace

std::optional<Failure> ClaimTable::take(Owner owner, Claim claim) {
  const SessionId session = owner.first;
  if (claims_.contains(owner)) return Failure{Cause::misuse, "that key already names a claim"};
  std::size_t& ranges = ranges_[session].like(claim);
  if (ranges + weight(claim) > limits::claimed_objects) {
    return Failure{
        Cause::limit_exceeded,
        claim.of_upload
            ? fmt::format("a connection may have {} uploads open; end some",
                          limits::claimed_objects)
            : fmt::format("a connection may claim {} scattered objects; release some claims",
                          limits::claimed_objects)};
  }
  for (const auto& [page, objects] : claim.objects) {
    if (auto failure = obstacle(session, page, objects)) return failure;
  }
  ranges += weight(claim);
  const Claim& taken = claims_[owner] = std::move(claim);
  for (const auto& [page, objects] : taken.objects) {
    if (!objects.empty()) pages_[page][session].add(owner.second, objects);
  }
  return std::nullopt;
}

void ClaimTable::release(Owner owner) {
  const auto claim = claims_.find(owner);
  if (claim == claims_.end()) return;
  for (const auto& claimed : claim->second.objects) {
    if (claimed.objects.empty()) continue;
    auto& shares = pages_[claimed.page];
    ClaimedRanges& share = shares[owner.first];
    share.remove(owner.second, claimed.objects);
    if (share.empty()) shares.erase(owner.first);
    if (shares.empty()) pages_.erase(claimed.page);
  }
  ranges_[owner.first].like(claim->second) -= weight(claim->second);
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

bool ClaimTable::may_obstruct() const {
  return !claims_.empty() || (check_outs_ != nullptr && !check_outs_->empty());
}

std::optional<Failure> ClaimTable::obstacle(SessionId session, PageId page,
                                            const ObjectSet& objects) const {
  if (check_outs_ != nullptr && !check_outs_->empty()) {
    if (auto failure = check_outs_->obstacle(session, page, objects)) return failure;
  }
  const auto* shares = find_in(pages_, page);
  if (shares == nullptr) return std::nullopt;
  for (const auto& [claimant, share] : *shares) {
    const auto found = claimant != session ? share.overlap(objects) : std::nullopt;
    if (found) return explain(claimant, page, *found);
  }
  return std::nullopt;
}

std::optional<Failure> ClaimTable::obstacle(
    const std::function<bool(SessionId)>& is_rival,
    const std::function<const ObjectSet*(PageId)>& covered) const {
  for (const auto& [page, shares] : pages_) {
    const ObjectSet* objects = covered(page);
    if (objects == nullptr) continue;
    for (const auto& [claimant, share] : shares) {
      const auto found = is_rival(claimant) ? share.overlap(*objects) : std::nullopt;
      if (found) return explain(claimant, page, *found);
    }
  }
  return std::nullopt;
}

Failure ClaimTable::explain(SessionId claimant, PageId page, ClaimedRanges::Found found) const {
  const ObjectId object = object_id(page, found.serial);
  if (abandoned(claimant)) {
    return Failure{
        Cause::unavailable,
        fmt::format("a claim on object {} is ending; try again shortly", fmt::underlying(object)),
        object};
  }
  const std::string& holder = claims_.at({claimant, found.claim}).holder;
  return Failure{Cause::claimed,
                 fmt::format("object {} is claimed by {}; ask them to release it",
                             fmt::underlying(object), holder),
                 object, holder};
}

}  // namespace strake::core
