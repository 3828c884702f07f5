// A restore has the accounts of its point, but keeps the archive's later revocations and keys.
#include "archive/mark.hpp"
#include "backup/dating.hpp"
#include "folder/folder.hpp"
#include "operations/accounts_fixture.hpp"
#include "operations/archive_fixture.hpp"

namespace strake::test {
namespace {

class RestoredAccounts : public Archive {
 protected:
  [[nodiscard]] Ran restore_to(CommitNumber commit) const {
    return restore_until(std::to_string(commit));
  }
  void add_account(const std::string& name) {
    EXPECT_THAT(add(server.folder(), name), is_silent());
  }
  void revoke_account(const std::string& name) {
    EXPECT_THAT(revoke(server.folder(), name), is_silent());
  }
  void rekey() { ASSERT_THAT(run_strake({"rekey", server.folder()}), succeeds()); }
  [[nodiscard]] bool has_the_present_key() const {
    return Folder(target).keys().tls == Folder(server.folder()).keys().tls;
  }
};

TEST_F(RestoredAccounts, AreThoseOfTheCommitWithoutTheChangesBeforeTheNext) {
  const std::string leaver = server.add_user("leaver", "read-write");
  back_up_again();
  const std::string joiner = server.add_user("joiner", "read-write");
  const CommitNumber wanted = write("wanted");
  revoke_account("leaver");
  const std::string just_after = server.add_user("just-after", "administrator");
  write("later");
  const std::string late = server.add_user("late", "read-write");
  EXPECT_EQ(restore_to(wanted).err,
            "strake: these later changes are kept: leaver was revoked\n"
            "strake: these later changes are undone: just-after was added, late was added\n");
  replace_database({"restore", "--archive", archive, "--until", std::to_string(wanted), backup});
  for (const std::string& url : {leaver, just_after, late})
    EXPECT_THAT(run_at(url, {"status"}), fails(denied, "revoked"));
  EXPECT_THAT(run_at(joiner, {"status"}), succeeds());
}

TEST_F(RestoredAccounts, AreThoseOfTheBackupsOwnCommitThoughItHasLaterChanges) {
  add_account("leaver");
  std::ignore = server.add_user("sub", "limited");
  const CommitNumber wanted = write("wanted");
  add_account("intruder");
  revoke_account("leaver");
  ASSERT_THAT(ask({"grant", "sub", "write", "parts"}), succeeds());
  back_up_again();
  const Ran ran = restore_to(wanted);
  EXPECT_THAT(ran, warns("these later changes are kept: leaver was revoked\n"));
  EXPECT_THAT(ran, warns("undone: intruder was added, sub was granted write on file"));
  EXPECT_EQ(accounts_in(target), "admin sub");
  EXPECT_EQ(Folder(target).accounts().grants, Grants());

  fs::remove_all(target);
  EXPECT_EQ(run_strake({"restore", backup, target, "--until", std::to_string(wanted)}).err,
            ran.err);
  EXPECT_EQ(accounts_in(target), "admin sub");
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin intruder sub");
}

TEST_F(RestoredAccounts, LackOneThatWasAddedAfterTheTime) {
  write("wanted");
  add_account("timely");
  const std::string time = backup::to_string(std::chrono::system_clock::now());
  add_account("intruder");
  write("damage");
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore_until(time), warns("undone: intruder was added\n"));
  EXPECT_EQ(accounts_in(target), "admin timely");
}

TEST_F(RestoredAccounts, HaveEachChangeOnceItsCommandHasReturned) {
  for (int i = 0; i < 3; ++i) {
    add_account("visitor");
    EXPECT_THAT(restore(), is_silent());
    EXPECT_EQ(accounts_in(target), "admin visitor");
    revoke_account("visitor");
    EXPECT_THAT(restore(), is_silent());
    EXPECT_EQ(accounts_in(target), "admin");
  }
}

TEST_F(RestoredAccounts, AreTheBackupsIfItIsAheadOfTheArchive) {
  add_account("first");
  add_account("second");
  write("both are archived");
  server.stop();
  const fs::path stale = scratch.path() / "stale";
  fs::copy(archive, stale, fs::copy_options::recursive);
  server.start();
  revoke_account("first");
  add_account("third");
  back_up_again();
  revoke_account("second");

  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin third");
  fs::remove_all(target);
  EXPECT_THAT(run_strake({"restore", backup, target, "--archive", stale}), is_silent());
  EXPECT_EQ(accounts_in(target), "admin second third");
}

TEST_F(RestoredAccounts, HaveChangesMadeWhileTheServerWasStopped) {
  add_account("leaver");
  const CommitNumber earlier = write("earlier");
  const CommitNumber last = write("last");
  server.stop();
  revoke_account("leaver");
  add_account("joiner");
  rekey();
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin joiner");
  EXPECT_TRUE(has_the_present_key());
  for (const CommitNumber commit : {earlier, last}) {
    EXPECT_EQ(restore_to(commit).err,
              "strake: these later changes are kept: leaver was revoked, the keys were replaced\n"
              "strake: these later changes are undone: joiner was added\n");
    EXPECT_EQ(accounts_in(target), "admin");
    EXPECT_TRUE(has_the_present_key());
  }
}

TEST_F(RestoredAccounts, AcceptNoUrlFromBeforeALaterRekey) {
  const CommitNumber earlier = write("earlier");
  write("later");
  server.stop();
  rekey();
  const std::string fresh =
      run_strake({"url", server.folder(), "--address", server.port().address()}).out;
  net::Url old_secret = net::Url::parse(fresh);
  old_secret.secret = net::Url::parse(server.url()).secret;
  server.start();
  replace_database({"restore", "--archive", archive, "--until", std::to_string(earlier), backup});
  EXPECT_THAT(run_at(fresh, {"status"}), succeeds());
  EXPECT_THAT(run_at(old_secret.to_string(), {"status"}), fails(denied, "secret"));
}

TEST_F(RestoredAccounts, LackANameThatWasRevokedAndAddedAgain) {
  add_account("ann");
  const CommitNumber earlier = write("earlier");
  write("later");
  revoke_account("ann");
  add_account("ann");
  EXPECT_THAT(restore_to(earlier),
              testing::AllOf(warns("kept: ann was revoked\n"), warns("undone: ann was added\n")));
  EXPECT_EQ(accounts_in(target), "admin");
}

TEST_F(RestoredAccounts, SayHowToAddAnAdministratorIfNoneRemains) {
  const CommitNumber earlier = write("earlier");
  write("later");
  std::ignore = server.add_user("chief", "administrator");
  revoke_account("admin");
  EXPECT_THAT(restore(), is_silent());
  EXPECT_THAT(restore_to(earlier),
              warns("no administrator remains. Add one with `strake user add " + target.string() +
                    " NAME --role administrator`"));
  EXPECT_THAT(run_strake({"user", "add", target, "chief", "--role", "administrator"}), succeeds());
  EXPECT_EQ(accounts_in(target), "chief");
}

TEST_F(RestoredAccounts, KeepARevocationThatOnlyALaterFileTellsOf) {
  add_account("leaver");
  const CommitNumber good = write("good");
  const fs::path first = scratch.path() / "first";
  fs::rename(backup, first);
  back_up_again();
  const fs::path middle = newest_file_in(history_folder());
  write("lost");
  revoke_account("leaver");
  write("also lost");
  back_up_again();
  server.stop();
  fs::remove(middle);
  EXPECT_THAT(
      run_strake({"restore", first, target, "--archive", archive, "--until", std::to_string(good)}),
      testing::AllOf(warns("kept: leaver was revoked\n"), warns("cannot know")));
  EXPECT_EQ(accounts_in(target), "admin");
}

// The archive's newest file ends with a commit and two changes.
class DamagedAfterTheCommit : public RestoredAccounts {
 public:
  DamagedAfterTheCommit() {
    add_account("leaver");
    good = write("good");
    last = write("to be damaged");
    std::ignore = server.add_user("joiner", "administrator");
    file = newest_file_in(history_folder());
    server.stop();
    size_before_the_revocation = fs::file_size(file);
    revoke_account("leaver");
  }

