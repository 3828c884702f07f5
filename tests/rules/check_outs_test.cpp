// Check-outs and adds at the moments that real time seldom hits.
#include "engine/writing/work.hpp"
#include "lost/losses.hpp"
#include "rules/raw_client.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

// The actors share one account, and Ana has another.
class CheckOutRules : public Stage {
 protected:
  Database connect(const std::string& account) {
    return world.connect(world.add_workstation(account),
                         {.account = account, .cache_bytes = limits::mib, .timeout = 30s});
  }

  static void save(Database& tool, ObjectId id, const std::string& value = "12345678") {
    tool.update([&](Transaction& tx) { tx.write(id, bytes_of(value)); });
  }

  void checkpoint() {
    const std::uint64_t written = status()["commit"];
    while (status()["store"]["checkpoint"] < written) c.write({r}, std::string(1500, 'r'));
  }

  // Damages the stored check-outs, or mends them again.
  void flip() {
    auto& images = server.disk().contents("pages/images");
    const std::string_view text = text_of(Bytes(images));
    constexpr std::string_view label = "ilge pump";
    ASSERT_NE(text.find(label), std::string_view::npos);
    // A page that has been moved leaves a dead image, before or after the live one.
    for (auto at = text.find(label); at != std::string_view::npos; at = text.find(label, at + 1))
      images.at(at - 1) ^= std::byte{1};
  }

  void restart_with_damage() {
    checkpoint();
    server.stop(Crash::kill);
    flip();
    start_server();
  }

  Database ana = connect("ana");
  Database bo = connect("bo");
  const CheckOutNumber number = ana.check_out(p, "bilge pump");
};

TEST_F(CheckOutRules, NobodySavesWhileTheyCannotBeRead) {
  restart_with_damage();
  EXPECT_THROW(save(bo, p), Corrupt);
  EXPECT_THROW(std::ignore = bo.check_out(p), Corrupt);
  EXPECT_THROW(std::ignore = bo.check_outs(), Unavailable);  // That starts another read.
  pass(1s);
  EXPECT_THROW(std::ignore = bo.check_outs(), Corrupt);
  EXPECT_EQ(truth(p), "0");
  flip();
  pass(1min);
  EXPECT_THROW(save(bo, p), Claimed);
  save(bo, q);
}

TEST_F(CheckOutRules, SavesGoOnOnceTheyCanBeReadThoughTheCacheHasNoRoomForThem) {
  for (const ObjectId id : objects.many) std::ignore = ana.check_out(id, std::string(200, 'x'));
  server.options.store.memory_bytes = 16 * limits::kib;
  restart_with_damage();
  EXPECT_THROW(save(bo, q), Corrupt);
  flip();
  pass(1min);
  save(bo, q);
  EXPECT_THROW(save(bo, p), Claimed);
}

TEST_F(CheckOutRules, AnAdministratorCanGiveUpThoseThatAreLost) {
  restart_with_damage();
  client::Client tool(std::make_unique<Link>(scheduler, world.add_workstation("operator")),
                      {.account = "operator", .cache_bytes = limits::mib, .timeout = 60s});
  std::vector<std::string> losses;
  lost::find_losses(
      tool, /*erase=*/true, [](auto, auto) {}, [&](auto& loss) { losses.push_back(loss); });
  EXPECT_THAT(losses, testing::ElementsAre(testing::StartsWith("check-outs")));
  save(bo, p);
  EXPECT_THROW(ana.update([&](Transaction& tx) { tx.require_check_out(number); }), ClaimLost);
  std::ignore = ana.check_out(q);
  restart_server();
  EXPECT_EQ(bo.check_outs().size(), 1);
}

TEST_F(CheckOutRules, AServerThatKnowsThemMendsTheirPageWithTheNextChange) {
  // Each extent's pages compete for one share of the cache, and these leaves are in the same.
  bo.update([&](Transaction& tx) {
    for (int i = 0; i < 200; ++i) tx.bind(fmt::format("{:01000}", i), q);
  });
  checkpoint();
  server.options.store.memory_bytes = 64 * limits::kib;
  restart_server();
  for (int round = 0; round < 3; ++round) {  // This pushes their page out of the server's cache.
    connect("reader").view([](View& view) { return std::ranges::distance(view.names()); });
  }
  flip();
  client::Client tool(std::make_unique<Link>(scheduler, world.add_workstation("operator")),
                      {.account = "operator", .cache_bytes = limits::mib, .timeout = 60s});
  ASSERT_FALSE(client::Work(tool).read_page(check_out_page).whole());
  std::ignore = bo.check_out(q);
  checkpoint();
  restart_server();
  EXPECT_EQ(bo.check_outs().size(), 2);
}

TEST_F(CheckOutRules, AConnectionsFirstOfAFileTakesOneRoundTrip) {
  server.options.store.memory_bytes = 64 * limits::mib;  // It keeps the catalogue.
  restart_server();
  const FileId block = bo.update([](Transaction& tx) {
    for (int i = 0; i < 1000; ++i) tx.create_file(std::to_string(i));
    return tx.create_file("block");
  });
  pass(10s);  // The catalogue's leaves are split.
  Database tool = connect("cy");
  const std::uint64_t before = tool.counters().round_trips;
  std::ignore = tool.check_out(block);
  EXPECT_EQ(tool.counters().round_trips - before, 1);
}

