#include "support/database_test.hpp"

namespace strake::test {
namespace {

using testing::HasSubstr;

// `db` and `other` are the administrator's.
class CheckOuts : public DatabaseTest {
 public:
  void save(Database& tool, CheckOutNumber number, std::string_view value) const {
    tool.update([&](Transaction& tx) {
      tx.require_check_out(number);
      tx.write(part, bytes_of(value));
    });
  }

  std::string anas_url = server.add_user("ana", "read-write");
  Database ana = Database::connect(anas_url);
  ObjectId part = create("the part");
  ObjectId neighbour = create("neighbour");
};

TEST_F(CheckOuts, KeepOtherAccountsFromEveryKindOfChange) {
  Transaction begun_before = db.begin();
  begun_before.write(part, bytes_of("late"));
  const CheckOutNumber number = ana.check_out(part, "bilge");
  EXPECT_THROW(begun_before.commit(), Claimed);
  const auto refusal = thrown<Claimed>([&] { set(db, part, "no"); });
  EXPECT_EQ(refusal.object(), part);
  EXPECT_EQ(refusal.holder(), "ana (\"bilge\")");
  EXPECT_THROW(db.update([&](Transaction& tx) { tx.add(part, 0, 1); }), Claimed);
  EXPECT_THROW(db.update([&](Transaction& tx) { tx.erase(part); }), Claimed);
  EXPECT_THROW(db.update([&](Transaction& tx) { tx.drop_file("parts"); }), Claimed);
  EXPECT_THROW(std::ignore = db.claim(part), Claimed);
  EXPECT_THROW(std::ignore = db.check_out(std::array{neighbour, part}), Claimed);
  EXPECT_THROW(std::ignore = db.check_out(file), Claimed);
  EXPECT_EQ(text(db, part), "the part");
  set(db, neighbour, "free");
  set(ana, neighbour, "still free");
  save(ana, number, "ana's");
  ana.check_in(number);
  set(db, part, "free again");
}

TEST_F(CheckOuts, OfAFileCoverNewObjectsAndItsDropEvenIfEmpty) {
  const FileId empty = db.update([](Transaction& tx) { return tx.create_file("empty"); });
  std::ignore = ana.check_out(empty);
  EXPECT_THROW(db.update([&](Transaction& tx) { tx.create(empty, {}); }), Claimed);
  EXPECT_THROW(db.update([&](Transaction& tx) { tx.drop_file("empty"); }), Claimed);
  db.update([&](Transaction& tx) {
    const Savepoint point = tx.savepoint();
    tx.drop_file("empty");
    tx.roll_back(point);
  });
  EXPECT_THAT(db.check_outs().at(0).files, testing::ElementsAre(CheckOut::File{empty, "empty"}));
  ana.update([&](Transaction& tx) { tx.drop_file("empty"); });
  EXPECT_EQ(db.check_outs().at(0).files.at(0).name, "");
}

TEST_F(CheckOuts, OfOneAccountOverlapAndEndOnlyByTheirOwnNumbers) {
  const CheckOutNumber first = ana.check_out(part);
  Database second_tool = Database::connect(anas_url);
  second_tool.check_in(second_tool.check_out(part));
  EXPECT_THROW(set(db, part, "no"), Claimed);
  EXPECT_THROW(db.check_in(first), Denied);
  save(second_tool, first, "saved");
  second_tool.check_in(first);
  set(db, part, "another's");
  EXPECT_THROW(save(ana, first, "stale"), ClaimLost);
  EXPECT_THROW(ana.check_in(first), NotFound);
  EXPECT_EQ(text(ana, part), "another's");
}

TEST_F(CheckOuts, OutlastTheirConnectionAndTheServer) {
  const CheckOutNumber number = Database::connect(anas_url, {.label = "tool"}).check_out(part);
  const std::vector<CheckOut> listed = db.check_outs();
  ASSERT_EQ(listed.size(), 1);
  EXPECT_EQ(listed[0], (CheckOut{number, "ana", "tool", listed[0].since, {part}}));
  server.restart();
  EXPECT_THROW(set(db, part, "no"), Claimed);
  server.stop();
  server.start();
  EXPECT_EQ(db.check_outs(), listed);
  save(ana, number, "saved");
  ana.check_in(number);
  server.restart();
  EXPECT_THAT(db.check_outs(), testing::IsEmpty());
}

TEST_F(CheckOuts, OnceBrokenRefuseTheirOwnAccountUntilCheckedIn) {
  const CheckOutNumber number = ana.check_out(file);
  EXPECT_THROW(ana.break_check_out(number), Denied);
  EXPECT_THROW(ana.forget_check_out(number), Denied);
  db.break_check_out(number);
  set(db, part, "urgent");
  server.restart();
  EXPECT_THAT(thrown<ClaimLost>([&] { set(ana, part, "stale"); }).what(), HasSubstr("admin broke"));
  EXPECT_THROW(ana.update([&](Transaction& tx) { tx.require_check_out(number); }), ClaimLost);
  EXPECT_THROW(std::ignore = ana.check_out(part), ClaimLost);
  ana.check_in(number);
  save(ana, ana.check_out(part), "merged");
}

TEST_F(CheckOuts, YieldOnlyToAnotherAccountsClaim) {
  const Claim own = ana.claim(neighbour);
  const Claim others = db.claim(part);
  EXPECT_THROW(std::ignore = ana.check_out(part), Claimed);
  EXPECT_THROW(std::ignore = ana.check_out(file), Claimed);
  ana.check_in(ana.check_out(neighbour));
}

TEST_F(CheckOuts, RefuseBadInputAndChangeNothing) {
  const FileId dropped = db.update([](Transaction& tx) { return tx.create_file("dropped"); });
  db.update([](Transaction& tx) { tx.drop_file("dropped"); });
  for (const FileId bad : {dropped, FileId{0}, FileId{1}, FileId{999}}) {
    EXPECT_THROW(std::ignore = ana.check_out(bad), NotFound);
  }
  for (const ObjectId bad : {ObjectId{}, ObjectId{2ULL << 32 | 1}, ObjectId{~0ULL}}) {
    EXPECT_THROW(std::ignore = ana.check_out(std::array{part, bad}), NotFound);
  }
  EXPECT_THROW(std::ignore = ana.check_out(std::vector<ObjectId>()), Misuse);
  EXPECT_THROW(std::ignore = ana.check_out(std::vector(200'001, part)), LimitExceeded);
  EXPECT_THROW(std::ignore = ana.check_out(part, std::string(201, 'x')), LimitExceeded);
  EXPECT_THROW(ana.check_in(0), NotFound);
  Database viewer = Database::connect(server.add_user("viewer", "read-only"));
  EXPECT_THROW(std::ignore = viewer.check_out(part), Denied);
  EXPECT_THAT(viewer.check_outs(), testing::IsEmpty());
}

TEST_F(CheckOuts, OfManyObjectsTakeOneRoundTripAndLeaveRoomForOthers) {
  std::array<std::vector<ObjectId>, 2> halves;
  db.update([&](Transaction& tx) {
    halves = {};
    for (int i = 0; i < 100'000; ++i) halves.at(i % 2).push_back(tx.create(file, {}));
  });
  const Counters before = ana.counters();
  const CheckOutNumber first = ana.check_out(halves[0]);
  EXPECT_EQ(ana.counters().round_trips - before.round_trips, 1);
  std::ignore = ana.check_out(halves[0]);
  EXPECT_THROW(std::ignore = ana.check_out(halves[0]), LimitExceeded);
  std::ignore = db.check_out(halves[1]);
  ana.check_in(first);
  std::ignore = ana.check_out(part);  // It takes the place of the large one.
  const std::vector<CheckOut> listed = db.check_outs();
  EXPECT_TRUE(listed.at(0).objects == halves[0]);
  server.restart();
  EXPECT_TRUE(db.check_outs() == listed);
  EXPECT_THROW(set(db, halves[0].back(), "no"), Claimed);
}

}  // namespace
}  // namespace strake::test