  CommitNumber good = 0;
  CommitNumber last = 0;
  fs::path file;
  std::size_t size_before_the_revocation = 0;
};

TEST_F(DamagedAfterTheCommit, ARevocationOutlastsThatAndNoAccountIsAdded) {
  flip_byte(file, read_file(file).rfind("to be damaged"));
  EXPECT_THAT(restore_to(good),
              testing::AllOf(warns("kept: leaver was revoked\n"),
                             warns("undone: joiner was added\n"), warns("cannot know")));
  EXPECT_EQ(accounts_in(target), "admin");
}

TEST_F(DamagedAfterTheCommit, ADamagedRevocationIsNotPassedOver) {
  flip_byte(file, read_file(file).rfind("leaver"));
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, file));
  EXPECT_THAT(restore(), fails(corrupt, file));
  for (const CommitNumber commit : {good, last}) {
    EXPECT_THAT(restore_to(commit), testing::AllOf(warns("cannot know"), warns(file)));
  }
}

TEST_F(DamagedAfterTheCommit, ACopyThatLacksOnlyTheRevocationIsNotWhole) {
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  fs::resize_file(file, size_before_the_revocation);
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, "lacks a change to the accounts"));
  EXPECT_THAT(restore(), fails(corrupt, "lacks a change to the accounts"));
  for (const CommitNumber commit : {good, last})
    EXPECT_THAT(restore_to(commit), warns("cannot know"));
}

