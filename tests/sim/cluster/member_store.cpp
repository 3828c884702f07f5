#include "sim/cluster/member_store.hpp"

#include "base/codec.hpp"
#include "serving/confirmations.hpp"
#include "sim/cluster/member_process.hpp"
#include "store/replica/replica.hpp"

namespace strake::sim {

using cluster::Member;

void dismiss(Connection& connection, protocol::Cause cause, const std::string& address) {
  const protocol::ServerFrame refusal =
      protocol::Failure{.cause = cause, .message = "not the primary", .holder = address};
  connection.send(to_client, {Packet::Kind::frame, encode(refusal)});
}

MemberStore::MemberStore(Scheduler& scheduler, MemberProcess& owner, ServerOptions options,
                         AsMember how, OnExit on_exit)
    : ServerProcess(scheduler, owner.machine(), std::move(options), std::move(on_exit)),
      owner_(owner),
      how_(how) {}

void MemberStore::recover(Disk& disk) {
  std::exception_ptr error;
  try {
    store_.emplace(disk, owner_.options().store, how_);
  } catch (const Error&) {
    error = std::current_exception();
  }
  if (error) return owner_.on_no_store(error);
  run_store();
  opened_ = true;
  owner_.on_opened(*store_);
}

void MemberStore::halt(const std::string& reason) {
  stopped_ = true;
  owner_.post([reason](Member& member, Time now) { member.on_lost_commit(reason, now); });
}

void MemberStore::on_replaced(const std::string& reason) { owner_.on_replaced(reason); }

void MemberStore::start_serving() {
  const auto begin = [this] {
    start_follower();
    serve();
    served_ = true;
    admit();
  };
  owner_.options().follower ? thread(begin) : begin();
}

std::optional<CommitNumber> MemberStore::visible_commit() {
  if (!served_ || stopped_ || ended()) return std::nullopt;
  return service().visible_commit();
}

void MemberStore::admit_readers() {
  readers_ = Readers::starting;
  thread([this] {
    store_->replica().prepare_for_readers();
    serve(/*on_standby=*/true);
    readers_ = Readers::served;
    on_followed();
  });
}

void MemberStore::on_followed() {
  has_followed_ = true;
  if (!has_readers() || std::exchange(catching_up_, true)) return;
  hand_over([this] {
    while (std::exchange(has_followed_, false)) {
      service().on_followed(store_->replica().log().followed().take());
    }
    catching_up_ = false;
  });
}

void MemberStore::ask_primary() { owner_.post(&Member::on_reader); }

void MemberStore::confirm(const Confirmation& confirmation) {
  if (!has_readers()) return;
  hand_over([this, confirmation] { service().confirmations().on_answer(confirmation); });
}

bool MemberStore::take_reader(Connection& connection, const Packet& hello, Time arrived) {
  if (!has_readers() || !service().confirmations().cover(arrived)) return false;
  adopt(connection);
  Connection::Receiver& receiver = connection.receivers[to_server];
  // Its socket goes with this service.
  receiver = [socket = std::move(receiver), open = std::weak_ptr(readers_open_)](
                 Connection& from, const Packet& packet) {
    if (!open.expired()) socket(from, packet);
  };
  receiver(connection, hello);
  return true;
}

void MemberStore::dismiss_readers(Action done) {
  thread([this, done = std::move(done)] {
    while (readers_ == Readers::starting) rest(100us);
    readers_ = Readers::leaving;
    readers_open_ = std::make_shared<bool>();
    hang_up_on_readers();
    stop_service();
    store_->replica().log().followed().close();
    readers_ = Readers::none;
    catching_up_ = false;
    done();
  });
}

void MemberStore::hang_up_on_readers() {
  each_connection([](Connection& reader) { reader.send(to_client, {Packet::Kind::close}); });
}

void MemberStore::accept_client(Connection& connection) {
  accept(connection);
  Client& client = clients_.emplace_back(&connection, connection.receivers[to_server]);
  connection.receivers[to_server] = [this, alive = shared_from_this(), &client](
                                        Connection& /*from*/, const Packet& packet) {
    if (ended() || client.is_over) return;
    if (!served_ && packet.kind == Packet::Kind::frame)
      owner_.hear(decode<protocol::Hello>(packet.frame.bytes()));
    client.inbox.push_back(packet);
    admit(client);
  };
}

void MemberStore::admit() {
  for (Client& client : clients_) {
    owner_.machine().post({}, [this, alive = shared_from_this(), &client] { admit(client); });
  }
}

void MemberStore::admit(Client& client) {
  while (!client.is_over && !client.inbox.empty() && served_ && !ended() &&
         (stopped_ || owner_.may_serve())) {
    const Packet packet = std::move(client.inbox.front());
    client.inbox.pop_front();
    if (client.in_session) {
      note_departure(client, packet);
    } else {
      client.in_session = !stopped_ && packet.kind == Packet::Kind::frame;
    }
    if (stopped_) continue;
    if (client.in_session) owner_.on_admitted(*client.connection, false);
    client.service(*client.connection, packet);
  }
}

void MemberStore::note_departure(Client& client, const Packet& packet) {
  if (packet.kind == Packet::Kind::close) {
    last_lost_ = owner_.machine().now();
  } else if (std::holds_alternative<protocol::Goodbye>(
                 decode<protocol::ClientMessage>(packet.frame.bytes()).request)) {
    owner_.on_admitted(*client.connection, true);
  } else {
    return;
  }
  client.in_session = false;
  report_if_all_gone();
}

void MemberStore::warn(const std::string& heir) {
  for (const Client& client : clients_) {
    if (client.in_session) dismiss(*client.connection, protocol::Cause::moving, heir);
  }
}

void MemberStore::recall(const std::string& successor) {
  stopped_ = recalling_ = true;
  for (const Client& client : clients_) {
    if (!client.is_over) dismiss(*client.connection, protocol::Cause::leaving, successor);
  }
  admit();
  report_if_all_gone();
}

void MemberStore::report_if_all_gone() {
  if (!recalling_ || std::ranges::any_of(clients_, &Client::in_session)) return;
  recalling_ = false;
  owner_.on_leases_returned(last_lost_);
}

void MemberStore::dispose() {
  for (Client& client : clients_) client.service = nullptr;
  bury();
}

void MemberStore::hang_up() {
  stopped_ = true;
  if (has_readers()) hang_up_on_readers();
  for (const Client& client : clients_) {
    if (!client.is_over) client.connection->send(to_client, {Packet::Kind::close});
  }
}

void MemberStore::end_service(Action done) {
  hang_up();
  for (Client& client : clients_) {
    client.is_over = true;
    client.in_session = false;
  }
  thread([this, done = std::move(done)] {
    while (!served_) rest(100us);
    stop_service();
    served_ = stopped_ = recalling_ = false;
    last_lost_ = Time::min();
    done();
  });
}

}  // namespace strake::sim
