// What becomes of keys and accounts: in backups and archives, when damaged, and when replaced.
#include <unistd.h>

#include "folder/archive_accounts.hpp"
#include "folder/folder.hpp"
#include "operations/archive_fixture.hpp"

namespace strake::test {
namespace {

using Credentials = Archive;

std::string url_of(const fs::path& folder, const ServerProcess& server) {
  return run_strake({"url", folder, "--address", server.port().address()}).out;
}

TEST_F(Credentials, W17ARestoreKeepsARevocation) {
  const std::string leaver = server.add_user("leaver", "read-write");
  back_up_again();
  const std::string joiner = server.add_user("joiner", "read-write");
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  const CommitNumber after = write("after");
  write("later");
  replace_database({"restore", "--archive", archive, "--until", std::to_string(after), backup});
  EXPECT_THAT(run_at(leaver, {"status"}), fails(denied, "revoked"));
  EXPECT_THAT(run_at(joiner, {"status"}), succeeds());
}

TEST_F(Credentials, W17TheNewerAccountsWinWhenNoCommitLiesBetween) {
  std::ignore = server.add_user("first", "read-write");
  std::ignore = server.add_user("second", "read-write");
  write("both are archived");
  ASSERT_TRUE(caught_up());
  const fs::path stale = scratch.path() / "stale";
  fs::copy(archive, stale, fs::copy_options::recursive);
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "first"}), succeeds());
  back_up_again();
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "second"}), succeeds());
  server.stop();

  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::MatchesRegex("admin[^\n]*\n")));
  fs::remove_all(target);
  ASSERT_THAT(run_strake({"restore", backup, target, "--archive", stale}), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::Not(HasSubstr("first"))));
}

TEST_F(Credentials, K4ARestoreKeepsChangesMadeWhileTheServerWasStopped) {
  std::ignore = server.add_user("leaver", "read-write");
  const CommitNumber earlier = write("earlier");
  const CommitNumber last = write("last");
  server.stop();
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  ASSERT_THAT(run_strake({"user", "add", server.folder(), "joiner", "--role", "read-only"}),
              succeeds());
  const auto accounts_with = [&](const Command& options) {
    EXPECT_THAT(restore(options), succeeds());
    return run_strake({"user", "list", target});
  };
  const auto changed = prints(testing::MatchesRegex("admin[^\n]*\njoiner[^\n]*\n"));
  EXPECT_THAT(accounts_with({}), changed);
  EXPECT_THAT(accounts_with({"--until", std::to_string(last)}), changed);
  EXPECT_THAT(accounts_with({"--until", std::to_string(earlier)}),
              prints(testing::MatchesRegex("admin[^\n]*\nleaver[^\n]*\n")));
}

TEST_F(Credentials, K4ARestoreKeepsKeysThatWereReplaced) {
  server.stop();
  ASSERT_THAT(run_strake({"rekey", server.folder()}), succeeds());
  const auto key_of = [](const fs::path& folder) { return Folder(folder).keys().tls; };
  ASSERT_THAT(restore(), succeeds());
  EXPECT_TRUE(key_of(target) == key_of(server.folder()));
}

// The folder stands for a snapshot of its volume, which has the same fingerprint.
TEST_F(Credentials, Z1ANewHistoryLeavesTheOldOnesArchiveAlone) {
  server.stop();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--new-history"}), succeeds());
  std::ignore = server.add_user("contractor", "read-write");
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::Not(HasSubstr("contractor"))));
}

TEST_F(Credentials, K4AChangeThatCannotBeArchivedHoldsAndSaysSo) {
  std::ignore = server.add_user("first", "read-write");
  std::ignore = server.add_user("second", "read-write");
  server.stop();
  const fs::path copy = scratch.path() / "copy";
  fs::copy(server.folder(), copy, fs::copy_options::recursive);
  const fs::path away = scratch.path() / "away";
  const auto revoke = [](const fs::path& folder, const std::string& account) {
    EXPECT_THAT(run_strake({"user", "revoke", folder, account}),
                fails(Exit{}, "a restore will undo it"));
    EXPECT_THAT(run_strake({"user", "list", folder}), prints(testing::Not(HasSubstr(account))));
  };
  revoke(copy, "first");
  fs::rename(archive, away);
  revoke(server.folder(), "second");
  EXPECT_FALSE(fs::exists(archive));
  fs::rename(away, archive);

  server.start();
  write("archived");
  ASSERT_TRUE(caught_up());
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}),
              prints(testing::MatchesRegex("admin[^\n]*\nfirst[^\n]*\n")));
}

