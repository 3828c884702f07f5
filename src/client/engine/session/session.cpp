#include "engine/session/session.hpp"

#include <algorithm>
#include <ranges>

#include <fmt/format.h>

#include "base/codec.hpp"
#include "model/branch.hpp"

namespace strake::client {

using namespace protocol;  // NOLINT(google-build-using-namespace): most messages are named here.

namespace {

// An update that keeps losing locks each unretained object before it reads it, so that it cannot
// starve. Each read then takes a round trip with all its locks held, which keeps others waiting. So
// it must have lost this many runs, and the time of this many round trips.
constexpr std::uint32_t optimistic_runs = 3;
constexpr int optimistic_round_trips = 100;
constexpr std::size_t least_usual_pages = 24;
constexpr std::size_t most_usual_pages = 200;
// Of serials, in all the bases of one fetch. With these they take a sixteenth of a frame.
constexpr std::size_t most_base_ranges = limits::client_frame / 16 / sizeof(ObjectSet::Range);

// Whether the update has locked so many keys of the leaf that retaining it will pay within this
// transaction, whatever callbacks have cost the connection so far.
bool is_loading_keys(const Footprint& update, const PageRequest& request) {
  constexpr std::size_t many_keys = 16;
  if (!update.locking || request.part || !update.absences.has_any_in(request.page)) return false;
  const Footprint::Hold* hold = find_in(update.holds, request.page);
  return hold != nullptr && hold->locked.ranges().size() >= many_keys;
}

// Whether others are unlikely to fill the leaf and split it before an update's next message. A leaf
// at a busy end seldom lasts for a second use.
bool is_calm(const Usage& leaf, Time now) { return leaf.credit > 2 && now >= leaf.busy_until; }

// The kind of reply that answers a request.
struct ExpectedReply {
  Reply operator()(const Fetch& /*request*/) const { return Pages{}; }
  Reply operator()(const ListPages& /*request*/) const { return PageList{}; }
  Reply operator()(const TakePages& /*request*/) const { return FreshPages{}; }
  Reply operator()(const TakeSerials& /*request*/) const { return Serials{}; }
  Reply operator()(const Commit& /*request*/) const { return Committed{}; }
  Reply operator()(const AskOutcome& /*request*/) const { return Verdict{}; }
  Reply operator()(const AskStatus& /*request*/) const { return Status{}; }
  Reply operator()(const AskInventory& /*request*/) const { return Inventory{}; }
  Reply operator()(const NoteBackup& /*request*/) const { return BackupDate{}; }
  Reply operator()(const AskAside& /*request*/) const { return AsidePages{}; }
  Reply operator()(const AskSizes& /*request*/) const { return Sizes{}; }
  Reply operator()(const ListCheckOuts& /*request*/) const { return CheckOuts{}; }
  Reply operator()(const RevisionRequest& request) const { return std::visit(*this, request); }
  Reply operator()(const ListRevisions& /*request*/) const { return Revisions{}; }
  Reply operator()(const JoinRevision& /*request*/) const { return Joined{}; }
  Reply operator()(const Compare& /*request*/) const { return Differences{}; }
  Reply operator()(const RightsRequest& request) const { return std::visit(*this, request); }
  Reply operator()(const ChangeGrants& /*request*/) const { return GrantsChanged{}; }
  Reply operator()(const ListGrants& /*request*/) const { return Grants::Encoded{}; }
  Reply operator()(const AskOwners& /*request*/) const { return Owners{}; }
  Reply operator()(const ListCommits& /*request*/) const { return trail::Listing{}; }
  Reply operator()(const ListChanges& /*request*/) const { return trail::Listing{}; }
  Reply operator()(const auto& /*request*/) const { return Done{}; }
};

}  // namespace

Session::Session(PageCache& cache, const Welcome& welcome, Time greeted)
    : cache_(cache),
      id_(welcome.session),
      id_key_(welcome.id_key),
      server_(welcome.release),
      limited_tag_(welcome.limited_tag),
      read_lease_(welcome.read_lease),
      session_lease_(welcome.session_lease),
      witness_(welcome.state),
      horizon_(welcome.state.commit),
      heard_(greeted),
      asked_(greeted),
      renewal_asked_(greeted),
      retained_until_(greeted) {}

void Session::end(const Failure& why) {
  fail_all(why);
  cache_.untrack_all(horizon_);
  if (limited_tag_) cache_.distrust_all();  // Taking a right away ends the session.
}

void Session::fail_all(const Failure& why) {
  for (const auto& [number, call] : calls_) call->lost = true;
  for (Footprint* footprint : open_) footprint->fail(why);
}

std::size_t Session::usual_pages() const { return std::max(usual_pages_, least_usual_pages); }

void Session::attach(Footprint& footprint) {
  footprint.first_exchange = sent_ + 1;
  open_.push_back(&footprint);
}

void Session::detach(Footprint& footprint, bool ended) {
  std::erase(open_, &footprint);
  cache_policy_.note_uses(footprint);
  cache_policy_.dismiss_guests(footprint.key, horizon_);
  const std::size_t pages = footprint.seen.size() + footprint.holds.size();
  usual_pages_ = std::min(std::max(pages, usual_pages_ * 7 / 8), most_usual_pages);
  cache_policy_.account().on_transaction(pages > 0 && !footprint.fetched);
  if (footprint.known && ended) announce_end(footprint.key);
}

std::vector<Footprint*> Session::updates_run_by(const void* thread) const {
  std::vector<Footprint*> updates;
  std::ranges::copy_if(std::views::reverse(open_), std::back_inserter(updates),
                       [&](const Footprint* open) { return open->thread == thread; });
  return updates;
}

void Session::note_sending(MessageNumber message, Time when) {
  for (const auto& [number, call] : calls_) {
    if (number >= message) call->link_progress.note_moved(when);
  }
}

void Session::note_waiting(MessageNumber message, Time when) {
  for (const auto& [number, call] : calls_) {
    if (number >= message) call->still_here = when;
  }
}

void Session::note_receiving(Time when) {
  for (const auto& [number, call] : calls_) call->link_progress.note_receiving(when);
}

void Session::note_held_back(MessageNumber first) {
  for (const auto& [number, call] : calls_) {
    if (number >= first) call->link_progress.note_held_back();
  }
}

void Session::note_reply(const Call& answered, MessageNumber seen) {
  note_sending(seen + 1, answered.answered);  // Those had not reached the server when it was sent.
  for (const auto& [number, call] : calls_) call->link_progress.note_passed(answered.sent);
}

Calls Session::commits_under_way() const {
  Calls commits;
  for (const auto& [number, call] : calls_) {
    if (!call->parts.empty()) commits.push_back(call);
  }
  return commits;
}

PageCache::Copy* Session::tracked(PageId page) {
  PageCache::Copy* copy = cache_.find(page);
  return copy != nullptr && copy->tracked() && !committing_.contains(page) ? copy : nullptr;
}

PageCache::Copy* Session::retained(PageId page, Time now) {
  PageCache::Copy* copy = tracked(page);
  return copy != nullptr && copy->standing == Standing::retained && use_lease(now) ? copy : nullptr;
}

PageCache::Copy* Session::for_view(const Footprint& view, PageId page, Time now) {
  if (!view.snapshot) return retained(page, now);
  PageCache::Copy* copy = cache_.find(page);
  return copy != nullptr && copy->valid_at(*view.snapshot) ? copy : nullptr;
}

Session::Readable Session::for_update(const Footprint& update, PageId page, Time now) {
  const Footprint::Hold& hold = update.holds.at(page);
  if (hold.covered) return {tracked(page)};
  if (PageCache::Copy* copy = retained(page, now)) return {copy};
  PageCache::Copy* copy = is_fresh_for(update, now) ? tracked_for(update, page) : nullptr;
  if (copy == nullptr) return {};
  const bool has_header =
      hold.locked.contains(tree::header_serial) && !hold.undisclosed.contains(tree::header_serial);
  const bool calm =
      update.absences.may_read_from_cache() && (has_header || is_calm(copy->usage, now));
  const Unlocked what = unlocked_reads(*copy, has_header, calm);
  return {what == Unlocked::nothing ? nullptr : copy, what};
}

bool Session::is_fresh_for(const Footprint& update, Time now) const {
  return answered_ >= update.first_exchange && now < fresh_until_;
}

PageCache::Copy* Session::tracked_for(const Footprint& update, PageId page) {
  const Begin& begin = update.begin;
  const bool locks_first =
      begin.retries >= optimistic_runs && begin.age / optimistic_round_trips >= begin.round_trip;
  return locks_first ? nullptr : tracked(page);
}

bool Session::needs_only_an_exchange(const Footprint& reader, const PageObjects& wanted, Time now) {
  const bool has_had_one = reader.locking ? is_fresh_for(reader, now) : reader.snapshot.has_value();
  if (has_had_one) return false;
  // Notices bring a view what has changed. An update names it too, so that it is locked.
  const bool gets_redo = !reader.locking && cache_policy_.wants_redo_of(wanted.page);
  if (!gets_redo && !cache_policy_.is_dependable(wanted.page)) return false;
  const PageCache::Copy* copy =
      reader.locking ? tracked_for(reader, wanted.page) : cache_.find(wanted.page);
  return copy != nullptr && copy->tracked() && copy->known.contains(wanted.objects) &&
         !(reader.locking && may_be_tree_node(*copy));
}

std::optional<Failure> Session::refusal(const Request& request, std::size_t size) const {
  // Only one page's redo cannot be split. The margin is for the rest of a message with no news.
  if (size > limits::client_frame - limits::kib) {
    return Failure{Cause::limit_exceeded,
                   "the changes to one page are too large; create objects near fewer others"};
  }
  // The server answers these at once, so they need only one place among them all.
  if (std::holds_alternative<Ping>(request) || std::holds_alternative<Enclose>(request)) {
    return std::nullopt;
  }
  if (calls_.size() + 1 >= limits::waiting_requests ||
      (std::holds_alternative<Commit>(request) &&
       commits_ >= limits::unfinished_transactions - limits::open_transactions)) {
    return Failure{
        Cause::unavailable,
        "the server has yet to answer too many of this connection's requests; try again"};
  }
  return std::nullopt;
}

ClientMessage Session::ask(Request request, std::shared_ptr<Call> call, Footprint* asker,
                           Time now) {
  if (auto* fetch = std::get_if<Fetch>(&request)) prepare(*fetch, *asker, *call, now);
  for (const Redo& part : call->parts) {
    for (const PageRedo& redo : part.pages()) {
      ++committing_[redo.page];
      cache_policy_.on_commit(redo, horizon_, now);
    }
    cache_.advance_generation();
  }
  if (!call->parts.empty()) ++commits_;
  if (const auto* commit = std::get_if<Commit>(&request)) {
    cache_policy_.dismiss_guests(commit->key, horizon_);
  }
  call->sent = asked_ = now;
  call->ping = std::holds_alternative<Ping>(request);
  call->expected = std::visit(ExpectedReply{}, request).index();
  ClientMessage message = compose(std::move(request), asker, now);
  if (asker != nullptr && std::holds_alternative<Commit>(message.request)) {
    asker->commit_sent = true;
  }
  calls_[sent_] = std::move(call);
  // Only a client at work renews its read lease, so an idle one gets no callbacks.
  if (asker != nullptr || used_lease_) {
    message.renew = renewal_asked_ = now;
    used_lease_ = false;
  }
  return message;
}

ClientMessage Session::tell(Request request, Time now) {
  return compose(std::move(request), nullptr, now);
}

std::optional<ClientMessage> Session::tick(Time now) {
  // An update that queues for a lock will need its cache as soon as its turn comes, unless it has
  // given up retaining. Then pings would only load a busy server, and bring notices with no redo.
  used_lease_ |= !calls_.empty() && !cache_policy_.account().in_debt() &&
                 now - asked_ > read_lease_ / 2 && std::ranges::any_of(open_, &Footprint::locking);
  if (now > next_ping()) return ask(Ping{}, std::make_shared<Call>(), nullptr, now);
  const bool news = std::ranges::any_of(open_, [&](const Footprint* footprint) {
    return footprint->has_news() && now - footprint->began > read_lease_ / 16;
  });
  return news ? std::optional(tell({}, now)) : std::nullopt;
}

Time Session::next_tick() const {
  return open_.empty() ? std::min(next_ping(), heard_ + session_lease_) : Time::min();
}

// Pings give both ends something to hear.
Time Session::next_ping() const {
  const Time heartbeat = asked_ + session_lease_ / 8;
  // The later the read lease is renewed, the likelier it is that a request does so for nothing.
  const Duration margin = std::min(read_lease_ / 8 + 2 * ping_trip_, read_lease_ / 3);
  return used_lease_ ? std::min(heartbeat, renewal_asked_ + read_lease_ - margin) : heartbeat;
}

ClientMessage Session::compose(Request request, Footprint* asker, Time now) {
  ++sent_;
  news_ = 0;
  ClientMessage message{.seen = received_, .horizon = horizon_, .request = std::move(request)};
  for (Footprint* footprint : open_) {
    if (footprint == asker || footprint->has_news()) disclose(*footprint, message.disclosure, now);
  }
  message.disclosure.ended = std::exchange(ended_, {});
  message.disclosure.retains_nothing = cache_policy_.take_wish_to_release_all();
  if (message.disclosure.retains_nothing) cache_.release_all(sent_);
  message.disclosure.evicted = cache_.take_evicted(sent_);
  // It does no harm if the server thinks that the rest are still cached.
  if (message.disclosure.evicted.size() > most_news) message.disclosure.evicted.resize(most_news);
  return message;
}

void Session::disclose(Footprint& footprint, Disclosure& disclosure, Time now) const {
  if (!std::exchange(footprint.known, true)) {
    if (footprint.locking) {
      disclosure.begun.push_back(footprint.begin);
      disclosure.begun.back().key = footprint.key;
      disclosure.begun.back().age += now - footprint.began;
    } else {
      disclosure.anchored.push_back(footprint.key);
    }
  }
  if (!footprint.locking || !footprint.has_news()) return;
  Progress& progress = disclosure.progress.emplace_back(Progress{footprint.key});
  progress.read.reserve(footprint.undisclosed_pages.size());
  std::ranges::sort(footprint.undisclosed_pages);
  for (const PageId page : footprint.undisclosed_pages) {
    Footprint::Hold& hold = footprint.holds.at(page);
    if (hold.undisclosed.empty()) continue;
    if (hold.undisclosed.contains(tree::header_serial)) hold.header_disclosed_in = sent_;
    progress.read.push_back({page, std::exchange(hold.undisclosed, {})});
    hold.disclosed_in = sent_;
  }
  footprint.undisclosed_pages.clear();
  progress.written = by_page(std::exchange(footprint.undisclosed_writes, {}));
  progress.trades = std::exchange(footprint.undisclosed_trades, {});
  progress.adopted = by_page(std::exchange(footprint.undisclosed_adoptions, {}));
}

void Session::prepare(Fetch& fetch, Footprint& reader, Call& call, Time now) {
  const bool is_first = !std::exchange(reader.fetched, true);
  if (reader.locking && !reader.known && reader.begin.reserved.empty())
    reader.begin.expected = habits_.expected();
  call.bulk = fetch.bulk;
  call.update = reader.locking ? reader.key : 0;
  call.owed = fetch.pages;
  call.aimed = fetch.aims_at_leaf();
  if (call.aimed) {
    fetch.with_redo = cache_policy_.wants_redo_in();
    return;
  }
  if (!fetch.bulk) {
    if (is_first && !reader.snapshot) cache_policy_.narrow_planned(fetch.pages, horizon_);
    for (PageRequest& request : fetch.pages) {
      request.keep = cache_policy_.keep_for(request, cache_.find(request.page), now,
                                            reader.has_used(request.page));
      if (is_loading_keys(reader, request)) request.keep = Keep::retained;
    }
    call.gaps = fetch.upkeep.size();
    // An old snapshot's pages would not be cached.
    if (now - reader.began < read_lease_ || !reader.snapshot) {
      cache_policy_.add_requests(fetch, now);
    } else if (fetch.upkeep.empty()) {
      add_stored(fetch);
      call.confirms_at = reader.snapshot;
    }
  }
  add_bases(fetch, reader, call);
}

// The server tracks nothing for a long view, which would then ask about each stored copy in turn.
void Session::add_stored(Fetch& fetch) {
  while (fetch.upkeep.size() < limits::upkeep_per_fetch) {
    const auto page = cache_.next_stored();
    if (!page) return;
    if (std::ranges::count(fetch.pages, *page, &PageRequest::page) > 0) continue;
    // A whole copy also gets what has changed, as far as the reply has room.
    fetch.upkeep.push_back({*page, {}, !cache_.find(*page)->known.is_all(), Keep::no});
  }
}

// A request that has a base already asks only whether the page has changed.
void Session::add_bases(Fetch& fetch, const Footprint& reader, Call& call) {
  call.bases.reserve(fetch.pages.size() + fetch.upkeep.size());
  std::size_t ranges = 0;
  const auto add_base = [&](PageRequest& request, bool is_named) {
    Part& base = call.bases.emplace_back(request.page, Part{}).second;
    const PageCache::Copy* copy = request.base ? nullptr : cache_.find(request.page);
    if (copy == nullptr || (copy->tracked() && !is_named)) return;
    if (reader.snapshot && copy->version > *reader.snapshot) return;  // N10
    // Finding what has changed since would cost the server more than sending the objects.
    if (is_named && request.part && !cache_.welcomes(request.page, copy)) return;
    if (ranges + copy->known.ranges().size() > most_base_ranges) return;
    ranges += copy->known.ranges().size();
    base = static_cast<const Part&>(*copy);
    request.base = {copy->tracked() ? horizon_ : copy->current_through, copy->known};
  };
  for (PageRequest& request : fetch.pages) add_base(request, true);
  for (PageRequest& request : fetch.upkeep) add_base(request, false);
}

Footprint* Session::find(Key key) const {
  const auto found = std::ranges::find(open_, key, &Footprint::key);
  return found != open_.end() ? *found : nullptr;
}

}  // namespace strake::client
