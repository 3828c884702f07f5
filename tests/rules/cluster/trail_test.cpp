// Each member's own trail.
#include "rules/cluster/stage.hpp"
#include "store/trail/search.hpp"

namespace strake::sim {
namespace {

// All three disks are full, and the last entries of each trail are only in memory and the log.
class MembersTrails : public ClusterStage {
 protected:
  MembersTrails() {
    Actor& writer = client();
    writer.db.update([&](Transaction& txn) {
      const FileId file = txn.create_file("parts");
      for (ObjectId& part : parts_) part = txn.create(file, bytes_of("part"));
    });
    pass(5s);
    before_ = writer.db.position();
    for (Node& node : members()) node.disk().set_capacity(node.disk().used_bytes());
    try {
      for (; erased_ < parts_.size(); ++erased_) {
        writer.db.update([&](Transaction& txn) { txn.erase(parts_[erased_]); },
                         {.label = std::string(200, 'x')});
      }
      ADD_FAILURE() << "the trails found room for every entry";
    } catch (const StorageFull&) {
      EXPECT_TRUE(a.store()->trail().has_unsaved());
    }
    const auto grow = [](Transaction& txn) {
      txn.create(txn.create_file("large"), bytes_of(std::string(limits::mib, 'x')));
    };
    EXPECT_THROW(writer.db.update(grow), StorageFull);
    EXPECT_TRUE(serves(a));
  }

  static void make_room(Node& node) { node.disk().set_capacity(std::uint64_t{1} << 40); }

  void expect_a_whole_trail_once_there_is_room() {
    pass(2s);
    for (Node& node : members()) make_room(node);
    expect_recovery();
    EXPECT_EQ(copies(a), 0);
    restart(a);
    expect_recovery();
    std::size_t listed = 0;
    const auto count = [&](const trail::PackedEntry& /*entry*/) { return ++listed, std::nullopt; };
    EXPECT_NO_THROW(std::ignore = trail::list_after(
                        a.store()->trail(), {before_, before_.commit + erased_, 1}, {count}));
    EXPECT_EQ(listed, erased_);
  }

 private:
  std::vector<ObjectId> parts_ = std::vector<ObjectId>(1500);
  std::size_t erased_ = 0;
  TrailPosition before_;
};

TEST_F(MembersTrails, APrimaryThatHandsOverForAFullDiskKeepsWhatItCouldNotSave) {
  make_room(b);
  make_room(c);
  ASSERT_TRUE(soon([&] { return serves(b) || serves(c); }, 30s)) << cluster.describe();
  expect_a_whole_trail_once_there_is_room();
}

TEST_F(MembersTrails, SoDoesOneThatIsDeposed) {
  a.machine.pause();
  EXPECT_TRUE(soon([&] { return serves(b) || serves(c); }, 30s));
  a.machine.resume();
  expect_a_whole_trail_once_there_is_room();
}

}  // namespace
}  // namespace strake::sim
