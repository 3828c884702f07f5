#include "coherence/mailbox.hpp"

#include <algorithm>
#include <bit>

#include "base/check.hpp"
#include "base/probe.hpp"
#include "model/limits.hpp"

namespace strake::coherence {
namespace {

// The core shares memory out among sessions, and need not hear of one that keeps only this many.
constexpr std::size_t few_records = 4;
// Each holder has its own copy of a notice. If that has many ranges, and they come to this many in
// all, it names the whole page. That fails updates that have read its other objects.
constexpr std::size_t most_ranges_for_all = 1 << 16;
constexpr std::size_t most_pages_of_a_small_view = limits::reply_bytes / limits::page;

bool is_ready(const protocol::Answer& answer, CommitNumber visible) {
  const auto* committed = std::get_if<protocol::Committed>(&answer.reply);
  return committed == nullptr || committed->commit <= visible;
}

}  // namespace

std::optional<Mailbox::Arrival> Mailbox::arrive(protocol::ClientMessage& message, Time now) {
  const Latched latched(latch_);
  if (!open_) return std::nullopt;
  Arrival arrival{.number = ++received_, .for_core = seen_ < awaited_};
  note_arrival(message, now);

  protocol::Disclosure& disclosure = message.disclosure;
  auto& ended = disclosure.ended;
  end_views(ended);  // These make room.
  for (const Key key : disclosure.anchored) {
    Snapshot state = visible_.pin();
    notices_.anchors.push_back({key, state.commit()});
    add_view(key, {std::move(state), now, rights_});
  }
  end_views(ended);
  if (const auto* fetch = std::get_if<protocol::Fetch>(&message.request)) {
    if (const View* view = find_in(views_, fetch->key)) arrival.view = *view;
  }
  arrival.for_core |= std::exchange(summoned_, views_.size() + unanswered_ > few_records);
  arrival.for_core |=
      summoned_ || !ended.empty() || !disclosure.begun.empty() || !disclosure.progress.empty();
  return arrival;
}

void Mailbox::end_views(std::vector<Key>& ended) {
  std::erase_if(ended, [this](Key key) STRAKE_REQUIRES(latch_) { return views_.erase(key) > 0; });
}

void Mailbox::note_arrival(const protocol::ClientMessage& message, Time now) {
  require(message.seen <= sent_ && (message.seen == 0 || message.horizon <= horizon_),
          "it answers a message that was never sent");
  if (!std::holds_alternative<std::monostate>(message.request)) {
    require(++unanswered_ <= limits_.waiting_requests, "too many requests are waiting");
  }
  seen_ = message.seen;
  round_trip_.on_message(message.seen, sent_ + 1, now);
  if (!beating_) heard_ = now;
  if (message.renew) {
    renewed_ = message.renew;
    read_lease_end_ = now + limits_.read_lease;
  }
  changes_.drop_through(message.horizon);
}

void Mailbox::note_heartbeat(Time heard) {
  const Latched latched(latch_);
  beating_ = true;
  heard_ = std::max(heard_, heard);
}

Mailbox::Outlook Mailbox::look(bool take_pending_reply, const std::function<bool()>& puts_off) {
  const Latched latched(latch_);
  Outlook outlook{.closed = closed_, .urgent = is_urgent()};
  if (take_pending_reply && !pending_replies_.empty()) {
    outlook.pending_reply =
        pending_replies_.pop(pending_replies_.next_is_of_large_view() && puts_off());
  }
  return outlook;
}

bool Mailbox::is_urgent() const {
  // Otherwise they would pile up for as long as the client asks for nothing.
  if (notices_.anchors.size() > limits::open_transactions) return true;
  if (notices_.answer || !notices_.losses.empty() || !notices_.touches.empty() ||
      !notices_.lapsed.empty()) {
    return true;
  }
  return std::ranges::any_of(answers_, [this](const protocol::Answer& answer) {
    return is_ready(answer, visible_.heading().commit);
  });
}

std::optional<protocol::ServerMessage> Mailbox::compose(std::size_t pending_replies,
                                                        RedoWish& wish) {
  const Latched latched(latch_);
  if (!open_) return std::nullopt;
  return next_message(pending_replies, wish);
}

protocol::ServerMessage Mailbox::next_message(std::size_t pending_replies, RedoWish& wish) {
  // Loaded under the latch, so it is no older than any snapshot that has been posted.
  const auto [visible, attested] = visible_.heading();
  protocol::ServerMessage message{.visible = visible,
                                  .attested = attested,
                                  .renewed = renewed_,
                                  .notices = std::exchange(notices_, {})};
  message.notices.changes = changes_.send_through(visible, wish);
  std::erase_if(answers_, [&](protocol::Answer& answer) {
    if (!is_ready(answer, message.visible)) return false;
    message.answers.push_back(std::move(answer));
    return true;
  });
  unanswered_ -= message.answers.size() + pending_replies;
  check(visible >= horizon_, "N5: no message speaks of an earlier state than the last");
  horizon_ = visible;
  ++sent_;
  return message;
}

void Mailbox::post(MessageNumber request, protocol::Reply reply) {
  const Latched latched(latch_);
  if (open_) answers_.push_back({request, std::move(reply)});
}

void Mailbox::post(PendingReply pending_reply) {
  const Latched latched(latch_);
  if (!open_) return;
  auto* gathering = std::get_if<Gathering>(&pending_reply.work);
  if (View* view = gathering != nullptr ? find_in(views_, gathering->fetch.key) : nullptr) {
    const protocol::Fetch& fetch = gathering->fetch;
    gathering->checks_images = fetch.bulk && view->for_backup;
    view->new_pages += std::ranges::count_if(
        fetch.pages, [](const protocol::PageRequest& page) { return !page.base; });
    pending_reply.of_large_view = fetch.bulk || view->new_pages > most_pages_of_a_small_view;
  }
  pending_replies_.push(std::move(pending_reply));
}

void Mailbox::post(protocol::Loss loss) {
  const Latched latched(latch_);
  if (open_) notices_.losses.push_back(std::move(loss));
}

void Mailbox::post_news(std::vector<protocol::Touch> touches, std::vector<Key> lapsed) {
  const Latched latched(latch_);
  if (!open_) return;
  std::ranges::copy(touches, std::back_inserter(notices_.touches));
  std::ranges::copy(lapsed, std::back_inserter(notices_.lapsed));
}

void Mailbox::summon() {
  const Latched latched(latch_);
  summoned_ = true;
}

void Mailbox::post_contested(ObjectId object) {
  const Latched latched(latch_);
  if (open_) notices_.contested.push_back(object);
}

void Mailbox::post_reshaping(PageId leaf) {
  const Latched latched(latch_);
  if (!open_) return;
  notices_.reshaping.push_back(leaf);
  notices_.answer = true;
}

MessageNumber Mailbox::post_adoption(protocol::PageObjects adopted) {
  const Latched latched(latch_);
  if (open_) notices_.adopted.push_back(std::move(adopted));
  return awaited_ = sent_ + 1;
}

std::uint64_t Mailbox::post_notices(std::span<const Notice> notices, std::uint64_t chosen,
                                    CommitNumber commit) {
  const Latched latched(latch_);
  std::uint64_t tracked = 0;
  for (; open_ && chosen != 0; chosen &= chosen - 1) {
    const int index = std::countr_zero(chosen);
    const auto& [redo, holders, logged] = notices[index];
    posting_.notices = std::exchange(posting_.commit, commit) == commit ? posting_.notices + 1 : 0;
    if (changes_.size() < limits_.unseen_changes) allowance_ = 0;
    allowance_ = std::max(allowance_, posting_.notices);
    const bool behind = changes_.size() >= limits_.unseen_changes + allowance_;
    if (behind) probe<"copy dropped for a client that is behind">();
    const std::size_t ranges = redo->objects.ranges().size();
    if (behind || redo->clears || redo->objects.is_all() ||
        (ranges > few_ranges && ranges * holders > most_ranges_for_all)) {
      changes_.add_whole(redo->page, 1, commit);
    } else {
      changes_.add(redo->page, commit, redo->objects, logged);
      tracked |= std::uint64_t{1} << index;
    }
  }
  return tracked;
}

void Mailbox::post_changes(PageId first, std::uint64_t pages, CommitNumber commit) {
  const Latched latched(latch_);
  if (open_) changes_.add_whole(first, pages, commit);
}

bool Mailbox::ask_for_answer(Time now) {
  const Latched latched(latch_);
  if (!round_trip_.ask(sent_ + 1, now)) return false;
  notices_.answer = open_;
  awaited_ = sent_ + 1;
  return true;
}

std::optional<Mailbox::Recall> Mailbox::post_recall(PageId page, const PageRedo* redo, Time now) {
  const bool names = redo != nullptr && redo->objects.ranges().size() <= few_ranges;
  protocol::PageObjects recall{page, names ? redo->changed() : ObjectSet::all()};
  const Latched latched(latch_);
  // Whether or not it is waited for, the holder hears of this no later than of its next renewal.
  if (open_) notices_.recalled.push_back(std::move(recall));
  if (read_lease_end_ <= now) return std::nullopt;
  awaited_ = sent_ + 1;
  return Recall{awaited_, read_lease_end_, std::exchange(notices_.answer, open_)};
}

void Mailbox::overrule(Key key, protocol::Failure failure,
                       std::shared_ptr<const core::Rights> rights, Time now) {
  const Latched latched(latch_);
  if (!open_) return;
  Snapshot state = visible_.pin();
  notices_.losses.push_back({key, std::move(failure), state.commit()});
  views_[key] = {std::move(state), now, std::move(rights)};
  views_[key].of_update = true;
}

std::optional<ObjectId> Mailbox::overwritten(std::span<const protocol::PageObjects> reads) const {
  const Latched latched(latch_);
  return changes_.overwritten(reads);
}

bool Mailbox::is_behind() const {
  const Latched latched(latch_);
  return changes_.size() > limits_.unseen_changes;
}

bool Mailbox::has_unsent_recall() const {
  const Latched latched(latch_);
  return notices_.answer;
}

std::size_t Mailbox::waiting_bytes() const {
  const Latched latched(latch_);
  return pending_replies_.weight();
}

MessageNumber Mailbox::first_waiting() const {
  const Latched latched(latch_);
  return pending_replies_.first_request();
}

void Mailbox::set_rights(std::shared_ptr<const core::Rights> rights) {
  const Latched latched(latch_);
  rights_.swap(rights);
  for (auto& [key, view] : views_) {
    if (view.of_update) view.rights = rights_;
  }
}

std::shared_ptr<const core::Rights> Mailbox::rights() const {
  const Latched latched(latch_);
  return rights_;
}

void Mailbox::open_view(Key key, View view) {
  const Latched latched(latch_);
  if (open_) add_view(key, std::move(view));
}

void Mailbox::let_resume(Key view) {
  const Latched latched(latch_);
  if (View* found = find_in(views_, view)) found->may_resume = true;
}

void Mailbox::add_view(Key key, View view) {
  require(views_.size() < limits_.views, "too many transactions are open");
  require(views_.emplace(key, std::move(view)).second, "a key is in use");
}

bool Mailbox::close_view(Key key) {
  const Latched latched(latch_);
  return views_.erase(key) > 0;
}

void Mailbox::end_views_of_revisions(const protocol::Failure& why) {
  for (const auto& [key, view] : views()) {
    if (view.of_revision) post(protocol::Loss{key, why});
  }
}

std::optional<Snapshot> Mailbox::hold_for_backup(Key key) {
  const Latched latched(latch_);
  View* view = find_in(views_, key);
  if (view == nullptr) return std::nullopt;
  view->for_backup = true;
  return view->snapshot = view->snapshot.for_backup();
}

std::optional<Mailbox::View> Mailbox::find_view(Key key) const {
  const Latched latched(latch_);
  const View* view = find_in(views_, key);
  return view != nullptr ? std::optional(*view) : std::nullopt;
}

std::optional<Snapshot> Mailbox::view(Key key) const {
  auto view = find_view(key);
  return view ? std::optional(std::move(view->snapshot)) : std::nullopt;
}

std::vector<std::pair<Key, Mailbox::View>> Mailbox::views() const {
  const Latched latched(latch_);
  return {views_.begin(), views_.end()};
}

Mailbox::Summary Mailbox::summary() const {
  const Latched latched(latch_);
  return {.heard = heard_,
          .read_lease_end = read_lease_end_,
          .records = views_.size() + unanswered_,
          .views = views_.size(),
          .sent = sent_,
          .round_trip = round_trip_.bound(),
          .answered = round_trip_.answered()};
}

void Mailbox::end_read_lease(Time now) {
  const Latched latched(latch_);
  heard_ = read_lease_end_ = now;
}

void Mailbox::close(std::optional<protocol::Failure> farewell) {
  const Latched latched(latch_);
  if (std::exchange(closed_, true)) return;
  parting_.farewell = std::move(farewell);
  drop_all();
}

void Mailbox::silence() {
  const Latched latched(latch_);
  drop_all();
}

void Mailbox::drop_all() {
  if (RedoWish none; !answers_.empty() || !notices_.losses.empty())
    parting_.message = next_message(0, none);
  open_ = false;
  notices_ = {};
  changes_.clear();
  answers_.clear();
  pending_replies_.clear();
  views_.clear();
}

Mailbox::Parting Mailbox::take_parting() {
  const Latched latched(latch_);
  return std::exchange(parting_, {});
}

}  // namespace strake::coherence
