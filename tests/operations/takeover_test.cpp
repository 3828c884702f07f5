// An archive has one live history of each database.
#include "operations/accounts_fixture.hpp"
#include "operations/archive_fixture.hpp"

namespace strake::test {
namespace {

// Beside the server is another, whose folder will hold a later history of the database.
class Takeover : public FaultyArchive {
 public:
  Takeover() {
    EXPECT_THAT(add(server.folder(), "ann"), is_silent());
    write("earlier");
    std::ignore = Database(std::move(db));
    later.stop();
    fs::remove_all(later.folder());
    later.set_flags({"--archive", archive});
  }

  void restore_later() const {
    EXPECT_THAT(run_strake({"restore", backup, later.folder(), "--archive", archive}), succeeds());
  }

  void adopt_later() const {
    fs::copy(server.folder(), later.folder(), fs::copy_options::recursive);
    EXPECT_THAT(run_strake({"adopt", later.folder(), "--new-history"}), succeeds());
  }

  // Gives its history.
  std::string serve_later() {
    later.start();
    const std::string url = run_strake({"url", later.folder()}).out;
    EXPECT_THAT(run_at(url, {"put", "note"}, "later"), succeeds());
    nlohmann::json state;
    EXPECT_TRUE(eventually([&] {
      state = nlohmann::json::parse(run_at(url, {"status", "--json"}).out);
      return state.at("archive").at("commit") == state.at("commit");
    }));
    return state.at("history");
  }

  static void expect_refusal(ServerProcess& refused, Exit code, const std::string& words) {
    ASSERT_THROW(refused.start(), std::runtime_error);
    EXPECT_EQ(refused.wait(), code);
    EXPECT_THAT(refused.log(), HasSubstr(words));
  }

  [[nodiscard]] Ran keep_the_earlier() const {
    return run_strake({"adopt", server.folder(), "--current"});
  }

