#include "core/shares.hpp"

#include <gmock/gmock.h>

#include "core/upload_queue.hpp"

namespace strake::core {
namespace {

using namespace std::chrono_literals;

const Peer yard{"yard", Role::read_write};
const Peer importer{"importer", Role::read_write};
const Peer guest{"guest", Role::read_only};
const Peer administrator{"admin", Role::administrator};

TEST(Shares, AnAccountThatIsAloneMayUseItAll) {
  Shares shares(10'000);
  for (Shares::Holder holder = 1; holder <= 10'000; ++holder) shares.set(holder, yard, 1);
  EXPECT_EQ(shares.must_give_way(10'000), std::nullopt);
  shares.set(10'001, yard, 1);
  EXPECT_EQ(shares.must_give_way(10'001), 10'001);
}

TEST(Shares, AnAccountCannotHideBehindManySmallHolders) {
  Shares shares(100);
  for (Shares::Holder holder = 1; holder <= 90; ++holder) shares.set(holder, importer, 1);
  shares.set(200, yard, 20);
  EXPECT_EQ(shares.must_give_way(200), 90);
}

TEST(Shares, WithinAnAccountTheLargestGivesWayUnlessTheAskerIsNearlyAsLarge) {
  Shares shares(100);
  shares.set(1, yard, 90);
  shares.set(2, yard, 20);
  EXPECT_EQ(shares.must_give_way(2), 1);
  shares.set(2, yard, 50);
  EXPECT_EQ(shares.must_give_way(2), 2);
}

// Both keep asking for one more, as clients that reconnect do.
TEST(Shares, AYardKeepsFourFifthsFromAGuestWhoCameFirstAndThenNobodyIsOusted) {
  Shares shares(1000);
  Shares::Holder last = 0;
  const auto ousts_another = [&](const Peer& peer) {
    shares.set(++last, peer, 1);
    const auto loser = shares.must_give_way(last);
    if (loser) shares.remove(*loser);
    return loser && loser != last;
  };
  for (int i = 0; i < 1000; ++i) ousts_another(guest);
  int ousted = 0;
  for (int i = 0; i < 2000; ++i) {
    ousted += static_cast<int>(ousts_another(yard));
    EXPECT_FALSE(ousts_another(guest));
  }
  EXPECT_EQ(ousted, 800);
}

TEST(Shares, AnAdministratorGetsInThoughEveryAccountIsModest) {
  Shares shares(10);
  for (Shares::Holder holder = 1; holder <= 10; ++holder) {
    shares.set(holder, {std::to_string(holder), Role::read_write}, 1);
  }
  shares.set(11, yard, 1);
  EXPECT_EQ(shares.must_give_way(11), 11);
  shares.remove(11);
  shares.set(12, administrator, 1);
  EXPECT_THAT(shares.must_give_way(12), testing::Optional(testing::Lt(11)));
}

TEST(Shares, ForgetsWhoeverHasLeft) {
  Shares shares(10);
  shares.set(1, yard, 7);
  shares.set(1, yard, 4);
  EXPECT_EQ(shares.used(), 4);
  shares.remove(1);
  shares.remove(1);
  EXPECT_EQ(shares.used(), 0);
  EXPECT_EQ(shares.accounts(), 0);
}

class Uploads : public testing::Test {
 protected:
  using Decision = UploadQueue::Decision;
  static Decision grant(UploadQueue::Id id) { return {Decision::Kind::grant, id}; }
  static Decision oust(UploadQueue::Id id) { return {Decision::Kind::oust, id}; }

  // Lets each finish as soon as it has room.
  std::vector<UploadQueue::Id> order_of_service() {
    std::vector<UploadQueue::Id> order;
    while (const auto decision = queue.decide(now)) {
      order.push_back(decision->id);
      queue.remove(decision->id);
    }
    return order;
  }

  UploadQueue queue{100};
  Time now{1h};
};

TEST_F(Uploads, GetAllTheirRoomOrWait) {
  queue.add(1, {"yard", 1, 60});
  queue.add(2, {"yard", 2, 60});
  EXPECT_EQ(queue.decide(now), grant(1));
  EXPECT_EQ(queue.decide(now), std::nullopt);
  queue.remove(1);
  EXPECT_EQ(queue.decide(now), grant(2));
}

TEST_F(Uploads, TakeTurnsByAccountAndPassLargerOnesAndPilesWithinOne) {
  for (const UploadQueue::Id id : {1, 2, 3}) queue.add(id, {"yard", 1, 60});
  queue.add(4, {"yard", 2, 70});
  queue.add(5, {"yard", 3, 10});
  queue.add(6, {"importer", 4, 100});
  EXPECT_THAT(order_of_service(), testing::ElementsAre(5, 6, 1, 4, 2, 3));
}

TEST_F(Uploads, AreNotPassedForEver) {
  queue.add(1, {"yard", 1, 100});
  for (UploadQueue::Id id = 2; queue.granted_to(1) == 0; ++id) {
    ASSERT_LT(id, 20);
    queue.add(id, {"yard", id, 10});
    ASSERT_TRUE(queue.decide(now));
    queue.remove(id);
  }
}

TEST_F(Uploads, ThatTrickleAreOustedOnlyForOneThatWaits) {
  queue.add(1, {"yard", 1, 100});
  EXPECT_EQ(queue.decide(now), grant(1));
  for (int i = 0; i < 60; ++i) {
    queue.on_received(1, 1, now += 1s);
    EXPECT_EQ(queue.decide(now), std::nullopt);
  }
  queue.add(2, {"yard", 2, 1});
  EXPECT_EQ(queue.decide(now), oust(1));
  EXPECT_EQ(queue.decide(now), grant(2));
}

TEST_F(Uploads, ThatKeepPaceOrHaveArrivedAreNotOusted) {
  queue.add(1, {"yard", 1, 100});
  queue.add(2, {"yard", 2, 100});
  EXPECT_EQ(queue.decide(now), grant(1));
  for (int i = 0; i < 60; ++i) {
    queue.on_received(1, UploadQueue::slowest_pace, now += 1s);
    EXPECT_EQ(queue.decide(now), std::nullopt);
  }
  queue.on_complete(1);
  EXPECT_EQ(queue.decide(now + 1h), std::nullopt);
}

}  // namespace
}  // namespace strake::core