TEST_F(Credentials, AG1AChangeSaysSoUntilTheServerHasReachedItsArchive) {
  const fs::path blocked = scratch.path() / "blocked";
  write_file(blocked, "in the way");
  const auto restart_with = [&](const Command& flags) {
    server.stop();
    server.set_flags(flags);
    server.start();
  };
  const auto add = [&](const std::string& account) {
    return run_strake({"user", "add", server.folder(), account});
  };
  const auto warns = fails(Exit{}, "a restore will undo it");
  restart_with({"--archive", blocked});
  EXPECT_THAT(add("after-another-archive"), warns);
  restart_with({});
  EXPECT_THAT(add("while-it-is-left-out"), warns);
  fs::remove(server.folder() / "archive-link");
  EXPECT_EQ(add("with-no-archive").err, "");
  restart_with({"--archive", blocked});
  EXPECT_THAT(add("after-no-archive"), warns);

  fs::remove(blocked);
  ASSERT_TRUE(caught_up());
  EXPECT_EQ(add("once-it-is-reached").err, "");
}

TEST_F(Credentials, K4DamagedAccountsInTheArchiveAreReported) {
  std::ignore = server.add_user("joiner", "read-write");
  server.stop();
  const fs::path file = fs::directory_iterator(archive)->path() / "accounts";
  fs::resize_file(file, fs::file_size(file) / 2);
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, file.string()));
  EXPECT_THAT(restore(), fails(corrupt, file.string()));
}

TEST_F(Credentials, Z2ARevocationOutlastsDamageAfterTheCommitAskedFor) {
  std::ignore = server.add_user("leaver", "read-write");
  const CommitNumber good = write("good");
  write("to be damaged");
  const fs::path folder = history_folder();
  server.stop();
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  const fs::path file = newest_file_in(folder);
  flip_byte(file, read_file(file).rfind("to be damaged"));
  ASSERT_THAT(restore({"--until", std::to_string(good)}), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::Not(HasSubstr("leaver"))));
}

TEST_F(Credentials, Z2DamagedAccountsAreNotPassedOverAtTheLastCommit) {
  const CommitNumber last = write("last");
  std::ignore = server.add_user("joiner", "read-write");
  server.stop();
  const fs::path file = fs::directory_iterator(archive)->path() / "accounts";
  fs::resize_file(file, fs::file_size(file) / 2);
  EXPECT_THAT(restore({"--until", std::to_string(last)}), fails(corrupt, "remove that file"));
  fs::remove(file);
  EXPECT_THAT(restore(), succeeds());
}

TEST_F(Credentials, AF3AServerMendsTheAccountsInItsArchiveOrReportsThem) {
  std::ignore = server.add_user("leaver", "read-write");
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  const fs::path file = history_folder() / "accounts";
  const std::string sound = read_file(file);
  const fs::path obstacle = draft_of(file);
  fs::create_directory(obstacle);
  flip_byte(file, 100);
  ASSERT_TRUE(reports(file));
  fs::remove(obstacle);
  ASSERT_TRUE(healthy());
  EXPECT_TRUE(read_file(file) == sound);
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::Not(HasSubstr("leaver"))));
}

// The backup has two more accounts than the last good copy of their file.
class OlderAccounts : public Credentials {
 public:
  OlderAccounts() {
    std::ignore = server.add_user("leaver", "read-write");
    older = read_file(accounts);
    for (const char* name : {"ann", "bob"}) std::ignore = server.add_user(name, "read-write");
    back_up_again();
  }

  [[nodiscard]] Ran restored_accounts() const {
    EXPECT_THAT(restore(), succeeds());
    return run_strake({"user", "list", target});
  }

  const fs::path accounts = server.folder() / "accounts.json";
  std::string older;
};

TEST_F(OlderAccounts, AC5UndoNoLaterRevocation) {
  server.stop();
  write_file(accounts, older);
  EXPECT_EQ(run_strake({"user", "revoke", server.folder(), "leaver"}).err, "");
  const auto only_admin = prints(testing::MatchesRegex("admin[^\n]*\n"));
  EXPECT_THAT(restored_accounts(), only_admin);
  server.start();
  write("later");
  server.stop();
  EXPECT_THAT(restored_accounts(), only_admin);
}

TEST_F(OlderAccounts, AC5AreRestoredOnceAServerHasUsedThem) {
  write_file(accounts, older);
  write("later");
  server.stop();
  EXPECT_THAT(restored_accounts(), prints(testing::MatchesRegex("admin[^\n]*\nleaver[^\n]*\n")));
}

// As if the whole volume had been rolled back.
TEST_F(OlderAccounts, AC5OfAnOlderFolderAreLeftToItsServer) {
  server.stop();
  write_file(accounts, older);
  fs::remove(server.folder() / "archive-state");
  EXPECT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}),
              fails(Exit{}, "is it an old copy?"));
  server.start();
  server.stop();
  EXPECT_THAT(restored_accounts(), prints(testing::MatchesRegex("admin[^\n]*\n")));
}

