// What keeps a failover or a member's return from slowing the clients.
#include "cluster/catch_up_pace.hpp"
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

class Warmth : public ClusterStage {
 protected:
  Warmth() : ClusterStage(options()) {}

  [[nodiscard]] static ServerOptions options() {
    ServerOptions options;
    options.store.memory_bytes = limits::mib;
    options.maintenance_interval = 5ms;
    return options;
  }
  [[nodiscard]] static bool caches(const Node& node, ObjectId id) {
    Store& store = *node.store();
    return store.try_read(page_of(id), store.newest(), /*bulk=*/true).has_value();
  }
};

TEST_F(Warmth, AStandbyReadsThePagesThatThePrimaryOnlyReads) {
  std::vector<ObjectId> objects;
  Actor loader(world, "loader");
  FileId file{};
  loader.db.update([&](Transaction& txn) { file = txn.create_file("cold"); });
  while (objects.size() < 1500) {
    loader.db.update([&](Transaction& txn) {
      objects.push_back(txn.create(file, bytes_of(std::string(1500, 'x'))));
    });
  }
  pass(10s);
  const auto is_cold = [&](ObjectId id) { return !caches(a, id) && !caches(c, id); };
  const auto cold = std::ranges::find_if(objects, is_cold);
  ASSERT_NE(cold, objects.end());

  std::ignore = truth(*cold);
  EXPECT_TRUE(soon([&] { return caches(c, *cold); }, 20s));
  EXPECT_GT(std::ranges::count_if(objects, is_cold), 0);
}

TEST_F(Warmth, APrimaryThatHandsOverKeepsItsStoreAndStaysInSync) {
  Actor& writer = client();
  for (int turn = 0; turn < 6; ++turn) {
    Node& old = *cluster.primary();
    const Store* const store = old.store();
    const std::uint64_t flushes = store->status().flushes;
    writer.write({p}, std::to_string(turn));
    ASSERT_EQ(old.switch_over(&old == &a ? "b" : "a"), std::nullopt);
    ASSERT_TRUE(soon([&] { return cluster.primary() != nullptr && cluster.primary() != &old; }));
    writer.write({q}, std::to_string(turn));
    ASSERT_TRUE(soon([&] { return cluster.whole(); }));
    ASSERT_EQ(old.store(), store);
    EXPECT_GE(store->status().flushes, flushes + 3);  // A store counts them from its opening.
    EXPECT_EQ(truth(p), std::to_string(turn));
  }
  EXPECT_EQ(notes(a, "dropping") + notes(b, "dropping"), 0);
  EXPECT_TRUE(cluster.converges(10s));
}

// A link of 100 MB/s that carries `log_rate` first, and what the pace allows.
class SharedLink {
 public:
  explicit SharedLink(double log_rate) : log_rate_(log_rate) {}

  // Gives the rate of what was paced, and notes the longest queue.
  double run(Duration span) {
    double paced = 0;
    longest_queue = {};
    for (const Time end = now_ + span; now_ < end; now_ += 1ms) {
      pace_.on_logged(static_cast<std::uint64_t>(log_rate_ / 1000));
      queued_ = std::max(queued_ + (log_rate_ - capacity) / 1000, 0.0);
      const bool is_reading = now_.time_since_epoch() % 60ms < reading_in_60_ms;
      while (const std::uint64_t bytes = is_reading ? 0 : pace_.allowance(now_)) {
        pace_.on_sent(bytes, now_);
        queued_ += bytes;
        paced += bytes;
      }
      const Duration queue(static_cast<std::int64_t>(queued_ / capacity * 1e9));
      longest_queue = std::max(longest_queue, queue);
      if (now_.time_since_epoch() % 40ms == 0ms) pace_.revise(queue, now_);
    }
    return paced / std::chrono::duration<double>(span).count();
  }

  double capacity = 100e6;
  Duration reading_in_60_ms{};  // The sender then has nothing to send.
  Duration longest_queue{};

 private:
  const double log_rate_;
  Time now_;
  cluster::CatchUpPace pace_{now_};
  double queued_ = 0;
};

TEST(CatchUpPace, TakesMostOfWhatTheLogLeavesAndDelaysItLittle) {
  SharedLink link(20e6);
  std::ignore = link.run(2s);
  EXPECT_GT(link.run(10s), 60e6);
  EXPECT_LT(link.longest_queue, 15ms);

  link.capacity = 1000e6;
  std::ignore = link.run(4s);
  EXPECT_GT(link.run(10s), 750e6);
  EXPECT_LT(link.longest_queue, 15ms);
}

TEST(CatchUpPace, OutrunsTheLogEvenIfThatDelaysItAndItsDiskIsSlow) {
  SharedLink link(60e6);
  link.reading_in_60_ms = 30ms;
  EXPECT_GT(link.run(10s), 80e6);
}

}  // namespace
}  // namespace strake::sim
