// A tool that starts again with a cache on disk: what it is sent, and what it must never believe.
#include "rules/traffic_stage.hpp"
#include "sim/cache_folder.hpp"
#include "store/new_history.hpp"

namespace strake::sim {
namespace {

class DiskCache : public TrafficStage {
 protected:
  Database start_tool(std::size_t memory = 64 * limits::mib, std::string database = "vessel") {
    return world.connect(
        station,
        {.cache_bytes = memory, .timeout = 60s, .store = folder, .database = std::move(database)});
  }

  static std::string read(Database& tool, ObjectId id) {
    return tool.view([&](View& view) { return get(view, id); });
  }
  // By a tool that then exits.
  std::string read_once(ObjectId id) {
    Database tool = start_tool();
    return read(tool, id);
  }
  // A tool with no room in memory, for which the server tracks p's page on disk.
  Database tool_with_p_on_disk() {
    Database tool = start_tool(1);
    EXPECT_EQ(read(tool, p), "0");
    const std::uint64_t messages = tool.counters().messages_sent;
    EXPECT_EQ(read(tool, p), "0");
    EXPECT_EQ(tool.counters().messages_sent, messages);
    return tool;
  }

  std::shared_ptr<CacheFolder> folder = std::make_shared<CacheFolder>(scheduler);
  Workstation& station = world.add_workstation("tool");
};

TEST_F(DiskCache, NothingIsReadUntilTheServerHasConfirmedIt) {
  read_once(p);
  a.write({p}, "1");
  EXPECT_EQ(read_once(p), "1");
  a.write({p}, "2");
  EXPECT_EQ(start_tool().update([&](Transaction& txn) { return get(txn, p); }), "2");
}

TEST_F(DiskCache, ARetainedPageOnDiskIsCalledBack) {
  Database tool = tool_with_p_on_disk();
  a.write({p}, "1");
  EXPECT_EQ(read(tool, p), "1");
}

TEST_F(DiskCache, AnOwnCommitOutdatesAPageOnDisk) {
  Database tool = tool_with_p_on_disk();
  tool.update([&](Transaction& txn) { set(txn, p, "1"); });
  EXPECT_EQ(read(tool, p), "1");
}

TEST_F(DiskCache, APageOnDiskIsConfirmedAgainInTheNextSession) {
  Database tool = tool_with_p_on_disk();
  restart_server(Crash::kill);
  a.write({p}, "1");
  EXPECT_EQ(read(tool, q), "0");
  EXPECT_EQ(read(tool, p), "1");
}

TEST_F(DiskCache, AnOldViewIgnoresWhatAnotherToolHasStoredSince) {
  Database tool = start_tool();
  View old = tool.begin_view();
  EXPECT_EQ(get(old, q), "0");
  a.write({p}, "1");
  EXPECT_EQ(read_once(p), "1");
  EXPECT_EQ(read(tool, r), "0");
  EXPECT_EQ(get(old, p), "0");
}

TEST_F(DiskCache, WhatWasNotCommittedIsNotKept) {
  {
    Database tool = start_tool();
    Transaction txn = tool.begin();
    set(txn, p, get(txn, p) + " and a draft");
  }
  EXPECT_EQ(read_once(p), "0");
}

// The history is the same, and so are the commit numbers.
TEST_F(DiskCache, APageFromAnotherTimelineIsNotBelieved) {
  server.stop(Crash::kill);
  auto old_disk = server.disk().clone();
  start_server();
  start_tool().update([&](Transaction& txn) { set(txn, p, get(txn, p) + " lost"); });
  for (Actor* witness : {&a, &b, &c, &cold}) witness->isolate();
  server.stop(Crash::kill);
  server.replace_disk(std::move(old_disk));
  start_server();
  Actor(world, "newcomer").write({p}, "kept");
  EXPECT_EQ(read_once(p), "kept");
  EXPECT_TRUE(server.running());
}

TEST_F(DiskCache, ARestoreOrAnotherDatabaseUsesNoneOfIt) {
  read_once(p);
  const auto pages_from_disk = [&](Database tool) {
    EXPECT_EQ(read(tool, p), "0");
    return tool.counters().pages_from_disk;
  };
  EXPECT_EQ(pages_from_disk(start_tool()), 1);
  EXPECT_EQ(pages_from_disk(start_tool(limits::mib, "another")), 0);
  server.stop(Crash::kill);
  begin_new_history(server.disk(), server.options.store);
  start_server();
  EXPECT_EQ(pages_from_disk(start_tool()), 0);
}

TEST_F(DiskCache, AFewObjectsCostLittleOfALargeCache) {
  const FileId large = new_file();
  const auto ids = fill(large, 8000, 1800);
  start_tool().view([&](View& view) { view.prefetch(ids); });
  Database tool = start_tool();
  EXPECT_LT(cost_of(tool, [&] { read(tool, ids[4000]); }).bytes, 4000);
}

enum class Way : std::uint8_t { scan, scan_in_update, prefetch, hint, references, short_views };

// A model of 2,000 pages, whose objects each name the next, in no order.
class Restart : public DiskCache, public testing::WithParamInterface<std::tuple<Way, bool>> {
 protected:
  static constexpr std::size_t count = 8000;
  static constexpr std::size_t size = 1800;

