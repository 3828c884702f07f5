// Members that come back with one old volume.
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

class OldPages : public ClusterStage {
 protected:
  // Until it is in every member's page file, and in no log.
  void store_value(std::string_view text) {
    write(p, text);
    for (int i = 0; i < 60; ++i) write(q, std::string(1500, 'q'));
    pass(10s);
  }
  void restart_with_pages_of(Node& node, const SimDisk& snapshot) {
    node.stop(Crash::kill);
    node.disk().roll_back("pages", snapshot);
    node.sound = false;
    node.start();
    pass(1s);
    ASSERT_TRUE(soon([&] { return cluster.whole(); }, 30s));
  }
};

TEST_F(OldPages, LA4OnEachMemberInTurnLoseNothing) {
  store_value("old");
  std::vector<DiskImage> snapshots;
  for (const Node& node : members()) snapshots.push_back(node.image());
  store_value("confirmed");
  for (auto snapshot = snapshots.begin(); Node & node : members()) {
    restart_with_pages_of(node, *snapshot++->disk);
    EXPECT_EQ(notes(node, "in doubt"), 1);
  }
  EXPECT_EQ(truth(p), "confirmed");
}

TEST_F(OldPages, LA4OnAVolumeThatMissedOneStartAreReplaced) {
  store_value("old");
  const DiskImage volume = c.image();
  restart_with_pages_of(c, SimDisk(1));
  store_value("confirmed");
  restart(c);
  expect_recovery();
  restart_with_pages_of(c, *volume.disk);
  EXPECT_EQ(copies(c), 2);
  EXPECT_NO_THROW(Store::verify(*c.image().disk, [](auto...) {}));
}

}  // namespace
}  // namespace strake::sim
