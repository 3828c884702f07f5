#include <future>

#include <gmock/gmock.h>

#include "faults/site.hpp"
#include "support/dice.hpp"
#include "support/under_way.hpp"

namespace strake::faults {
namespace {

// Two threads share one connection over 50 Mbit/s, and one of them moves 21 MB of random bytes,
// which do not compress.
class OnASharedLink : public testing::Test {
 protected:
  static constexpr std::size_t bulk = 21'000'000;

  // The bytes that the connection receives during a one-byte save, which begins once `move` is well
  // under way. Counting them says how much the save waited behind, whatever the host's speed.
  template <class Move>
  std::uint64_t bytes_ahead_of_a_save(Move move) {
    auto moving = std::async(std::launch::async, [&] { distant.view(move); });
    const auto received = [&] { return distant.counters().bytes_received; };
    EXPECT_TRUE(test::under_way(moving, [&] { return received() >= bulk / 10; }, 1ms));
    const std::uint64_t before = received();
    distant.update([&](Transaction& tx) { tx.write(note, bytes_of("1")); });
    const std::uint64_t ahead = received() - before;
    moving.get();
    return ahead;
  }

  test::ServerProcess server;
  Relay relay{server.port().number(), 50'000'000 / 8};
  Database near = Database::connect(server.url());
  Database distant = Database::connect(relay.divert(server.url()));
  ObjectId note = near.update(
      [](Transaction& tx) { return tx.create(tx.create_file("notes"), bytes_of("0")); });
  FileId file = near.update([](Transaction& tx) { return tx.create_file("parts"); });
  std::vector<ObjectId> parts = near.update([&](Transaction& tx) {
    test::Dice dice(1);
    std::vector<ObjectId> ids(bulk / 1000);
    for (ObjectId& id : ids) id = tx.create(file, bytes_of(dice.text(1000)));
    return ids;
  });
};

TEST_F(OnASharedLink, ASavePassesAPrefetch) {
  EXPECT_LT(bytes_ahead_of_a_save([&](View& view) { view.prefetch(parts); }), bulk / 2);
}

TEST_F(OnASharedLink, ASavePassesAScan) {
  const auto scan = [&](View& view) {
    EXPECT_EQ(std::ranges::distance(view.scan(file)), parts.size());
  };
  EXPECT_LT(bytes_ahead_of_a_save(scan), bulk / 2);
}

}  // namespace
}  // namespace strake::faults
