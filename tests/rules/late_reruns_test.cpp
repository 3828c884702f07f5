// An update that keeps losing what it reads from its cache.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class LateReruns : public Stage {
 protected:
  struct Run {
    Duration age{};
    std::uint64_t round_trips = 0;  // Of its reads.
  };

  // Each run reads an object from a copy that is current but not retained, and thinks for too long
  // to get a reservation. Meanwhile the object changes, unless the run has locked it.
  std::vector<Run> runs_until_it_wins(Duration round_trip) {
    a.station.route.least_delay = a.station.route.most_delay = round_trip / 2;
    Database db = world.connect(a.station, {.cache_bytes = limits::mib, .timeout = 60s});
    std::vector<Run> runs;
    std::vector<Pending<void>> writes;
    const Duration start = now();
    db.update([&](Transaction& txn) {
      Run& run = runs.emplace_back(Run{now() - start});
      const ObjectId id = objects.many.at(runs.size() % objects.many.size());
      b.write({id}, "before");
      db.view([&](View& view) { view.read(id); });
      txn.read_for_update(q);
      const std::uint64_t before = db.counters().round_trips;
      const std::string seen = get(txn, id);
      run.round_trips = db.counters().round_trips - before;
      writes.push_back(b.start_write(id, "after"));
      pass(40ms);
      set(txn, q, seen);
    });
    for (auto& write : writes) write.get();
    return runs;
  }
};

TEST_F(LateReruns, LockBeforeTheyReadAndSoWin) {
  const std::vector<Run> runs = runs_until_it_wins(200us);
  ASSERT_EQ(runs.size(), 4U);
  EXPECT_EQ(runs.back().round_trips, 1U);
}

TEST_F(LateReruns, FromAfarDoSoOnlyOnceTheyHaveLostAHundredRoundTrips) {
  const std::vector<Run> runs = runs_until_it_wins(30ms);
  ASSERT_GT(runs.size(), 4U);
  for (const Run& run : runs) EXPECT_EQ(run.round_trips, run.age < 3s ? 0U : 1U) << run.age.count();
  EXPECT_LT(runs.back().age, 4s);
}

}  // namespace
}  // namespace strake::sim