  const fs::path earlier_archive = history_folder();
  Faults later_faults;
  ServerProcess later{{.wrapper = later_faults.wrapper()}};
};

TEST_F(Takeover, KA3BarsTheFolderFromBeforeARestoreWhateverTheClocks) {
  server.stop();
  restore_later();
  later_faults.turn_on("clock", -3600);
  const std::string history = serve_later();
  later.stop();
  expect_refusal(server, halted, "went on as history " + history);
  fs::remove(server.folder() / "archive-link");
  server.set_flags({});
  expect_refusal(server, halted, "went on as another history");
}

TEST_F(Takeover, KA3BarsTheFolderThatAnAdoptionLeftUntilAnOperatorKeepsIt) {
  server.stop();
  adopt_later();
  const std::string history = serve_later();
  EXPECT_THAT(revoke(later.folder(), "ann"), succeeds());
  ASSERT_THAT(keep_the_earlier(), succeeds()) << "as for a copy, by one who knows of no other";
  server.set_flags({});
  ASSERT_NO_FATAL_FAILURE(expect_refusal(server, halted, "went on as history " + history));

  EXPECT_THAT(keep_the_earlier(), fails(copied_folder, "is running"));
  later.stop();
  ASSERT_THAT(keep_the_earlier(), succeeds());
  expect_refusal(later, halted, "went on as history " + earlier_archive.filename().string());
  server.set_flags({"--archive", archive});
  server.start();
  ASSERT_THAT(run_at(server.url(), {"put", "note"}, "newest"), succeeds());
  server.restart();
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore(), testing::AllOf(reaches(status().at("commit")), warns(history)));
  EXPECT_EQ(accounts_in(target), "admin ann");
}

TEST_F(Takeover, KA3BarsTheEarlierFolderFromAnArchiveThatItNeverHad) {
  server.stop();
  restore_later();
  for (ServerProcess* each : {&server, &later}) each->set_flags({"--archive", target});
  const std::string history = serve_later();
  later.stop();
  expect_refusal(server, halted, "went on as history " + history);
  ASSERT_THAT(keep_the_earlier(), succeeds());
  server.start();
  EXPECT_TRUE(caught_up());
}

TEST_F(Takeover, KA3ThatWasNotRecordedBarsOnlyAFolderThatHasNotGoneOnSince) {
  server.stop();
  restore_later();
  const std::string history = serve_later();
  later.stop();
  fs::remove(earlier_archive / "superseded");
  ASSERT_NO_FATAL_FAILURE(expect_refusal(server, halted, "went on as history " + history));
  ASSERT_THAT(keep_the_earlier(), succeeds());
  server.start();
  ASSERT_TRUE(healthy());
  server.stop();
  ASSERT_TRUE(fs::remove(archive / history / "superseded"));
  server.start();
  EXPECT_TRUE(healthy());
}

TEST_F(Takeover, KA3StopsAServerThatHadLostItsLocks) {
  restore_later();
  server.freeze();
  fs::rename(archive, target);
  fs::copy(target, archive, fs::copy_options::recursive);
  const std::string history = serve_later();
  server.thaw();
  EXPECT_EQ(server.wait(), halted);
  EXPECT_THAT(server.log(), HasSubstr("went on as history " + history));
}

TEST_F(Takeover, LA1IsRefusedToATrialBesideTheServer) {
  restore_later();
  ASSERT_THAT(run_strake({"rekey", later.folder()}), succeeds());
  ASSERT_NO_FATAL_FAILURE(expect_refusal(later, copied_folder, "Give a trial no archive"));
  EXPECT_THAT(revoke(later.folder(), "ann"), succeeds());
  server.kill();
  EXPECT_THAT(revoke(later.folder(), "admin"), succeeds());
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin ann");
  server.start();
  EXPECT_TRUE(healthy());
}

TEST_F(Takeover, LA1IsRefusedWhileTheServerCannotWriteItsArchive) {
  restore_later();
  server.stop();
  faults.turn_on("sector-at", 0);
  faults.turn_on("bad-sector");
  server.start();
  ASSERT_TRUE(reports("is stuck"));
  expect_refusal(later, copied_folder, "is running");
}

TEST_F(Takeover, MF1IsNotUndoneByAdoptingTheLaterDataInTheEarlierFolder) {
  server.stop();
  restore_later();
  const std::string history = serve_later();
  later.stop();
  ASSERT_NO_FATAL_FAILURE(expect_refusal(server, halted, history));
  for (const char* part : {"log", "pages", "state"}) fs::remove_all(server.folder() / part);
  ASSERT_THAT(run({"cp", "-aT", later.folder(), server.folder()}), succeeds());
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  server.start();
  EXPECT_THAT(ask({"get", "note"}), prints("later"));
}

TEST_F(Takeover, MF2IsRecordedThoughNoFileCanBeGivenBytes) {
  server.stop();
  restore_later();
  fs::create_directory(earlier_archive / draft_of("superseded"));
  later.start();
  later.kill();
  expect_refusal(server, halted, "went on as another history");
}

TEST_F(Takeover, MF3AnAccountCanBeRevokedWhileTheServerWaits) {
  server.stop();
  fs::rename(archive, scratch.path() / "away");
  server.start_waiting();
  EXPECT_THAT(revoke(server.folder(), "ann"), succeeds());
  fs::rename(scratch.path() / "away", archive);
  server.await_ready();
  ASSERT_TRUE(healthy());
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin");
}

TEST_F(Takeover, MF5IsNotMadeByAnEarlierHistoryWhoseFilesWereRemoved) {
  server.stop();
  adopt_later();
  const std::string history = serve_later();
  later.stop();
  fs::remove_all(earlier_archive);
  fs::create_directory(earlier_archive);
  expect_refusal(server, halted, history);
  later.start();
}

TEST_F(Takeover, MF6ShowsThatACopyLacksTheLaterHistory) {
  server.stop();
  restore_later();
  const std::string history = serve_later();
  later.stop();
  fs::remove_all(archive / history);
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, history));
  EXPECT_THAT(restore(), warns("went on as history " + history));
}

TEST_F(Takeover, MF14IsRefusedToATrialThatAnEarlierReleaseLetIn) {
  server.stop();
  restore_later();
  const std::string history = serve_later();
  later.stop();
  fs::remove(earlier_archive / "superseded");
  fs::rename(archive / history, target);
  server.start();
  ASSERT_TRUE(healthy());
  fs::rename(target, archive / history);
  expect_refusal(later, copied_folder, "is running");
}

TEST_F(Takeover, IsNotMadeByAnotherDatabaseOrATrialWithItsOwnArchive) {
  restore_later();
  later.set_flags({"--archive", target});
  serve_later();
  ServerProcess beside({.flags = {"--archive", archive}});
  server.stop();
  const ServerProcess meanwhile({.flags = {"--archive", archive}});
  ASSERT_THAT(run_at(meanwhile.url(), {"put", "note"}, "other"), succeeds());
  beside.restart();
  server.start();
  EXPECT_TRUE(healthy());
}

}  // namespace
}  // namespace strake::test
