#include <nlohmann/json.hpp>

#include "model/limits.hpp"
#include "support/database_test.hpp"

namespace strake::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// `db` and `other` are the administrator's.
class CheckOuts : public DatabaseTest {
 public:
  void expect_claimed(const std::function<void(Transaction&)>& change) {
    const auto error = thrown<Claimed>([&] { db.update(change); });
    EXPECT_EQ(error.holder(), R"(ana ("bilge line"))");
    EXPECT_THAT(error.what(), HasSubstr("is checked out by ana"));
  }
  void expect_no_way_to_change(ObjectId id) {
    expect_claimed([&](Transaction& tx) { tx.write(id, bytes_of("mine")); });
    expect_claimed([&](Transaction& tx) { tx.patch(id, 0, bytes_of("!")); });
    expect_claimed([&](Transaction& tx) { tx.add(id, 0, 1); });
    expect_claimed([&](Transaction& tx) { tx.erase(id); });
  }

  const std::string anas_url = server.add_user("ana", "read-write");
  Database ana = Database::connect(anas_url, {.label = "bilge line"});
  const ObjectId pump = create("the pump");
  const ObjectId valve = create("the valve");
};

TEST_F(CheckOuts, KeepOtherAccountsFromTheObjectsAndNoMore) {
  const ObjectId mesh = create(std::string(5 << 20, 'm'));
  ana.check_out(std::array{pump, mesh});
  expect_no_way_to_change(pump);
  expect_no_way_to_change(mesh);
  expect_claimed([&](Transaction& tx) { tx.patch(mesh, 3 << 20, bytes_of("deep")); });
  expect_claimed([&](Transaction& tx) { tx.drop_file("parts"); });
  EXPECT_EQ(text(db, pump), "the pump");
  set(db, valve, "a neighbour");
  db.update([&](Transaction& tx) { tx.create_near(pump, bytes_of("a gasket")); });
  ana.check_in(pump);
  set(db, pump, "free again");
  expect_no_way_to_change(mesh);
}

TEST_F(CheckOuts, BelongToTheAccountAndOutlastItsConnections) {
  Database::connect(anas_url).check_out(pump, "bilge line");
  server.restart();
  expect_no_way_to_change(pump);
  set(ana, pump, "from another tool");
  db.check_in(pump);
  expect_no_way_to_change(pump);
  ana.check_in(pump);
  EXPECT_THAT(db.check_outs(), IsEmpty());
}

TEST_F(CheckOuts, OfAFileKeepOthersFromCreatingThere) {
  db.update([&](Transaction& tx) { tx.erase(valve); });
  ana.check_out(file);
  expect_no_way_to_change(pump);
  expect_claimed([&](Transaction& tx) { tx.create(file, bytes_of("new")); });
  expect_claimed([&](Transaction& tx) { tx.create_near(pump, bytes_of("new")); });
  expect_claimed([&](Transaction& tx) { tx.create_at(valve, bytes_of("back")); });
  const ObjectId far = ana.update([&](Transaction& tx) {
    ObjectId last{};
    for (int i = 0; i < 2000; ++i) last = tx.create(file, bytes_of(std::string(1500, 'x')));
    return last;
  });
  expect_no_way_to_change(far);
  db.update([&](Transaction& tx) { tx.create(tx.create_file("elsewhere"), bytes_of("new")); });
}

TEST_F(CheckOuts, OfAnEmptyFileKeepOthersFromDroppingIt) {
  ana.check_out(db.update([](Transaction& tx) { return tx.create_file("empty"); }));
  expect_claimed([&](Transaction& tx) { tx.drop_file("empty"); });
  ana.update([&](Transaction& tx) { tx.drop_file("empty"); });
}

TEST_F(CheckOuts, AreAllOrNoneAndExcludeEachOther) {
  ana.check_out(valve);
  EXPECT_EQ(thrown<Claimed>([&] { db.check_out(std::array{pump, valve}); }).object(), valve);
  EXPECT_EQ(thrown<Claimed>([&] { db.check_out(file); }).object(), valve);
  ana.check_out(file);
  ana.check_in(valve);
  EXPECT_THROW(db.check_out(valve), Claimed);
  EXPECT_THROW(db.check_out(file), Claimed);
  ana.check_in(file);
  EXPECT_THAT(db.check_outs(), IsEmpty());
}