// The backup has a revision that no archiver has seen.
TEST_F(Credentials, BQ1ARevocationInOlderAccountsOutranksTheBackups) {
  std::ignore = server.add_user("leaver", "read-write");
  const std::string older = read_file(server.folder() / "accounts.json");
  server.stop();
  const fs::path away = scratch.path() / "away";
  fs::rename(archive, away);
  server.set_flags({});
  server.start();
  for (const char* name : {"ann", "bob"}) std::ignore = server.add_user(name, "read-write");
  back_up_again();
  server.stop();
  write_file(server.folder() / "accounts.json", older);
  fs::rename(away, archive);
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  server.set_flags({"--archive", archive});
  server.start();
  write("later");
  server.stop();
  EXPECT_EQ(restore().err, "");
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::MatchesRegex("admin[^\n]*\n")));
}

TEST_F(Credentials, BQ1AChangeGoesPastABackupThatWasTakenWhileTheArchiveWasStuck) {
  std::ignore = server.add_user("leaver", "read-write");
  const std::string older = read_file(server.folder() / "accounts.json");
  server.stop();
  const fs::path away = scratch.path() / "away";
  fs::rename(archive, away);
  write_file(archive, "in the way");
  server.start();
  for (const char* name : {"ann", "bob"}) std::ignore = server.add_user(name, "read-write");
  back_up_again();
  server.stop();
  write_file(server.folder() / "accounts.json", older);
  fs::remove(archive);
  fs::rename(away, archive);
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::MatchesRegex("admin[^\n]*\n")));
}

// A copy from before a revocation is put back while the archive lacks two commits.
class BackdatedAccounts : public Credentials {
 public:
  BackdatedAccounts() {
    std::ignore = server.add_user("leaver", "read-write");
    const std::string older = read_file(server.folder() / "accounts.json");
    EXPECT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
    write("archived");
    server.stop();
    const fs::path away = scratch.path() / "away";
    fs::rename(archive, away);
    server.start();
    wanted_ = write("wanted");
    write("later");
    server.stop();
    write_file(server.folder() / "accounts.json", older);
    fs::rename(away, archive);
  }

  // A full disk has no room for it.
  void lose_the_newest() { fs::remove(server.folder() / "accounts-newest.json"); }

  void expect_it_to_stay_revoked(const std::string& caution) {
    server.start();
    ASSERT_TRUE(caught_up());
    server.stop();
    EXPECT_THAT(restore_until(std::to_string(wanted_)), fails(Exit{}, caution));
    EXPECT_FALSE(Folder(target).accounts().by_name.contains("leaver"));
  }

 private:
  CommitNumber wanted_ = 0;
};

TEST_F(BackdatedAccounts, BQ3UndoNoRevocationAtAnEarlierCommit) {
  lose_the_newest();
  expect_it_to_stay_revoked("was put back");
}

TEST_F(BackdatedAccounts, BQ3UndoNoneIfTheNewestWereKept) {
  expect_it_to_stay_revoked("leaver was added");
}

TEST_F(BackdatedAccounts, BQ3UndoNoneThatIsMadeAgain) {
  lose_the_newest();
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  expect_it_to_stay_revoked("was put back");
}

// No archive has a revocation yet when a copy from before it is put back.
class OverwrittenRevocation : public Credentials {
 public:
  OverwrittenRevocation() {
    std::ignore = server.add_user("leaver", "read-write");
    older_ = read_file(server.folder() / "accounts.json");
    write("archived");
    server.stop();
    fs::rename(archive, away_);
  }

  void revoke_and_put_back() {
    server.start();
    write("before");
    EXPECT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
    after_ = write("after");
    write("later");
    server.stop();
    write_file(server.folder() / "accounts.json", older_);
    fs::rename(away_, archive);
  }

  void expect_it_to_hold_for_its_commits() {
    server.set_flags({"--archive", archive});
    server.start();
    ASSERT_TRUE(caught_up());
    server.stop();
    EXPECT_THAT(restore_until(std::to_string(after_)), fails(Exit{}, "leaver was added"));
    EXPECT_FALSE(has_leaver());
    ASSERT_THAT(restore(), succeeds());
    EXPECT_TRUE(has_leaver());
  }

  [[nodiscard]] bool has_leaver() const {
    return Folder(target).accounts().by_name.contains("leaver");
  }

 private:
  const fs::path away_ = scratch.path() / "away";
  std::string older_;
  CommitNumber after_ = 0;
};

TEST_F(OverwrittenRevocation, AV6HoldsForTheCommitsThatFollowedIt) {
  revoke_and_put_back();
  expect_it_to_hold_for_its_commits();
}

TEST_F(OverwrittenRevocation, AV6HoldsIfTheCopyIsThenChanged) {
  revoke_and_put_back();
  std::ignore = run_strake({"user", "add", server.folder(), "joiner"});
  expect_it_to_hold_for_its_commits();
}

TEST_F(OverwrittenRevocation, AV6HoldsAfterARunWithoutTheArchive) {
  server.set_flags({});
  revoke_and_put_back();
  expect_it_to_hold_for_its_commits();
}

