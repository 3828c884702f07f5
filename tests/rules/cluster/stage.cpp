#include "rules/cluster/stage.hpp"

#include <iostream>

namespace strake::sim {
namespace {

// Each group travels alone, and no candidate waits long for a better one.
const cluster::Settings stage_settings{
    .candidate_spacing = 20ms, .window_bytes = 64 * limits::kib, .piece_bytes = block_size};

}  // namespace

ClusterStage::ClusterStage(ServerOptions options)
    : world(1, std::move(options)), cluster(world, stage_settings) {
  if (std::getenv("STRAKE_TRACE") != nullptr) {  // NOLINT(concurrency-mt-unsafe)
    scheduler.tracer = [](const std::string& line) { std::cout << line << '\n'; };
  }
  etcd.slowest_voter = 4ms;
  cluster.reaches = [this](const std::string& name, const Node& node) {
    return pinned_[name] == nullptr || pinned_[name] == &node;
  };
  cluster.init(a);
  cluster.join(b);
  cluster.join(c);
  Actor(world, "loader").db.update([&](Transaction& txn) {
    p = txn.create(txn.create_file("p"), bytes_of("0"));
    q = txn.create(txn.create_file("q"), bytes_of("0"));
  });
  EXPECT_TRUE(soon([&] { return cluster.whole(); }));
  pass(2s);
}

ClusterStage::~ClusterStage() {
  ending_ = true;
  pinned_.clear();
  heal();
  clients_.clear();
  EXPECT_THAT(cluster.referee.breaches, testing::IsEmpty());
}

cluster::Trouble ClusterStage::trouble(Node& observer, const Node& member) {
  const cluster::Status status = observer.status();
  const auto is_it = [&](const auto& each) { return each.address.name == member.name; };
  return std::ranges::find_if(status.members, is_it)->trouble;
}

std::ptrdiff_t ClusterStage::notes(const Node& node, const std::string& words) {
  return std::ranges::count_if(
      node.notes, [&](const std::string& note) { return note.find(words) != std::string::npos; });
}

void ClusterStage::silence(const Node& node) {
  for (const Node& other : members()) {
    if (&other == &node) continue;
    cut(node, other);
    cut(other, node);
  }
}

void ClusterStage::isolate(const Node& node) {
  silence(node);
  cut_register(node);
}

void ClusterStage::heal() {
  wires.filter = nullptr;
  for (Node& from : members()) {
    for (const Node& to : members()) {
      wires.set(from.name, to.name, Fate::pass);
      wires.release(from.name, to.name);
    }
    mend_register(from);
    resume_disk(from);
    from.disk().set_capacity(std::uint64_t{1} << 40);
    from.quickest_disk_operation = 10us;
    from.slowest_disk_operation = 50us;
  }
  etcd.release();
}

void ClusterStage::expect_recovery() {
  heal();
  for (Node& node : members()) {
    if (!node.running()) node.start();
  }
  pass(1s);
  ASSERT_TRUE(soon([&] { return cluster.whole(); }, 30s));
  EXPECT_TRUE(cluster.converges(5s));
}

void ClusterStage::stall_disk(Node& node, std::function<bool(const SimDisk::Operation&)> which) {
  node.before_disk = [this, &node, which = std::move(which)](const SimDisk::Operation& operation) {
    if (which && !which(operation)) return false;
    while (node.before_disk && node.running()) disk_resumed_.wait(10ms);
    return false;
  };
}

void ClusterStage::resume_disk(Node& node) {
  node.before_disk = nullptr;
  disk_resumed_.notify();
}

void ClusterStage::restart(Node& node) {
  node.stop(Crash::kill);
  node.start();
}

void ClusterStage::restart_on(Node& node, DiskImage image) {
  node.stop(Crash::kill);
  node.replace_disk(std::move(image));
  node.start();
}

void ClusterStage::drop(Node& node) {
  node.stop(Crash::kill);
  ASSERT_TRUE(soon([&] { return !cluster::contains(in_sync(), node.name); }));
  pass(100ms);
}

Actor& ClusterStage::client(const Node* node) {
  const std::string name = fmt::format("client-{}", clients_.size());
  pinned_[name] = node;
  return clients_.emplace_back(world, name);
}

Actor& ClusterStage::reader(const Node* node, const std::string& kind) {
  const std::string name = fmt::format("{}-{}", kind, clients_.size());
  pinned_[name] = node;
  return clients_.emplace_back(
      world, name,
      client::Settings{.cache_bytes = limits::mib, .timeout = 60s, .prefers_standby = true});
}

void ClusterStage::keep_reading_from(const Node& node) {
  Actor& holder = client(&node);
  std::ignore = holder.start([this, &holder] {
    for (; !ending_; pass(10ms)) holder.exchange();
  });
}

}  // namespace strake::sim
