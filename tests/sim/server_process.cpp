#include "sim/server_process.hpp"

#include "base/check.hpp"
#include "base/codec.hpp"
#include "base/steps.hpp"

namespace strake::sim {
namespace {

// A client is an administrator, unless its name says otherwise.
core::Peer peer_of(const protocol::Hello& hello, const std::string& address) {
  if (hello.label.starts_with("guest")) return {"guest", Role::read_only, address};
  if (hello.label.starts_with("editor")) return {"yard", Role::read_write, address};
  return {hello.account, Role::administrator, address};
}

}  // namespace

ServerProcess::ServerProcess(Scheduler& scheduler, Machine& machine, ServerOptions options,
                             OnExit on_exit)
    : scheduler_(scheduler),
      machine_(machine),
      options_(std::move(options)),
      on_exit_(std::move(on_exit)),
      flush_signal_(scheduler),
      index_signal_(scheduler) {}

void ServerProcess::start(Disk& disk) {
  thread([this, &disk] { recover(disk); });
}

void ServerProcess::end(Exit exit, const std::string& reason) {
  if (std::exchange(ended_, true)) return;
  scheduler_.trace("server ends: {}", reason);
  flush_signal_.notify();
  index_signal_.notify();
  on_exit_(exit, reason);
}

void ServerProcess::bury() {
  sockets_.clear();
  forced_.clear();
  core_.reset();
  driver_.reset();
  store_.reset();
}

void ServerProcess::thread(Action body) {
  ++threads_;
  scheduler_.spawn(machine_, [this, alive = shared_from_this(), body = std::move(body)] {
    try {
      if (!ended_) body();
    } catch (const DiskError& error) {
      end(Exit::disk_error, error.what());
    } catch (const Error& error) {
      end(core_ ? Exit::halted : Exit::refused_to_start, error.what());
    } catch (const Killed&) {
      check(ended_, "only an ended process is unwound");
    }
    --threads_;
  });
}

// Runs `action` on the core's thread.
void ServerProcess::later(Duration delay, Action action) {
  machine_.post(delay, [this, alive = shared_from_this(), action = std::move(action)] {
    if (ended_) return;
    action();
    arm_timer();
  });
}

void ServerProcess::turn(const Action& of_core) {
  const std::uint64_t before = steps_taken;
  of_core();
  longest_turn_ = std::max(longest_turn_, steps_taken - before);
}

void ServerProcess::rest(Duration span) {
  scheduler_.sleep(span);
  if (ended_) throw Killed{};
}

void ServerProcess::recover(Disk& disk) {
  scheduler_.trace("server starts");
  store_.emplace(disk, options_.store, scheduler_.dice().next());
  scheduler_.trace("server has recovered commit {}", store_->newest().commit());
  core_.emplace(options_.core, *store_, *this, machine_.now());
  arm_timer();
  driver_.emplace(*store_, static_cast<LogDriver::Host&>(*this));
  thread([this] { write_log(); });
  thread([this] { index(); });
  for (Duration& last_step : last_steps_) thread([this, &last_step] { maintain(last_step); });
  for (unsigned i = 0; i < options_.readers; ++i) thread([this] { read_for_commits(); });
}

void ServerProcess::flush() {
  flush_wanted_ = true;
  flush_signal_.notify(options_.thread_latency);
}

void ServerProcess::write_log() {
  for (Time due = never; !ended_;) {
    if (std::exchange(flush_wanted_, false) || due <= now()) {
      due = driver_->write();
    } else {
      flush_signal_.wait(due == never ? 1h : machine_.until(due));
    }
  }
}

// Now and then, groups pile up to be indexed together, or the cleaners run before the core hears.
Duration ServerProcess::indexing_latency() {
  const Duration longest = options_.longest_indexing;
  if (longest <= options_.thread_latency || scheduler_.dice().percent(80)) return latency();
  return scheduler_.dice().scale(longest / 16, longest);
}

void ServerProcess::wake_indexer() {
  index_wanted_ = true;
  index_signal_.notify(indexing_latency());
}

void ServerProcess::index() {
  while (!ended_) {
    if (std::exchange(index_wanted_, false)) {
      driver_->index();
    } else {
      index_signal_.wait(1h);
    }
  }
}

void ServerProcess::publish(Forced forced) {
  scheduler_.trace("server has forced commit {}", forced.state.commit());
  forced_.push_back(std::move(forced));
  later(indexing_latency(), [this] {
    Forced oldest = std::move(forced_.front());
    forced_.pop_front();
    turn([&] { core_->on_forced(std::move(oldest), machine_.now()); });
  });
}

void ServerProcess::maintain(Duration& last_step) {
  const Duration interval = options_.maintenance_interval;
  while (true) {
    const Duration began = scheduler_.now();
    constexpr std::array states{DiskState::quick, DiskState::slow, DiskState::saturated};
    store_->note_disk(states.at((store_->epochs().back().id + began / 5s) % states.size()));
    const bool found_work = options_.readers > 0 ? store_->clean() : store_->maintain();
    last_step = began;
    rest(found_work ? latency() : scheduler_.dice().scale(interval / 2, interval));
  }
}

void ServerProcess::read_for_commits() {
  while (true) rest(store_->read_for_commits() ? latency() : options_.maintenance_interval);
}

bool ServerProcess::maintained_since(Duration time) const {
  return std::ranges::min(last_steps_) >= time;
}

void ServerProcess::arm_timer() {
  const Time due = core_->next_timer();
  if (due >= timer_) return;
  timer_ = due;
  later(machine_.until(due) + latency(), [this, due] {
    if (timer_ != due) return;
    timer_ = never;
    if (core_->next_timer() <= machine_.now()) turn([&] { core_->on_timer(machine_.now()); });
  });
}

void ServerProcess::accept(Connection& connection) {
  const core::ConnectionId id = sockets_.size() + 1;
  sockets_[id].connection = &connection;
  connection.receivers[to_server] = [this, alive = shared_from_this(), id](Connection& from,
                                                                           const Packet& packet) {
    if (ended_) return from.send(to_client, {Packet::Kind::close});
    turn([&] { receive(id, packet); });
    arm_timer();
  };
  connection.send(to_client, {Packet::Kind::open});
}

void ServerProcess::change_accounts(AccountRecord record, std::function<void(Admission)> done) {
  later(latency(), [this, record = std::move(record), done = std::move(done)] {
    core_->change_accounts(record, done, machine_.now());
  });
}

void ServerProcess::each_connection(const std::function<void(Connection&)>& visit) const {
  for (const auto& [id, socket] : sockets_) {
    if (!socket.closing) visit(*socket.connection);
  }
}

void ServerProcess::receive(core::ConnectionId id, const Packet& packet) {
  Socket& socket = sockets_.at(id);
  if (socket.closing) return;
  if (packet.kind == Packet::Kind::frame) return take_frame(id, socket, packet.frame.bytes());
  close(id);
  if (socket.greeted) core_->on_close(id, machine_.now());
}

// A simulated client sends only well-formed frames.
void ServerProcess::take_frame(core::ConnectionId id, Socket& socket, Bytes frame) {
  check(frame.size() <= limits::client_frame, "a client's frame is within its limit");
  if (std::exchange(socket.greeted, true)) {
    return core_->on_message(id, decode<protocol::ClientMessage>(frame), machine_.now());
  }
  const auto hello = decode<protocol::Hello>(frame);
  core_->on_open(id, peer_of(hello, socket.connection->route().name()), hello, machine_.now());
}

void ServerProcess::send(core::ConnectionId id, core::Outgoing&& outgoing) {
  Socket& socket = sockets_.at(id);
  if (socket.closing) return;
  socket.queue.push_back(std::move(outgoing));
  start_sending(socket);
}

void ServerProcess::close(core::ConnectionId id) {
  Socket& socket = sockets_.at(id);
  socket.closing = true;
  start_sending(socket);
}

void ServerProcess::start_sending(Socket& socket) {
  if (!std::exchange(socket.sending, true)) thread([this, &socket] { send_queue(socket); });
}

void ServerProcess::send_queue(Socket& socket) {
  for (; !socket.queue.empty(); socket.queue.pop_front()) {
    rest(latency());
    core::Outgoing& next = socket.queue.front();
    if (!next.try_complete(*store_)) {
      rest(latency());
      next.complete(*store_);
    }
    if (ended_) return;
    socket.connection->send(to_client, {Packet::Kind::frame, encode(next.frame)});
  }
  if (socket.closing) socket.connection->send(to_client, {Packet::Kind::close});
  socket.sending = false;
}

}  // namespace strake::sim