TEST_F(RestoredAccounts, LeaveAGapInTheTrailWhereTheArchiveSkippedTheirChanges) {
  add_account("leaver");
  const Directory folder(history_folder());
  const std::uint64_t history = std::stoull(folder.path().filename(), nullptr, 16);
  server.stop();
  // As the archive's writer does after a skip.
  Accounts accounts = Folder(server.folder()).accounts();
  accounts.by_name.erase("leaver");
  ++accounts.revision;
  const CommitNumber last = archived_files(folder).back();
  ArchiveFileReader reader(folder, history, last);
  while (reader.next()) {
  }
  RecordWriter file(folder, archive_file_name(last), archive_kind, reader.records().end());
  file.add(StoredRecord{history, as_record(accounts)});
  file.force();

  fs::remove_all(server.folder());
  ASSERT_THAT(run_strake({"restore", backup, server.folder(), "--archive", archive}), succeeds());
  EXPECT_EQ(accounts_in(server.folder()), "admin");
  server.start();
  const auto list_all = [&] {
    for (TrailPage page{.more = true}; page.more;) page = db.commits(page.next);
  };
  EXPECT_THAT(list_all, testing::ThrowsMessage<TrailGap>(HasSubstr("the trail lacks")));
}

TEST_F(DamagedAfterTheCommit, AServerWritesTheRevocationAgain) {
  flip_byte(file, read_file(file).rfind("leaver"));
  server.start();
  ASSERT_TRUE(healthy());
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin joiner");
}

// Accounts change among commits that the archive takes only afterwards.
class LateAccounts : public FaultyArchive {
 protected:
  void change_between_commits() {
    before_ = write("before");
    write("just before");
    EXPECT_THAT(add(server.folder(), "stayer"), unarchived());
    EXPECT_THAT(add(server.folder(), "visitor"), unarchived());
    during_ = write("during");
    write("still");
    server.kill();
    EXPECT_THAT(revoke(server.folder(), "visitor"), succeeds());
    EXPECT_THAT(add(server.folder(), "joiner"), succeeds());
    server.start();
    after_ = write("after");
    write("last");
  }

  void expect_each_commit_to_have_its_own() {
    ASSERT_TRUE(caught_up());
    EXPECT_THAT(restore_until(std::to_string(before_)),
                warns("undone: joiner was added, stayer was added\n"));
    EXPECT_EQ(accounts_in(target), "admin");
    EXPECT_THAT(
        restore_until(std::to_string(during_)),
        testing::AllOf(warns("kept: visitor was revoked\n"), warns("undone: joiner was added\n")));
    EXPECT_EQ(accounts_in(target), "admin stayer");
    EXPECT_THAT(restore_until(std::to_string(after_)), is_silent());
    EXPECT_EQ(accounts_in(target), "admin joiner stayer");
  }

  static testing::Matcher<Ran> unarchived() { return warns("a restore will undo it"); }

 private:
  CommitNumber before_ = 0;
  CommitNumber during_ = 0;
  CommitNumber after_ = 0;
};

TEST_F(LateAccounts, KeepTheirPlacesInAStuckArchiveWhateverTheClock) {
  const fs::path away = scratch.path() / "away";
  server.stop();
  fs::rename(archive, away);
  faults.turn_on("clock", -3600);  // The server's, and not the commands'.
  server.start_unchecked();
  change_between_commits();
  fs::rename(away, archive);
  expect_each_commit_to_have_its_own();
}

