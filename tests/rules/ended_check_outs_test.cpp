// Saves by an account's restarted tools, once an administrator has ended its check-out.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

class EndedCheckOut : public Stage {
 protected:
  Database tool(std::string account = "ana") {
    return world.connect(
        world.add_workstation("tool"),
        {.account = std::move(account), .cache_bytes = limits::mib, .timeout = 5s});
  }
  static void save(Database db, ObjectId id) {
    db.update([&](Transaction& txn) { set(txn, id, "draft"); });
  }
  void expect_refused(ObjectId id) {
    b.write({id}, "B");
    EXPECT_THAT([&] { save(tool(), id); },
                testing::Throws<ClaimLost>(testing::Property(&ClaimLost::object, id)));
    EXPECT_EQ(truth(id), "B");
  }
  void check_out_and_in(auto subject) {
    Database db = tool();
    db.check_in(db.check_out(subject));
  }
};

TEST_F(EndedCheckOut, OneThatWasForgottenRefusesWhatItCoveredAndIsNotListed) {
  c.db.forget_check_out(tool().check_out(p));
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(c.db.check_outs(), testing::IsEmpty());
    expect_refused(p);
    EXPECT_THROW(tool().update([](Transaction& txn) { txn.drop_file("p"); }), ClaimLost);
    save(tool(), p2);
    save(tool("ben"), p);
    restart_server();
  }
}

TEST_F(EndedCheckOut, SoDoesOneThatWasBrokenAndThenCheckedInElsewhere) {
  const CheckOutNumber number = tool().check_out(file);
  c.db.break_check_out(number);
  tool().check_in(number);
  restart_server();
  expect_refused(p);
  expect_refused(p2);
  save(tool(), q);
}

TEST_F(EndedCheckOut, SoDoesOneThatItsOwnSessionChecksIn) {
  Database db = tool();
  const CheckOutNumber number = db.check_out(file);
  c.db.break_check_out(number);
  db.check_in(number);
  expect_refused(p);
  save(std::move(db), p);
}

TEST_F(EndedCheckOut, AFullDiskLetsOneBeForgottenAndKeepsIt) {
  const CheckOutNumber number = tool().check_out(q);
  server.disk().set_capacity(server.disk().used_bytes());
  const auto fill_with = [&](std::size_t size) {
    for (int i = 0; i < 100'000; ++i) {
      a.db.update([&](Transaction& txn) { txn.create(file, bytes_of(std::string(size, '.'))); });
    }
  };
  for (const std::size_t size : {20'000, 100, 1}) EXPECT_THROW(fill_with(size), StorageFull);
  c.db.forget_check_out(number);
  b.db.update([&](Transaction& txn) { txn.erase(r); });
  server.disk().set_capacity(std::uint64_t{1} << 40);
  restart_server();
  expect_refused(q);
}

TEST_F(EndedCheckOut, TheRefusalNamesAWayOutEvenForADroppedFile) {
  const Revision before = c.db.create_revision("before");
  const CheckOutNumber number = tool().check_out(file);
  c.db.forget_check_out(number);
  c.db.update([](Transaction& txn) { txn.drop_file("p"); });
  Database db = tool();
  const auto revert = [&] { db.update([&](Transaction& txn) { txn.revert("p", before); }); };
  EXPECT_THAT(revert, testing::ThrowsMessage<ClaimLost>(
                          testing::HasSubstr(fmt::format("check_in({})", number))));
  EXPECT_THAT(revert, testing::ThrowsMessage<ClaimLost>(
                          testing::HasSubstr(fmt::format("check-out purge {}", number))));
  EXPECT_THROW(db.check_in(number), NotFound);
  revert();
}

TEST_F(EndedCheckOut, CheckingItInExcusesOnlyThatSession) {
  const CheckOutNumber number = tool().check_out(p);
  c.db.forget_check_out(number);
  EXPECT_THROW(tool("ben").check_in(number), NotFound);
  Database told = tool();
  EXPECT_THROW(told.check_in(number), NotFound);
  expect_refused(p);
  save(std::move(told), p);
}

TEST_F(EndedCheckOut, ANewOneExcusesTheToolsThatHaveOrRequireIt) {
  c.db.forget_check_out(tool().check_out(std::array{p, q}));
  Database taker = tool();
  const CheckOutNumber fresh = taker.check_out(file);
  EXPECT_THROW(save(tool(), p), ClaimLost);
  const auto save_under_it = [&](ObjectId id) {
    tool().update([&](Transaction& txn) {
      txn.require_check_out(fresh);
      set(txn, id, "merged");
    });
  };
  save_under_it(p);
  EXPECT_THROW(save_under_it(q), ClaimLost);
  save(std::move(taker), p);
}

TEST_F(EndedCheckOut, ItLosesWhatIsCheckedOutAndInAgain) {
  c.db.forget_check_out(tool().check_out(std::array{p, p2, q}));
  check_out_and_in(p);
  restart_server();
  save(tool(), p);
  expect_refused(p2);
  check_out_and_in(file);
  save(tool(), p2);
  expect_refused(q);
  check_out_and_in(q);
  restart_server();
  EXPECT_EQ(counter("check_out_bytes"), 0);
}

TEST_F(EndedCheckOut, ALargeOneShrinksAndRepeatsTakeNoMoreRoom) {
  std::vector<ObjectId> scattered;
  a.db.update([&](Transaction& txn) {
    scattered.clear();
    for (int i = 0; i < 7000; ++i) {
      scattered.push_back(txn.create(file, {}));
      txn.create(file, {});
    }
  });
  c.db.forget_check_out(tool().check_out(scattered));
  const std::uint64_t once = counter("check_out_bytes");
  c.db.forget_check_out(tool().check_out(scattered));
  EXPECT_EQ(counter("check_out_bytes"), once);
  check_out_and_in(std::span<const ObjectId>(scattered).subspan(1));
  restart_server();
  expect_refused(scattered.front());
  save(tool(), scattered.back());
}

TEST_F(EndedCheckOut, NothingIsKeptForAnAccountThatHasGone) {
  c.db.forget_check_out(tool().check_out(p));
  const CheckOutNumber number = tool().check_out(q);
  ASSERT_GT(counter("check_out_bytes"), 0);
  server.change_accounts({.revision = 1, .change = AccountRevoked{"ana"}}, [](Admission) {});
  pass(1s);
  c.db.forget_check_out(number);
  EXPECT_EQ(counter("check_out_bytes"), 0);
}

TEST_F(EndedCheckOut, TheBriefsYardTakesAThirdOfTheRoom) {
  const auto parts = a.db.update([&](Transaction& txn) {
    std::vector<ObjectId> made(2 * 2000 * 30);
    for (ObjectId& id : made) id = txn.create(file, {});
    return made;
  });
  Database db = tool("first.lastname");
  for (auto next = parts.begin(); next != parts.end();) {
    std::vector<ObjectId> some;
    for (; some.size() < 30; next += 2) some.push_back(*next);
    std::ignore = db.check_out(some, "rerouting the bilge line in block 12");
  }
  EXPECT_LT(counter("check_out_bytes"), limits::check_out_bytes / 3);
}

}  // namespace
}  // namespace strake::sim