// Accounts change while the archive is away, and then a copy from before is put back.
class ReusedRevisions : public Credentials {
 public:
  ReusedRevisions() {
    std::ignore = server.add_user("leaver", "read-write");
    older_ = read_file(server.folder() / "accounts.json");
    write("archived");
    server.stop();
    fs::rename(archive, away_);
  }

  void change_while_the_archive_is_stuck() {
    server.start();
    for (const char* name : {"ann", "bob", "cyd"}) {
      write(name);
      std::ignore = server.add_user(name, "read-write");
    }
    write("unarchived");
    put_back();
  }

  void change_and_back_up_without_the_archive() {
    server.set_flags({});
    server.start();
    for (const char* name : {"ann", "bob"}) std::ignore = server.add_user(name, "read-write");
    write("unarchived");
    back_up_again();
    put_back();
  }

  // A full disk has no room for it, and a database that never had an archive keeps none.
  void lose_the_newest() { fs::remove(server.folder() / "accounts-newest.json"); }

  void serve() {
    server.set_flags({"--archive", archive});
    server.start();
    write("later");
    EXPECT_TRUE(caught_up());
    server.stop();
  }

  void revoke() {
    const Ran ran = run_strake({"user", "revoke", server.folder(), "leaver"});
    EXPECT_THAT(ran, succeeds());
    EXPECT_EQ(ran.err, "");
  }

  void expect_the_present_accounts() {
    ASSERT_THAT(restore(), succeeds());
    EXPECT_EQ(run_strake({"user", "list", target}).out,
              run_strake({"user", "list", server.folder()}).out);
  }

  void expect_the_copy_and_then_a_revocation_to_count() {
    serve();
    expect_the_present_accounts();
    revoke();
    expect_the_present_accounts();
  }

 private:
  void put_back() {
    server.stop();
    write_file(server.folder() / "accounts.json", older_);
    fs::rename(away_, archive);
  }

  const fs::path away_ = scratch.path() / "away";
  std::string older_;
};

TEST_F(ReusedRevisions, BV1ACopyGoesPastThoseThatWereLoggedLate) {
  change_while_the_archive_is_stuck();
  expect_the_copy_and_then_a_revocation_to_count();
}

TEST_F(ReusedRevisions, BV1ACopyGoesPastThemWithoutTheNewest) {
  change_while_the_archive_is_stuck();
  lose_the_newest();
  expect_the_copy_and_then_a_revocation_to_count();
}

TEST_F(ReusedRevisions, BV2ACopyGoesPastABackupThatNoArchiverSaw) {
  change_and_back_up_without_the_archive();
  expect_the_copy_and_then_a_revocation_to_count();
}

TEST_F(ReusedRevisions, BV2ALaterRevocationCountsWithALowerRevision) {
  change_and_back_up_without_the_archive();
  lose_the_newest();
  serve();
  revoke();
  expect_the_present_accounts();
}

TEST_F(ReusedRevisions, BV2ARestoreNamesOneThatTheClockMakesEarlierToo) {
  const fs::path name = fs::directory_iterator(scratch.path() / "away")->path().filename();
  change_and_back_up_without_the_archive();
  lose_the_newest();
  serve();
  revoke();
  const Directory folder(archive / name);
  protocol::Credentials archived = read_credentials(folder, "accounts");
  Accounts backdated = parse_accounts(archived.accounts);
  backdated.changed -= std::chrono::hours(24);
  archived.accounts = to_text(backdated);
  write_credentials(folder, "accounts", archived);
  EXPECT_THAT(restore(), fails(Exit{}, "leaver was revoked"));
}

TEST_F(Credentials, BV2ABackupThatIsAheadOfTheArchiveGetsNoCaution) {
  std::ignore = server.add_user("leaver", "read-write");
  write("archived");
  server.stop();
  const fs::path stale = scratch.path() / "stale";
  fs::copy(archive, stale, fs::copy_options::recursive);
  server.start();
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  back_up_again();
  const Ran ran = run_strake({"restore", backup, target, "--archive", stale});
  ASSERT_THAT(ran, succeeds());
  EXPECT_EQ(ran.err, "");
  EXPECT_FALSE(Folder(target).accounts().by_name.contains("leaver"));
}

TEST_F(Credentials, AV6VerifyReadsTheCopyOfTheNewestAccounts) {
  std::ignore = server.add_user("joiner", "read-write");
  server.stop();
  const fs::path file = server.folder() / "accounts-newest.json";
  fs::resize_file(file, fs::file_size(file) / 2);
  EXPECT_THAT(run_strake({"verify", server.folder()}), fails(corrupt, file.string()));
  fs::remove(file);
  EXPECT_THAT(run_strake({"verify", server.folder()}), succeeds());
}

