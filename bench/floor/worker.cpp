#include "bench/floor/worker.hpp"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <utility>

namespace strake::bench::floor {
namespace {

// More are made as they are needed, which holds up the worker for a round trip.
constexpr std::size_t first_lines_to_a_standby = 8;

void require(bool holds) {
  if (!holds) throw std::runtime_error("a request is malformed");
}

}  // namespace

void Peer::reply(Frame& frame) {
  const std::scoped_lock lock(sending);
  try {
    channel.send(frame);
  } catch (const std::runtime_error&) {
    shutdown(channel.socket(), SHUT_RDWR);
  }
}

void Peer::acknowledge(Frame& scratch) {
  if (--forces_awaited > 0) return;
  scratch.clear();
  scratch.add(std::array<std::uint64_t, 2>{});
  reply(scratch);
}

Worker::Worker(Pages& pages, Log& log, std::uint64_t objects,
               const std::vector<std::string>& standbys)
    : pages_(pages),
      log_(log),
      objects_(objects),
      epoll_(epoll_create1(0)),
      doorbell_(eventfd(0, 0)) {
  watch(doorbell_, EPOLLIN | EPOLLET, nullptr);
  for (const std::string& url : standbys) {
    standbys_.push_back({Address::in(url)});
    while (standbys_.back().idle.size() < first_lines_to_a_standby) connect(standbys_.back());
  }
}

Worker::~Worker() {
  close(doorbell_);
  close(epoll_);
}

void Worker::watch(int file, std::uint32_t events, Peer* peer) const {
  epoll_event event{events, {peer}};
  if (epoll_ctl(epoll_, EPOLL_CTL_ADD, file, &event) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot watch a connection");
  }
}

Peer& Worker::adopt(int socket) {
  const auto peer = std::make_shared<Peer>(*this, socket);
  const std::scoped_lock lock(mutex_);
  peers_.emplace(peer.get(), peer);
  watch(socket, EPOLLIN, peer.get());
  return *peer;
}

void Worker::connect(Standby& standby) {
  Peer& line = adopt(connect_to(standby.address));
  line.standby = &standby;
  standby.idle.push_back(&line);
}

void Worker::forward(Bytes commit, Peer& author, Standby& standby) {
  if (standby.idle.empty()) connect(standby);
  Peer& line = *standby.idle.back();
  standby.idle.pop_back();
  line.author = author.shared_from_this();
  reply_.clear();
  std::ranges::copy(commit, reply_.extend(commit.size()).begin());
  line.channel.send(reply_);
}

void Worker::hear_standby(Peer& line) {
  if (!line.channel.receive(request_)) return;
  std::exchange(line.author, nullptr)->acknowledge(reply_);
  line.standby->idle.push_back(&line);
}

void Worker::acknowledge_soon(std::shared_ptr<Peer> peer) {
  std::unique_lock lock(mutex_);
  forced_.push_back(std::move(peer));
  if (forced_.size() > 1) return;
  lock.unlock();
  eventfd_write(doorbell_, 1);
}

void Worker::acknowledge_forced() {
  std::unique_lock lock(mutex_);
  const Log::Group group = std::exchange(forced_, {});
  lock.unlock();
  for (const auto& peer : group) peer->acknowledge(reply_);
}

void Worker::run() {
  for (std::array<epoll_event, 64> events{};;) {
    const int ready = epoll_wait(epoll_, events.data(), events.size(), -1);
    for (const epoll_event& event : std::span(events).first(std::max(ready, 0))) {
      auto* peer = static_cast<Peer*>(event.data.ptr);
      peer != nullptr ? serve(*peer) : acknowledge_forced();
    }
  }
}

void Worker::serve(Peer& peer) {
  if (peer.standby != nullptr) return hear_standby(peer);
  try {
    if (peer.channel.receive(request_)) answer(peer);
  } catch (const std::runtime_error&) {
    epoll_ctl(epoll_, EPOLL_CTL_DEL, peer.channel.socket(), nullptr);
    const std::scoped_lock lock(mutex_);
    peers_.erase(&peer);
  }
}

void Worker::answer(Peer& peer) {
  const Bytes body = request_.body();
  require(body.size() >= sizeof(Request));
  const auto request = load<Request>(body.data());
  Bytes rest = body.subspan(sizeof request);
  std::size_t bytes = 0;
  for (stretches_.clear(); stretches_.size() < request.stretches;
       rest = rest.subspan(sizeof(Stretch))) {
    require(rest.size() >= sizeof(Stretch));
    require(pages_.has(stretches_.emplace_back(load<Stretch>(rest.data()))));
    bytes += stretches_.back().bytes();
  }

  reply_.clear();
  switch (request.kind) {
    case Request::Kind::commit:
      require(rest.size() == bytes);
      peer.forces_awaited = 1 + standbys_.size();
      log_.append(body, peer.shared_from_this());
      for (Standby& standby : standbys_) forward(body, peer, standby);
      pages_.apply(stretches_, rest);
      return;
    case Request::Kind::fetch:
      require(bytes <= largest_reply);
      pages_.gather(stretches_, reply_);
      break;
    case Request::Kind::follow:
      require(bytes == object_bytes && request.links * object_bytes <= largest_reply);
      pages_.follow(stretches_.front(), request.links, reply_);
      break;
    case Request::Kind::status:
      reply_.add(Status{objects_, static_cast<double>(std::clock()) / CLOCKS_PER_SEC});
      break;
  }
  peer.reply(reply_);
}

}  // namespace strake::bench::floor
