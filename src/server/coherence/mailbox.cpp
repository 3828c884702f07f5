#include "coherence/mailbox.hpp"

#include <algorithm>

#include "base/probe.hpp"

namespace strake::coherence {
namespace {

// The core shares memory out among sessions, and need not hear of one that keeps only this many.
constexpr std::size_t few_records = 4;

bool is_ready(const protocol::Answer& answer, CommitNumber visible) {
  const auto* committed = std::get_if<protocol::Committed>(&answer.reply);
  return committed == nullptr || committed->commit <= visible;
}

auto first_after(auto& changes, CommitNumber commit) {
  return std::ranges::upper_bound(changes, commit, {}, &protocol::Change::commit);
}

}  // namespace

std::optional<Mailbox::Arrival> Mailbox::arrive(protocol::ClientMessage& message, Time now) {
  const Latched latched(latch_);
  if (!open_) return std::nullopt;
  Arrival arrival{.number = ++received_, .awaited = seen_ < awaited_, .for_core = seen_ < awaited_};
  note_receipt(message, now);

  protocol::Disclosure& disclosure = message.disclosure;
  auto& ended = disclosure.ended;
  const auto end_view = [&](Key key) STRAKE_REQUIRES(latch_) { return views_.erase(key) > 0; };
  ended.erase(std::ranges::remove_if(ended, end_view).begin(), ended.end());
  // Anchors wait for a reply to carry them, and a client need never ask for one.
  std::erase_if(notices_.anchors, [&](const protocol::Anchor& anchor) STRAKE_REQUIRES(latch_) {
    return !views_.contains(anchor.key);
  });
  for (const Key key : disclosure.anchored) {
    Snapshot state = visible_.pin();
    notices_.anchors.push_back({key, state.commit()});
    add_view(key, std::move(state), now);
  }
  if (const auto* fetch = std::get_if<protocol::Fetch>(&message.request)) {
    if (const View* view = find_in(views_, fetch->key)) arrival.state = view->snapshot;
  }
  arrival.for_core |= std::exchange(summoned_, views_.size() + unanswered_ > few_records);
  arrival.for_core |=
      summoned_ || !ended.empty() || !disclosure.begun.empty() || !disclosure.progress.empty();
  return arrival;
}

void Mailbox::note_receipt(const protocol::ClientMessage& message, Time now) {
  require(message.seen <= sent_ && (message.seen == 0 || message.horizon <= horizon_),
          "it answers a message that was never sent");
  if (!std::holds_alternative<std::monostate>(message.request)) {
    require(++unanswered_ <= limits_.waiting_requests, "too many requests are waiting");
  }
  seen_ = message.seen;
  heard_ = now;
  if (message.renew) {
    renewed_ = message.renew;
    read_lease_end_ = now + limits_.read_lease;
  }
  const std::size_t seen = std::min<std::size_t>(
      first_after(changes_, message.horizon) - changes_.begin(), changes_sent_);
  changes_.erase(changes_.begin(), changes_.begin() + static_cast<std::ptrdiff_t>(seen));
  changes_sent_ -= seen;
}

Mailbox::Outlook Mailbox::look(bool take_errand) {
  const Latched latched(latch_);
  Outlook outlook{.closed = !open_, .urgent = is_urgent()};
  if (take_errand && !errands_.empty()) outlook.errand = errands_.pop();
  return outlook;
}

bool Mailbox::is_urgent() const {
  if (notices_.answer || !notices_.losses.empty() || !notices_.touches.empty() ||
      !notices_.lapsed.empty()) {
    return true;
  }
  return std::ranges::any_of(answers_, [this](const protocol::Answer& answer) {
    return is_ready(answer, visible_.heading().commit);
  });
}

std::optional<protocol::ServerMessage> Mailbox::compose(std::size_t errands) {
  const Latched latched(latch_);
  if (!open_) return std::nullopt;
  // Loaded under the latch, so it is no older than any snapshot that has been posted.
  const auto [visible, attested] = visible_.heading();
  protocol::ServerMessage message{.visible = visible,
                                  .attested = attested,
                                  .renewed = renewed_,
                                  .notices = std::exchange(notices_, {})};
  const auto unsent = std::span(changes_).subspan(changes_sent_);
  message.notices.changes.assign(unsent.begin(), first_after(unsent, visible));
  changes_sent_ += message.notices.changes.size();
  std::erase_if(answers_, [&](protocol::Answer& answer) {
    if (!is_ready(answer, message.visible)) return false;
    message.answers.push_back(std::move(answer));
    return true;
  });
  unanswered_ -= message.answers.size() + errands;
  horizon_ = visible;
  ++sent_;
  return message;
}

void Mailbox::post(MessageNumber request, protocol::Reply reply) {
  const Latched latched(latch_);
  if (open_) answers_.push_back({request, std::move(reply)});
}

void Mailbox::post(Errand errand) {
  const Latched latched(latch_);
  if (open_) errands_.push(std::move(errand));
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

MessageNumber Mailbox::post_adoption(protocol::PageObjects adopted) {
  const Latched latched(latch_);
  if (open_) notices_.adopted.push_back(std::move(adopted));
  return awaited_ = sent_ + 1;
}

bool Mailbox::post_change(const PageRedo& redo, CommitNumber commit) {
  const Latched latched(latch_);
  if (!open_) return false;
  if (changes_.size() < limits_.unseen_changes) {
    changes_.push_back({redo.page, commit, redo.objects});
    return true;
  }
  probe<"copy dropped for a client that is behind">();
  changes_.push_back({redo.page, commit, ObjectSet::all()});
  return false;
}

std::optional<Mailbox::Recall> Mailbox::post_recall(PageId page, Time now) {
  const Latched latched(latch_);
  // Whether or not it is waited for, the holder hears of this no later than of its next renewal.
  if (open_) notices_.recalled.push_back(page);
  if (read_lease_end_ <= now) return std::nullopt;
  notices_.answer = open_;
  awaited_ = sent_ + 1;
  return Recall{awaited_, read_lease_end_};
}

void Mailbox::overrule(Key key, protocol::Failure failure, Time now) {
  const Latched latched(latch_);
  if (!open_) return;
  Snapshot state = visible_.pin();
  notices_.losses.push_back({key, std::move(failure), state.commit()});
  views_[key] = {std::move(state), now};
}

std::optional<ObjectId> Mailbox::overwritten(std::span<const protocol::PageObjects> reads) const {
  const Latched latched(latch_);
  for (const protocol::Change& change : changes_) {
    const auto read =
        std::ranges::lower_bound(reads, change.page, {}, &protocol::PageObjects::page);
    if (read == reads.end() || read->page != change.page) continue;
    if (const auto serial = change.objects.overlap(read->objects)) {
      return object_id(change.page, *serial);
    }
  }
  return std::nullopt;
}

bool Mailbox::is_behind() const {
  const Latched latched(latch_);
  return changes_.size() > limits_.unseen_changes;
}

bool Mailbox::has_unsent_recall() const {
  const Latched latched(latch_);
  return notices_.answer;
}

void Mailbox::open_view(Key key, Snapshot snapshot, Time now) {
  const Latched latched(latch_);
  if (open_) add_view(key, std::move(snapshot), now);
}

void Mailbox::add_view(Key key, Snapshot snapshot, Time now) {
  require(views_.size() < limits_.views, "too many transactions are open");
  require(views_.emplace(key, View{std::move(snapshot), now}).second, "a key is in use");
}

bool Mailbox::close_view(Key key) {
  const Latched latched(latch_);
  return views_.erase(key) > 0;
}

std::optional<Snapshot> Mailbox::view(Key key) const {
  const Latched latched(latch_);
  const View* view = find_in(views_, key);
  return view != nullptr ? std::optional(view->snapshot) : std::nullopt;
}

std::vector<std::pair<Key, Mailbox::View>> Mailbox::views() const {
  const Latched latched(latch_);
  return {views_.begin(), views_.end()};
}

Mailbox::Summary Mailbox::summary() const {
  const Latched latched(latch_);
  return {heard_, read_lease_end_, views_.size() + unanswered_};
}

void Mailbox::end_read_lease(Time now) {
  const Latched latched(latch_);
  heard_ = read_lease_end_ = now;
}

void Mailbox::close(std::optional<protocol::Failure> farewell) {
  const Latched latched(latch_);
  if (!std::exchange(open_, false)) return;
  farewell_ = std::move(farewell);
  notices_ = {};
  changes_ = {};
  changes_sent_ = 0;
  answers_.clear();
  errands_.clear();
  views_.clear();
}

std::optional<protocol::Failure> Mailbox::farewell() const {
  const Latched latched(latch_);
  return farewell_;
}

}  // namespace strake::coherence
