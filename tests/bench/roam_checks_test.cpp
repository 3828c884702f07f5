// Plants faults in a store under `roam`, and expects each to be caught.
#include <map>

#include <gmock/gmock.h>

#include "bench/check/roamer.hpp"

namespace strake::bench {
namespace {

using ToyState = std::map<ObjectId, std::vector<std::byte>>;

struct ToyShip {
  ToyState state;
  std::optional<ObjectId> root;
  std::uint64_t last_id = 0;
};

// An attempt reads the state as it was when the attempt began.
class ToyObjects final : public ObjectStore, Objects {
 public:
  explicit ToyObjects(ToyShip& ship) : ship_(ship) {}

  void transact(Connection::Purpose, const std::function<void(Objects&)>& body) override {
    before_ = ship_.state;
    body(*this);
  }
  Counters counters() override { return {}; }

 private:
  Bytes read(ObjectId id) override {
    if (!before_.contains(id)) throw WrongAnswer("no such object");
    return before_[id];
  }
  void prefetch(std::span<const ObjectId>) override {}
  void write(ObjectId id, Bytes bytes) override {
    ship_.state[id].assign(bytes.begin(), bytes.end());
  }
  void erase(ObjectId id) override { ship_.state.erase(id); }
  ObjectId create_near(ObjectId, Bytes bytes) override { return create(bytes); }
  void begin_file(const std::string&) override {}
  ObjectId create(Bytes bytes) override {
    write(ObjectId{++ship_.last_id}, bytes);
    return ObjectId{ship_.last_id};
  }
  std::optional<ObjectId> root() override { return ship_.root; }
  void set_root(ObjectId id) override { ship_.root = id; }

  ToyShip& ship_;
  ToyState before_;
};

class RoamChecks : public testing::TestWithParam<bool> {
 public:
  Ship build() {
    load_ship([&] { return std::make_unique<ToyObjects>(toy); }, Shape(smallest_model), 1);
    ToyObjects store(toy);
    return Ship::read(store);
  }

  void travel(bool edits) {
    Plan plan{.seed = 1, .trip = {.edits = edits, .follows_route = GetParam(), .opened = 5}};
    std::iota(plan.trip.assemblies.begin(), plan.trip.assemblies.end(), 0);
    std::uint32_t attempts = 0;
    roamer.execute(plan, attempts);
  }

  std::uint64_t audit() {
    Counter objects;
    std::uint32_t attempts = 0;
    roamer.inspect({.objects_read = &objects}, attempts);
    return objects.get();
  }

  ToyShip toy;
  Ship ship = build();
  Ledger ledger;
  Roamer roamer{std::make_unique<ToyObjects>(toy), ship, ledger};
};

TEST_P(RoamChecks, PassASoundStore) {
  travel(true);
  travel(false);
  EXPECT_GE(audit(), shortest_route);
}

TEST_P(RoamChecks, CatchALostEdit) {
  const ToyState before = toy.state;
  travel(true);
  toy.state = before;
  EXPECT_THROW(travel(false), WrongAnswer);
  EXPECT_THROW(audit(), WrongAnswer);
}

TEST_P(RoamChecks, CatchPartOfAnEdit) {
  const ToyState before = toy.state;
  travel(true);
  const auto changed = std::ranges::find_if(before, [&](const auto& object) {
    return toy.state.contains(object.first) && toy.state[object.first] != object.second;
  });
  toy.state[changed->first] = changed->second;
  EXPECT_THROW(travel(false), WrongAnswer);
}

TEST_P(RoamChecks, CatchDamagedBytes) {
  toy.state[ship.headers[0]].back() ^= std::byte{1};
  EXPECT_THROW(travel(false), WrongAnswer);
}

INSTANTIATE_TEST_SUITE_P(OnABrowseAndARoute, RoamChecks, testing::Bool());

TEST(IdealCache, LacksWhatIsNewChangedOrEvicted) {
  IdealCache cache(300);
  EXPECT_EQ(cache.take({1, 7, 100}), 100);
  EXPECT_EQ(cache.take({1, 7, 100}), 0);
  EXPECT_EQ(cache.take({1, 8, 150}), 150);
  EXPECT_EQ(cache.take({2, 7, 100, Sighting::written}), 0);
  EXPECT_EQ(cache.take({3, 7, 100}), 100);  // It evicts the one that was not used again.
  EXPECT_EQ(cache.take({1, 8, 150}), 0);
  EXPECT_EQ(cache.take({2, 7, 100}), 100);
}

}  // namespace
}  // namespace strake::bench
