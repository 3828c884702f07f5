// A cache that an earlier process has left.
#include "rules/stage.hpp"
#include "sim/memory_keeper.hpp"

namespace strake::sim {
namespace {

class StoredCaches : public PatientStage {
 protected:
  Database start_tool() {
    return world.connect(station,
                         {.cache_bytes = 256 * limits::mib, .timeout = 60s, .keeper = keeper});
  }
  std::string read_in_a_new_tool(ObjectId id) {
    return start_tool().view([&](View& view) { return get(view, id); });
  }

  const std::shared_ptr<MemoryKeeper> keeper = std::make_shared<MemoryKeeper>();
  Workstation& station = world.add_workstation("tool");
};

TEST_F(StoredCaches, SpareTheBytesOfWhatHasNotChanged) {
  const auto bytes_to_read_all = [&] {
    Database db = start_tool();
    db.view([&](View& view) {
      for (const ObjectId id : objects.many) std::ignore = view.read(id);
    });
    return db.counters().bytes_received;
  };
  const std::uint64_t first = bytes_to_read_all();
  restart_server();
  EXPECT_LT(bytes_to_read_all(), first / 20);
}

TEST_F(StoredCaches, AreConfirmedTogetherForALongView) {
  const auto read_all = [&](View& view) {
    for (const ObjectId id : objects.many) EXPECT_EQ(get(view, id), truth(id));
  };
  start_tool().view(read_all);
  b.write({objects.many.back()}, "changed");
  Database db = start_tool();
  View view = db.begin_view(b.db.create_revision("long"));
  pass(2 * lease);
  const std::uint64_t before = db.counters().round_trips;
  read_all(view);
  EXPECT_LE(db.counters().round_trips - before, 2);
}

TEST_F(StoredCaches, NeverGiveWhatHasChanged) {
  for (int round = 1; round <= 4; ++round) {
    keeper->kept.reset();
    EXPECT_EQ(read_in_a_new_tool(p), std::to_string(round - 1));
    ASSERT_TRUE(keeper->kept);
    if (round % 2 == 0) restart_server();
    start_tool().update([&](Transaction& txn) { set(txn, p2, get(txn, p)); });
    b.write({p}, std::to_string(round));
    EXPECT_EQ(read_in_a_new_tool(p), std::to_string(round));
    EXPECT_EQ(truth(p2), std::to_string(round - 1));
  }
}

// The server's state is the stored one, so only the rule keeps the view from reading it unasked.
TEST_F(StoredCaches, ServeNoViewUntilTheServerHasConfirmedThem) {
  const Revision frozen = b.db.create_revision("frozen");
  EXPECT_EQ(read_in_a_new_tool(p), "0");
  Database db = start_tool();
  View view = db.begin_view(frozen);
  station.route.hold(to_server);
  auto reading = a.start([&] { return get(view, p); });
  EXPECT_FALSE(reading.done_within(100ms));
  station.route.release(to_server);
  EXPECT_EQ(reading.get(), "0");
}

TEST_F(StoredCaches, AreIgnoredByAnOldDiskThatGaveTheirCommitsNumberToAnother) {
  const auto old_disk = server.disk().clone();
  start_tool().update([&](Transaction& txn) { set(txn, p, get(txn, p) + " lost"); });
  ASSERT_TRUE(keeper->kept);
  for (Actor* actor : {&a, &b, &c}) actor->isolate();  // They would stop that server.
  server.stop(Crash::kill);
  server.replace_disk(old_disk->clone());
  start_server();
  const client::StoredCache stored = *keeper->kept;
  EXPECT_EQ(read_in_a_new_tool(p), "0");
  Actor(world, "writer").write({p}, "another");
  keeper->kept = stored;
  EXPECT_EQ(read_in_a_new_tool(p), "another");
  EXPECT_TRUE(server.running());
}

}  // namespace
}  // namespace strake::sim
