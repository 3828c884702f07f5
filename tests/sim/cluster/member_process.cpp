#include "sim/cluster/member_process.hpp"

#include "base/check.hpp"
#include "base/codec.hpp"
#include "core/sessions/proofs.hpp"
#include "sim/cluster/cluster.hpp"

namespace strake::sim {

using cluster::Member;

namespace {

bool takes_clients(cluster::Role role) {
  return role == cluster::Role::opening || role == cluster::Role::primary;
}

}  // namespace

MemberProcess::MemberProcess(Node& node)
    : node_(node),
      scheduler_(node.cluster.scheduler),
      options_(node.cluster.options),
      posted_(scheduler_) {
  options_.core.old_leases_ended = true;
  options_.core.lineage = node.lineage;
  options_.core.is_serving_quorum = [this] { return member_->needs_a_standby(); };
}

Machine& MemberProcess::machine() { return node_.machine; }

void MemberProcess::start() {
  note("starts");
  const auto relay = [self = shared_from_this()](auto event) {
    return [self, event](const auto&... details) {
      self->post([=](Member& member, Time now) { (member.*event)(details..., now); });
    };
  };
  etcd_.emplace(node_.cluster.etcd, node_.name,
                Etcd::Client::Listener{relay(&Member::on_voter), relay(&Member::on_register)});
  cluster::Settings settings = node_.cluster.settings;
  settings.read_lease = options_.core.read_lease;
  settings.lineage = node_.lineage;
  member_.emplace(settings, node_.membership, node_.disk(), static_cast<cluster::Host&>(*this),
                  *etcd_, machine().now());
  thread([this] { run(); });
}

void MemberProcess::end(const std::string& reason, bool tell) {
  if (std::exchange(ended_, true)) return;
  note("ends: " + reason);
  etcd_->end();
  posted_.notify();
  if (!store_) return;
  if (tell) store_->hang_up();
  store_->end(ServerProcess::Exit::killed, reason);
}

bool MemberProcess::has_threads() const {
  return threads_ > 0 || (store_ && store_->has_threads());
}

void MemberProcess::bury() {
  events_.clear();
  member_.reset();
  if (store_) std::exchange(store_, nullptr)->dispose();
}

void MemberProcess::thread(Action body) {
  ++threads_;
  scheduler_.spawn(machine(), [this, alive = shared_from_this(), body = std::move(body)] {
    try {
      if (!ended_) body();
    } catch (const DiskError& error) {
      end(error.what(), true);
    } catch (const StorageFull& error) {
      end(error.what(), true);
    } catch (const Killed&) {
      check(ended_, "only an ended process is unwound");
    }
    --threads_;
  });
}

void MemberProcess::run() {
  while (!ended_) {
    const Time now = machine().now();
    if (now >= member_->next_timer()) {
      member_->on_timer(now);
    } else if (!events_.empty()) {
      const Call event = std::move(events_.front());
      events_.pop_front();
      event(*member_, now);
    } else {
      posted_.wait(machine().until(member_->next_timer()));
    }
  }
}

void MemberProcess::post(Event event) {
  post([event = std::move(event)](Member& /*member*/, Time now) { event(now); });
}

// The file may be written just before the process dies, and the member never learn of it.
void MemberProcess::save(const cluster::Membership& membership) {
  std::ignore = node_.disk().free_bytes("member");
  // Reads that failed may rightly leave a doubt, but only until the store is next opened.
  const bool passes = !cluster::is_lasting(membership.doubt) &&
                      membership.doubt.find("simulated failure") != std::string::npos;
  if (node_.membership.doubt != membership.doubt && !membership.doubt.empty() && node_.sound &&
      !passes) {
    node_.cluster.referee.complain("a good disk is in doubt: " + membership.doubt);
  }
  node_.membership = membership;
  std::ignore = node_.disk().free_bytes("member");
}

void MemberProcess::post(Call call) {
  if (ended_) return;
  events_.push_back(std::move(call));
  posted_.notify(options_.thread_latency);
}

std::uint64_t MemberProcess::random() { return scheduler_.dice().next(); }

void MemberProcess::note(const std::string& event) {
  scheduler_.trace("{} {}", node_.name, event);
  node_.notes.push_back(event);
}

void MemberProcess::send(const cluster::Name& to, const cluster::Message& message) {
  if (ended_) return;
  if (const auto* report = std::get_if<cluster::Report>(&message)) {
    report_ = *report;
    if (report->trusted && report->membership.doubt.empty()) node_.sound = true;
  }
  if (std::holds_alternative<cluster::SwapWanted>(message) &&
      node_.cluster.etcd.bars_swaps_of(node_.name)) {
    return;
  }
  node_.cluster.wires.send(node_.name, to, message);
  if (store() != nullptr) node_.cluster.referee.on_visible(node_.name, store_->store());
}

void MemberProcess::defer(std::function<void()> job, std::function<void(Time)> done) {
  thread([this, job = std::move(job), done = std::move(done)]() mutable {
    std::exchange(job, nullptr)();
    post(std::move(done));
  });
}

void MemberProcess::open_store(AsMember how) {
  if (ended_) return;
  using Exit = ServerProcess::Exit;
  store_ = std::make_shared<MemberStore>(
      scheduler_, *this, options_, how, [this](Exit exit, const std::string& reason) {
        if (exit == Exit::killed) return;
        if (exit != Exit::disk_error) node_.cluster.referee.complain("a server gave up: " + reason);
        end(reason, true);
      });
  store_->start(node_.disk());
}

void MemberProcess::on_opened(Store& store) {
  const Duration longest = node_.cluster.slowest_recovery;
  machine().post(scheduler_.dice().scale(longest / 4, longest), [&, self = shared_from_this()] {
    self->post([&](Member& member, Time now) { member.on_opened(store, now); });
  });
}

void MemberProcess::on_no_store(const std::exception_ptr& error) {
  thread([this, error] {
    scheduler_.wait_until([this] { return !store_->has_threads(); }, 1h);
    store_.reset();
    post([error](Member& member, Time now) { member.on_no_store(error, now); });
  });
}

void MemberProcess::close_store() {
  store_->hang_up();
  store_->end(ServerProcess::Exit::killed, "its store is closed");
  thread([this] {
    scheduler_.wait_until([this] { return !store_->has_threads(); }, 1h);
    std::exchange(store_, nullptr)->dispose();
    report_readers_gone();
    post(&Member::on_closed);
  });
}

void MemberProcess::start_serving() {
  if (ended_) return;
  serving_ = true;
  served_term_ = store_->store().replica().log().progress().term;
  for (Node& other : node_.cluster.nodes) {
    if (&other != &node_ && other.running()) other.process().disclose_lease();
  }
  node_.cluster.referee.on_serving(node_.name, served_term_, store_->store());
  store_->start_serving();
}

void MemberProcess::warn_clients(const cluster::Address& heir) {
  if (ended_) return;
  store_->warn(heir.for_clients);
  machine().post(15ms, [self = shared_from_this()] { self->post(&Member::on_clients_warned); });
}

void MemberProcess::stop_serving(const std::optional<cluster::Address>& successor) {
  if (ended_) return;
  serving_ = false;
  if (successor) return store_->recall(successor->for_clients);
  store_->hang_up();
}

void MemberProcess::end_service() {
  if (!ended_) store_->end_service([this] { post(&Member::on_service_ended); });
}

void MemberProcess::admit_readers() {
  if (!ended_) store_->admit_readers();
}

// A store that is being closed has no thread for that, and they go with it.
void MemberProcess::dismiss_readers() {
  dismissing_readers_ = true;
  if (!store_) return report_readers_gone();
  store_->dismiss_readers([this] { report_readers_gone(); });
}

void MemberProcess::report_readers_gone() {
  if (std::exchange(dismissing_readers_, false)) post(&Member::on_readers_gone);
}

void MemberProcess::take_hello_of_reader(Connection& connection, const Packet& hello) {
  const Time arrived = machine().now();
  const auto gone = std::make_shared<bool>();
  connection.receivers[to_server] = [gone](Connection&, const Packet&) { *gone = true; };
  hold_reader(connection, hello, arrived, gone);
}

void MemberProcess::hold_reader(Connection& connection, const Packet& hello, Time arrived,
                                const std::shared_ptr<bool>& gone) {
  if (*gone || ended_) return;
  if (store() != nullptr && store_->take_reader(connection, hello, arrived)) return;
  if (serving_ || machine().now() >= arrived + 3s) {
    dismiss(connection, protocol::Cause::not_primary, "");
    return connection.send(to_client, {Packet::Kind::close});
  }
  post(&Member::on_reader);
  machine().post(10ms, [self = shared_from_this(), &connection, hello, arrived, gone] {
    self->hold_reader(connection, hello, arrived, gone);
  });
}

void MemberProcess::on_leases_returned(Time last_lost) {
  post([last_lost](Member& member, Time now) { member.on_leases_returned(last_lost, now); });
}

// It keeps a client waiting for a while, unless it knows of another member that takes clients.
void MemberProcess::accept(Connection& connection, int tries_left) {
  post([this, &connection, tries_left](Member& member, Time now) {
    const cluster::Status status = member.status(now);
    if (takes_clients(status.role) && store() != nullptr) return store_->accept_client(connection);
    const auto primary =
        std::ranges::find_if(status.members, takes_clients, &cluster::MemberStatus::role);
    if ((primary == status.members.end() || status.heir == node_.name) && tries_left > 0) {
      return machine().post(10ms, [self = shared_from_this(), &connection, tries_left] {
        self->accept(connection, tries_left - 1);
      });
    }
    const std::string address = primary == status.members.end() ? "" : primary->address.for_clients;
    connection.receivers[to_server] = [self = shared_from_this(), address](Connection& from,
                                                                           const Packet& hello) {
      if (hello.kind == Packet::Kind::frame) {
        const auto said = decode<protocol::Hello>(hello.frame.bytes());
        self->hear(said);
        if (said.prefers_standby) return self->take_hello_of_reader(from, hello);
      }
      dismiss(from, protocol::Cause::not_primary, address);
      from.send(to_client, {Packet::Kind::close});
    };
    connection.send(to_client, {Packet::Kind::open});
  });
}

// Every account is accepted.
void MemberProcess::hear(const protocol::Hello& hello) {
  const core::Settings& own = options_.core;
  const auto show = [this](const Evidence& evidence) {
    post([evidence](Member& member, Time now) { member.on_witness(evidence, now); });
  };
  if (const auto seen = core::position_in(hello, own.lineage, own.signing_key)) show(*seen);
  const auto list = core::list_in(hello, own.lineage);
  if (list && core::is_authentic(hello.lineage, own.tls_key)) show(*list);
}

void MemberProcess::give_way_to(const Evidence& quorum) {
  on_replaced(core::why_replaced(node_.lineage, quorum));
}

void MemberProcess::on_replaced(const std::string& reason) {
  node_.why_replaced = reason;
  end(reason, true);
}

bool MemberProcess::may_serve() { return member_->may_serve(machine().now()); }

void MemberProcess::on_admitted(const Connection& connection, bool goodbye) {
  Referee& referee = node_.cluster.referee;
  if (goodbye) return referee.on_goodbye(served_term_, &connection);
  referee.on_willing(node_.name, served_term_, &connection);
}

void MemberProcess::disclose_lease() {
  const Duration ago = options_.core.read_lease - 1ns;
  if (member_->may_serve(machine().now() - ago)) {
    // It may die between winning its term and starting the service that would note that.
    const Term term = member_->status(machine().now()).term;
    node_.cluster.referee.on_willing(node_.name, term, nullptr, ago);
  }
}

}  // namespace strake::sim
