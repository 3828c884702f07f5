// Check-outs and adds as an administrator meets them.
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

class KeptCheckOuts : public Operations {
 public:
  KeptCheckOuts() : Operations(/*archiving=*/true) {}

  [[nodiscard]] std::string url_of_admin() const {
    const std::string line = run_strake({"url", server.folder()}).out;
    return line.substr(0, line.find('\n'));
  }

  CommitNumber write(const char* text) {
    return db.update_numbered([&](Transaction& tx) { tx.write(parts.back(), bytes_of(text)); })
        .commit.value();
  }

  Database ana = Database::connect(server.add_user("ana", "read-write"));
};

TEST_F(KeptCheckOuts, ABackupHasThemAndADumpDoesNot) {
  const CheckOutNumber all = ana.check_out(parts, "every part");
  db.break_check_out(ana.check_out(file, "the file"));
  const std::vector<CheckOut> saved = db.check_outs();
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  ana.check_in(all);
  replace_database({"restore", backup});
  Database restored = Database::connect(url_of_admin());
  EXPECT_EQ(restored.check_outs(), saved);
  EXPECT_THROW(set(restored, parts.back(), "no"), Claimed);

  std::ofstream(target) << run_at(url_of_admin(), {"dump"}).out;
  replace_database({"load", target});
  EXPECT_THAT(Database::connect(url_of_admin()).check_outs(), testing::IsEmpty());
}

TEST_F(KeptCheckOuts, KA11OneThatARestoreUndidRefusesItsConnectionsSaves) {
  std::ignore = ana.check_out(parts[0]);
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  std::ignore = ana.check_out(parts[1]);
  replace_database({"restore", backup});
  set(ana, parts[0], "yes");
  EXPECT_THROW(set(ana, parts[1], "no"), ClaimLost);
}

TEST_F(KeptCheckOuts, AnArchiveCarriesThemAndAppliesEachAddOnce) {
  const ObjectId total = parts[1000];
  const auto add = [&] {
    return ana.update_numbered([&](Transaction& tx) { tx.add(total, 0, 1); }).commit.value_or(0);
  };
  const CheckOutNumber first = ana.check_out(total);
  add();
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  const CheckOutNumber second = ana.check_out(parts[5]);
  add();
  server.restart();
  const std::vector<CheckOut> at_commit = db.check_outs();
  const CommitNumber commit = add();
  ana.check_in(second);
  add();
  db.break_check_out(first);
  const std::vector<CheckOut> at_end = db.check_outs();

  const auto expect_restored = [&](const std::vector<CheckOut>& check_outs, const char* sum) {
    Database restored = Database::connect(url_of_admin());
    EXPECT_EQ(restored.check_outs(), check_outs);
    EXPECT_EQ(text(restored, total), sum);
  };
  replace_database({"restore", "--archive", archive, backup});
  expect_restored(at_end, "tart 1000");
  replace_database({"restore", "--archive", archive, "--until", std::to_string(commit), backup});
  expect_restored(at_commit, "sart 1000");
}

TEST_F(KeptCheckOuts, CommandsListBreakAndForgetThem) {
  const std::string right_to_left{'\xE2', '\x80', '\xAE'};
  const std::string number = std::to_string(ana.check_out(
      std::span(parts).first(2), std::array{file}, "bilge\x1b[2J" + right_to_left + "…"));
  const std::string listed = ask({"check-out", "list"}).out;
  EXPECT_THAT(
      listed,
      testing::MatchesRegex(
          number + ": ana since 20.*Z: bilge.*\n  file [0-9]+: parts\n  objects: [0-9]+ [0-9]+\n"));
  EXPECT_THAT(listed, testing::Not(HasSubstr("\x1b")));
  EXPECT_THAT(listed, HasSubstr("[2J\\u202e…\n"));
  EXPECT_THAT(ask({"check-out", "break", "2"}).err, HasSubstr("there is no check-out 2"));

  EXPECT_THAT(ask({"check-out", "break", number}), succeeds());
  EXPECT_THAT(ask({"check-out", "list"}).out, HasSubstr("broken by admin"));
  EXPECT_THROW(set(ana, parts[0], "no"), ClaimLost);
  EXPECT_THAT(ask({"check-out", "forget", number}), succeeds());
  EXPECT_EQ(ask({"check-out", "list"}).out, "");
}