TEST_F(Credentials, AV6ARestoreSaysThatItMayLackAnAccountThatCameAndWent) {
  server.stop();
  server.set_flags({});
  server.start();
  std::ignore = server.add_user("visitor", "read-write");
  const CommitNumber wanted = write("wanted");
  write("later");
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "visitor"}), succeeds());
  server.stop();
  server.set_flags({"--archive", archive});
  server.start();
  ASSERT_TRUE(caught_up());
  server.stop();
  EXPECT_THAT(restore_until(std::to_string(wanted)), fails(Exit{}, "never reached the archive"));
}

TEST_F(Credentials, BQ5ARestoreThatStopsAtDamageAddsNoLaterAccount) {
  std::ignore = server.add_user("leaver", "read-write");
  const CommitNumber good = write("good");
  write("to be damaged");
  std::ignore = server.add_user("joiner", "administrator");
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  const fs::path folder = history_folder();
  server.stop();
  const fs::path file = newest_file_in(folder);
  flip_byte(file, read_file(file).rfind("to be damaged"));
  const Ran restored = restore_until(std::to_string(good));
  EXPECT_THAT(restored, fails(Exit{}, "may be later than that commit: leaver was revoked\n"));
  EXPECT_THAT(restored, fails(Exit{}, "are undone: joiner was added\n"));
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::MatchesRegex("admin[^\n]*\n")));
}

TEST_F(Credentials, BQ6VerifyReadsTheAccountsThatAreKeptForAStuckArchive) {
  server.stop();
  fs::rename(archive, scratch.path() / "away");
  server.start();
  const CommitNumber last = write("last");
  std::ignore = server.add_user("joiner", "read-write");
  server.stop();
  EXPECT_THAT(run_strake({"verify", server.folder()}), succeeds());
  const fs::path file = server.folder() / ("accounts-until-" + std::to_string(last));
  flip_byte(file, 100);
  EXPECT_THAT(run_strake({"verify", server.folder()}), fails(corrupt, file.string()));
}

TEST_F(Credentials, AC6ARunWithoutTheArchiveKeepsNoRevocationFromIt) {
  std::ignore = server.add_user("leaver", "read-write");
  server.stop();
  server.set_flags({});
  server.start();
  server.stop();
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::Not(HasSubstr("leaver"))));
}

// The folder stands for a snapshot of its volume, which has the same fingerprint.
TEST_F(Credentials, AC8ASnapshotLeavesTheOriginalsArchiveAlone) {
  const Directory folder(history_folder());
  server.stop();
  const auto add = [](const fs::path& database, const char* name) {
    return run_strake({"user", "add", database, name});
  };
  {
    const PrivateFile original_server = lock_file(folder, archive_end_name);
    EXPECT_THAT(add(server.folder(), "contractor-1"), fails(Exit{}, "another copy"));
  }
  const fs::path beside = scratch.path() / "beside";
  fs::rename(server.folder(), beside);
  fs::copy(beside, server.folder(), fs::copy_options::recursive);
  EXPECT_THAT(add(beside, "contractor-2"), fails(Exit{}, "was copied"));
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::Not(HasSubstr("contractor"))));

  fs::remove_all(server.folder());
  EXPECT_EQ(add(beside, "after-a-rename").err, "");
}

TEST_F(Credentials, AC8AServerOverridesWhatAnotherCopyHasArchived) {
  server.stop();
  const std::string own = read_file(server.folder() / "accounts.json");
  std::ignore = server.add_user("contractor", "read-write");
  write_file(server.folder() / "accounts.json", own);
  server.start();
  server.stop();
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::Not(HasSubstr("contractor"))));
}

// Two changes take the snapshot's revision past the original's.
TEST_F(Credentials, AC8NoNumberOfChangesLetsASnapshotUndoTheOriginals) {
  std::ignore = server.add_user("leaver", "read-write");
  server.stop();
  const std::string snapshot = read_file(server.folder() / "accounts.json");
  EXPECT_EQ(run_strake({"user", "add", server.folder(), "joiner"}).err, "");
  EXPECT_EQ(run_strake({"user", "revoke", server.folder(), "leaver"}).err, "");
  write_file(server.folder() / "accounts.json", snapshot);
  for (const char* name : {"ann", "bob", "cy", "di"}) {
    EXPECT_THAT(run_strake({"user", "add", server.folder(), name}), fails(Exit{}, "old copy"));
  }
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}),
              prints(testing::MatchesRegex("admin[^\n]*\njoiner[^\n]*\n")));
}

TEST_F(Credentials, AC8ARestoreNamesTheChangesThatNoServerHasConfirmed) {
  std::ignore = server.add_user("leaver", "read-write");
  server.stop();
  EXPECT_EQ(restore().err, "");
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  std::ignore = server.add_user("stranger", "read-write");
  ASSERT_THAT(run_strake({"rekey", server.folder()}), succeeds());
  EXPECT_THAT(
      restore(),
      fails(Exit{},
            "snapshot of it: leaver was revoked, stranger was added, the keys were replaced\n"));
  server.start();
  ASSERT_TRUE(eventually([&] { return restore().err.empty(); }));
}