TEST_F(LateAccounts, KeepTheirPlacesAfterARunWithoutTheArchive) {
  server.stop();
  fs::rename(archive, scratch.path() / "away");
  server.start_unchecked();
  change_between_commits();
  server.stop();
  fs::rename(scratch.path() / "away", archive);
  server.start();
  expect_each_commit_to_have_its_own();
}

TEST_F(LateAccounts, AreConfirmedOnlyWithAWarningAndAProblem) {
  faults.turn_on("stall");
  EXPECT_THAT(add(server.folder(), "joiner"), unarchived());
  EXPECT_THAT(get("/health"), HasSubstr("the archive is behind"));
  faults.turn_off("stall");
  ASSERT_TRUE(healthy());
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin joiner");
}

TEST_F(LateAccounts, AnArchiveThatHangsHoldsNoCommandForEver) {
  server.stop();
  faults.turn_on("stall");
  Command revoking = faults.wrapper();
  for (const std::string& word : strake_command({"user", "revoke", server.folder(), "admin"})) {
    revoking.push_back(word);
  }
  EXPECT_THAT(run(revoking), warns("its disk has stopped answering"));
  EXPECT_EQ(accounts_in(server.folder()), "");
}

TEST_F(RestoredAccounts, AChangeThatCannotBeArchivedHoldsAndSaysSo) {
  add_account("first");
  add_account("second");
  server.stop();
  const fs::path copy = scratch.path() / "copy";
  fs::copy(server.folder(), copy, fs::copy_options::recursive);
  ASSERT_THAT(run_strake({"adopt", copy, "--current"}), succeeds());
  EXPECT_THAT(revoke(copy, "first"), warns("a restore will undo it"));
  EXPECT_EQ(accounts_in(copy), "admin second");

  const fs::path away = scratch.path() / "away";
  fs::rename(archive, away);
  EXPECT_THAT(revoke(server.folder(), "second"), warns("a restore will undo it"));
  EXPECT_EQ(accounts_in(server.folder()), "admin first");
  EXPECT_FALSE(fs::exists(archive));
  fs::rename(away, archive);

  server.start();
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin first");
}

TEST_F(RestoredAccounts, AChangeSaysSoUntilTheServerHasReachedItsArchive) {
  const fs::path blocked = scratch.path() / "blocked";
  write_file(blocked, "in the way");
  const auto restart_with = [&](const Command& flags) {
    server.stop();
    server.set_flags(flags);
    server.start();
  };
  const auto unarchived = warns("a restore will undo it");
  server.stop();
  fs::rename(archive, scratch.path() / "away");
  server.start_unchecked();
  EXPECT_THAT(add(server.folder(), "while-it-is-away"), unarchived);
  server.stop();
  EXPECT_THAT(add(server.folder(), "while-it-is-stopped"), unarchived);
  restart_with({});
  EXPECT_THAT(add(server.folder(), "while-it-is-left-out"), unarchived);
  ASSERT_EQ(run_strake({"archive", "stop", server.folder()}).code, 23);
  add_account("with-no-archive");
  restart_with({"--archive", blocked});
  EXPECT_THAT(add(server.folder(), "after-no-archive"), unarchived);

  fs::remove(blocked);
  ASSERT_TRUE(caught_up());
  add_account("once-it-is-reached");
}

TEST_F(RestoredAccounts, ARunWithoutTheArchiveKeepsNoRevocationFromIt) {
  add_account("leaver");
  server.stop();
  fs::rename(archive, scratch.path() / "away");
  server.start_unchecked();
  const CommitNumber last = write("unarchived");
  server.stop();
  fs::rename(scratch.path() / "away", archive);
  revoke_account("leaver");
  EXPECT_THAT(restore(), reaches(last));
  EXPECT_EQ(accounts_in(target), "admin");
}

// The first command leaves the archive as one does that is killed once its change is durable.
TEST_F(RestoredAccounts, ACommandThatIsRepeatedArchivesWhatTheFirstDid) {
  add_account("leaver");
  server.stop();
  const auto twice = [&](const std::function<Ran()>& command) {
    fs::rename(archive, scratch.path() / "away");
    EXPECT_THAT(command(), succeeds());
    fs::rename(scratch.path() / "away", archive);
    return command();
  };
  EXPECT_THAT(twice([&] { return revoke(server.folder(), "leaver"); }), fails(not_found, "leaver"));
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin");
  EXPECT_THAT(twice([&] { return add(server.folder(), "joiner"); }),
              fails(already_exists, "joiner"));
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin joiner");
}

