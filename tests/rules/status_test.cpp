// What the status says about a crowd.
#include "core/transactions/rerun_tally.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using Status = Stage;

TEST_F(Status, E59ListsEveryWaiterWithTheLongestFirst) {
  stall_disk();
  auto holder = a.start_write(p, "1");
  const auto queue_up = [&](Actor& actor, int count) {
    for (int i = 0; i < count; ++i) {
      actor.start([&] { actor.db.update([&](Transaction& txn) { txn.read_for_update(p); }); });
    }
  };
  Actor early(world, "early");
  queue_up(early, 20);
  queue_up(b, 550);
  queue_up(c, 550);

  const nlohmann::json waits = status().at("lock_waits");
  resume_disk();
  ASSERT_EQ(waits.size(), 1120);
  for (int i = 0; i < 20; ++i) {
    EXPECT_THAT(waits[i].at("waiter").get<std::string>(), testing::HasSubstr("early"));
  }
}

TEST_F(Status, E59GivesIdsInQuotes) {
  const Claim claim = a.db.claim(q);
  Transaction holder = b.db.begin();
  holder.read_for_update(p);
  auto waiter = c.start_write(p, "1");
  const nlohmann::json shown = status();
  holder.abort();
  const auto text = [](ObjectId id) { return std::to_string(static_cast<std::uint64_t>(id)); };
  EXPECT_EQ(shown.at("claims").at(0).at("first_object"), text(q));
  EXPECT_EQ(shown.at("lock_waits").at(0).at("object"), text(p));
}

TEST_F(Status, SaysWhoseUpdatesAreRerunAndOverWhat) {
  int runs = 0;
  a.db.update(
      [&](Transaction& txn) {
        const ObjectId read = runs == 1 ? r : p;
        std::ignore = txn.read(read);
        if (++runs <= 3) b.start_write(read, std::to_string(runs));
        pass(5s);
        txn.write(q, bytes_of("sum"));
      },
      {.label = "roll up"});
  const nlohmann::json shown = status();
  ASSERT_EQ(shown.at("reruns").size(), 1);
  const nlohmann::json& row = shown.at("reruns").at(0);
  EXPECT_EQ(row.at("who"), R"(engineer ("roll up"))");
  EXPECT_EQ(row.at("reruns"), 3);
  EXPECT_EQ(row.at("mostly_over"), std::to_string(static_cast<std::uint64_t>(p)));
  EXPECT_EQ(row.at("in"), R"(the file "p")");
  EXPECT_EQ(counter("reruns"), 3);
  pass(core::RerunTally::memory);
  EXPECT_THAT(status().at("reruns"), testing::IsEmpty());
}

TEST(RerunTally, KeepsWhoeverGoesOnLosingAmongCountlessLabels) {
  core::RerunTally tally;
  Time now(1h);
  for (int label = 0; label < 100'000; ++label) {
    if (label % 100 == 0) tally.note("anna", ObjectId{7}, now);
    tally.note(std::to_string(label), ObjectId{8}, now += 1ms);
  }
  const auto rows = tally.worst(100'000, now);
  EXPECT_LE(rows.size(), core::RerunTally::most_names);
  EXPECT_EQ(rows.at(0).reruns, 1000);
}

TEST_F(Status, CountsEachFailureOnceByItsCause) {
  const Claim claim = a.db.claim(q);
  EXPECT_THROW(b.db.update([&](Transaction& txn) { txn.write(q, bytes_of("1")); }), Claimed);
  EXPECT_THROW(b.db.drop_revision({"none"}), NotFound);
  const nlohmann::json failures = status().at("failures");
  EXPECT_EQ(failures.at("claimed"), 1);
  EXPECT_EQ(failures.at("not_found"), 1);
  EXPECT_EQ(failures.at("denied"), 0);
}

}  // namespace
}  // namespace strake::sim
