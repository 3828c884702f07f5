// How a Session takes in the server's messages: notices first, then answers.
#include <algorithm>
#include <ranges>

#include <fmt/format.h>

#include "base/codec.hpp"
#include "base/probe.hpp"
#include "engine/session/session.hpp"
#include "model/branch.hpp"

namespace strake::client {

using namespace protocol;  // NOLINT(google-build-using-namespace): most messages are named here.

namespace {

// An update that has thought for longer than this, and than a round trip, asks before it reads on:
// the likelier it is that a copy is out of date, the likelier that reading it costs a rerun.
constexpr Duration fresh_for = std::chrono::milliseconds(10);

// Whether both ends know of the lock, and no request that is under way will take it again.
bool has_settled_lock_on_header(const Footprint& update, PageId leaf, MessageNumber seen) {
  const auto has_header = [](const ObjectSet& set) { return set.contains(tree::header_serial); };
  const auto* hold = update.locking && !update.failure ? find_in(update.holds, leaf) : nullptr;
  return hold != nullptr && has_header(hold->locked) && !hold->locked.is_all() &&
         !has_header(hold->undisclosed) && hold->header_disclosed_in <= seen &&
         !update.locking_a_leaf &&
         std::ranges::none_of(update.fetching, [&](const PageRequest& request) {
           return request.page == leaf && has_header(request.objects);
         });
}

// The snapshot that a message gives the transaction, if any.
std::optional<CommitNumber> snapshot_in(const Notices& notices, Key key) {
  const auto anchor = std::ranges::find(notices.anchors, key, &Anchor::key);
  if (anchor != notices.anchors.end()) return anchor->snapshot;
  const auto loss = std::ranges::find(notices.losses, key, &Loss::key);
  return loss != notices.losses.end() ? loss->snapshot : std::nullopt;
}

// N12: an object that the transaction has read, and that `change` has overwritten. A view may go on
// reading the images that it has, so for it any change to their pages counts. The server has locked
// what was disclosed up to the message `locked_through`.
std::optional<ObjectId> overwritten_read(const Footprint& footprint, const protocol::Change& change,
                                         MessageNumber locked_through) {
  if (footprint.snapshot) return std::nullopt;
  if (!footprint.locking) {
    return footprint.seen.contains(change.page) ? std::optional(ObjectId{}) : std::nullopt;
  }
  const Footprint::Hold* hold = find_in(footprint.holds, change.page);
  if (hold == nullptr || hold->covered) return std::nullopt;  // What covers it fails it instead.
  // A notice of the whole page may name more than has changed. What the server has locked is safe.
  if (change.objects.is_all() && hold->undisclosed.empty() && hold->disclosed_in <= locked_through)
    return std::nullopt;
  const auto serial = hold->locked.overlap(change.objects);
  return serial ? std::optional(object_id(change.page, *serial)) : std::nullopt;
}

Failure read_too_early(ObjectId object) {
  if (object == ObjectId{}) {
    return {Cause::conflict,
            "a page that this transaction read changed while the client was out of touch; run it "
            "again"};
  }
  return {Cause::conflict,
          fmt::format("object {} changed after this transaction read it; run it again",
                      fmt::underlying(object)),
          object};
}

// The reply is about a stored copy in a long view's state, and `part` is what it made of that copy.
void take_confirmation(PageCache& cache, const PageReply& reply, const Part& part,
                       CommitNumber state) {
  if (!reply.content.whole() || !reply.changed) return;
  if (reply.changed->empty()) return cache.confirm_stored(reply.page, state);
  if (!part.known.is_all()) return;
  cache.keep_if_room(reply.page, part.image, reply.version);
  PageCache::Copy* copy = cache.find(reply.page);
  if (copy != nullptr && !copy->stored && !copy->tracked() && copy->version == reply.version)
    copy->current_through = std::max(copy->current_through, state);
}

}  // namespace

void Session::refuse_unknown(std::span<Answer> answers) const {
  for (Answer& answer : answers) {
    if (!std::holds_alternative<UnknownReply>(answer.reply)) continue;
    answer.reply =
        Failure{Cause::misuse, fmt::format("the server is of release {:?}, and this library of {} "
                                           "cannot read its reply; upgrade the client library",
                                           server_.name, Release::own().name)};
    // It may have committed. The session's end leaves it in doubt, and drops its stale copies.
    if (call_for(answer).expected == Reply(Committed{}).index()) {
      throw Malformed("only a later release can read its answer to a commit");
    }
  }
}

// N9: own commits, then notices, then pages.
bool Session::receive(ServerMessage message, Time now) {
  ++received_;
  heard_ = now;
  witness_.update(message.attested);
  for (const Answer& answer : message.answers) {
    const auto* committed = std::get_if<Committed>(&answer.reply);
    if (committed != nullptr) take_commit(committed->commit, call_for(answer));
  }
  take_recalls(message.notices, now);
  take_changes(message.notices, message.seen, now);
  take_snapshots(message.notices);
  take_adoptions(message.notices.adopted);
  trade_headers(message.notices.reshaping, message.seen);
  contested_.note(message.notices.contested, now);
  seen_ = message.seen;
  cache_.note_seen(message.seen);
  if (message.held_back != 0) note_held_back(message.held_back);
  for (Answer& answer : message.answers) finish(std::move(answer), message.seen, now);
  horizon_ = message.visible;
  cache_policy_.untrack_idle(horizon_);
  cache_.trim();
  if (message.renewed) retained_until_ = *message.renewed + read_lease_;
  return message.notices.answer;
}

Call& Session::call_for(const Answer& answer) const {
  const std::shared_ptr<Call>* call = find_in(calls_, answer.request);
  if (call == nullptr) throw Malformed("it answers a request that was never made");
  if (answer.reply.index() != (*call)->expected && !std::holds_alternative<Failure>(answer.reply)) {
    throw Malformed("it is the wrong kind of reply");
  }
  return **call;
}

void Session::take_recalls(const Notices& notices, Time now) {
  bool curable = !notices.recalled.empty();
  for (const PageObjects& recall : notices.recalled) {
    cache_.recall(recall.page);
    curable &= cache_policy_.on_recall(recall, now);
  }
  if (notices.answer && !curable) cache_policy_.on_callback();
  if (!notices.recalled.empty()) {  // Those pages are about to change.
    for (Footprint* footprint : open_) footprint->first_exchange = sent_ + 1;
  }
}

void Session::take_changes(const Notices& notices, MessageNumber seen, Time now) {
  cache_.warm(notices.changes, &protocol::Change::page);
  const auto has_redo = [](const protocol::Change& change) { return change.redo.size() > 0; };
  cache_.warm(std::views::filter(notices.changes, has_redo), &protocol::Change::page,
              PageCache::Warm::slots);
  PageCache::Changes changes;
  for (const protocol::Change& change : notices.changes) {
    for (Footprint* footprint : open_) {
      // The server ignores what is disclosed after a loss, which came since its last message.
      const auto loss = std::ranges::find(notices.losses, footprint->key, &Loss::key);
      const bool has_lost = loss != notices.losses.end();
      const auto object = overwritten_read(*footprint, change, has_lost ? seen_ : seen);
      if (!object) continue;
      const auto snapshot = snapshot_in(notices, footprint->key);
      if (snapshot && *snapshot < change.commit) continue;
      probe<"read found out of date">();
      footprint->fail(has_lost ? loss->failure : read_too_early(*object));
    }
    PageCache::Copy* copy = cache_.find(change.page);
    if (copy == nullptr || !copy->tracked()) continue;
    if (!change.objects.is_all()) cache_policy_.on_change(change, *copy, now);
    changes.emplace_back(change.page, &change);
  }
  cache_.take_changes(changes);
}

void Session::take_snapshots(const Notices& notices) {
  for (const auto [key, snapshot] : notices.anchors) {
    if (Footprint* view = find(key)) view->snapshot = snapshot;
  }
  for (const Loss& loss : notices.losses) {
    Footprint* loser = find(loss.key);
    if (loser == nullptr) continue;
    if (!loss.snapshot || loser->wrote) loser->fail(loss.failure);
    if (!loser->locking) continue;  // A view, whose thread reads the rest without the mutex.
    loser->overruled = loss.failure;
    loser->snapshot = loss.snapshot;
    loser->locking = false;
  }
}

void Session::take_adoptions(std::span<const PageObjects> adopted) {
  for (const auto& [page, ids] : adopted) {
    for (Footprint* update : open_) {
      const ObjectSet* presumed = find_in(update->presumed_free, page);
      const auto serial = presumed != nullptr ? presumed->overlap(ids) : std::nullopt;
      if (serial) update->fail(lost_to_adoption(object_id(page, *serial)));
    }
  }
}

void Session::trade_headers(std::span<const PageId> leaves, MessageNumber seen) {
  static_assert(Absences::most_in_a_leaf <= most_news);
  std::size_t room = most_news;
  for (const PageId leaf : leaves) {
    for (Footprint* update : open_) {
      if (update->commit_sent || !has_settled_lock_on_header(*update, leaf, seen)) continue;
      auto trade = update->absences.trade(leaf, room);
      if (!trade) continue;
      room -= trade->absent.size();
      update->holds.at(leaf).locked.remove({tree::header_serial, tree::header_serial});
      update->undisclosed_trades.push_back(std::move(*trade));
      cache_.advance_generation();
    }
  }
}

void Session::finish(Answer answer, MessageNumber seen, Time now) {
  Call& call = call_for(answer);
  call.answered = now;
  if (call.ping) ping_trip_ = now - call.sent;
  note_reply(call, seen);
  answered_ = std::max(answered_, answer.request);
  fresh_until_ = now + std::max(fresh_for, now - call.sent);
  if (auto* pages = std::get_if<Pages>(&answer.reply)) take_pages(*pages, call, now);
  call.bases.clear();
  for (const Redo& part : call.parts) {
    for (const PageRedo& redo : part.pages()) {
      if (--committing_.at(redo.page) == 0) committing_.erase(redo.page);
    }
  }
  if (!call.parts.empty()) --commits_;
  call.reply = std::move(answer.reply);
  calls_.erase(answer.request);
}

void Session::take_pages(Pages& reply, Call& call, Time now) {
  auto next = call.bases.begin();
  const auto base_of = [&](const PageReply& page) -> Part& {
    if (next == call.bases.end() || next->first != page.page) {
      throw Malformed("it has other pages than were asked for");
    }
    return next++->second;
  };
  cache_.warm(reply.upkeep, &PageReply::page, PageCache::Warm::image);
  cache_.warm(reply.followed, &PageReply::page);
  if (reply.pages.size() != call.owed.size())
    throw Malformed("it has other pages than were asked for");
  if (call.aimed) return call.owed.clear();  // They stay private to the update.
  if (!call.bulk) note_busy_nodes(reply, now);
  std::vector<PageRequest> withheld;
  for (std::size_t i = 0; i < reply.pages.size(); ++i) {
    PageReply& page = reply.pages[i];
    Part& base = base_of(page);
    if (page.standing == Standing::withheld) {
      if (i == 0) throw Malformed("it withholds every page");
      withheld.push_back(std::move(call.owed[i]));
      continue;
    }
    const PageCache::Copy* copy = take_page(page, base, call.update, now);
    const Part& result = copy != nullptr ? static_cast<const Part&>(*copy) : base;
    page.content = result.image;
    page.covers = result.known;
    page.size = result.page_size;
  }
  call.owed = std::move(withheld);
  for (std::size_t i = 0; const PageReply& page : reply.upkeep) {
    Part& base = base_of(page);
    PageCache::Copy* copy = take_page(page, base, 0, now);
    if (call.confirms_at) take_confirmation(cache_, page, base, *call.confirms_at);
    if (i++ >= call.gaps) continue;
    cache_.guesses().note_followed(Miss::gap, Guesses::bytes_for_a_page + page.content.size());
    if (copy != nullptr) copy->usage.guessed = Miss::gap;
  }
  if (next != call.bases.end()) throw Malformed("it has fewer pages than were asked for");
  page_limit_ = reply.page_limit;
  take_extras(reply, call, now);
}

void Session::note_busy_nodes(const Pages& reply, Time now) {
  for (const auto* pages : {&reply.pages, &reply.reached}) {
    for (const PageReply& page : *pages) {
      if (!page.content.whole() || !is_tree_node(page.content)) continue;
      const PageCache::Copy* copy = cache_.find(page.page);
      if (copy != nullptr && copy->narrow && copy->tracked()) continue;
      page.standing == Standing::untracked ? known_trees_.note_busy(page.page, now)
                                           : known_trees_.note_cached(page.page);
    }
  }
}

void Session::take_extras(const Pages& reply, const Call& call, Time now) {
  for (const PageReply& page : reply.reached) {
    Part none;
    if (page.standing != Standing::untracked) take_page(page, none, 0, now);
  }
  for (const PageReply& page : reply.followed) {
    cache_.guesses().note_followed(call.miss, page.content.size());
    const PageCache::Copy* before = cache_.find(page.page);
    const bool is_news =
        before == nullptr || !before->tracked() || !before->known.contains(page.covers);
    Part none;
    PageCache::Copy* copy = is_news ? take_page(page, none, call.update, now) : nullptr;
    if (copy != nullptr) copy->usage.guessed = call.miss;
  }
}

PageCache::Copy* Session::take_page(const PageReply& reply, Part& base, Key update, Time now) {
  if (!reply.content.whole()) {
    base = Part::whole(reply.content);
    return nullptr;
  }
  if (!reply.changed) {
    base = {};
  } else if (!reply.changed->empty()) {
    base.known = base.known.without(*reply.changed);
  }
  // N9: a part that is not tracked stays private to its transaction.
  const bool tracked =
      reply.standing == Standing::unretained || reply.standing == Standing::retained;
  const PageCache::Copy* before = cache_.find(reply.page);
  const bool is_newcomer = before == nullptr || !before->tracked();
  PageCache::Copy* copy = tracked ? cache_.merge(reply, base) : nullptr;
  if (is_newcomer && !reply.covers.empty()) cache_policy_.on_newcomer(reply, copy, update);
  if (copy != nullptr) {
    CachePolicy::on_merge(*copy, now);
  } else if (!reply.covers.empty()) {
    base.add(reply.content, reply.covers);
    base.page_size = reply.size;
  }
  return copy;
}

// N2: the server sends no notice of a session's own commit.
void Session::take_commit(CommitNumber commit, const Call& call) {
  for (const Redo& part : call.parts) {
    for (const PageRedo& redo : part.pages()) {
      PageCache::Copy* copy = cache_.find(redo.page);
      if (copy == nullptr || !copy->tracked()) continue;
      const auto* built = find_in(call.foreseen, redo.page);
      const bool usable = built != nullptr && built->first.same_as(copy->image);
      cache_.rewrite(*copy, usable ? built->second : apply_redo(copy->image, {&redo.records, 1}),
                     redo, commit);
    }
  }
}

}  // namespace strake::client