TEST_F(KeptCheckOuts, CommandsListAndPurgeWhatIsKeptOfEndedOnes) {
  const CheckOutNumber standing = ana.check_out(parts[1]);
  const std::string url = server.add_user("cy", "read-write");
  const std::string number = std::to_string(Database::connect(url).check_out(parts[0]));
  ASSERT_THAT(ask({"check-out", "forget", number}), succeeds());
  EXPECT_THAT(
      ask({"check-out", "list", "--ended"}).out,
      testing::MatchesRegex(number + ": cy since 20.*Z, ended by admin\n  objects: [0-9]+\n"));
  EXPECT_THAT(ask({"check-out", "purge", std::to_string(standing)}).err,
              HasSubstr("no ended check-out"));
  EXPECT_THAT(run_at(url, {"check-out", "purge", number}).err, HasSubstr("administrator"));
  EXPECT_THAT(ask({"check-out", "purge", number}), succeeds());
  server.restart();
  EXPECT_EQ(ask({"check-out", "list", "--ended"}).out, "");
  EXPECT_EQ(db.check_outs().size(), 1U);
  Database restarted = Database::connect(url);
  set(restarted, parts[0], "yes");
}

TEST_F(KeptCheckOuts, OneThatTheArchiveShowsARestoreToUndoRefusesARestartedTool) {
  const std::string url = server.add_user("cy", "read-write");
  std::optional<Database> tool = Database::connect(url);
  std::ignore = tool->check_out(parts[0]);
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  const CommitNumber until =
      db.update_numbered([&](Transaction& tx) { tx.add(parts[1000], 0, 1); }).commit.value_or(0);
  const ObjectId later =
      db.update([](Transaction& tx) { return tx.create(tx.create_file("new"), {}); });
  std::ignore = tool->check_out(std::array{parts[1], later});
  tool->check_in(tool->check_out(parts[2]));
  db.forget_check_out(tool->check_out(parts[3]));
  tool.reset();
  replace_database({"restore", "--archive", archive, "--until", std::to_string(until), backup});
  tool = Database::connect(url);
  for (const int undone : {1, 3}) {
    set(ana, parts[undone], "a colleague's");
    EXPECT_THROW(set(*tool, parts[undone], "old draft"), ClaimLost);
  }
  for (const int safe : {0, 2}) set(*tool, parts[safe], "yes");
  EXPECT_EQ(tool->check_outs().size(), 1U);
  std::ignore = tool->check_out(parts[1]);
  set(*tool, parts[1], "merged");
}

TEST_F(KeptCheckOuts, AnOlderOneThatARestoreBringsBackDoesNotStandForOneThatItUndoes) {
  const std::string url = server.add_user("cy", "read-write");
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  const CheckOutNumber older = Database::connect(url).check_out(parts[0]);
  const std::string until = std::to_string(write("last"));
  Database::connect(url).check_in(older);
  std::ignore = Database::connect(url).check_out(parts[0]);
  replace_database({"restore", "--archive", archive, "--until", until, backup});
  Database::connect(url).check_in(older);
  Database tool = Database::connect(url);
  EXPECT_THROW(set(tool, parts[0], "old draft"), ClaimLost);
}

TEST_F(KeptCheckOuts, ARestoreWarnsIfItCannotReadAllThatItUndoes) {
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  const std::string until = std::to_string(write("last"));
  for (const char* text : {"undone", "rotten", "later"}) write(text);
  server.stop();
  const auto restore = [&](const char* folder) {
    return run_strake({"restore", "--archive", archive, "--until", until, "--trial", backup,
                       scratch.path() / folder})
        .err;
  };
  EXPECT_THAT(restore("first"), testing::Not(HasSubstr("check-outs")));
  for (const auto& file : fs::recursive_directory_iterator(archive)) {
    const std::size_t at =
        file.is_regular_file() ? read_file(file).find("rotten") : std::string::npos;
    if (at != std::string::npos) flip_byte(file, at);
  }
  EXPECT_THAT(restore("second"), HasSubstr("the check-outs that it undoes"));
}

}  // namespace
}  // namespace strake::test
