#include "engine/claims/claimed_objects.hpp"

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <boost/container_hash/hash.hpp>

namespace strake::client {
namespace {

constexpr ClaimedObjects::Digest no_object{0, 0};
constexpr ClaimedObjects::Digest unknown_object{0, 1};
// For each object. A thread that is forgotten has to read again.
constexpr std::size_t most_readers = 256;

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

ClaimedObjects::State ClaimedObjects::Sightings::last_unlike(const Digest& digest) const {
  return newest_.digest != digest ? newest_.state : other_;
}

std::optional<ClaimedObjects::Change> ClaimedObjects::Known::change_to(const Version& found) const {
  if (!expected) return std::nullopt;
  const State after = std::max(expected->state, sightings.last_unlike(found.digest));
  if (expected->digest == found.digest && after == expected->state) return std::nullopt;
  return Change{after, found};
}

void ClaimedObjects::Reader::note_read(const Version& version, bool told) {
  if (version.state >= newest.state) newest = version;
  if (told) merged = newest;
}

bool ClaimedObjects::Reader::has_merged(const Change& change) const {
  const auto shows_it = [&](const Version& read) {
    return read.state > (read.digest == change.found.digest ? change.after : change.found.state);
  };
  return merged && shows_it(*merged) && shows_it(newest);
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

void ClaimedObjects::add(protocol::Key claim, std::span<const ObjectId> objects, Thread thread) {
  const std::size_t most = known_.size() + objects.size();
  if (ended_.capacity() < most) ended_.reserve(std::max(most, 2 * ended_.capacity()));
  Claim& added = claims_[claim];
  added.thread = thread;
  added.objects.assign(objects.begin(), objects.end());
  added.hash = boost::hash_unordered_range(objects.begin(), objects.end());
  for (const ObjectId id : objects) added.entries += known_.try_emplace({id, claim}).second ? 1 : 0;
}

bool ClaimedObjects::knows(ObjectId id) const { return !entries_of(known_, id).empty(); }

void ClaimedObjects::fill(protocol::Key claim, const Reading& reading) {
  Claim& given = claims_.at(claim);
  given.stands = true;
  ++now_;
  for (std::size_t i = 0; i < given.objects.size(); ++i) {
    Known& known = known_.at({given.objects[i], claim});
    if (!known.expected) known.expected = {reading.state, reading.digests[i]};
    known.given = now_;
    for (auto& [entry, earlier] : entries_of(known_, given.objects[i])) {
      if (earlier.told) tell(entry, earlier, given.thread);
    }
  }
}

void ClaimedObjects::tell(const Entry& entry, Known& known, Thread thread) const {
  known.told = true;
  for (Reader& other : known.others) other.merged = other.newest;
  if (thread_of(entry) != thread) return;
  known.owner_told = std::min(known.owner_told, now_);
  known.owner.merged = known.owner.newest;
}

void ClaimedObjects::note_told(protocol::Key claim, Thread thread) noexcept {
  const Claim* lost = find_in(claims_, claim);
  if (lost == nullptr) return;
  ++now_;
  for (const ObjectId id : lost->objects) {
    for (auto& [entry, known] : entries_of(known_, id)) {
      const bool inherited = entry.second < claim && known.parted != not_yet;
      if (entry.second == claim || inherited) tell(entry, known, thread);
    }
  }
}

template <class Test>
bool ClaimedObjects::any_heir(const Entry& entry, Moment at, Test test) const {
  return std::ranges::any_of(entries_of(known_, entry.first), [&](const auto& other) {
    return other.first > entry && other.second.given <= at && at < other.second.parted &&
           test(other.first, other.second);
  });
}

void ClaimedObjects::note_read(ObjectId id, const Version& version, Thread thread) {
  for (auto& [entry, known] : entries_of(known_, id)) {
    // An owner that knows may leave it to another thread to claim again and merge.
    const auto is_deputy = [&, since = known.owner_told](const Entry& heir, const Known& its) {
      return thread_of(heir) == thread && its.given > since;
    };
    const bool is_owner = thread_of(entry) == thread;
    if (is_owner || any_heir(entry, now_, is_deputy)) {
      known.owner.note_read(version, known.owner_told != not_yet);
    }
    if (is_owner) continue;
    std::vector<Reader>& others = known.others;
    auto reader = std::ranges::find(others, thread, &Reader::thread);
    if (reader == others.end()) {
      if (others.size() == most_readers) others.erase(others.begin());
      reader = others.insert(others.end(), {thread});
    }
    reader->note_read(version, known.told);
  }
}

bool ClaimedObjects::note_losses(const IsHeld& is_held) {
  bool any = false;
  for (auto& [key, claim] : claims_) {
    if (is_held(key)) continue;
    any = true;
    if (!std::exchange(claim.stands, false)) continue;
    for (const ObjectId id : claim.objects) {
      for (auto& [entry, known] : entries_of(known_, id)) {
        known.told = false;
        known.owner_told = not_yet;
      }
    }
  }
  return any;
}

void ClaimedObjects::remove(protocol::Key claim, Parting parting,
                            std::optional<std::uint64_t> held_in) noexcept {
  Claim* gone = find_in(claims_, claim);
  if (gone == nullptr) return;
  const bool released = parting == Parting::released;
  gone->stands = false;
  ++now_;
  for (const ObjectId id : gone->objects) {
    Known* own = find_in(known_, Entry{id, claim});
    if (own == nullptr) continue;
    own->parted = now_;
    own->held_in = held_in;
    const bool never_given = own->given == not_yet;
    if (released || held_in || never_given) end({id, claim}, *own);
    if (never_given) own->ended = 0;  // Not even a commit that has begun checks it.
    prune(id);
  }
  if (gone->entries == 0) claims_.erase(claim);
  sweep();
}

void ClaimedObjects::note_never_lost(protocol::Key claim) noexcept {
  const Claim* gone = find_in(claims_, claim);
  if (gone == nullptr) return;
  for (const ObjectId id : gone->objects) {
    if (Known* known = find_in(known_, Entry{id, claim})) known->ended = 0;
  }
}

bool ClaimedObjects::has_heir(const Entry& entry, Moment at) const {
  return any_heir(entry, at, [](const Entry& /*heir*/, const Known& /*its*/) { return true; });
}

// An older check refuses all that a later one would. But it stands for that only if their claims
// have the same objects and thread, and so are told together from now on.
void ClaimedObjects::prune(ObjectId id) {
  const auto entries = entries_of(known_, id);
  const auto is_left = [](const Known& known) {
    return known.parted != not_yet && known.ended == not_yet;
  };
  const auto has_stand_in = [&](const Entry& entry, const Known& known) {
    return std::ranges::any_of(entries, [&](const auto& older) {
      const Claim& first = *find_in(claims_, older.first.second);
      const Claim& later = *find_in(claims_, entry.second);
      return older.first < entry && is_left(older.second) && first.hash == later.hash &&
             first.thread == later.thread && (!older.second.told || known.told);
    });
  };
  for (auto& [entry, known] : entries) {
    if (is_left(known) && (!has_heir(entry, now_) || has_stand_in(entry, known))) {
      end(entry, known);
    }
  }
}

void ClaimedObjects::end(const Entry& entry, Known& known) {
  if (known.ended != not_yet) return;
  known.ended = now_;
  ended_.emplace_back(now_, entry);
}

void ClaimedObjects::unpin(Moment moment) noexcept {
  pins_.erase(pins_.find(moment));
  sweep();
}

void ClaimedObjects::sweep() {
  const Moment oldest = pins_.empty() ? now_ : *pins_.begin();
  auto next = ended_.begin();
  for (; next != ended_.end() && next->first <= oldest; ++next) {
    const Entry& entry = next->second;
    known_.erase(entry);
    const auto claim = claims_.find(entry.second);
    if (--claim->second.entries == 0) claims_.erase(claim);
  }
  if (next == ended_.begin()) return;
  ended_.erase(ended_.begin(), next);
  if (known_.empty()) ended_ = decltype(ended_)();
  std::erase_if(unanswered_, [&](const OwnCommit& commit) {
    return std::ranges::none_of(commit.changes,
                                [&](const auto& change) { return known_.contains(change.first); });
  });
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

bool ClaimedObjects::has_any_on(PageId page) const { return !entries_on(known_, page).empty(); }

void ClaimedObjects::note_pages(const protocol::Pages& reply, std::uint64_t restores,
                                std::uint64_t history) {
  for (const auto* pages : {&reply.pages, &reply.upkeep, &reply.reached, &reply.followed}) {
    for (const protocol::PageReply& page : *pages) {
      for (auto& [entry, known] : entries_on(known_, page.page)) {
        const Serial serial = serial_of(entry.first);
        if (!page.covers.contains(serial) || page.content.is_lost(serial)) continue;
        known.sightings.add(
            {{restores, page.version}, digest_of(page.content.find(serial), history)});
      }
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

std::vector<ClaimedObjects::Entry> ClaimedObjects::to_check(std::span<const Redo> parts,
                                                            Moment began, std::uint64_t session,
                                                            const IsHeld& is_held) const {
  std::vector<Entry> entries;
  for_each_changed(parts, [&](const Entry& entry) {
    const Known& known = known_.at(entry);
    if (known.ended <= began || known.held_in == session || is_held(entry.second)) return;
    entries.push_back(entry);
  });
  return entries;
}

bool ClaimedObjects::admit(const Entry& entry, const Version& found, const Save& save) {
  Known& known = known_.at(entry);
  if (const auto change = known.change_to(found)) {
    known.change = change;
    if (!has_heir(entry, save.began)) return false;
  }
  if (!known.change || known.owner.has_merged(*known.change)) return true;
  const auto saver = std::ranges::find(known.others, save.thread, &Reader::thread);
  return saver != known.others.end() && saver->has_merged(*known.change);
}

}  // namespace strake::client
