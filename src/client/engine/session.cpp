#include "engine/session.hpp"

#include <algorithm>
#include <ranges>

#include <fmt/format.h>

#include "base/codec.hpp"
#include "base/probe.hpp"
#include "model/limits.hpp"

namespace strake::client {

using namespace protocol;  // NOLINT(google-build-using-namespace): most messages are named here.

namespace {

// C1: an object on the page that the transaction read with nothing to keep it from changing.
std::optional<ObjectId> exposed_read(const Footprint& footprint, PageId page, MessageNumber seen) {
  if (!footprint.locking) {
    return !footprint.snapshot && footprint.seen.contains(page) ? std::optional(ObjectId{})
                                                                : std::nullopt;
  }
  const Footprint::Hold* hold = find_in(footprint.holds, page);
  if (hold == nullptr || (hold->undisclosed.empty() && hold->disclosed_in <= seen))
    return std::nullopt;
  return object_id(page, hold->locked.ranges().front().first);
}

// The kind of reply that answers a request.
struct Answer {
  Reply operator()(const Fetch& /*request*/) const { return Pages{}; }
  Reply operator()(const ListPages& /*request*/) const { return PageList{}; }
  Reply operator()(const TakeFreshPages& /*request*/) const { return FreshPages{}; }
  Reply operator()(const TakeSerials& /*request*/) const { return Serials{}; }
  Reply operator()(const Commit& /*request*/) const { return Committed{}; }
  Reply operator()(const AskOutcome& /*request*/) const { return Verdict{}; }
  Reply operator()(const AskStatus& /*request*/) const { return Status{}; }
  Reply operator()(const AskInventory& /*request*/) const { return Inventory{}; }
  Reply operator()(const NoteBackup& /*request*/) const { return BackupDate{}; }
  Reply operator()(const AskAside& /*request*/) const { return AsidePages{}; }
  Reply operator()(const auto& /*request*/) const { return Done{}; }
};

}  // namespace

Session::Session(PageCache& cache, const Welcome& welcome, Time greeted)
    : cache_(cache),
      id_(welcome.session),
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
}

void Session::fail_all(const Failure& why) {
  for (const auto& [number, call] : calls_) call->lost = true;
  for (Footprint* footprint : open_) footprint->fail(why);
}

void Session::detach(Footprint& footprint, bool ended) {
  std::erase(open_, &footprint);
  if (footprint.known && ended) announce_end(footprint.key);
}

std::vector<const Footprint*> Session::updates_run_by(const void* thread) const {
  std::vector<const Footprint*> updates;
  std::ranges::copy_if(std::views::reverse(open_), std::back_inserter(updates),
                       [&](const Footprint* open) { return open->thread == thread; });
  return updates;
}

void Session::note_sending(MessageNumber message, Time when) {
  for (const auto& [number, call] : calls_) {
    if (number >= message) call->headway.note_moved(when);
  }
}

void Session::note_waiting(MessageNumber message, Time when) {
  for (const auto& [number, call] : calls_) {
    if (number >= message) call->still_here = when;
  }
}

void Session::note_receiving(Time when) {
  for (const auto& [number, call] : calls_) call->headway.note_receiving(when);
}

void Session::note_reply(const Call& answered, MessageNumber seen) {
  note_sending(seen + 1, answered.answered);  // Those had not reached the server when it was sent.
  for (const auto& [number, call] : calls_) call->headway.note_passed(answered.sent);
}

Calls Session::commits_under_way() const {
  Calls commits;
  for (const auto& [number, call] : calls_) {
    if (!call->parts.empty()) commits.push_back(call);
  }
  return commits;
}

const Page* Session::retained(PageId page, Time now) {
  PageCache::Copy* copy = cache_.find(page);
  if (copy == nullptr || copy->standing != Standing::retained || committing_.contains(page) ||
      !use_lease(now)) {
    return nullptr;
  }
  copy->referenced = true;
  return &copy->image;
}

