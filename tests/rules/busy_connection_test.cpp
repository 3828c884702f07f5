// A call costs what it touches, however many threads, check-outs and watches its connection has.
#include "base/steps.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class BusyConnection : public PatientStage {
 protected:
  Database connect(Workstation& where, const std::string& account) {
    return world.connect(where, {.account = account, .cache_bytes = limits::mib, .timeout = 30s});
  }

  static void save(Database& tool, ObjectId id) {
    tool.update([&](Transaction& txn) { txn.write(id, bytes_of("saved")); });
  }

  std::uint64_t steps_to_save(ObjectId id) {
    const std::uint64_t before = steps_taken;
    save(db, id);
    return steps_taken - before;
  }

  // Each has one object, and is checked out by itself.
  struct Sheet {
    ObjectId object{};
    CheckOutNumber check_out = 0;
  };
  std::vector<Sheet> check_out_sheets(std::size_t count) {
    std::vector<Sheet> sheets;
    while (sheets.size() < count) {
      const auto [sheet, object] = a.db.update([&](Transaction& txn) {
        const FileId made = txn.create_file(fmt::format("sheet {}", sheets.size()));
        return std::pair(made, txn.create(made, bytes_of("0")));
      });
      sheets.push_back({object, db.check_out(sheet)});
    }
    return sheets;
  }

  Workstation& station = world.add_workstation("service");
  Database db = connect(station, "service");
};

TEST_F(BusyConnection, AReplyWakesOnlyTheThreadThatWaitsForIt) {
  constexpr std::size_t threads = 100;
  const auto ids = a.db.update([&](Transaction& txn) {
    std::vector<ObjectId> made(threads);
    for (ObjectId& id : made) id = txn.create(file, bytes_of("0"));
    return made;
  });
  const std::uint64_t sleeps = station.sleeps;
  const std::uint64_t messages = db.counters().messages_sent;
  std::size_t ended = 0;
  for (const ObjectId id : ids) {
    scheduler.spawn(station.machine, [&, id] {
      for (int i = 0; i < 5; ++i) save(db, id);
      ++ended;
    });
  }
  ASSERT_TRUE(scheduler.wait_until([&] { return ended == threads; }, 5s));
  EXPECT_LE(station.sleeps - sleeps, db.counters().messages_sent - messages);
}

TEST_F(BusyConnection, AThreadThatAwaitsNewsSleepsThroughOtherThreadsReplies) {
  Watch watch = db.watch(q);
  const std::uint64_t sleeps = station.sleeps;
  const std::uint64_t messages = db.counters().messages_sent;
  bool told = false;
  scheduler.spawn(station.machine, [&] { told = !watch.next(20s).changes.empty(); });
  for (int i = 0; i < 50; ++i) save(db, p);
  EXPECT_LE(station.sleeps - sleeps, db.counters().messages_sent - messages + 1);
  save(a.db, q);
  EXPECT_TRUE(scheduler.wait_until([&] { return told; }, 2s));
}

TEST_F(BusyConnection, ASaveLooksOnlyAtTheCheckOutsThatCoverIt) {
  const std::vector<Sheet> sheets = check_out_sheets(600);
  for (const ObjectId id : objects.many) std::ignore = db.check_out(id);
  EXPECT_LT(steps_to_save(p), 100U);
  EXPECT_LT(steps_to_save(sheets[7].object), 100U);
  EXPECT_LT(steps_to_save(objects.many[7]), 100U);
}

TEST_F(BusyConnection, OneLostCheckOutAmongManyRefusesOnlySavesToItsFile) {
  const std::vector<Sheet> sheets = check_out_sheets(600);
  connect(world.add_workstation("office"), "operator").forget_check_out(sheets[7].check_out);
  save(db, sheets[8].object);
  EXPECT_THROW(save(db, sheets[7].object), ClaimLost);
  restart_server();  // The next session knows no page's file.
  EXPECT_THROW(save(db, sheets[7].object), ClaimLost);
  save(db, sheets[9].object);
  EXPECT_EQ(truth(sheets[7].object), "0");
}

}  // namespace
}  // namespace strake::sim
