#include "sim/cluster/node.hpp"

#include "base/check.hpp"
#include "sim/cluster/cluster.hpp"

namespace strake::sim {

Node::Node(Cluster& owner, cluster::Name its_name, std::int64_t drift_ppm)
    : cluster(owner), name(std::move(its_name)), machine(owner.scheduler, name, drift_ppm) {
  empty_disk();
}

cluster::Role Node::role() const {
  if (!running()) return cluster::Role::unknown;
  return process_->serving() ? cluster::Role::primary : process_->report().role;
}

Store* Node::store() const {
  return running() && process_->store() != nullptr ? &process_->store()->store() : nullptr;
}

void Node::start() {
  check(!running(), "one server runs at a time");
  stop(Crash::kill);
  switched_off_ = false;
  process_ = std::make_shared<MemberProcess>(*this);
  process_->start();
}

void Node::crash(Crash how) {
  power_lost_ |= how == Crash::power_loss;
  switched_off_ |= power_lost_;
  if (running()) process_->disclose_lease();
  if (process_) process_->end(power_lost_ ? "power loss" : "killed", !power_lost_);
}

void Node::stop(Crash how) {
  crash(how);
  if (process_) {
    machine.resume();
    check(cluster.scheduler.wait_until([&] { return !process_->has_threads(); }, 1h),
          "threads end");
    std::exchange(process_, nullptr)->bury();
  }
  if (std::exchange(power_lost_, false)) disk_->crash();
}

void Node::accept(Connection& connection) {
  if (running()) return process_->accept(connection);
  if (!switched_off_) connection.send(to_client, {Packet::Kind::close});
}

DiskImage Node::image() const {
  DiskImage copy{disk_->clone(), membership, lineage};
  copy.disk->crash();
  return copy;
}

void Node::replace_disk(DiskImage image) {
  check(!process_, "a disk is replaced while the server is stopped");
  disk_ = std::move(image.disk);
  disk_->clock = [this] { return machine.now(); };
  disk_->before = [this](const auto& operation) { return on_disk_operation(operation); };
  disk_->sleeper = [this](Duration span) {
    cluster.scheduler.sleep(span);
    if (!running()) throw Killed{};
  };
  membership = std::move(image.membership);
  lineage = std::move(image.lineage);
  why_replaced.clear();
  sound = false;
}

void Node::empty_disk() {
  const cluster::Configuration& current = cluster.etcd.configuration();
  const bool was_member = membership.history == cluster.history && membership.founding != 0;
  replace_disk({std::make_unique<SimDisk>(cluster.scheduler.dice().next()),
                {.history = cluster.history,
                 .name = name,
                 .members = current.members,
                 .doubt = was_member ? "its folder was empty" : ""},
                cluster.lineage});
}

bool Node::on_disk_operation(const SimDisk::Operation& operation) {
  if (!process_) return false;
  Scheduler& scheduler = cluster.scheduler;
  if (running()) {
    scheduler.sleep(scheduler.dice().scale(quickest_disk_operation, slowest_disk_operation));
  }
  const auto hook = before_disk;
  const bool fails = running() && hook && hook(operation);
  if (!running()) throw Killed{};
  return fails;
}

void Node::call(const MemberProcess::Call& event) {
  bool done = false;
  process_->post([&](cluster::Member& member, Time now) {
    event(member, now);
    done = true;
  });
  check(cluster.scheduler.wait_until([&] { return done || !running(); }, 1h),
        "a member takes its events");
}

cluster::Status Node::status() {
  cluster::Status status;
  call([&](cluster::Member& member, Time now) { status = member.status(now); });
  return status;
}

std::optional<std::string> Node::switch_over(const cluster::Name& successor) {
  std::optional<std::string> refusal;
  call([&](cluster::Member& member, Time now) { refusal = member.switch_over(successor, now); });
  return refusal;
}

std::optional<std::string> Node::vouch() {
  std::optional<std::string> refusal;
  for (;; cluster.scheduler.sleep(20ms)) {  // As the command does.
    call([&](cluster::Member& member, Time now) { refusal = member.vouch(now); });
    if (refusal != cluster::Member::awaits_clients || !running()) return refusal;
  }
}

}  // namespace strake::sim
