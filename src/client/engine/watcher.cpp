#include "engine/watcher.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "model/limits.hpp"

namespace strake::client {

Watcher::Watcher(std::shared_ptr<Client> client, std::span<const ObjectId> objects,
                 std::span<const FileId> files, WatchOptions options)
    : client_(std::move(client)) {
  if (objects.size() + files.size() > limits::watched) {
    throw LimitExceeded(fmt::format(
        "a connection may watch {} objects and files; watch whole files instead", limits::watched));
  }
  request_ = {.objects = by_page({objects.begin(), objects.end()}),
              .files = {files.begin(), files.end()},
              .within = std::min(options.within, WatchOptions().within)};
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
    if (poll().reread) return true;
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
    News news = poll();
    mind_bell();
    if (news || client_->over(until)) return news;
  }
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
  if (!current && client_->barred()) return true;
  if (subscribing_) return subscribing_->done();
  return !feed_->changes.empty() || (current && !current->feeds.is_open(request_.key));
}

News Watcher::poll() {
  if (!client_->current_) client_->raise_if_barred();
  if (subscribing_) {
    if (!subscribing_->done()) return {};
    const std::shared_ptr<Call> call = std::exchange(subscribing_, nullptr);
    if (!call->reply) {
      if (!request_.since) *feed_ = {};  // The reread is still owed.
    } else if (!std::holds_alternative<protocol::Done>(*call->reply)) {
      if (client_->current_) client_->current_->feeds.close(request_.key);
      *feed_ = {};
      if (!request_.since) std::ignore = expect<protocol::Done>(*call->reply);
    } else if (!request_.since) {
      std::ignore = feed_->take();
      return {.reread = true};
    }
  }
  if (restores_ != client_->counters_.restores) *feed_ = {};
  if (!feed_->changes.empty()) return feed_->take();
  if (client_->connected() && !client_->current_->feeds.is_open(request_.key)) subscribe();
  return {};
}

void Watcher::subscribe() {
  restores_ = client_->counters_.restores;
  request_.key = ++client_->last_key_;
  request_.since = feed_->through;
  subscribing_ = client_->ask(request_);
  client_->contain(
      [&]() STRAKE_REQUIRES(client_mutex) { client_->current_->feeds.open(request_.key, feed_); });
}

}  // namespace strake::client
