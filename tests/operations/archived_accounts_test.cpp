// Changes to accounts survive a restore.
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

class ArchivedAccounts : public Operations {
 public:
  ArchivedAccounts() : Operations(/*archiving=*/true) {
    EXPECT_THAT(ask({"backup", backup}), succeeds());
  }

  void revoke(const std::string& name) const {
    ASSERT_THAT(run_strake({"user", "revoke", server.folder(), name}), succeeds());
  }
  static void expect_denied(const std::string& url) {
    EXPECT_THAT(run_at(url, {"status"}), fails(denied, "revoked"));
  }

  const std::string ann = server.add_user("ann", "read-write");
};

TEST_F(ArchivedAccounts, AreRestoredAsTheyLastWere) {
  const std::string bob = server.add_user("bob", "read-only");
  revoke("ann");
  replace_database({"restore", "--archive", archive, backup});
  expect_denied(ann);
  EXPECT_THAT(run_at(bob, {"status"}), succeeds());
}

TEST_F(ArchivedAccounts, StayRevokedInARestoreToAnEarlierCommit) {
  const CommitNumber good = status().at("commit");
  set(db, parts[0], "vandalised");
  server.restart();
  set(db, parts[0], "and again");
  revoke("ann");
  replace_database({"restore", "--archive", archive, "--until", std::to_string(good), backup});
  expect_denied(ann);
}

TEST_F(ArchivedAccounts, IncludeChangesMadeWhileTheServerWasDown) {
  server.kill();
  revoke("ann");
  server.start();
  replace_database({"restore", "--archive", archive, backup});
  expect_denied(ann);
}

TEST_F(ArchivedAccounts, StayRevokedThoughTheServerNeverRanAgain) {
  server.restart();
  server.stop();
  revoke("ann");
  replace_database({"restore", "--archive", archive, backup});
  expect_denied(ann);
}

class AdoptedAccounts : public ArchivedAccounts {
 public:
  AdoptedAccounts() {
    server.restart();
    server.stop();
    fs::copy(server.folder(), target, fs::copy_options::recursive);
  }

  void expect_ann_gone_after_adoption() const {
    ASSERT_THAT(run_strake({"adopt", target, "--new-history"}), succeeds());
    EXPECT_THAT(run_strake({"user", "list", target}), prints(testing::Not(HasSubstr("ann"))));
  }
};

TEST_F(AdoptedAccounts, LackThoseRevokedSinceTheCopy) {
  revoke("ann");
  expect_ann_gone_after_adoption();
}

TEST_F(AdoptedAccounts, LackThoseRevokedWhileTheArchiveWasAway) {
  const fs::path away = scratch.path() / "away";
  fs::rename(archive, away);
  revoke("ann");
  fs::rename(away, archive);
  server.start();
  server.stop();
  expect_ann_gone_after_adoption();
}

TEST_F(AdoptedAccounts, AreRevokedWithoutHarmToTheOriginal) {
  ASSERT_THAT(run_strake({"user", "revoke", target, "admin"}), succeeds());
  ASSERT_THAT(run_strake({"adopt", target, "--new-history"}), succeeds());
  ASSERT_THAT(run_strake({"user", "revoke", target, "ann"}), succeeds());
  replace_database({"restore", "--archive", archive, backup});
  for (const std::string& url : {ann, server.url()}) {
    EXPECT_THAT(run_at(url, {"status"}), succeeds());
  }
}

TEST_F(ArchivedAccounts, DoNotUndoWhatOnlyALaterBackupKnows) {
  server.restart();
  server.stop();
  const fs::path older = scratch.path() / "older";
  fs::copy(archive, older, fs::copy_options::recursive);
  server.start();
  revoke("ann");
  fs::remove_all(backup);
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  replace_database({"restore", "--archive", older, backup});
  expect_denied(ann);
}

TEST_F(ArchivedAccounts, OutliveAnOldCopyOfTheirFile) {
  const fs::path path = server.folder() / "accounts.json";
  const std::string old = read_file(path);
  const std::string bob = server.add_user("bob", "read-only");
  revoke("ann");
  server.stop();
  write_file(path, old);
  const std::string eve = server.add_user("eve", "read-only");
  server.start();
  expect_denied(ann);
  for (const std::string& url : {bob, eve}) EXPECT_THAT(run_at(url, {"status"}), succeeds());
  EXPECT_THAT(run_strake({"user", "list", server.folder()}),
              prints(testing::MatchesRegex("admin .*\nbob .*\neve [^\n]*\n")));
}

}  // namespace
}  // namespace strake::test