TEST_F(Credentials, AC4ACopyThatLacksThemDoesNotVerifyAndItsRestoreSaysSo) {
  const fs::path file = history_folder() / archive_accounts_name;
  server.stop();
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "admin"}), succeeds());
  fs::remove(file);
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, file.string() + " is missing"));
  EXPECT_THAT(restore(), fails(Exit{}, file.string() + ", so it cannot know"));
}

TEST_F(Credentials, AC4ARestoreToAnEarlierCommitNamesWhatItUndoes) {
  std::ignore = server.add_user("leaver", "read-write");
  const CommitNumber earlier = write("earlier");
  write("later");
  const fs::path file = history_folder() / archive_accounts_name;
  server.stop();
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  const std::string until = std::to_string(earlier);
  EXPECT_THAT(restore_until(until), fails(Exit{}, "are undone: leaver was revoked\n"));
  flip_byte(file, 100);
  EXPECT_THAT(restore_until(until), fails(Exit{}, "cannot know which later changes"));
}

TEST_F(Credentials, BC2ARestoreNamesWhatItUndoesThoughOnlyTheLogHasIt) {
  std::ignore = server.add_user("leaver", "read-write");
  const CommitNumber earlier = write("earlier");
  write("later");
  ASSERT_TRUE(caught_up());
  const fs::path file = history_folder() / archive_accounts_name;
  const std::string copied_first = read_file(file);
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  write("last");
  server.stop();
  write_file(file, copied_first);
  EXPECT_THAT(restore_until(std::to_string(earlier)),
              fails(Exit{}, "are undone: leaver was revoked\n"));
}

TEST_F(Credentials, BC2ASecondRestoreNamesWhatWasChangedAfterTheFirst) {
  std::ignore = server.add_user("leaver", "read-write");
  const CommitNumber earlier = write("earlier");
  write("later");
  ASSERT_TRUE(caught_up());
  replace_database({"restore", "--archive", archive, backup});
  ASSERT_TRUE(caught_up());
  EXPECT_EQ(restore().err, "");
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  ASSERT_THAT(ask({"backup", scratch.path() / "of the new history"}), succeeds());
  ASSERT_TRUE(healthy());
  const std::string history = history_folder().filename();
  const auto names_it = fails(Exit{}, history + ", are left out: leaver was revoked\n");
  server.stop();
  EXPECT_THAT(restore(), names_it);
  EXPECT_THAT(restore_until(std::to_string(earlier)), names_it);
}

TEST_F(Credentials, BF3ASecondRestoreKnowsAHistoryThatHasReplacedEverything) {
  replace_database({"restore", "--archive", archive, backup});
  write("served");
  ASSERT_TRUE(caught_up());
  std::ignore = server.add_user("chief", "administrator");
  server.stop();
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "admin"}), succeeds());
  ASSERT_THAT(run_strake({"rekey", server.folder()}), succeeds());
  EXPECT_THAT(
      restore(),
      fails(Exit{}, "left out: admin was revoked, chief was added, the keys were replaced"));
}

TEST_F(Credentials, BF3ASecondRestoreKnowsAHistoryThatNeverArchivedWhatItBeganWith) {
  server.stop();
  ASSERT_THAT(restore(), succeeds());
  fs::remove_all(server.folder());
  fs::rename(target, server.folder());
  std::ignore = server.add_user("chief", "administrator");
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "admin"}), succeeds());
  ASSERT_THAT(run_strake({"rekey", server.folder()}), succeeds());
  server.start();
  server.stop();
  EXPECT_THAT(
      restore(),
      fails(Exit{}, "left out: admin was revoked, chief was added, the keys were replaced"));
}

TEST_F(Credentials, BC2ARestoreSaysNothingOfAnEarlierHistoryOrAnotherDatabase) {
  replace_database({"restore", "--archive", archive, backup});
  std::ignore = server.add_user("joiner", "read-write");
  back_up_again();
  ASSERT_TRUE(caught_up());
  server.stop();
  ServerProcess other;
  other.set_flags({"--archive", archive});
  for (const char* name : {"ann", "bob"}) std::ignore = other.add_user(name, "read-write");
  other.restart();
  other.stop();
  ASSERT_EQ(archived_histories(Directory(archive)).size(), 3);
  EXPECT_EQ(restore().err, "");
}

// A command that is killed after its change leaves the folder as the call here does.
TEST_F(Credentials, AV3ACommandThatIsRepeatedArchivesWhatTheFirstDid) {
  std::ignore = server.add_user("leaver", "read-write");
  server.stop();
  Folder(server.folder()).revoke_account("leaver");
  EXPECT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}),
              fails(not_found, "leaver"));
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::Not(HasSubstr("leaver"))));

  Folder(server.folder()).add_account("joiner", Role::read_only);
  EXPECT_THAT(run_strake({"user", "add", server.folder(), "joiner"}),
              fails(already_exists, "joiner"));
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(HasSubstr("joiner")));
}