TEST_F(CheckOuts, AndOtherAccountsClaimsExcludeEachOther) {
  Claim claim = db.claim(pump);
  EXPECT_THAT(thrown<Claimed>([&] { ana.check_out(pump); }).what(), HasSubstr("is claimed by"));
  EXPECT_THROW(ana.check_out(file), Claimed);
  other.check_out(file);
  EXPECT_THROW(set(other, pump, "the claim is still the connection's"), Claimed);
  other.check_in(file);
  claim.release();
  ana.check_out(file);
  EXPECT_THROW(claim = db.claim(pump), Claimed);
  EXPECT_TRUE(ana.claim(pump).held());
}

TEST_F(CheckOuts, AreListedOnceHoweverOftenTheyAreTaken) {
  const auto began = std::chrono::system_clock::now();
  ana.check_out(pump);
  ana.check_out(pump, "again");
  ana.check_out(std::array{valve, pump, valve}, std::array{file, file}, "more");
  const std::vector<CheckOut> all = db.check_outs();
  ASSERT_EQ(all.size(), 2);
  EXPECT_THAT(all, ElementsAre(CheckOut{1, "ana", "bilge line", all[0].since, {pump}},
                               CheckOut{2, "ana", "more", all[1].since, {valve}, {file}}));
  EXPECT_LT(std::chrono::abs(all[0].since - began), std::chrono::hours(1));
  const auto shown = nlohmann::json::parse(db.status_json()).at("check_outs").at(1);
  EXPECT_EQ(shown.at("holder"), R"(ana ("more"))");
  EXPECT_EQ(shown.at("first_object"), valve);
  EXPECT_EQ(shown.at("files"), 1);
}

TEST_F(CheckOuts, ABreakIsToldToEverySaveUntilTheOwnerChecksIn) {
  ana.check_out(pump);
  EXPECT_THROW(ana.break_check_out(1), Denied);
  EXPECT_THROW(db.break_check_out(2), NotFound);
  db.break_check_out(1);
  EXPECT_EQ(ana.check_outs().at(0).broken_by, "admin");
  db.check_out(file);
  set(db, pump, "urgent");
  for (const bool restarted : {false, true}) {
    if (restarted) server.restart();
    const auto error = thrown<ClaimLost>([&] { set(ana, pump, "stale"); });
    EXPECT_EQ(error.object(), pump);
    EXPECT_THAT(error.what(), HasSubstr("admin broke"));
  }
  db.check_in(file);
  EXPECT_THROW(ana.check_out(pump), ClaimLost);
  EXPECT_THROW(ana.check_out(file), ClaimLost);
  ana.check_in(pump);
  ana.check_out(pump);
  set(ana, pump, text(ana, pump) + " and merged");
}

TEST_F(CheckOuts, OutlastARevocationUntilTheyAreForgotten) {
  ana.check_out(pump);
  server.revoke_user("ana");
  expect_no_way_to_change(pump);
  Database renewed = Database::connect(server.add_user("ana", "read-write"));
  set(renewed, pump, "with a new secret");
  EXPECT_THROW(renewed.forget_check_out(1), Denied);
  db.forget_check_out(1);
  EXPECT_THAT(db.check_outs(), IsEmpty());
  set(db, pump, "free again");
}

TEST_F(CheckOuts, RefuseWhatCannotBeCheckedOut) {
  EXPECT_THROW(Database::connect(server.add_user("guest", "read-only")).check_out(pump), Denied);
  EXPECT_THROW(ana.check_out(ObjectId{}), NotFound);
  EXPECT_THROW(ana.check_out(ObjectId{std::uint64_t{12345} << 32}), NotFound);
  EXPECT_THROW(ana.check_out(FileId{1}), NotFound);
  EXPECT_THROW(ana.check_out(pump, std::string(limits::label + 1, 'x')), LimitExceeded);
  EXPECT_THROW(ana.check_out(std::vector(limits::check_out + 1, pump)), LimitExceeded);
  EXPECT_THROW(ana.check_in(std::vector(limits::check_out + 1, pump)), LimitExceeded);
  ana.check_out(std::span<const ObjectId>());
  ana.check_in(std::array{ObjectId{}, pump}, std::array{FileId{999}});
  EXPECT_THAT(db.check_outs(), IsEmpty());
}

}  // namespace
}  // namespace strake::test
