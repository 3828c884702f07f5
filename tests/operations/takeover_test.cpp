// An archive has one live history of each database.
#include "archive/mark.hpp"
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

  // Later restores are given this archive.
  void set_later_archive(const fs::path& path) {
    later_archive = path;
    later.set_flags({"--archive", path});
  }

  void restore_later() {
    const Ran restored = run_strake({"restore", backup, later.folder(), "--archive", archive});
    if (has_later_commits) {
      EXPECT_THAT(restored, fails(incomplete, "a later history"));
    } else {
      EXPECT_THAT(restored, succeeds());
    }
    if (later_archive != archive) later.set_archive(later_archive);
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
    std::string history = state.at("history");
    if (exists(archive / history)) has_later_commits = true;
    return history;
  }

  static void expect_refusal(ServerProcess& refused, Exit code, const std::string& words) {
    ASSERT_THROW(refused.start(), std::runtime_error);
    EXPECT_EQ(refused.wait(), code);
    EXPECT_THAT(refused.log(), HasSubstr(words));
  }

  [[nodiscard]] Ran keep_the_earlier() const {
    return run_strake({"adopt", server.folder(), "--current"});
  }

  [[nodiscard]] std::vector<fs::path> records() const {
    std::vector<fs::path> found;
    for (const fs::path& file : fs::recursive_directory_iterator(archive)) {
      if (file.filename().string().starts_with("tenure-")) found.push_back(file);
    }
    EXPECT_FALSE(found.empty());
    return found;
  }

  // Leaves the archive and both folders as release 0.3 would have. The later has the higher number.
  void remove_records() const {
    for (const fs::path& record : records()) fs::remove(record);
    fs::remove(server.folder() / "lineage");
    if (fs::remove(later.folder() / "lineage")) write_file(later.folder() / "generation", "2000\n");
    move_to_another_machine();
  }

  // Likewise for release 0.4, which recorded that one history had replaced the other.
  void record_as_release_0_4(const std::string& replaced, const std::string& successor) const {
    remove_records();
    const std::string record = replaced + "-replaced-by-" + successor;
    for (const std::string& history : {replaced, successor}) {
      write_file(archive / history / record, "");
      write_file(archive / history / "generation", "3000\n");
    }
  }

  // Restores the backup in place of the later history, serves that, and gives its name.
  std::string go_on_anew() {
    fs::remove_all(later.folder());
    restore_later();
    std::string history = serve_later();
    later.stop();
    return history;
  }

  const fs::path earlier_archive = history_folder();
  fs::path later_archive = archive;
  bool has_later_commits = false;  // In `archive`. A restore of the backup then lacks them.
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
  fs::rename(archive, scratch.path() / "away");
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
  EXPECT_TRUE(healthy());
  ASSERT_THAT(ask({"backup", scratch.path() / "kept"}), succeeds());
  EXPECT_TRUE(healthy());
  server.restart();
  EXPECT_TRUE(healthy());
  const Ran restored = restore();
  EXPECT_THAT(restored, testing::AllOf(reaches(status().at("commit")),
                                       warns("went on as history " + history)));
  EXPECT_THAT(restored.err, testing::Not(HasSubstr("not the newest")));
  EXPECT_EQ(accounts_in(target), "admin ann");
}

TEST_F(Takeover, KA3BarsTheEarlierFolderFromAnArchiveThatItNeverHad) {
  server.stop();
  restore_later();
  for (ServerProcess* each : {&server, &later}) each->set_archive(target);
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
  remove_records();
  ASSERT_NO_FATAL_FAILURE(expect_refusal(server, halted, "went on as history " + history));
  ASSERT_THAT(keep_the_earlier(), succeeds());
  server.start();
  ASSERT_TRUE(healthy());
  server.stop();
  remove_records();
  server.start();
  EXPECT_TRUE(healthy());
}

TEST_F(Takeover, ThatRelease04RecordedBarsTheEarlierFolderAndAdmitsTheLater) {
  server.stop();
  const std::string history = go_on_anew();
  record_as_release_0_4(earlier_archive.filename(), history);
  ASSERT_NO_FATAL_FAILURE(expect_refusal(server, halted, "went on as history " + history));
  serve_later();
  later.stop();
  ASSERT_THAT(keep_the_earlier(), succeeds());
  server.start();
  EXPECT_TRUE(healthy());
  server.stop();
  expect_refusal(later, halted, earlier_archive.filename());
}