TEST_F(Credentials, AV4AnAdoptionThatFailsKeepsTheArchive) {
  std::ignore = server.add_user("leaver", "read-write");
  server.stop();
  fs::create_hard_link(server.folder() / "state/root", scratch.path() / "link");
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--new-history"}),
              fails(copied_folder, "link"));
  EXPECT_EQ(run_strake({"user", "revoke", server.folder(), "leaver"}).err, "");
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::Not(HasSubstr("leaver"))));
}

TEST_F(Credentials, AV5ARekeyThatCannotWriteTheKeysEndsNoUrl) {
  replace_database({"restore", backup});
  server.stop();
  const fs::path obstacle = server.folder() / draft_of("keys.json");
  fs::create_directory(obstacle);
  EXPECT_THAT(run_strake({"rekey", server.folder()}), fails(disk_error, obstacle));
  fs::remove(obstacle);
  server.start();
  EXPECT_THAT(ask({"status"}), succeeds());
}

TEST_F(Credentials, AV3ARestoreSaysThatItLacksTheChangeOfAKilledCommand) {
  std::ignore = server.add_user("leaver", "read-write");
  server.stop();
  const Faults faults;
  faults.turn_on("dies-at-accounts");
  Command killed = faults.wrapper();
  killed.insert(killed.end(),
                {strake_command({}).front(), "user", "revoke", server.folder(), "leaver"});
  ASSERT_NE(run(killed).code, 0);
  ASSERT_FALSE(Folder(server.folder()).accounts().by_name.contains("leaver"));
  EXPECT_THAT(restore(), fails(Exit{}, "did not finish"));
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  server.start();
  server.stop();
  EXPECT_EQ(restore().err, "");
  EXPECT_FALSE(Folder(target).accounts().by_name.contains("leaver"));
}

TEST_F(FaultyArchive, AV6EachCommitOfAStuckArchiveKeepsItsAccountsWhateverTheClock) {
  const fs::path away = scratch.path() / "away";
  server.stop();
  fs::rename(archive, away);
  faults.turn_on("clock", -3600);  // The server's, and not the commands'.
  server.start();
  const CommitNumber before = write("before");
  write("just before");
  std::ignore = server.add_user("visitor", "read-write");
  const CommitNumber during = write("during");
  write("still");
  server.kill();
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "visitor"}), succeeds());
  std::ignore = server.add_user("joiner", "read-write");
  server.start();
  const CommitNumber after = write("after");
  write("last");
  fs::rename(away, archive);
  ASSERT_TRUE(caught_up());
  const auto restores = [&](CommitNumber commit, const char* accounts) {
    const Ran restored = restore_until(std::to_string(commit));
    EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::MatchesRegex(accounts)));
    return restored;
  };
  restores(before, "admin[^\n]*\n");
  EXPECT_THAT(restores(during, "admin[^\n]*\nvisitor[^\n]*\n"),
              fails(Exit{}, "are undone: visitor was revoked, joiner was added\n"));
  restores(after, "admin[^\n]*\njoiner[^\n]*\n");
  EXPECT_TRUE(eventually([&] {
    return std::ranges::none_of(Directory(server.folder()).list(), [](const std::string& name) {
      return name.starts_with("accounts-until-");
    });
  }));
}

// An account is added between commits that the archive takes only afterwards.
class LateCredentials : public Archive {
 protected:
  void add_an_account(bool note_is_lost) {
    const fs::path away = scratch.path() / "away";
    server.stop();
    fs::rename(archive, away);
    server.start();
    earlier = write("earlier");
    write("later");
    if (note_is_lost) fs::remove(server.folder() / "unarchived");  // As a power cut may.
    std::ignore = server.add_user("joiner", "read-write");
    joined = write("joined");
    write("last");
    fs::rename(away, archive);
    ASSERT_TRUE(caught_up());
  }

  void expect_a_silent_restore_with_it() const {
    const Ran timely = restore_until(std::to_string(joined));
    EXPECT_THAT(timely, succeeds());
    EXPECT_EQ(timely.err, "");
    EXPECT_TRUE(Folder(target).accounts().by_name.contains("joiner"));
  }

  CommitNumber earlier = 0;
  CommitNumber joined = 0;
};

TEST_F(LateCredentials, AV6ARestoreNamesChangesThatAStuckArchiveTookEarly) {
  ASSERT_NO_FATAL_FAILURE(add_an_account(/*note_is_lost=*/true));
  EXPECT_THAT(restore_until(std::to_string(earlier)),
              fails(Exit{}, "later than that commit: joiner was added\n"));
  expect_a_silent_restore_with_it();
}

