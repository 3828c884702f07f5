#include "engine/watcher.hpp"

#include <fmt/format.h>
#include <strake/errors.hpp>

#include "model/limits.hpp"

namespace strake::client {

Watcher::Watcher(std::shared_ptr<Client> client, std::span<const ObjectId> objects,
                 std::span<const FileId> files)
    : client_(std::move(client)) {
  if (objects.size() + files.size() > limits::watched) {
    throw LimitExceeded(fmt::format(
        "a connection may watch {} objects and files; watch whole files instead", limits::watched));
  }
  request_ = {.objects = by_page({objects.begin(), objects.end()}),
              .files = {files.begin(), files.end()}};
  if (subscribe()) return;
  unsubscribe();
  throw Unavailable("the server did not begin the watch in time; try again");
}

Watcher::~Watcher() { unsubscribe(); }

bool Watcher::subscribe() {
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
  if (auto& current = client_->current_; current && current->feeds.close(request_.key)) {
    client_->announce_end(request_.key);
  }
}

News Watcher::next(Duration wait) {
  Client::Lock lock(client_->mutex_);
  for (const Time until = client_->now() + wait;; client_->wait(lock, until)) {
    if (News news = poll(); news || client_->over(until)) return news;
  }
}

News Watcher::poll() {
  if (!client_->current_) {
    client_->raise_if_barred();
    return {};
  }
  Feeds& feeds = client_->current_->feeds;
  auto* feed = feeds.find(request_.key);
  if (feed == nullptr) {
    request_.key = ++client_->last_key_;
    feeds.open(request_.key);
    subscribing_ = client_->ask(request_);
    return {};
  }
  if (!subscribing_) return {.changes = std::exchange(*feed, {})};
  if (!subscribing_->reply) return {};
  feed->clear();
  const std::shared_ptr<Call> call = std::exchange(subscribing_, nullptr);
  if (!std::holds_alternative<protocol::Done>(*call->reply)) feeds.close(request_.key);
  std::ignore = expect<protocol::Done>(*call->reply);
  return {.reread = true};
}

}  // namespace strake::client
