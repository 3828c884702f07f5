#include "engine/claims/claimed_objects.hpp"

#include <algorithm>

#include <boost/container_hash/hash.hpp>

#include "base/steps.hpp"

namespace strake::client {
namespace {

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

void ClaimedObjects::Reader::note_read(State state, bool told) {
  newest = std::max(newest, state);
  if (told) merged = newest;
}

std::optional<ClaimedObjects::State> ClaimedObjects::Known::accounted_for() const {
  return std::max({expected, owner.merged, merged_by_any});
}

void ClaimedObjects::add(protocol::Key claim, std::span<const ObjectId> objects, Thread thread) {
  const std::size_t most = known_.size() + objects.size();
  if (ended_.capacity() < most) ended_.reserve(std::max(most, 2 * ended_.capacity()));
  Claim& added = claims_[claim];
  added.thread = thread;
  added.objects.assign(objects.begin(), objects.end());
  added.hash = boost::hash_unordered_range(objects.begin(), objects.end());
  for (const ObjectId id : objects) {
    if (!known_.try_emplace({id, claim}).second) continue;
    ++added.entries;
    ++by_page_[bucket_of(id)];
  }
}

bool ClaimedObjects::knows(ObjectId id) const { return !entries_of(known_, id).empty(); }

void ClaimedObjects::fill(protocol::Key claim, State state) {
  const Claim& given = claims_.at(claim);
  standing_.insert(claim);
  ++now_;
  for (const ObjectId id : given.objects) {
    Known& known = known_.at({id, claim});
    if (!known.expected) known.expected = state;
    known.given = now_;
    for (auto& [entry, earlier] : entries_of(known_, id)) {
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

void ClaimedObjects::note_read(ObjectId id, State state, Thread thread) {
  for (auto& [entry, known] : entries_of(known_, id)) {
    const bool is_owner = thread_of(entry) == thread;
    if (known.refused && (is_owner || has_heir(entry, now_))) {
      known.merged_by_any = std::max(known.merged_by_any.value_or(state), state);
    }
    // An owner that knows may leave it to another thread to claim again and merge.
    const auto is_deputy = [&, since = known.owner_told](const Entry& heir, const Known& its) {
      return thread_of(heir) == thread && its.given > since;
    };
    if (is_owner || any_heir(entry, now_, is_deputy)) {
      known.owner.note_read(state, known.owner_told != not_yet);
    }
    if (is_owner) continue;
    std::vector<Reader>& others = known.others;
    auto reader = std::ranges::find(others, thread, &Reader::thread);
    if (reader == others.end()) {
      if (others.size() == most_readers) others.erase(others.begin());
      reader = others.insert(others.end(), {thread});
    }
    reader->note_read(state, known.told);
  }
}

void ClaimedObjects::untell(const Claim& lost) noexcept {
  ++steps_taken;
  for (const ObjectId id : lost.objects) {
    for (auto& [entry, known] : entries_of(known_, id)) {
      known.told = known.refused = false;
      known.owner_told = not_yet;
    }
  }
}

void ClaimedObjects::note_loss(protocol::Key claim) noexcept {
  if (standing_.erase(claim) > 0) untell(*find_in(claims_, claim));
}

void ClaimedObjects::note_loss_of_all() noexcept {
  if (standing_.empty()) return;
  for (const protocol::Key claim : standing_) untell(*find_in(claims_, claim));
  standing_.clear();
}

void ClaimedObjects::remove(protocol::Key claim, Parting parting,
                            std::optional<std::uint64_t> held_in) noexcept {
  Claim* gone = find_in(claims_, claim);
  if (gone == nullptr) return;
  const bool released = parting == Parting::released;
  standing_.erase(claim);
  ++now_;
  for (const ObjectId id : gone->objects) {
    Known* own = find_in(known_, Entry{id, claim});
    if (own == nullptr) continue;
    own->parted = now_;
    own->held_in = held_in;
    if (released || held_in) own->left = now_;
    if (own->given == not_yet) {
      end({id, claim}, *own);
      own->ended = 0;  // Not even a commit that has begun checks it.
    }
    prune(id);
  }
  if (gone->entries == 0) claims_.erase(claim);
  sweep();
}

void ClaimedObjects::await_proof(protocol::Key claim, std::shared_ptr<Call> call) {
  if (claims_.contains(claim)) proofs_.emplace_back(claim, std::move(call));
}

void ClaimedObjects::note_never_lost(protocol::Key claim) {
  const Claim* gone = find_in(claims_, claim);
  if (gone == nullptr) return;
  for (const ObjectId id : gone->objects) {
    Known* known = find_in(known_, Entry{id, claim});
    if (known == nullptr) continue;
    end({id, claim}, *known);
    known->ended = 0;
  }
}

std::vector<ClaimedObjects::Entry> ClaimedObjects::undated(protocol::Key claim,
                                                           std::uint64_t session) const {
  std::vector<Entry> entries;
  const Claim* gone = find_in(claims_, claim);
  if (gone == nullptr) return entries;
  for (const ObjectId id : gone->objects) {
    for (const auto& [entry, known] : entries_of(known_, id)) {
      const bool is_left = known.left != not_yet && known.ended == not_yet;
      if (is_left && !known.left_by && known.held_in != session) entries.push_back(entry);
    }
  }
  return entries;
}

void ClaimedObjects::date(const Entry& entry, State left_by, State changed) {
  Known& known = known_.at(entry);
  if (!known.left_by) known.left_by = left_by;
  if (changed <= known.accounted_for()) end(entry, known);
}

void ClaimedObjects::date_all(State now) noexcept {
  for (auto& [entry, known] : known_) {
    if (known.left != not_yet && !known.left_by) known.left_by = now;
  }
}

bool ClaimedObjects::has_heir(const Entry& entry, Moment at) const {
  return any_heir(entry, at, [](const Entry& /*heir*/, const Known& /*its*/) { return true; });
}

// An older check refuses all that a later one would. But it stands for that only if their claims
// have the same objects and thread, and so are told together from now on.
void ClaimedObjects::prune(ObjectId id) {
  const auto entries = entries_of(known_, id);
  const auto is_dropped = [](const Known& known) {
    return known.parted != not_yet && known.left == not_yet && known.ended == not_yet;
  };
  const auto has_stand_in = [&](const Entry& entry, const Known& known) {
    return std::ranges::any_of(entries, [&](const auto& older) {
      const Claim& first = *find_in(claims_, older.first.second);
      const Claim& later = *find_in(claims_, entry.second);
      return older.first < entry && is_dropped(older.second) && first.hash == later.hash &&
             first.thread == later.thread && (!older.second.told || known.told);
    });
  };
  for (auto& [entry, known] : entries) {
    if (!is_dropped(known)) continue;
    if (!has_heir(entry, now_)) {
      known.left = now_;
    } else if (has_stand_in(entry, known)) {
      end(entry, known);
    }
  }
}

void ClaimedObjects::end(const Entry& entry, Known& known) {
  if (known.ended != not_yet) return;
  known.ended = ++now_;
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
    --by_page_[bucket_of(entry.first)];
    const auto claim = claims_.find(entry.second);
    if (--claim->second.entries == 0) claims_.erase(claim);
  }
  if (next == ended_.begin()) return;
  ended_.erase(ended_.begin(), next);
  if (known_.empty()) ended_ = decltype(ended_)();
  std::erase_if(unanswered_, [&](const OwnCommit& commit) {
    return std::ranges::none_of(commit.changes,
                                [&](const Entry& entry) { return known_.contains(entry); });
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

void ClaimedObjects::note_commit(const TransactionId& id, State now, std::shared_ptr<Call> call,
                                 const HashSet<ObjectId>& only_added) {
  OwnCommit commit{id, now, now_, std::move(call)};
  for_each_changed(commit.call->parts, [&](const Entry& entry) {
    if (!ignores(entry, only_added)) commit.changes.push_back(entry);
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
  std::erase_if(proofs_, [&](const auto& proof) {
    const auto& [claim, call] = proof;
    if (call->reply) note_never_lost(claim);
    return call->reply || call->lost;
  });
  sweep();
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
  if (!verdict || verdict->outcome == Outcome::aborted) return;
  const State state{commit.sent.restores, verdict->commit.value_or(commit.sent.commit)};
  for (const Entry& entry : commit.changes) {
    Known* known = find_in(known_, entry);
    if (known == nullptr) continue;
    known->expected = std::max(known->expected.value_or(state), state);
    if (known->left <= commit.sent_at) end(entry, *known);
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

CommitNumber ClaimedObjects::unchanged_through(const Entry& entry, std::uint64_t restores) const {
  const Known& known = known_.at(entry);
  const auto state = known.left != not_yet ? known.accounted_for() : known.expected;
  return state && state->restores == restores ? state->commit : unbounded;
}

CommitNumber ClaimedObjects::left_by(const Entry& entry, std::uint64_t restores) const {
  const std::optional<State>& state = known_.at(entry).left_by;
  return state && state->restores == restores ? state->commit : unbounded;
}

CommitNumber ClaimedObjects::held_from(ObjectId id, const IsHeld& is_held) const {
  CommitNumber first = unbounded;
  for (const auto& [entry, known] : entries_of(known_, id)) {
    if (known.expected && is_held(entry.second)) first = std::min(first, known.expected->commit);
  }
  return first;
}

void ClaimedObjects::note_unchanged(const Entry& entry, State through) noexcept {
  std::optional<State>& expected = find_in(known_, entry)->expected;
  if (expected && expected->restores == through.restores && through.commit != unbounded) {
    expected = std::max(*expected, through);
  }
}

bool ClaimedObjects::admit(const Entry& entry, State changed, const Save& save) {
  Known& known = known_.at(entry);
  const auto saver = std::ranges::find(known.others, save.thread, &Reader::thread);
  const auto saver_has_merged = [&](State change) {
    return saver != known.others.end() && saver->has_merged(change);
  };
  if (known.left <= save.began) {
    return changed <= known.accounted_for() || saver_has_merged(changed) ||
           (save.revives && known.told);
  }
  if (known.expected && changed > *known.expected) {
    known.change = changed;
    if (!has_heir(entry, save.began)) return false;
  }
  return !known.change || known.owner.has_merged(*known.change) || saver_has_merged(*known.change);
}

bool ClaimedObjects::note_refusal(const Entry& entry, const Save& save) {
  Known& known = known_.at(entry);
  known.refused = true;
  return known.left <= save.began;
}

}  // namespace strake::client