  Restart() {
    station.route.least_delay = station.route.most_delay = 15ms;
    std::ranges::shuffle(ids, random);
    rewrite(1);
  }

  void rewrite(std::size_t stride) {
    a.db.update([&](Transaction& txn) {
      for (std::size_t i = 0; i < count; i += stride) {
        std::string& bytes = expected[ids[i]] = noise(size);
        const ObjectId next = i + 1 < count ? ids[i + 1] : ObjectId{};
        std::memcpy(bytes.data(), &next, sizeof next);
        txn.write(ids[i], bytes_of(bytes));
      }
    });
    pass(15s);
  }

  Cost open() {
    const auto [way, small_memory] = GetParam();
    Database tool = start_tool(small_memory ? limits::mib : 64 * limits::mib);
    std::size_t right = 0;
    const auto check = [&](ObjectId id, Bytes bytes) {
      right += text_of(bytes) == expected.at(id) ? 1 : 0;
    };
    const auto scan = [&](View& view) {
      for (const auto& [id, bytes] : view.scan(model)) check(id, bytes);
    };
    const auto walk = [&, way = way](View& view) {
      if (way == Way::prefetch) view.prefetch(ids);
      if (way == Way::hint) view.prefetch({ids.data(), 1}, Follow{});
      for (const ObjectId id : ids) {
        check(id, view.read(id));
        if (way != Way::prefetch) view.release();
      }
    };
    const Cost cost = cost_of(tool, [&, way = way] {
      if (way == Way::scan) return tool.view(scan);
      if (way == Way::scan_in_update) return tool.update(scan);
      if (way != Way::short_views) return tool.view(walk);
      for (const ObjectId id : ids) tool.view([&](View& view) { check(id, view.read(id)); });
    });
    EXPECT_EQ(right, count);
    return cost;
  }

  const FileId model = new_file();
  std::vector<ObjectId> ids = fill(model, count, size);
  std::map<ObjectId, std::string> expected;
};

TEST_P(Restart, T21AToolFetchesWhatChangedAndLittleMore) {
  constexpr std::size_t allowance = count * size / 50;
  constexpr std::size_t stride = 100;
  EXPECT_GT(open().bytes, count * size);
  const Cost unchanged = open();
  EXPECT_LT(unchanged.bytes, allowance);
  EXPECT_LE(unchanged.round_trips, 25);

  rewrite(stride);
  restart_server();  // So it knows which pages have changed, but not which of their objects.
  const Cost changed = open();
  EXPECT_LT(changed.bytes, count / stride * limits::page + allowance);
  EXPECT_LE(changed.round_trips, 30);
  EXPECT_LT(open().bytes, allowance);
}

INSTANTIATE_TEST_SUITE_P(Ways, Restart,
                         testing::Combine(testing::Values(Way::scan, Way::scan_in_update,
                                                          Way::prefetch, Way::hint, Way::references,
                                                          Way::short_views),
                                          testing::Bool()));

}  // namespace
}  // namespace strake::sim