TEST_F(Takeover, ThatRelease04UndidBarsTheLaterFolderThoughItsNumberIsHigher) {
  server.stop();
  const std::string history = go_on_anew();
  record_as_release_0_4(history, earlier_archive.filename());
  server.start();
  EXPECT_TRUE(healthy());
  server.stop();
  expect_refusal(later, halted, earlier_archive.filename());
}

TEST_F(Takeover, ThatRelease04MadeAfterAnUpgradeEndsTheUpgradedFoldersTenure) {
  server.stop();
  const fs::path tenure = records().at(0);
  const std::string bytes = read_file(tenure);
  const std::string history = go_on_anew();
  record_as_release_0_4(earlier_archive.filename(), history);
  write_file(tenure, bytes);

  EXPECT_THAT(restore(), ends_short(history));
  ASSERT_NO_FATAL_FAILURE(expect_refusal(server, halted, "went on as history " + history));
  ASSERT_NO_THROW(serve_later());
  EXPECT_FALSE(exists(tenure));
  later.stop();
  ASSERT_THAT(keep_the_earlier(), succeeds());
  server.start();
  EXPECT_TRUE(healthy());
  server.restart();
  EXPECT_TRUE(healthy());
}

TEST_F(Takeover, ThatRelease04UndidLeavesTheLaterHistorysBackupShort) {
  server.stop();
  const std::string history = go_on_anew();
  record_as_release_0_4(history, earlier_archive.filename());
  // With its number, and while the archive cannot refuse it.
  const fs::path away = scratch.path() / "away";
  fs::rename(archive, away);
  fs::remove_all(backup);
  later.start_unchecked();
  ASSERT_THAT(run_at(run_strake({"url", later.folder()}).out, {"backup", backup}), succeeds());
  later.stop();
  fs::remove_all(archive);
  fs::rename(away, archive);
  move_to_another_machine();

  server.start();
  ASSERT_TRUE(healthy());
  ASSERT_THAT(revoke(server.folder(), "ann"), is_silent());
  ASSERT_THAT(run_at(server.url(), {"put", "note"}, "the original goes on"), succeeds());
  server.stop();
  move_to_another_machine();
  EXPECT_THAT(restore(), ends_short(earlier_archive.filename()));
  EXPECT_EQ(accounts_in(target), "admin");
}

TEST_F(Takeover, ThatRelease04RecordedIsUndoneByOneAdoptionOnTheSameMachine) {
  server.stop();
  const std::string history = go_on_anew();
  record_as_release_0_4(earlier_archive.filename(), history);
  serve_later();  // The upgrade.
  later.stop();
  ASSERT_THAT(keep_the_earlier(), succeeds());
  ASSERT_NO_THROW(server.start());
  EXPECT_TRUE(healthy());
}

TEST_F(Takeover, IsNotMadeByADiscardedFolderThatRelease03Dissolved) {
  server.stop();
  go_on_anew();
  fs::remove_all(server.folder());
  fs::rename(later.folder(), server.folder());
  set_later_archive(target);
  const std::string newest = go_on_anew();
  server.set_archive(target);
  for (const fs::path& file : fs::directory_iterator(target)) {
    if (file.filename().string().starts_with("tenure-")) fs::remove(file);
  }
  remove_records();
  write_file(server.folder() / "generation", "9000\n");
  serve_later();  // The upgrade.
  later.stop();
  expect_refusal(server, halted, "went on as history " + newest);
}

TEST_F(Takeover, OfAnArchiveOfRelease04IsMadeByARestoreOfAnEarlierBackup) {
  server.stop();
  const std::string history = go_on_anew();
  record_as_release_0_4(earlier_archive.filename(), history);
  fs::remove_all(server.folder());
  fs::rename(later.folder(), server.folder());
  const std::string newest = go_on_anew();
  expect_refusal(server, halted, "went on as history " + newest);
}