TEST_F(RestoredAccounts, AnAdoptionThatFailsKeepsTheArchive) {
  add_account("leaver");
  server.stop();
  const fs::path link = scratch.path() / "link";
  fs::create_hard_link(server.folder() / "state/root", link);
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--new-history"}),
              fails(copied_folder, "link"));
  fs::remove(link);
  revoke_account("leaver");
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin");
}

// A copy of the folder from before a revocation, which stands for a snapshot of its volume.
class OlderFolder : public RestoredAccounts {
 public:
  OlderFolder() {
    add_account("leaver");
    server.stop();
    fs::copy(server.folder(), older_, fs::copy_options::recursive);
    add_account("joiner");
    revoke_account("leaver");
  }

  // In place, so that it keeps its fingerprint.
  void roll_back() {
    for (const auto& entry : std::vector(fs::recursive_directory_iterator(server.folder()), {})) {
      if (!fs::exists(older_ / entry.path().lexically_relative(server.folder()))) fs::remove(entry);
    }
    fs::copy(older_, server.folder(),
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
    ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
    ASSERT_EQ(accounts_in(server.folder()), "admin leaver");
  }

  void expect_it_to_be_refused(const char* why) {
    ASSERT_THROW(server.start(), std::runtime_error);
    EXPECT_THAT(server.log(), HasSubstr(why));
    EXPECT_EQ(server.wait(), halted);
    EXPECT_THAT(restore(), is_silent());
    EXPECT_EQ(accounts_in(target), "admin joiner");
  }

 private:
  const fs::path older_ = scratch.path() / "older";
};

TEST_F(OlderFolder, IsNotServedThoughItLacksNoCommit) {
  roll_back();
  expect_it_to_be_refused("a change to the accounts that this database lacks");
}

TEST_F(OlderFolder, UndoesNothingByAnyNumberOfChanges) {
  roll_back();
  EXPECT_THAT(add(server.folder(), "ann"),
              AllOf(warns("old disk"), warns("a change to the accounts that this database lacks")));
  for (const char* name : {"bob", "cy", "di"}) {
    EXPECT_THAT(add(server.folder(), name), fails(halted, "old disk"));
  }
  expect_it_to_be_refused("is an old disk");
}

TEST_F(OlderFolder, NorByChangesWhileItsArchiveIsAway) {
  roll_back();
  fs::rename(archive, scratch.path() / "away");
  for (const char* name : {"ann", "bob", "cy", "di"}) {
    EXPECT_THAT(add(server.folder(), name), warns("archive"));
  }
  fs::rename(scratch.path() / "away", archive);
  expect_it_to_be_refused("a change to the accounts that this database lacks");
}

TEST_F(OlderFolder, HasBackupsThatTheArchiveDoesNotCarry) {
  roll_back();
  fs::rename(archive, scratch.path() / "away");
  server.start_unchecked();
  EXPECT_THAT(add(server.folder(), "stranger"), warns("archive"));
  back_up_again();
  server.stop();
  fs::rename(scratch.path() / "away", archive);
  EXPECT_THAT(restore(), fails(corrupt, "another copy of the database"));
}

// The folder stands for a snapshot of its volume, which has the same fingerprint.
TEST_F(RestoredAccounts, ASnapshotLeavesTheOriginalsArchiveAlone) {
  const Directory folder(history_folder());
  server.stop();
  {
    const PrivateFile original_server(folder, archive_end_name, O_RDWR);
    original_server.lock();
    EXPECT_THAT(add(server.folder(), "contractor-1"), warns("another server"));
  }
  const fs::path beside = scratch.path() / "beside";
  fs::rename(server.folder(), beside);
  fs::copy(beside, server.folder(), fs::copy_options::recursive);
  const ArchiveMark marked = ArchiveMark::read(folder);
  EXPECT_THAT(add(beside, "contractor-2"), warns("was copied"));
  EXPECT_TRUE(ArchiveMark::read(folder) == marked);
  EXPECT_THAT(restore(), warns("may not have reached the archive")) << "the first did not";
  EXPECT_EQ(accounts_in(target), "admin");

  fs::remove_all(server.folder());
  EXPECT_THAT(add(beside, "after-a-rename"), is_silent());
}

TEST_F(RestoredAccounts, ANewHistoryLeavesTheOldOnesArchiveAlone) {
  server.stop();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--new-history"}), succeeds());
  EXPECT_THAT(add(server.folder(), "contractor"), warns("a restore will undo it"));
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin");
}

TEST_F(RestoredAccounts, KeepWhatWasRevokedAfterAnEarlierRestore) {
  add_account("leaver");
  const CommitNumber earlier = write("earlier");
  write("later");
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_THAT(restore(), is_silent());
  revoke_account("leaver");
  add_account("joiner");
  const std::string where = " in history " + history_folder().filename().string() + "\n";
  for (const Command& options : {Command{}, Command{"--until", std::to_string(earlier)}}) {
    EXPECT_THAT(restore(options), testing::AllOf(warns("kept: leaver was revoked" + where),
                                                 warns("undone: joiner was added" + where)));
    EXPECT_EQ(accounts_in(target), "admin");
  }
}

TEST_F(RestoredAccounts, KeepWhatWasRevokedAfterAnAdoption) {
  add_account("leaver");
  server.stop();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--new-history"}),
              warns("check `strake user list"));
  EXPECT_THAT(revoke(server.folder(), "leaver"), warns("a restore will undo it"));
  server.start();
  EXPECT_THAT(restore(), warns("kept: leaver was revoked in history"));
  EXPECT_EQ(accounts_in(target), "admin");
}

