#include "engine/claims.hpp"

#include <algorithm>

#include <fmt/format.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/check.hpp"
#include "base/probe.hpp"

namespace strake::client {
namespace {

// These keep a connection with many claims within its limits, and out of its own transactions' way.
constexpr std::size_t claims_at_once = 32;
constexpr std::size_t claimed_pages_per_read = 32;

Claims::Digest digest_of(const std::optional<Object>& object) {
  if (!object) return {};
  const XXH128_hash_t hash = XXH3_128bits_withSeed(object->bytes.data(), object->bytes.size(),
                                                   static_cast<std::uint64_t>(object->kind));
  return {hash.low64, hash.high64};
}

bool tells_of_a_commit(const protocol::Reply& reply) {
  const auto* verdict = std::get_if<Verdict>(&reply);
  return verdict != nullptr ? verdict->outcome == Outcome::committed
                            : std::holds_alternative<protocol::Committed>(reply);
}

}  // namespace

protocol::Key Claims::add(std::span<const ObjectId> objects, std::string label, Term term,
                          std::vector<std::shared_ptr<Call>> earlier) {
  const protocol::Key key = ++last_key_;
  claims_[key] = {.key = key,
                  .label = std::move(label),
                  .term = term,
                  .pages = by_page({objects.begin(), objects.end()}),
                  .earlier = std::move(earlier)};
  for (const ObjectId id : objects) digests_[{id, key}] = {};
  wanted_.insert(key);
  return key;
}

bool Claims::remove(protocol::Key key) {
  const auto node = claims_.extract(key);
  if (!node) return false;
  forget_objects(node.mapped());
  wanted_.erase(key);
  return active_.erase(key) > 0 || node.mapped().state == State::held;
}

void Claims::forget_objects(const Claim& claim) {
  for (const protocol::PageObjects& part : claim.pages) {
    for_each_id(part.page, part.objects, [&](ObjectId id) { digests_.erase({id, claim.key}); });
  }
}

void Claims::retry(protocol::Key key) {
  Claim& claim = claims_.at(key);
  if (claim.state != State::refused && claim.state != State::dismissed) return;
  claim.state = State::wanted;
  wanted_.insert(key);
}

std::vector<protocol::Key> Claims::covering(ObjectId id) const {
  std::vector<protocol::Key> keys;
  for (auto next = digests_.lower_bound({id, 0}); next != digests_.end() && next->first.first == id;
       ++next) {
    keys.push_back(next->first.second);
  }
  return keys;
}

// Calls `each(id, key)` for every claim on every object that the parts change.
template <class Each>
void Claims::for_each_changed(std::span<const Redo> parts, Each each) const {
  if (empty()) return;
  for (const Redo& part : parts) {
    for (const PageRedo& redo : part.pages()) {
      for (auto next = digests_.lower_bound({object_id(redo.page, 0), 0});
           next != digests_.end() && page_of(next->first.first) == redo.page; ++next) {
        const auto [id, key] = next->first;
        if (redo.objects.contains(serial_of(id))) each(id, key);
      }
    }
  }
}

std::vector<protocol::Key> Claims::covering(std::span<const Redo> parts) const {
  std::set<protocol::Key> keys;
  for_each_changed(parts, [&](ObjectId, protocol::Key key) { keys.insert(key); });
  return {keys.begin(), keys.end()};
}

void Claims::note_commit(const TransactionId& id, std::shared_ptr<Call> call,
                         const Written& written) {
  std::vector<std::pair<ObjectId, Digest>> changes;
  for_each_changed(call->parts, [&](ObjectId object, protocol::Key key) {
    check(state(key) == State::held, "a claimed object is committed only under its claim");
    changes.emplace_back(object, digest_of(written(object)));
  });
  if (!changes.empty()) commits_.push_back({id, std::move(call), std::move(changes)});
}

void Claims::on_session_end(bool dismissed) {
  active_.clear();
  for (auto& [key, claim] : claims_) {
    if (claim.state == State::wanted || claim.state > State::held) continue;
    claim.call.reset();
    if (claim.term == Term::session && claim.history) {
      claim.state = State::lost;
      forget_objects(claim);
    } else if (dismissed) {
      claim.state = State::dismissed;
    } else {
      claim.state = State::wanted;
      wanted_.insert(key);
    }
  }
}

std::shared_ptr<Call> Claims::Turn::ask(protocol::Request request, Footprint* asker) {
  auto call = std::make_shared<Call>();
  messages.push_back(session.ask(std::move(request), call, asker, now));
  return call;
}

std::vector<protocol::ClientMessage> Claims::advance(Session& session, std::uint64_t claimant,
                                                     Time now) {
  Turn turn{session, claimant, now};
  if (!settle_commits(turn)) return std::move(turn.messages);
  std::erase_if(active_, [&](protocol::Key key) {
    step(claims_.at(key), turn);
    return !under_way(key);
  });
  while (!wanted_.empty() && active_.size() < claims_at_once) {
    ask_for(claims_.at(wanted_.extract(wanted_.begin()).value()), turn);
  }
  return std::move(turn.messages);
}

bool Claims::settle_commits(Turn& turn) {
  // Commits to one object take effect in the order that they were sent, since each has read it.
  for (; !commits_.empty() && commits_.front().call->reply; commits_.pop_front()) {
    if (!tells_of_a_commit(*commits_.front().call->reply)) continue;
    for (const auto& [id, digest] : commits_.front().changes) {
      for (const protocol::Key key : covering(id)) {
        if (claims_.at(key).history) digests_.at({id, key}) = digest;
      }
    }
  }
  bool settled = true;
  for (OwnCommit& commit : commits_) {
    if (commit.call->lost) commit.call = turn.ask(protocol::AskOutcome{commit.id});
    settled = settled && commit.id.epoch == turn.session.witness().epoch &&
              commit.id.session == turn.session.id();
  }
  return settled;
}

void Claims::ask_for(Claim& claim, Turn& turn) {
  if (claim.history && *claim.history != turn.session.witness().history) {
    ObjectId any{};
    if (!claim.pages.empty()) {
      any = object_id(claim.pages.front().page, claim.pages.front().objects.ranges().back().last);
    }
    return give_up(claim, State::lost,
                   protocol::lost_claim(any, "the database has been restored from a backup"), turn);
  }
  claim.state = State::asking;
  claim.pages_read = 0;
  claim.call = turn.ask(protocol::TakeClaim{claim.key, claim.label, claim.pages, turn.claimant});
  active_.insert(claim.key);
}

void Claims::step(Claim& claim, Turn& turn) {
  if (!claim.call->reply) return;
  const protocol::Reply& reply = *claim.call->reply;
  if (const auto* failure = std::get_if<protocol::Failure>(&reply)) {
    return give_up(claim, State::refused, *failure, turn);
  }
  std::erase_if(claim.earlier, [](const auto& call) { return call->done(); });
  if (!claim.earlier.empty()) return;
  claim.state = State::reading;
  if (const auto* pages = std::get_if<protocol::Pages>(&reply)) {
    if (const auto changed = compare(claim, *pages)) {
      probe<"claim lost to a change">();
      return give_up(claim, State::lost,
                     protocol::lost_claim(*changed, "someone else has changed that object"), turn);
    }
  }
  if (claim.pages_read < claim.pages.size()) return read_more(claim, turn);
  if (claim.history) probe<"claim taken again">();
  claim.history = turn.session.witness().history;
  claim.state = State::held;
  claim.call.reset();
}

// Each read is a view of its own, since the objects cannot change between them.
void Claims::read_more(Claim& claim, Turn& turn) {
  Footprint view{.key = ++last_key_};
  protocol::Fetch fetch{.key = view.key, .bulk = true};
  const std::size_t end = std::min(claim.pages.size(), claim.pages_read + claimed_pages_per_read);
  for (std::size_t i = claim.pages_read; i < end; ++i) fetch.pages.push_back({claim.pages[i].page});
  turn.session.attach(view);
  claim.call = turn.ask(std::move(fetch), &view);
  turn.session.detach(view, true);
}

std::optional<ObjectId> Claims::compare(Claim& claim, const protocol::Pages& reply) {
  std::optional<ObjectId> changed;
  for (const protocol::PageReply& page : reply.pages) {
    const protocol::PageObjects& part = claim.pages.at(claim.pages_read++);
    for_each_id(part.page, part.objects, [&](ObjectId id) {
      const Digest found = digest_of(page.content.find(serial_of(id)));
      Digest& known = digests_.at({id, claim.key});
      if (!claim.history) known = found;
      if (!changed && found != known) changed = id;
    });
  }
  return changed;
}

void Claims::give_up(Claim& claim, State state, protocol::Failure why, Turn& turn) {
  if (claim.state == State::reading) {
    turn.session.announce_end(claim.key);
    turn.messages.push_back(turn.session.tell({}, turn.now));
  }
  if (!claim.history) forget_objects(claim);  // Nobody has relied on it.
  claim.state = state;
  claim.failure = std::move(why);
  claim.call.reset();
}

}  // namespace strake::client
