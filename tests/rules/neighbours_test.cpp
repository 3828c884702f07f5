// An update that reads from its cache neither holds up nor loses to edits of other objects there.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using Neighbours = Stage;

TEST_F(Neighbours, E39MayBeCreatedBetweenTwoThatWereRead) {
  const auto add_part = [&](Actor& actor) {
    return actor.db.update([&](Transaction& txn) { return txn.create_near(p, bytes_of("0")); });
  };
  const ObjectId first = add_part(b);
  const ObjectId second = add_part(c);
  pass(15s);
  a.retain({first, second});
  Transaction edit = a.db.begin();
  edit.read(first);
  edit.read(second);
  set(edit, first, "1");
  EXPECT_LT(timed([&] { EXPECT_LT(add_part(b), second); }), settings.first_patience);
  EXPECT_FALSE(a.start_commit(edit).conflicts());
}

TEST_F(Neighbours, E39MayBeBoundAmongKeysThatWereRead) {
  const auto for_each_key = [](const auto& each) {
    for (int key = 0; key < 10; ++key) each("read " + std::to_string(key));
  };
  const IndexId index = c.db.update([&](Transaction& txn) {
    const IndexId made = txn.create_index("numbers");
    for_each_key([&](const std::string& key) { txn.bind(made, key, p); });
    return made;
  });
  pass(15s);
  for (int i = 0; i < 3; ++i) a.db.view([&](View& view) { return view.lookup(index, "read 0"); });
  Transaction edit = a.db.begin();
  for_each_key([&](const std::string& key) { EXPECT_EQ(edit.lookup(index, key), p); });
  edit.rebind(index, "read 0", q);
  b.db.update([&](Transaction& txn) {
    for (int key = 0; key < 50; ++key) txn.bind(index, "new " + std::to_string(key), p);
  });
  EXPECT_FALSE(a.start_commit(edit).conflicts());
}

TEST_F(Neighbours, B3MayBeWrittenWhileAnUpdateDwellsOnTheirPage) {
  const std::vector<ObjectId> parts = c.db.update([&](Transaction& txn) {
    std::vector<ObjectId> made(100);
    for (ObjectId& id : made) id = txn.create_near(p, bytes_of("0"));
    return made;
  });
  pass(15s);
  a.station.route.least_delay = a.station.route.most_delay = 25ms;
  a.retain({p});
  auto rival = b.start([&] {
    pass(1s);
    b.write({p2}, "1");
  });
  Transaction edit = a.db.begin();
  for (const ObjectId id : parts) {
    edit.read(id);
    pass(15ms);
  }
  set(edit, p, "1");
  rival.get();
  EXPECT_FALSE(a.start_commit(edit).conflicts());
}

}  // namespace
}  // namespace strake::sim