TEST_F(RestoredAccounts, HaveAnAccountThatAnEarlierRestoreUndid) {
  const CommitNumber earlier = write("earlier");
  write("later");
  add_account("joiner");
  replace_database({"restore", "--archive", archive, "--until", std::to_string(earlier), backup});
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin joiner");
}

TEST_F(RestoredAccounts, KnowAHistoryThatReplacedEverythingAndHasLostItsFirstFiles) {
  replace_database({"restore", "--archive", archive, backup});
  const fs::path first = newest_file_in(history_folder());
  std::ignore = server.add_user("chief", "administrator");
  revoke_account("admin");
  server.stop();
  rekey();
  server.start();
  const std::string url = run_strake({"url", server.folder(), "--account", "chief"}).out;
  ASSERT_THAT(run_at(url, {"backup", scratch.path() / "second"}), succeeds());
  server.stop();
  fs::remove(first);
  EXPECT_THAT(restore(), testing::AllOf(ends_short("kept: admin was revoked in history"),
                                        ends_short("the keys were replaced in history"),
                                        ends_short("undone: chief was added in history"),
                                        ends_short("no administrator remains")));
  EXPECT_EQ(accounts_in(target), "");
  EXPECT_TRUE(has_the_present_key());
}

TEST_F(RestoredAccounts, KnowWhatAHistoryChangedBeforeItWasFirstServed) {
  server.stop();
  ASSERT_THAT(restore(), succeeds());
  fs::remove_all(server.folder());
  fs::rename(target, server.folder());
  std::ignore = server.add_user("chief", "administrator");
  EXPECT_THAT(revoke(server.folder(), "admin"), warns("a restore will undo it"));
  rekey();
  server.start();
  server.stop();
  EXPECT_THAT(restore(), warns("kept: admin was revoked in history"));
  EXPECT_EQ(accounts_in(target), "");
  EXPECT_TRUE(has_the_present_key());
}

TEST_F(RestoredAccounts, OweNothingToAnEarlierHistoryOrAnotherDatabase) {
  add_account("revoked-by-mistake");
  back_up_again();
  revoke_account("revoked-by-mistake");
  replace_database({"restore", backup});
  add_account("joiner");
  back_up_again();
  server.stop();
  ServerProcess other({.flags = {"--archive", archive}});
  for (const char* name : {"ann", "joiner"}) EXPECT_THAT(add(other.folder(), name), is_silent());
  EXPECT_THAT(revoke(other.folder(), "joiner"), is_silent());
  other.stop();
  ASSERT_EQ(archived_histories(Directory(archive)).size(), 3);
  EXPECT_THAT(restore(), is_silent());
  EXPECT_EQ(accounts_in(target), "admin joiner revoked-by-mistake");
}

TEST_F(LateAccounts, ALaterHistoryCountsThoughItsClockIsBehind) {
  EXPECT_THAT(add(server.folder(), "leaver"), is_silent());
  faults.turn_on("clock", -3600);
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_THAT(revoke(server.folder(), "leaver"), is_silent());
  write("an hour before the backup");
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore(),
              testing::AllOf(ends_short("went on as history"), ends_short("kept: leaver")));
  EXPECT_EQ(accounts_in(target), "admin");
}

}  // namespace
}  // namespace strake::test