TEST_F(CheckOutRules, AFileWhoseDropIsNotYetForcedIsNotFound) {
  const FileId block = bo.update([](Transaction& tx) { return tx.create_file("block"); });
  Transaction dropping = a.db.begin();
  dropping.drop_file("block");
  stall_disk();
  auto drop = a.start_commit(dropping);
  auto taken = b.start([&] { return b.db.check_out(block); });
  resume_disk();
  drop.get();
  EXPECT_THROW(taken.get(), NotFound);
}

// The server does not look up so many files, so a rerun reads them in the catalogue.
TEST_F(CheckOutRules, AFileIsNeverBothCheckedOutAndDropped) {
  std::vector<FileId> files(1100);
  bo.update([&](Transaction& tx) {
    for (int i = 0; FileId & one : files) one = tx.create_file(std::to_string(i++));
  });
  pass(10s);
  for (std::size_t messages = 0;; ++messages) {
    Actor tool(world, "tool");
    tool.exchange();
    tool.station.route.pass(to_server, messages);
    auto taken =
        tool.start([&] { return tool.db.check_out({}, std::span(files).subspan(messages)); });
    pass(200ms);
    try {
      bo.update([&](Transaction& tx) { tx.drop_file(std::to_string(messages)); });
    } catch (const Claimed&) {
      tool.rejoin();
      break;
    }
    tool.rejoin();
    ASSERT_THROW(taken.get(), NotFound) << messages;
  }
  EXPECT_GT(counter("overrulings"), 0);
}

TEST_F(CheckOutRules, AnOverruledReaderThatRequiresOneCommitsIfItStands) {
  for (const bool stands : {true, false}) {
    Transaction tx = ana.begin();
    tx.require_check_out(number);
    std::ignore = get(tx, q);
    save(bo, q);
    if (stands) {
      EXPECT_NO_THROW(tx.commit());
    } else {
      bo.break_check_out(number);
      EXPECT_THROW(tx.commit(), ClaimLost);
    }
  }
}

TEST_F(CheckOutRules, TheStatusListsThem) {
  bo.break_check_out(number);
  const nlohmann::json shown = status();
  ASSERT_EQ(shown.at("check_outs").size(), 1);
  nlohmann::json row = shown["check_outs"][0];
  EXPECT_EQ(row.erase("seconds"), 1);
  EXPECT_EQ(row, (nlohmann::json{{"number", number},
                                 {"account", "ana"},
                                 {"label", "bilge pump"},
                                 {"files", 0},
                                 {"objects", 1},
                                 {"broken_by", "bo"}}));
  EXPECT_GT(counter("check_out_bytes"), 0);
  ana.check_in(number);
  ana.check_in(ana.check_out(p));  // Until then, what it covered is kept.
  EXPECT_EQ(counter("check_out_bytes"), 0);
}

TEST_F(CheckOutRules, NoClientWritesTheirPage) {
  for (const char* name : {"editor", "administrator"}) {
    RawClient raw(world, name);
    RedoBuilder redo;
    redo.clear(check_out_page);
    EXPECT_EQ(cause_of(raw.ask(protocol::Commit{1, 1, redo.finish()}, {.begun = {{.key = 1}}})),
              protocol::Cause::denied);
  }
  EXPECT_EQ(bo.check_outs().size(), 1);
}

TEST_F(CheckOutRules, AnOwnerHearsOfABreakOnlyOnceItIsDurable) {
  Transaction early = ana.begin();
  early.require_check_out(number);
  stall_disk();
  bool broken = false;
  scheduler.spawn(world.add_workstation("breaker").machine, [&] {
    bo.break_check_out(number);
    broken = true;
  });
  pass(100ms);
  EXPECT_THROW(early.commit(), Conflict);
  resume_disk();
  ASSERT_TRUE(scheduler.wait_until([&] { return broken; }, 10s));
  EXPECT_THROW(save(ana, p), ClaimLost);
}

TEST_F(CheckOutRules, OneIsGrantedOnlyAfterALargeCommitThatIsAlreadyInTheLog) {
  const std::string large(8 * limits::mib, 'x');
  server.slowest_disk_operation = 5ms;
  const std::uint64_t logged = status()["store"]["log_bytes_written"];
  bool saved = false;
  scheduler.spawn(world.add_workstation("importer").machine, [&] {
    save(bo, q, large);
    saved = true;
  });
  while (status()["store"]["log_bytes_written"] < logged + limits::mib) pass(1ms);
  ASSERT_FALSE(saved);
  std::ignore = ana.check_out(q);
  EXPECT_EQ(truth(q).size(), large.size());
  ASSERT_TRUE(scheduler.wait_until([&] { return saved; }, 1min));
}

}  // namespace
}  // namespace strake::sim