TEST_F(Takeover, KA3StopsAServerThatHadLostItsLocks) {
  restore_later();
  ASSERT_THAT(run_strake({"adopt", later.folder(), "--current"}), succeeds());  // No rehearsal.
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

TEST_F(Takeover, IsRefusedToARestoreThatItsSourceHasCommittedPast) {
  restore_later();
  ASSERT_THAT(run_at(server.url(), {"put", "note"}, "after the restore"), succeeds());
  server.stop();
  ASSERT_NO_FATAL_FAILURE(expect_refusal(later, halted, "since the restore"));
  server.start();
  EXPECT_TRUE(healthy());
  server.stop();
  ASSERT_THAT(run_strake({"adopt", later.folder(), "--new-history"}), succeeds());
  EXPECT_NO_THROW(serve_later());
}

TEST_F(Takeover, IsRefusedToARestoreThatOnlyTheMarkShowsToBeBehind) {
  const CommitNumber last = status().at("commit");
  server.stop();
  restore_later();
  ArchiveMark{.commit = last + 1}.write(Directory(earlier_archive));
  ASSERT_NO_FATAL_FAILURE(expect_refusal(later, halted, "since the restore"));

  fs::remove_all(later.folder());
  EXPECT_THAT(run_strake({"restore", backup, later.folder(), "--archive", archive}),
              ends_short("was behind"));
  EXPECT_NO_THROW(later.start()) << "it has said what it lacks";
}

TEST_F(Takeover, IsRefusedToARestoreThatLacksALaterRevocationThoughItStoppedEarly) {
  const std::string commit = status().at("commit").dump();
  ASSERT_THAT(run_at(server.url(), {"put", "note"}, "a mistake"), succeeds());
  server.stop();
  ASSERT_THAT(
      run_strake({"restore", backup, later.folder(), "--archive", archive, "--until", commit}),
      succeeds());
  ASSERT_THAT(revoke(server.folder(), "ann"), is_silent());
  expect_refusal(later, halted, "a change to the accounts");
}

TEST_F(Takeover, WithNoArchiveIsRefusedByTheMachineThatServedTheSourceSince) {
  server.stop();
  move_to_another_machine();
  server.start();
  back_up_again();
  ASSERT_THAT(run_strake({"restore", backup, later.folder()}), succeeds());
  ASSERT_THAT(run_at(server.url(), {"put", "note"}, "after the restore"), succeeds());
  server.stop();
  expect_refusal(later, halted, "since this folder was restored");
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
  later.start();
  later.kill();
  for (const fs::path& record : records()) fs::resize_file(record, 0);
  expect_refusal(server, halted, "went on as history");
  EXPECT_NO_THROW(later.start());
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
  EXPECT_THAT(restore(), ends_short("went on as history " + history));
}

TEST_F(Takeover, MF14IsRefusedToATrialThatAnEarlierReleaseLetIn) {
  server.stop();
  restore_later();
  const std::string history = serve_later();
  later.stop();
  remove_records();
  fs::rename(archive / history, target);
  server.start();
  ASSERT_TRUE(healthy());
  fs::rename(target, archive / history);
  expect_refusal(later, halted, earlier_archive.filename());
  EXPECT_THAT(run_strake({"adopt", later.folder(), "--current"}),
              fails(copied_folder, "is running"));
  EXPECT_TRUE(healthy());
}

TEST_F(Takeover, MF14LeavesOutWhatATrialRevokedUnderAnEarlierRelease) {
  server.stop();
  const std::string history = go_on_anew();
  ASSERT_THAT(revoke(later.folder(), "ann"), is_silent());
  remove_records();
  fs::rename(archive / history, target);
  server.start();
  ASSERT_THAT(run_at(server.url(), {"put", "note"}, "the original goes on"), succeeds());
  server.stop();
  fs::rename(target, archive / history);

  server.start();  // The upgrade.
  ASSERT_TRUE(healthy());
  server.stop();
  EXPECT_THAT(restore(), warns(history));
  EXPECT_EQ(accounts_in(target), "admin ann");
  expect_refusal(later, halted, earlier_archive.filename());
}

TEST_F(Takeover, MF15IsSeenByVerifyBeforeAnyStart) {
  server.stop();
  const std::string history = go_on_anew();
  EXPECT_THAT(run_strake({"verify", server.folder()}), fails(halted, history));
  EXPECT_THAT(run_strake({"verify", later.folder()}), succeeds());
}

TEST_F(Takeover, NC5ThatIsUndoneHasItsRevocationsNamedByARestore) {
  server.stop();
  const std::string history = go_on_anew();
  ASSERT_THAT(revoke(later.folder(), "ann"), is_silent());
  ASSERT_THAT(run_strake({"rekey", later.folder()}), succeeds());
  ASSERT_NO_FATAL_FAILURE(expect_refusal(server, halted, history));
  ASSERT_THAT(keep_the_earlier(), succeeds());
  EXPECT_THAT(restore(),
              warns("undone: ann was revoked in history " + history + ", the keys were replaced"));
}

TEST_F(Takeover, MH3IsMadeByASecondRestoreThatFirstHadAnotherArchive) {
  server.stop();
  go_on_anew();
  set_later_archive(target);
  const std::string newest = go_on_anew();
  later.set_archive(archive);
  ASSERT_NO_THROW(later.start());
  expect_refusal(server, halted, "went on as history " + newest);
}

TEST_F(Takeover, IsNotMadeByTheFirstOfTwoRestoresAtTheArchiveOfTheSecond) {
  server.stop();
  go_on_anew();
  fs::remove_all(server.folder());
  fs::rename(later.folder(), server.folder());
  set_later_archive(target);
  const std::string newest = go_on_anew();
  server.set_archive(target);
  expect_refusal(server, halted, "went on as history " + newest);
  for (const char* mark : {"superseded", "behind"}) ASSERT_TRUE(fs::remove(server.folder() / mark));
  for (const fs::path& file : fs::directory_iterator(target)) {  // As release 0.3 left it (NF3).
    if (file.filename().string().starts_with("tenure-")) fs::remove(file);
  }
  expect_refusal(server, halted, "went on as history " + newest);
}

TEST_F(Takeover, NeedsAnOperatorsWordForARestoreThatKnowsNothingOfTheHolder) {
  server.stop();
  fs::remove_all(server.folder());
  restore_later();
  fs::rename(later.folder(), server.folder());
  const std::string holder = go_on_anew();
  ASSERT_NO_FATAL_FAILURE(expect_refusal(server, halted, "went on as history " + holder));
  ASSERT_THAT(keep_the_earlier(), succeeds());
  ASSERT_NO_THROW(server.start());
  server.stop();
  expect_refusal(later, halted, "went on as history");
}

TEST_F(Takeover, NF4ByATrialOfAnEarlierHistoryCanBeGivenUp) {
  server.stop();
  go_on_anew();
  fs::remove_all(server.folder());
  fs::rename(later.folder(), server.folder());
  const std::string trial = go_on_anew();
  ASSERT_THAT(revoke(later.folder(), "ann"), is_silent());
  ASSERT_NO_FATAL_FAILURE(expect_refusal(server, halted, trial));
  ASSERT_THAT(keep_the_earlier(), succeeds());
  EXPECT_THAT(restore(), ends_short(trial));
  EXPECT_EQ(accounts_in(target), "admin ann");
}

TEST_F(Takeover, MH4IsMadeByATrialWhoseFilesWereMovedIn) {
  set_later_archive(target);
  const std::string history = go_on_anew();
  ASSERT_THAT(run_at(server.url(), {"put", "note"}, "discarded"), succeeds());
  server.stop();
  fs::rename(target / history, archive / history);
  later.set_archive(archive, /*code=*/23);
  serve_later();
  later.stop();
  expect_refusal(server, halted, "went on as history " + history);
}

TEST_F(Takeover, MH5OutlastsThePruningOfAReplacedHistory) {
  server.stop();
  const std::string pruned = go_on_anew();
  fs::remove_all(server.folder());
  fs::rename(later.folder(), server.folder());
  const std::string newest = go_on_anew();
  fs::remove_all(archive / pruned);
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  EXPECT_THAT(restore(), ends_short(pruned + ", of which this archive has nothing")) << "NF10";
  fs::create_directory(archive / pruned);
  expect_refusal(server, halted, "went on as history " + newest);
}

TEST_F(Takeover, ByACopyOfOneHistoryWaitsForTheOriginalToStopAndThenBarsIt) {
  server.stop();
  fs::copy(server.folder(), later.folder(), fs::copy_options::recursive);
  server.start();
  ASSERT_TRUE(healthy());
  ASSERT_THAT(run_strake({"adopt", later.folder(), "--current"}), succeeds());
  ASSERT_NO_FATAL_FAILURE(expect_refusal(later, copied_folder, "is running"));
  EXPECT_TRUE(healthy());
  server.stop();
  later.start();
  later.stop();
  expect_refusal(server, halted, "went on in another folder");
}

TEST_F(Takeover, IsMadeByARestoreThatCommitsNothing) {
  server.stop();
  restore_later();
  later.start();
  later.stop();
  expect_refusal(server, halted, "went on as history");
}

TEST_F(Takeover, IsNotMadeByAnotherDatabaseOrATrialWithItsOwnArchive) {
  restore_later();
  later.set_archive(target);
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
