// Check-outs as an administrator meets them.
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class KeptCheckOuts : public Operations {
 public:
  KeptCheckOuts() : Operations(/*archiving=*/true) {}

  static CommitNumber edit(Database& in, ObjectId id) {
    return in.update_numbered([&](Transaction& tx) { tx.write(id, bytes_of("edited")); }).commit;
  }

  Database ana = Database::connect(server.add_user("ana", "read-write"));
};

TEST_F(KeptCheckOuts, ABackupHasThem) {
  ana.check_out(parts, "every part");
  ana.check_out(file, "the file");
  db.break_check_out(2);
  const std::vector<CheckOut> saved = db.check_outs();
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  ana.check_in(parts, std::array{file});
  replace_database({"restore", backup});
  EXPECT_EQ(db.check_outs(), saved);
  EXPECT_THROW(edit(db, parts.back()), Claimed);
  EXPECT_THROW(edit(ana, parts.back()), ClaimLost);
}

TEST_F(KeptCheckOuts, AnArchiveCarriesThemToItsEndOrToACommit) {
  ana.check_out(std::span(parts).first(3));
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  ana.check_in(parts[0]);
  ana.check_out(parts[5]);
  server.restart();
  const std::vector<CheckOut> at_commit = db.check_outs();
  const CommitNumber commit = edit(ana, parts[5]);
  ana.check_in(parts[5]);
  edit(db, parts[5]);
  ana.check_out(parts[6]);
  server.restart();
  db.break_check_out(1);
  const std::vector<CheckOut> at_end = db.check_outs();

  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(db.check_outs(), at_end);
  replace_database({"restore", "--archive", archive, "--until", std::to_string(commit), backup});
  EXPECT_EQ(db.check_outs(), at_commit);
}

TEST_F(KeptCheckOuts, CommandsListBreakAndForgetThem) {
  ana.check_out(std::span(parts).first(2), "bilge\x1b[2J");
  const std::string listed = ask({"check-out", "list"}).out;
  EXPECT_THAT(listed, ContainsRegex("^1: ana since 20.*Z: bilge.*\n  objects: [0-9]+ [0-9]+\n$"));
  EXPECT_THAT(listed + ask({"status"}).out, testing::Not(HasSubstr("\x1b")));
  EXPECT_THAT(ask({"status"}).out, HasSubstr("check outs: 1"));
  EXPECT_THAT(get("/metrics"), HasSubstr("strake_check_outs 1"));
  EXPECT_THAT(ask({"check-out", "break", "2"}).err, HasSubstr("there is no check-out 2"));

  EXPECT_THAT(ask({"check-out", "break", "1"}), succeeds());
  EXPECT_THAT(ask({"check-out", "list"}).out, HasSubstr("broken by admin"));
  EXPECT_THROW(edit(ana, parts[0]), ClaimLost);
  EXPECT_THAT(ask({"check-out", "forget", "1"}), succeeds());
  EXPECT_EQ(ask({"check-out", "list"}).out, "");
}

}  // namespace
}  // namespace strake::test
