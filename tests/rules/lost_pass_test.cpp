// A waiter passes a certifier that awaits one of its locks. Giving that lock up can close a cycle.
#include "model/branch.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using LostPass = PatientStage;

protocol::Fetch locking(PageId page, ObjectSet serials, bool for_update = false) {
  return {.key = 1,
          .for_update = for_update,
          .pages = {{page, std::move(serials), true, protocol::Keep::no}}};
}

TEST_F(LostPass, ATradeThatClosesACycleIsSearchedAtOnce) {
  // The server trades that serial of any page.
  const ObjectId header = object_id(page_of(p), tree::header_serial);
  const ObjectId passed = objects.many[0];
  const ObjectId awaited{fmt::underlying(passed) + 1};
  ASSERT_TRUE(header == p || header == p2);
  Actor d(world, "d");
  RawClient trader(world, "trader");
  trader.ask(locking(page_of(p), ObjectSet(tree::header_serial)), {.begun = {{1}}});
  trader.ask(locking(page_of(r), ObjectSet(serial_of(r)), /*for_update=*/true));
  Transaction reader = a.db.begin();
  std::ignore = get(reader, q);
  Transaction idler = c.db.begin();
  std::ignore = get(idler, awaited);
  auto bystander = d.start_write(awaited, "1");

  Transaction certifier = b.db.begin();
  for (const ObjectId id : {header, passed, q}) set(certifier, id, "1");
  auto commit = b.start_commit(certifier);
  ObjectSet both(serial_of(passed));
  both.add(serial_of(awaited));
  trader.send(locking(page_of(passed), both));
  set(reader, r, "1");
  auto write = a.start_commit(reader);  // A waiter for a read lock would search whenever it woke.
  ASSERT_EQ(counter("deadlocks"), 0);

  trader.send({}, {.progress = {{.key = 1, .trades = {{page_of(p)}}}}});
  pass(moment);
  EXPECT_EQ(counter("deadlocks"), 1);
  trader.send({}, {.ended = {1}});
  EXPECT_TRUE(write.done_within(10s) && commit.done_within(10s) && bystander.done_within(10s));
}

}  // namespace
}  // namespace strake::sim
