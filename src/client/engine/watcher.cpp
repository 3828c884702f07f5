#include "engine/watcher.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "base/check.hpp"
#include "engine/trail_entries.hpp"
#include "model/limits.hpp"

namespace strake::client {
namespace {

constexpr std::uint32_t entries_per_catch_up = 1000;

}  // namespace

Watcher::Watcher(std::shared_ptr<Client> client, std::span<const ObjectId> objects,
                 std::span<const FileId> files, WatchOptions options)
    : client_(std::move(client)), reads_trail_(options.after), told_(options.after) {
  if (objects.size() + files.size() > limits::watched) {
    throw LimitExceeded(fmt::format(
        "a connection may watch {} objects and files; watch whole files instead", limits::watched));
  }
  request_ = {.objects = by_page({objects.begin(), objects.end()}),
              .files = {files.begin(), files.end()},
              .within = std::min(options.within, WatchOptions().within)};
  if (reads_trail_) {  // So that a bad position throws. It reads no further.
    protocol::ListCommits trial = listing_request(1);
    trial.through = told_.commit;
    trial.most_runs = {};
    std::ignore = client_->list(std::move(trial));
  }
  if (begin()) return;
  unsubscribe();
  throw Unavailable("the server did not begin the watch in time; try again");
}

Watcher::~Watcher() { unsubscribe(); }

bool Watcher::begin() {
  Client::Lock lock(client_->mutex_);
  for (Patience patience(client_->deadline());;
       std::ignore = client_->await(lock, *subscribing_, patience)) {
    client_->await_session(lock, patience.deadline);
    if (poll().reread || source_ != Source::feed) return true;
    if (client_->over(patience.deadline)) return false;
  }
}

void Watcher::unsubscribe() {
  const Client::Lock lock(client_->mutex_);
  std::erase(client_->watchers_with_bells_, this);
  // Whoever polls a copy of the descriptor learns of the end. A child's copy is its parent's too.
  if (bell_ && !client_->disowned_) bell_->ring();
  if (auto& current = client_->current_; current && current->feeds.close(request_.key)) {
    client_->announce_end(request_.key);
  }
}

News Watcher::next(Duration wait) {
  Client::Lock lock(client_->mutex_);
  const Waiters::Condition has_news = [this]() STRAKE_REQUIRES(client_mutex) { return has_work(); };
  for (const Time until = client_->now() + wait;; client_->wait(lock, until, has_news)) {
    News news;
    if (put_back_.empty()) {
      news = poll();
      news.position = told_;
    } else {
      news = std::move(put_back_.back());
      put_back_.pop_back();
    }
    mind_bell();
    if (news || client_->over(until)) return news;
  }
}

void Watcher::put_back(Watch& watch, News news) {
  Watcher& own = *watch.watcher_;
  const Client::Lock lock(own.client_->mutex_);
  if (own.client_->disowned_) return;  // The bell is the parent's.
  own.put_back_.push_back(std::move(news));
  own.mind_bell();
}

void Watcher::attach(std::unique_ptr<Bell> bell) {
  const Client::Lock lock(client_->mutex_);
  client_->watchers_with_bells_.push_back(this);
  bell_ = std::move(bell);
  mind_bell();
}

const Bell* Watcher::bell() const {
  client_->check_process();
  return bell_.get();
}

void Watcher::mind_bell() {
  if (!bell_ || has_work() == ringing_) return;
  ringing_ = !ringing_;
  ringing_ ? bell_->ring() : bell_->silence();
}

// Whether poll() would do more than return no news.
bool Watcher::has_work() const {
  const auto& current = client_->current_;
  if (!put_back_.empty() || (!current && client_->barred())) return true;
  if (subscribing_) return subscribing_->done();
  if (listing_) return listing_->done();
  if (source_ != Source::feed) return current.has_value();
  return !feed_->changes.empty() || (current && !current->feeds.is_open(request_.key));
}

News Watcher::poll() {
  if (!client_->current_) client_->raise_if_barred();
  if (subscribing_) {
    if (!subscribing_->done()) return {};
    if (take_subscription(*std::exchange(subscribing_, nullptr))) return {.reread = true};
  }
  News news;
  if (listing_) {
    if (!listing_->done()) return {};
    if (const auto call = std::exchange(listing_, nullptr); call->reply)
      news = take_listing(*call->reply);
  }
  if (restores_ != client_->counters_.restores) *feed_ = {};
  if (!news && source_ == Source::feed) news = take_feed();
  if (news || !client_->connected()) return news;
  if (!client_->current_->feeds.is_open(request_.key)) {
    subscribe();
  } else if (source_ != Source::feed) {
    listing_ = client_->ask(listing_request(source_ == Source::trail ? entries_per_catch_up : 0));
  }
  return {};
}

bool Watcher::take_subscription(Call& call) {
  if (!call.reply) {
    if (!request_.since) *feed_ = {};  // What it has missed is still owed.
  } else if (!std::holds_alternative<protocol::Done>(*call.reply)) {
    if (client_->current_) client_->current_->feeds.close(request_.key);
    *feed_ = {};
    if (!request_.since) std::ignore = expect<protocol::Done>(*call.reply);
  } else if (!request_.since && reads_trail_) {
    if (source_ == Source::feed) source_ = Source::trail;
  } else if (!request_.since) {
    std::ignore = feed_->take();
    told_ = present();
    return true;
  }
  return false;
}

TrailPosition Watcher::present() const {
  if (const auto& current = client_->current_)
    return {current->session.witness().history, current->session.horizon()};
  const protocol::Witness& last = client_->witness_.value();
  return {last.history, last.commit};
}

News Watcher::take_feed() {
  if (client_->current_) client_->current_->feeds.bring_up_to_date(request_.key);
  News news = feed_->take();
  std::erase_if(news.changes, [&](const auto& it) { return it.commit <= told_.commit; });
  std::erase_if(news.authors, [&](const auto& it) { return it.commit <= told_.commit; });
  if (feed_->through > told_.commit) {
    check(told_.history == present().history, "a new history brings a reread before any news");
    told_ = {told_.history, *feed_->through};
  }
  return news;
}

News Watcher::take_listing(protocol::Reply& reply) {
  const auto* failure = std::get_if<protocol::Failure>(&reply);
  if (failure != nullptr && (failure->cause == protocol::Cause::trail_gap ||
                             failure->cause == protocol::Cause::history_discarded)) {
    source_ = Source::trails_end;
    return {};
  }
  auto& listing = expect<trail::Listing>(reply);
  if (source_ == Source::trails_end || listing.newest.history != told_.history) {
    source_ = Source::feed;
    told_ = listing.newest;
    return {.reread = true};
  }
  News news;
  for (trail::Entry& raw : listing.entries) {
    TrailEntry entry = unpack(std::move(raw));
    const CommitNumber commit = entry.position.commit;
    const auto& current = client_->current_;
    const std::optional<bool> own = current ? current->feeds.is_own(commit) : false;
    if (!entry.emptied_files.empty() || !own.has_value()) {
      source_ = Source::trails_end;
      return {};
    }
    for (const ObjectId object : entry.objects) news.changes.push_back({commit, object});
    if (!entry.objects.empty())
      news.authors.push_back({commit, std::move(entry.account), std::move(entry.label), *own});
  }
  told_ = listing.next;
  if (!listing.more) source_ = Source::feed;
  return news;
}

protocol::ListCommits Watcher::listing_request(std::uint32_t entries) const {
  return {told_, entries, request_.files, request_.objects, std::nullopt, {limits::watch_backlog}};
}

void Watcher::subscribe() {
  restores_ = client_->counters_.restores;
  request_.key = ++client_->last_key_;
  if (source_ != Source::feed) *feed_ = {};
  request_.since = feed_->through;
  subscribing_ = client_->ask(request_);
  client_->contain(
      [&]() STRAKE_REQUIRES(client_mutex) { client_->current_->feeds.open(request_.key, feed_); });
}

}  // namespace strake::client