const Page* Session::for_view(const Footprint& view, PageId page, Time now) {
  if (!view.snapshot) return retained(page, now);
  PageCache::Copy* copy = cache_.find(page);
  if (copy == nullptr || !copy->valid_at(*view.snapshot)) return nullptr;
  copy->referenced = true;
  return &copy->image;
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
  if (auto* fetch = std::get_if<Fetch>(&request)) prepare(*fetch, *asker, *call);
  for (const Redo& part : call->parts) {
    for (const PageRedo& redo : part.pages()) ++committing_[redo.page];
    cache_.advance_generation();
  }
  if (!call->parts.empty()) ++commits_;
  call->sent = asked_ = now;
  call->expected = std::visit(Answer{}, request).index();
  ClientMessage message = compose(std::move(request), asker, now);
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
  // An update that queues for a lock will need its cache as soon as its turn comes.
  used_lease_ |= !calls_.empty() && now - asked_ > read_lease_ / 2 &&
                 std::ranges::any_of(open_, &Footprint::locking);
  if (now > next_ping()) return ask(Ping{}, std::make_shared<Call>(), nullptr, now);
  const bool news = std::ranges::any_of(open_, [&](const Footprint* footprint) {
    return footprint->has_news() && now - footprint->began > read_lease_ / 16;
  });
  return news ? std::optional(tell({}, now)) : std::nullopt;
}

Time Session::next_tick() const {
  return open_.empty() ? std::min(next_ping(), heard_ + patience()) : Time::min();
}

// Pings give both ends something to hear.
Time Session::next_ping() const {
  const Time heartbeat = asked_ + session_lease_ / 8;
  return used_lease_ ? std::min(heartbeat, renewal_asked_ + read_lease_ * 2 / 3) : heartbeat;
}

ClientMessage Session::compose(Request request, Footprint* asker, Time now) {
  ++sent_;
  news_ = 0;
  ClientMessage message{.seen = received_, .horizon = horizon_, .request = std::move(request)};
  for (Footprint* footprint : open_) {
    if (footprint == asker || footprint->has_news()) disclose(*footprint, message.disclosure, now);
  }
  message.disclosure.ended = std::exchange(ended_, {});
  message.disclosure.evicted = cache_.take_evicted();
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
  for (const PageId page : std::exchange(footprint.undisclosed_pages, {})) {
    Footprint::Hold& hold = footprint.holds.at(page);
    progress.read.push_back({page, std::exchange(hold.undisclosed, {})});
    hold.disclosed_in = sent_;
  }
  progress.written = by_page(std::exchange(footprint.undisclosed_writes, {}));
  progress.adopted = by_page(std::exchange(footprint.undisclosed_adoptions, {}));
}

void Session::prepare(Fetch& fetch, const Footprint& reader, Call& call) {
  call.bulk = fetch.bulk;
  call.bases.reserve(fetch.pages.size());
  for (PageRequest& request : fetch.pages) {
    cache_.pin(request.page);
    const PageCache::Copy* copy = cache_.find(request.page);
    const bool usable = copy != nullptr && (!reader.snapshot || copy->version <= *reader.snapshot);
    if (usable) request.current_at = copy->tracked() ? horizon_ : copy->current_through;
    call.bases.emplace_back(request.page, usable ? copy->image : Page{});
  }
  call.confirming = fetch.confirm = cache_.take_unconfirmed(limits::confirmations_per_fetch);
  for (const Copy& copy : call.confirming) cache_.pin(copy.page);
}

bool Session::receive(ServerMessage message, Time now) {
  ++received_;
  heard_ = now;
  witness_ = message.witness;
  take_notices(message.notices, message.seen);
  if (message.reply_to != 0) {
    const std::shared_ptr<Call>* call = find_in(calls_, message.reply_to);
    if (call == nullptr) throw Malformed("it answers a request that was never made");
    (*call)->answered = now;
    note_reply(**call, message.seen);
    finish(**call, std::move(message.reply));
    calls_.erase(message.reply_to);
  }
  horizon_ = message.visible;
  if (message.renewed) retained_until_ = *message.renewed + read_lease_;
  return message.notices.answer;
}

