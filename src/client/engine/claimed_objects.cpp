#include "engine/claimed_objects.hpp"

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace strake::client {
namespace {

constexpr ClaimedObjects::Digest no_object{0, 0};
constexpr ClaimedObjects::Digest unknown_object{0, 1};

// The entries of every claim on the object.
auto entries_of(auto& known, ObjectId first, ObjectId last) {
  return std::ranges::subrange(known.lower_bound({first, 0}),
                               known.upper_bound({last, ~protocol::Key{0}}));
}

auto entries_of(auto& known, ObjectId id) { return entries_of(known, id, id); }

auto entries_on(auto& known, PageId page) {
  return entries_of(known, object_id(page, 0), object_id(page, ~Serial{0}));
}

}  // namespace

void ClaimedObjects::Sightings::add(const Version& seen) {
  if (seen.digest != newest_.digest) other_ = std::max(other_, std::min(seen.state, newest_.state));
  if (seen.state >= newest_.state) newest_ = seen;
}

bool ClaimedObjects::Sightings::differ_after(const Version& version) const {
  return (newest_.digest != version.digest ? newest_.state : other_) > version.state;
}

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
  for (const ObjectId id : objects) known_.try_emplace({id, claim});
}

void ClaimedObjects::fill(protocol::Key claim, const Reading& reading, const IsHeld& is_held) {
  const std::vector<ObjectId>& objects = claims_.at(claim);
  for (std::size_t i = 0; i < objects.size(); ++i) {
    const auto entries = entries_of(known_, objects[i]);
    for (auto next = entries.begin(); next != entries.end();) {
      auto& [entry, known] = *next++;
      if (entry.second == claim && !known.expected) {
        known.expected = {reading.state, reading.digests[i]};
      }
      // A later claim is not superseded by this one, whichever of them is read first.
      if (entry.second < claim && !is_held(entry.second)) known.successors.push_back(claim);
    }
  }
}

void ClaimedObjects::remove(protocol::Key claim) {
  const auto found = claims_.find(claim);
  if (found == claims_.end()) return;
  const bool took_over = taken_over_.erase(claim) > 0;
  for (const ObjectId id : found->second) {
    const auto entries = entries_of(known_, id);
    for (auto next = entries.begin(); next != entries.end();) {
      auto& [entry, known] = *next++;
      const bool succeeded = std::erase(known.successors, claim) > 0;
      if (entry.second == claim || (took_over && succeeded)) end(entry);
    }
  }
  claims_.erase(found);
  std::erase_if(unanswered_, [&](const OwnCommit& commit) {
    return std::ranges::none_of(commit.changes,
                                [&](const auto& change) { return known_.contains(change.first); });
  });
}

bool ClaimedObjects::is_superseded(const Known& known) const {
  return std::ranges::any_of(known.successors,
                             [&](protocol::Key claim) { return taken_over_.contains(claim); });
}

void ClaimedObjects::end(Entry entry) {
  auto* known = find_in(known_, entry);
  if (known == nullptr) return;
  known->ended = true;
  if (known->checks == 0) known_.erase(entry);
}

template <class Each>
void ClaimedObjects::for_each_changed(std::span<const Redo> parts, Each each) const {
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) {
      for (const auto& [entry, known] : entries_on(known_, redo.page)) {
        if (redo.blind || redo.objects.contains(serial_of(entry.first))) each(entry);
      }
    }
  }
}

void ClaimedObjects::note_pages(const protocol::Pages& reply, std::uint64_t restores,
                                std::uint64_t history) {
  for (const protocol::PageReply& page : reply.pages) {
    if (page.standing == Standing::withheld) continue;
    for (auto& [entry, known] : entries_on(known_, page.page)) {
      const Serial serial = serial_of(entry.first);
      if (!page.replaces.contains(serial) || page.content.is_lost(serial)) continue;
      known.sightings.add(
          {{restores, page.version}, digest_of(page.content.find(serial), history)});
    }
  }
}

void ClaimedObjects::note_commit(const TransactionId& id, State now, std::shared_ptr<Call> call,
                                 const Written& written) {
  OwnCommit commit{id, now, std::move(call)};
  for_each_changed(commit.call->parts, [&](const Entry& entry) {
    commit.changes.emplace_back(entry, digest_of(written(entry.first), id.history));
  });
  if (!commit.changes.empty()) unanswered_.push_back(std::move(commit));
}

void ClaimedObjects::take_replies() {
  std::erase_if(unanswered_, [&](const OwnCommit& commit) {
    const auto& reply = commit.call->reply;
    if (const auto* committed = reply ? std::get_if<protocol::Committed>(&*reply) : nullptr) {
      apply(commit, Verdict{Outcome::committed, committed->commit});
    }
    return reply.has_value();
  });
}

std::optional<TransactionId> ClaimedObjects::doubt() const {
  const auto lost =
      std::ranges::find_if(unanswered_, [](const OwnCommit& commit) { return commit.call->lost; });
  return lost != unanswered_.end() ? std::optional(lost->id) : std::nullopt;
}

void ClaimedObjects::settle(const TransactionId& id, const std::optional<Verdict>& verdict) {
  const auto commit = std::ranges::find(unanswered_, id, &OwnCommit::id);
  if (commit == unanswered_.end()) return;
  apply(*commit, verdict);
  unanswered_.erase(commit);
}

void ClaimedObjects::apply(const OwnCommit& commit, const std::optional<Verdict>& verdict) {
  if (verdict && verdict->outcome == Outcome::aborted) return;
  State state = commit.sent;
  if (verdict && verdict->commit) state.commit = *verdict->commit;
  for (const auto& [entry, digest] : commit.changes) {
    if (auto* known = find_in(known_, entry)) {
      known->expected = {state, verdict ? digest : unknown_object};
    }
  }
}

ClaimedObjects::Check::Check(ClaimedObjects& claimed, std::span<const Redo> parts,
                             const IsHeld& is_held)
    : claimed_(claimed) {
  claimed_.for_each_changed(parts, [&](const Entry& entry) {
    const Known& known = claimed_.known_.at(entry);
    if (!is_held(entry.second) && !known.ended && !claimed_.is_superseded(known)) {
      entries_.push_back(entry);
    }
  });
  for (const Entry& entry : entries_) ++claimed_.known_.at(entry).checks;
}

ClaimedObjects::Check::~Check() {
  for (const Entry& entry : entries_) {
    const auto found = claimed_.known_.find(entry);
    if (--found->second.checks == 0 && found->second.ended) claimed_.known_.erase(found);
  }
}

bool ClaimedObjects::Check::changed(const Entry& entry, const Digest& found) const {
  const Known& known = claimed_.known_.at(entry);
  return known.expected &&
         (known.expected->digest != found || known.sightings.differ_after(*known.expected));
}

}  // namespace strake::client
