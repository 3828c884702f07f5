// Adds, where it matters what the server has in memory and how often the client asks it.
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class AddRules : public Stage {
 protected:
  void restart_with_a_tiny_cache() {
    const std::uint64_t written = status()["commit"];
    while (status()["store"]["checkpoint"] < written) c.write({r}, std::string(1500, 'r'));
    server.options.store.memory_bytes = 64 * limits::kib;
    restart_server();
    pass(1s);
  }

  // With a new connection, and no rerun.
  void add_to(std::span<const ObjectId> ids) {
    Actor adder(world, "adder");
    Transaction tx = adder.db.begin();
    for (const ObjectId id : ids) tx.add(id, 0, 7);
    tx.commit();
  }

  // Each on a page of its own.
  const std::vector<ObjectId> totals = a.db.update([&](Transaction& tx) {
    std::vector<ObjectId> ids;
    for (int i = 0; i < 1200; ++i) {
      const ObjectId id = tx.create(file, bytes_of(std::string(2000, '0')));
      if (i % 4 == 0) ids.push_back(id);
    }
    return ids;
  });
};

TEST_F(AddRules, OneTakesOneRoundTrip) {
  const auto both_add = [&] {
    for (Actor* actor : {&a, &b})
      actor->db.update([&](Transaction& tx) { tx.add(totals[0], 0, 1); });
  };
  both_add();
  const std::uint64_t before = a.db.counters().round_trips;
  for (int i = 0; i < 10; ++i) both_add();
  EXPECT_EQ(a.db.counters().round_trips - before, 10);
}

TEST_F(AddRules, NeedNoRerunOnMorePagesThanTheServerCaches) {
  restart_with_a_tiny_cache();
  add_to(totals);
  a.write({totals[150]}, "short");
  restart_with_a_tiny_cache();
  EXPECT_THROW(add_to(totals), Misuse);
  a.db.update([&](Transaction& tx) { tx.erase(totals[150]); });
  restart_with_a_tiny_cache();
  EXPECT_THROW(add_to(totals), NotFound);
  EXPECT_EQ(truth(totals.back()), '7' + std::string(1999, '0'));
}

TEST_F(AddRules, OneThatWaitsForAnEraseOfItsUncachedObjectIsRefused) {
  restart_with_a_tiny_cache();
  const ObjectId erased = totals[150];
  Actor eraser(world, "eraser");
  Actor adder(world, "adder");
  Transaction adding = adder.db.begin();
  for (const ObjectId id : totals) adding.add(id, 0, 7);
  Transaction erasing = eraser.db.begin();
  erasing.erase(erased);
  Actor(world, "evicter").db.view([&](View& view) { view.prefetch(totals); });

  stall_disk([](const SimDisk::Operation& operation) {
    return operation.kind == SimDisk::Operation::Kind::write && operation.name.starts_with("log/");
  });
  auto erase = eraser.start_commit(erasing);
  auto add = adder.start_commit(adding);
  pass(1s);  // Any read for the adds ends, and shows the object.
  ASSERT_FALSE(erase.done());
  resume_disk();
  erase.get();
  EXPECT_THROW(add.get(), NotFound);
  EXPECT_EQ(truth(totals.back()), std::string(2000, '0'));
}

TEST_F(AddRules, OneToAnIdThatNoObjectHasHadIsNotFoundHoweverManyCameBefore) {
  for (const ObjectId stray :
       {ObjectId{}, ObjectId{~0ULL}, object_id(page_of(q), 1U << 30),
        object_id(page_of(q) + 200, 0), object_id(check_out_page, 0), object_id(file_ids_root, 1),
        object_id(set_aside_orders, 1U << 30)}) {
    std::vector ids(totals.begin(), totals.begin() + 10);
    ids.push_back(stray);
    EXPECT_THAT([&] { add_to(ids); },
                testing::Throws<NotFound>(testing::Property(&NotFound::object, stray)));
    RedoBuilder unseen;
    unseen.add_to(stray, Adds(Bytes()).with(0, 7).bytes());
    RawClient raw(world, "editor");
    EXPECT_EQ(cause_of(raw.ask(protocol::Commit{1, 1, unseen.finish()}, {.begun = {{.key = 1}}})),
              protocol::Cause::not_found);
  }
  EXPECT_EQ(truth(totals[0]), std::string(2000, '0'));
}

TEST_F(AddRules, OneToALargeObjectCommitsHoweverManyCameBefore) {
  a.write({totals[9]}, std::string(4000, '0'));
  add_to(std::span(totals).first(10));
  EXPECT_EQ(truth(totals[9]), '7' + std::string(3999, '0'));
}

TEST_F(AddRules, OrIfItsOwnConnectionMadeItLarge) {
  a.db.update([&](Transaction& tx) { tx.add(totals[0], 0, 1); });
  a.write({totals[0]}, std::string(4000, '0'));
  Transaction tx = a.db.begin();
  tx.add(totals[0], 0, 7);
  tx.commit();
  EXPECT_EQ(truth(totals[0]), '7' + std::string(3999, '0'));
}

TEST_F(AddRules, OneToAnObjectThatIsCreatedOnlyLaterIsNotFound) {
  const auto too_soon = [&](Transaction& tx) {
    for (const ObjectId id : std::span(totals).first(10)) tx.add(id, 0, 7);
    const ObjectId later = tx.reserve(file, 8);
    tx.add(later, 0, 7);
    tx.create_at(later, bytes_of("00000000"));
  };
  EXPECT_THROW(b.db.update(too_soon), NotFound);
}

TEST_F(AddRules, OneToAnErasedObjectOfADroppedFileIsNotFound) {
  b.db.update([&](Transaction& tx) { tx.add(totals[5], 0, 7); });
  a.db.update([&](Transaction& tx) { tx.erase(totals[5]); });
  const auto too_late = [&](Transaction& tx) {
    tx.drop_file("p");
    tx.add(totals[5], 0, 7);
  };
  EXPECT_THROW(b.db.update(too_late), NotFound);
}

}  // namespace
}  // namespace strake::sim
