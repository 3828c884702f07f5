#include "client/claimed_objects.hpp"

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace strake::client {
namespace {

constexpr ClaimedObjects::Digest no_object{0, 0};
constexpr ClaimedObjects::Digest unknown_object{0, 1};

// The entries of every claim on the object.
auto entries_of(auto& digests, ObjectId id) {
  return std::ranges::subrange(digests.lower_bound({id, 0}),
                               digests.upper_bound({id, ~protocol::Key{0}}));
}

}  // namespace

ClaimedObjects::Digest ClaimedObjects::digest_of(const std::optional<Object>& object,
                                                 std::uint64_t history) {
  if (!object) return no_object;
  const std::uint64_t seed =
      static_cast<std::uint64_t>(object->kind) + (object->kind == Kind::stub ? history : 0);
  const XXH128_hash_t hash =
      XXH3_128bits_withSeed(object->bytes.data(), object->bytes.size(), seed);
  return {hash.low64, hash.high64};
}

void ClaimedObjects::add(protocol::Key claim, std::span<const ObjectId> objects) {
  claims_[claim].assign(objects.begin(), objects.end());
  for (const ObjectId id : objects) digests_.try_emplace({id, claim});
}

void ClaimedObjects::fill(protocol::Key claim, std::span<const Digest> digests,
                          const IsHeld& is_held) {
  const std::vector<ObjectId>& objects = claims_.at(claim);
  for (std::size_t i = 0; i < objects.size(); ++i) {
    const auto entries = entries_of(digests_, objects[i]);
    for (auto next = entries.begin(); next != entries.end();) {
      auto& [entry, digest] = *next;
      if (entry.second == claim && !digest) digest = digests[i];
      // A later claim is not superseded by this one, whichever of them is read first.
      next =
          entry.second < claim && !is_held(entry.second) ? digests_.erase(next) : std::next(next);
    }
  }
}

void ClaimedObjects::remove(protocol::Key claim) {
  const auto found = claims_.find(claim);
  if (found == claims_.end()) return;
  for (const ObjectId id : found->second) digests_.erase({id, claim});
  claims_.erase(found);
  std::erase_if(unanswered_, [&](const OwnCommit& commit) {
    return std::ranges::none_of(
        commit.changes, [&](const auto& change) { return digests_.contains(change.first); });
  });
}

template <class Each>
void ClaimedObjects::for_each_changed(std::span<const Redo> parts, Each each) const {
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) {
      for (auto next = digests_.lower_bound({object_id(redo.page, 0), 0});
           next != digests_.end() && page_of(next->first.first) == redo.page; ++next) {
        if (redo.clears || redo.objects.contains(serial_of(next->first.first))) each(next->first);
      }
    }
  }
}

void ClaimedObjects::note_commit(const TransactionId& id, std::shared_ptr<Call> call,
                                 const Written& written) {
  OwnCommit commit{id, std::move(call)};
  for_each_changed(commit.call->parts, [&](const Entry& entry) {
    commit.changes.emplace_back(entry, digest_of(written(entry.first), id.history));
  });
  if (!commit.changes.empty()) unanswered_.push_back(std::move(commit));
}

void ClaimedObjects::take_replies() {
  std::erase_if(unanswered_, [&](const OwnCommit& commit) {
    const auto& reply = commit.call->reply;
    if (reply && std::holds_alternative<protocol::Committed>(*reply)) {
      apply(commit, Outcome::committed);
    }
    return reply.has_value();
  });
}

std::optional<TransactionId> ClaimedObjects::doubt() const {
  const auto lost =
      std::ranges::find_if(unanswered_, [](const OwnCommit& commit) { return commit.call->lost; });
  return lost != unanswered_.end() ? std::optional(lost->id) : std::nullopt;
}

void ClaimedObjects::settle(const TransactionId& id, std::optional<Outcome> outcome) {
  const auto commit = std::ranges::find(unanswered_, id, &OwnCommit::id);
  if (commit == unanswered_.end()) return;
  apply(*commit, outcome);
  unanswered_.erase(commit);
}

void ClaimedObjects::apply(const OwnCommit& commit, std::optional<Outcome> outcome) {
  if (outcome == Outcome::aborted) return;
  for (const auto& [entry, digest] : commit.changes) {
    if (auto* known = find_in(digests_, entry)) *known = outcome ? digest : unknown_object;
  }
}

std::vector<ObjectId> ClaimedObjects::unprotected(std::span<const Redo> parts,
                                                  const IsHeld& is_held) const {
  std::vector<ObjectId> ids;
  for_each_changed(parts, [&](const Entry& entry) {
    if (!is_held(entry.second)) ids.push_back(entry.first);
  });
  return ids;
}

bool ClaimedObjects::changed(ObjectId id, const Digest& found) const {
  return std::ranges::any_of(entries_of(digests_, id), [&](const auto& entry) {
    return entry.second && *entry.second != found;
  });
}

}  // namespace strake::client
