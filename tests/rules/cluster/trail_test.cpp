// Each member's own trail.
#include "rules/cluster/stage.hpp"
#include "store/trail/search.hpp"

namespace strake::sim {
namespace {

class MembersTrails : public ClusterStage {};

TEST_F(MembersTrails, APrimaryThatHandsOverForAFullDiskKeepsWhatItCouldNotSave) {
  Actor& writer = client();
  std::vector<ObjectId> parts(1500);
  writer.db.update([&](Transaction& txn) {
    const FileId file = txn.create_file("parts");
    for (ObjectId& part : parts) part = txn.create(file, bytes_of("part"));
  });
  pass(5s);
  const TrailPosition before = writer.db.position();
  for (Node& node : members()) node.disk().set_capacity(node.disk().used_bytes());
  for (const ObjectId part : parts)
    writer.db.update([&](Transaction& txn) { txn.erase(part); }, {.label = std::string(200, 'x')});
  const auto grow = [](Transaction& txn) {
    txn.create(txn.create_file("large"), bytes_of(std::string(limits::mib, 'x')));
  };
  EXPECT_THROW(writer.db.update(grow), StorageFull);
  ASSERT_TRUE(serves(a));

  const auto make_room = [](Node& node) { node.disk().set_capacity(std::uint64_t{1} << 40); };
  make_room(b);
  make_room(c);
  ASSERT_TRUE(soon([&] { return serves(b) || serves(c); }, 30s)) << cluster.describe();
  pass(2s);
  make_room(a);
  expect_recovery();

  std::size_t listed = 0;
  const auto count = [&](const trail::PackedEntry& /*entry*/) { return ++listed, std::nullopt; };
  EXPECT_NO_THROW(std::ignore = trail::list_after(
                      a.store()->trail(), {before, before.commit + parts.size(), 1}, {count}));
  EXPECT_EQ(listed, parts.size());
}

}  // namespace
}  // namespace strake::sim