TEST_F(LateCredentials, AV6ARestoreNamesOnlyTheChangesThatItUndoes) {
  ASSERT_NO_FATAL_FAILURE(add_an_account(/*note_is_lost=*/false));
  EXPECT_THAT(restore_until(std::to_string(earlier)),
              fails(Exit{}, "are undone: joiner was added\n"));
  EXPECT_FALSE(Folder(target).accounts().by_name.contains("joiner"));
  expect_a_silent_restore_with_it();
}

TEST_F(Credentials, E19ACopyHoldsNoSecretOfTheLiveServer) {
  server.stop();
  const Keys live = Folder(server.folder()).keys();
  for (const std::string& secret :
       {live.signing, live.accounts, net::Url::parse(server.url()).secret}) {
    EXPECT_EQ(run({"grep", "-rqF", secret, backup, archive}).code, 1);
  }
  server.start();
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_at(url_of(target, server), {"status"}), fails(denied, "secret"));
}

TEST_F(Credentials, EveryUrlSurvivesRestores) {
  std::vector urls{server.url()};
  for (int i = 0; i < 2; ++i) {
    back_up_again();
    replace_database({"restore", backup});
    urls.push_back(url_of(server.folder(), server));
    for (const std::string& url : urls) EXPECT_THAT(run_at(url, {"status"}), succeeds());
  }
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "admin"}), succeeds());
  for (const std::string& url : urls)
    EXPECT_THAT(run_at(url, {"status"}), fails(denied, "revoked"));
}

TEST_F(Credentials, E19EveryKeyCanBeReplacedAndStaysSoAfterARestore) {
  replace_database({"restore", backup});
  back_up_again();
  const Keys before = Folder(server.folder()).keys();
  EXPECT_THAT(run_strake({"rekey", server.folder()}), fails(folder_in_use, ""));
  server.stop();
  ASSERT_THAT(run_strake({"rekey", server.folder()}), succeeds());
  const Keys after = Folder(server.folder()).keys();
  EXPECT_TRUE(before.tls != after.tls && before.signing != after.signing &&
              before.accounts != after.accounts);

  const std::string fresh = url_of(server.folder(), server);
  net::Url old_secret = net::Url::parse(fresh);
  old_secret.secret = net::Url::parse(server.url()).secret;
  const auto expect_only_fresh = [&] {
    EXPECT_THAT(run_at(fresh, {"status"}), succeeds());
    EXPECT_THAT(run_at(old_secret.to_string(), {"status"}), fails(denied, "secret"));
  };
  server.start();
  expect_only_fresh();
  replace_database({"restore", "--archive", archive, backup});
  expect_only_fresh();
}

TEST(CredentialFiles, E15EveryFlippedBitIsNoticed) {
  const TempFolder folder;
  Folder::create(folder.path());
  for (const fs::path& path : {folder.path() / "keys.json", folder.path() / "accounts.json"}) {
    const std::string sound = read_file(path);
    for (std::size_t bit = 0; bit < 8 * (sound.size() - 1); ++bit) {  // But for the last newline.
      std::string damaged = sound;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << (bit % 8)));
      if (path.stem() == "keys") {
        ASSERT_THROW(std::ignore = parse_keys(damaged), Malformed) << bit;
      } else {
        ASSERT_THROW(std::ignore = parse_accounts(damaged), Malformed) << bit;
      }
    }
  }
}

TEST_F(Credentials, E15DamageIsAProblemUntilItIsPutRight) {
  for (const auto& [name, field] : {std::pair("keys.json", "signing"), {"accounts.json", "salt"}}) {
    const fs::path path = server.folder() / name;
    const std::string sound = read_file(path);
    std::string damaged = sound;
    char& digit = damaged.at(sound.find(field) + 20);
    digit = digit == '0' ? '1' : '0';
    write_file(path, damaged);
    ASSERT_TRUE(reports(path));
    std::ignore = ask({"backup", scratch.path() / name});
    write_file(path, sound);
    EXPECT_TRUE(healthy());

    server.stop();
    write_file(path, damaged);
    EXPECT_THAT(run_strake({"verify", server.folder()}), fails(corrupt, path));
    EXPECT_THAT(run_serve(server.folder()), fails(corrupt, path));
    write_file(path, sound);
    server.start();
  }
}

TEST(CredentialFiles, E18KeepTheirOwnerAndModeWhenChanged) {
  const TempFolder folder;
  Folder::create(folder.path());
  const fs::path path = folder.path() / "accounts.json";
  fs::permissions(path, fs::perms::group_read, fs::perm_options::add);
  std::ignore = chown(path.c_str(), 12345, 12345);  // Only root can.
  const auto access = [&] { return run({"stat", "--format=%u %g %a", path}).out; };
  const std::string before = access();
  ASSERT_THAT(run_strake({"user", "revoke", folder.path(), "admin"}), succeeds());
  EXPECT_EQ(access(), before);
}

}  // namespace
}  // namespace strake::test