void Session::take_notices(const Notices& notices, MessageNumber seen) {
  for (const PageId page : notices.recalled) cache_.recall(page);
  for (const auto [page, commit] : notices.changes) {
    cache_.outdate(page, commit);
    for (Footprint* footprint : open_) {
      const auto object = exposed_read(*footprint, page, seen);
      const auto anchor = std::ranges::find(notices.anchors, footprint->key, &Anchor::key);
      if (!object || (anchor != notices.anchors.end() && anchor->snapshot < commit)) continue;
      probe<"read under a broken lock">();
      footprint->fail({Cause::conflict,
                       "a page that this transaction read changed while the client was out of "
                       "touch; run it again",
                       *object});
    }
  }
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

void Session::finish(Call& call, Reply reply) {
  if (reply.index() != call.expected && !std::holds_alternative<Failure>(reply)) {
    throw Malformed("it is the wrong kind of reply");
  }
  if (auto* pages = std::get_if<Pages>(&reply)) take_pages(*pages, call);
  if (const auto* committed = std::get_if<Committed>(&reply)) take_commit(*committed, call);
  for (const auto& [page, base] : std::exchange(call.bases, {})) cache_.unpin(page);
  for (const Copy& copy : call.confirming) cache_.unpin(copy.page);
  for (const Redo& part : call.parts) {
    for (const PageRedo& redo : part.pages()) {
      if (--committing_.at(redo.page) == 0) committing_.erase(redo.page);
    }
  }
  if (!call.parts.empty()) --commits_;
  cache_.trim();
  call.reply = std::move(reply);
}

void Session::take_pages(Pages& reply, const Call& call) {
  if (reply.pages.size() != call.bases.size() || reply.confirmed.size() != call.confirming.size()) {
    throw Malformed("it has other pages than were asked for");
  }
  for (std::size_t i = 0; i < reply.pages.size(); ++i) {
    PageReply& page = reply.pages[i];
    if (page.standing == Standing::withheld) {
      if (i == 0) throw Malformed("it withholds every page");
      continue;
    }
    const Page& base = call.bases[i].second;
    if (!page.replaces.is_all()) {
      page.content = page.replaces.empty() ? base : base.replace(page.replaces, page.content);
    }
    // A damaged page may be mended with no commit to say so.
    if (page.standing != Standing::untracked && page.content.whole()) {  // C5
      cache_.install(page.page, page.content, page.version, page.standing);
    }
  }
  for (std::size_t i = 0; i < reply.confirmed.size(); ++i) {
    if (reply.confirmed[i] == Standing::untracked) continue;
    probe<"copy confirmed after a reconnect">();
    cache_.find(call.confirming[i].page)->standing = reply.confirmed[i];
  }
}

void Session::take_commit(const Committed& reply, const Call& call) {
  auto standing = reply.standings.begin();
  for (const Redo& part : call.parts) {
    for (const PageRedo& redo : part.pages()) {
      if (standing == reply.standings.end()) throw Malformed("it acknowledges too few pages");
      const PageCache::Copy* copy = cache_.find(redo.page);
      if (copy != nullptr && copy->tracked()) {
        const auto* built = find_in(call.foreseen, redo.page);
        const bool usable = built != nullptr && built->first.same_as(copy->image);
        cache_.install(redo.page,
                       usable ? built->second : apply_redo(copy->image, {&redo.records, 1}),
                       reply.commit, *standing);
      }
      ++standing;
    }
  }
}

Footprint* Session::find(Key key) const {
  const auto found = std::ranges::find(open_, key, &Footprint::key);
  return found != open_.end() ? *found : nullptr;
}

}  // namespace strake::client
