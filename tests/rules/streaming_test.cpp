// What scans and large objects cost, in round trips, bytes and room in the cache.
#include "engine/prefetch/scan_window.hpp"
#include "rules/traffic_stage.hpp"

namespace strake::sim {
namespace {

class Streaming : public TrafficStage {
 protected:
  static std::string contents(View& view, FileId of) {
    std::string all;
    for (const Entry& entry : view.scan(of)) all += text_of(entry.bytes);
    return all;
  }

  static Cost cost_of_scan(Actor& actor, FileId of, std::size_t bytes) {
    return cost_of_view(actor.db, [&](View& view) { EXPECT_EQ(contents(view, of).size(), bytes); });
  }

  // Fills half of b's cache. Gives a function that says how many bytes it takes to use that again.
  auto give_b_a_working_set() {
    const auto use = [this, ids = fill(new_file(), 500, 1000)] {
      return cost_of_view(b.db, [&](View& view) { view.prefetch(ids); }).bytes;
    };
    use();
    return use;
  }
};

TEST_F(Streaming, G3AScanHasNoCliffAtAnySize) {
  const auto cost_at = [&](std::size_t count, std::size_t size) {
    const FileId of = new_file();
    fill(of, count, size);
    return cost_of_scan(cold, of, count * size);
  };
  const auto expect_no_cliff = [&](int tries) {
    const Cost plain = cost_at(500, 2000);
    for (const std::size_t size : {2100, 10'000, 70'000}) {
      std::vector<std::uint64_t> trips;
      while (std::ssize(trips) < tries) {
        const Cost large = cost_at(1'000'000 / size, size);
        EXPECT_LE(large.messages, plain.messages * 3 / 2) << size;
        trips.push_back(large.round_trips);
      }
      EXPECT_LE(std::ranges::min(trips), plain.round_trips + 2) << size;
    }
  };
  expect_no_cliff(4);  // A reply that overtakes another can count as one more round trip.
  server.options.thread_latency = 1us;  // Now none does.
  restart_server();
  cold.exchange();
  expect_no_cliff(1);
}

TEST_F(Streaming, G3AReadOrPrefetchBringsChunksWithTheirStubs) {
  const auto ids = fill(new_file(), 100, 2100);
  const ObjectId larger = fill(new_file(), 1, 150'000).front();
  EXPECT_EQ(cost_of(b.db, [&] { b.read(ids[50]); }).round_trips, 1);
  Transaction txn = b.db.begin();
  EXPECT_EQ(cost_of(b.db, [&] { txn.read(larger); }).round_trips, 1);
  const Cost cost = cost_of_view(cold.db, [&](View& view) {
    view.prefetch(ids);
    for (const ObjectId id : ids) EXPECT_EQ(view.read(id).size(), 2100);
  });
  EXPECT_EQ(cost.round_trips, 1);
  EXPECT_LT(cost_of_view(c.db, [&](View& view) { view.size(larger); }).bytes, 1000);
}

TEST_F(Streaming, AScanInAnUpdateSeesItsChangesToLargeObjects) {
  const FileId of = new_file();
  const auto ids = fill(of, 6, 3000);
  const std::string last = truth(ids[5]);
  Transaction txn = cold.db.begin();
  txn.erase(ids[0]);
  set(txn, ids[1], std::string(3000, '1'));
  std::string all;
  for (const Entry& entry : txn.scan(of)) {
    all += text_of(entry.bytes);
    if (entry.id != ids[1]) continue;
    set(txn, ids[2], "2");
    txn.patch(ids[3], 0, bytes_of(std::string(3000, '3')));
    txn.erase(ids[4]);
  }
  EXPECT_EQ(all, std::string(3000, '1') + "2" + std::string(3000, '3') + last);
}

TEST_F(Streaming, G6ReadingRangesInTurnSparesTheCache) {
  const auto reuse = give_b_a_working_set();
  constexpr std::size_t size = 4 * limits::mib;
  const ObjectId mesh = fill(new_file(), 1, size).front();
  for (const std::size_t step : {64 * limits::kib, 4 * limits::kib}) {
    const Cost cost = cost_of_view(b.db, [&](View& view) {
      std::vector<std::byte> into(step);
      for (std::size_t at = 0; at < size; at += step) view.read_range(mesh, at, into);
    });
    EXPECT_LT(cost.bytes, size * 21 / 20) << step;
    EXPECT_LT(reuse(), 5000) << step;
  }
}

TEST_F(Streaming, T15ScanningAgainCostsOnlyWhatHasChanged) {
  for (const std::size_t size : {200, 3000}) {
    const FileId of = new_file();
    const auto ids = fill(of, 1'000'000 / size, size);
    const std::size_t bytes = ids.size() * size;
    cost_of_scan(cold, of, bytes);
    EXPECT_LT(cost_of_scan(cold, of, bytes).bytes, bytes / 20) << size;
    a.write({ids[7], ids[200]}, std::string(size, 'n'));
    EXPECT_LT(cost_of_scan(cold, of, bytes).bytes, bytes / 20) << size;
    const auto all = [&](View& view) { return contents(view, of); };
    EXPECT_EQ(cold.db.update(all), c.db.view(all));
  }
}

TEST_F(Streaming, ScannedPagesNeitherGoStaleNorDelayWriters) {
  cost_of_scan(cold, file, 2);
  cold.isolate();
  EXPECT_LT(timed([&] { b.write({p}, "1"); }), lease / 4);
  cold.rejoin();
  EXPECT_EQ(cold.read(p), "1");
}

TEST_F(Streaming, AScanOfAnOldStateLeavesTheCacheRight) {
  View old = cold.db.begin_view();
  old.read(q);
  b.write({p}, "1");
  EXPECT_EQ(contents(old, file), "00");
  EXPECT_EQ(cold.read(p), "1");
  EXPECT_EQ(contents(old, file), "00");
  EXPECT_EQ(cold.db.view([&](View& view) { return contents(view, file); }), "10");
}

TEST_F(Streaming, AScanPushesNothingOut) {
  const auto reuse = give_b_a_working_set();
  const FileId of = new_file();
  fill(of, 3000, 1000);
  cost_of_scan(b, of, 3'000'000);
  EXPECT_LT(reuse(), 5000);
}

// Batches come `together` at a time, as fast as those in flight allow.
std::uint32_t batch_after(client::ScanWindow& window, Duration latency, bool awaited,
                          int together = 1) {
  static Time now;
  for (int i = 0; i < 100; ++i) {
    if (i % together == 0) now += latency * together / int{client::ScanWindow::batches};
    window.note(now - latency, now, awaited);
  }
  return window.batch_pages();
}

TEST(ScanWindow, T17HoldsNoMoreThanTheProgramAndTheLinkCanUse) {
  client::ScanWindow window;
  EXPECT_EQ(batch_after(window, 300us, true), 64);
  EXPECT_EQ(batch_after(window, 300us, false), 8);
  EXPECT_EQ(batch_after(window, 300us, true), 64);
  EXPECT_EQ(batch_after(window, 3ms, true), 8);
  EXPECT_EQ(batch_after(window, 100ms, true), 1);
}

TEST(ScanWindow, KeepsBatchesWorthAMessageWhileOnlyTheServerIsBusy) {
  client::ScanWindow window;
  ASSERT_EQ(batch_after(window, 300us, true), 64);
  EXPECT_EQ(batch_after(window, 100ms, true, /*together=*/4), 8);
  EXPECT_EQ(batch_after(window, 2s, true, /*together=*/4), 1);
  EXPECT_EQ(batch_after(window, 100ms, true, /*together=*/4), 8);
}

}  // namespace
}  // namespace strake::sim
