// What the status says about a crowd.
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

}  // namespace
}  // namespace strake::sim
