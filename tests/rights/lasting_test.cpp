// Grants and the owners of pages last through restarts, backups and restores.
#include "api/connect/connect.hpp"
#include "backup/take.hpp"
#include "rights/yard.hpp"

namespace strake::test {
namespace {

class LastingRights : public Yard {
 public:
  LastingRights() : Yard(/*archiving=*/true) {}

  void expect_rights_kept() {
    Database fresh = Database::connect(sub_url);
    everyday_edit(fresh);
    EXPECT_THAT([&] { write(fresh, secret.parts[0], "mine"); }, is_denied("secret"));
    // The first grant would name any owners that were lost.
    EXPECT_EQ(ask({"grant", "sub", "add", "totals"}).err.find("earlier release"),
              std::string::npos);
  }

  [[nodiscard]] Ran restore(Command options) {
    server.stop();
    std::filesystem::remove_all(server.folder());
    options.insert(options.begin(),
                   {"restore", backup, server.folder(), "--archive", home.path() / "archive"});
    const Ran ran = run_strake(options);
    EXPECT_THAT(ran, succeeds());
    server.start();
    return ran;
  }

  [[nodiscard]] std::string commit_something() {
    return std::to_string(
        admin.update_numbered([&](Transaction& tx) { tx.add(total, 0, 1); }).commit.value());
  }

  // Of the changes to the accounts and rights, in order.
  [[nodiscard]] std::vector<std::string> events() const {
    Database db = Database::connect(server.url());
    std::vector<std::string> all;
    for (TrailPage page{.more = true}; page.more;) try {
        page = db.commits(page.next);
        for (const TrailEntry& entry : page.entries) {
          if (entry.position.step != 0 && entry.event != "the archive is set")
            all.push_back(entry.event);
        }
      } catch (const TrailGap& gap) {
        EXPECT_THAT(gap.what(), testing::StartsWith("a new history begins"));
        page.next = gap.next();
      }
    return all;
  }

  const std::filesystem::path backup = home.path() / "backup";
};

TEST_F(LastingRights, TheyOutlastACrashAndACheckpoint) {
  everyday_edit(sub);
  server.restart();
  expect_rights_kept();
  // A clean stop leaves no log to replay.
  for (int stops = 0; stops < 2; ++stops) {
    server.stop();
    server.start();
    expect_rights_kept();
  }
}

TEST_F(LastingRights, ARestoreHasThoseOfTheBackupAndOfTheArchive) {
  std::ignore = admin.create_revision("first");
  everyday_edit(sub);
  must({"backup", backup});
  everyday_edit(sub);
  must({"group", "add", "welders", "sub"});
  const std::string listed = ask({"grants"}).out + ask({"group", "list"}).out;
  std::ignore = restore({});
  EXPECT_EQ(ask({"grants"}).out + ask({"group", "list"}).out, listed);
  expect_rights_kept();

  // This history draws its ids.
  const IndexId later = admin.update([](Transaction& tx) { return tx.create_index("later"); });
  const auto binding = [&] { sub.update([&](Transaction& tx) { tx.bind(later, "key", total); }); };
  EXPECT_THAT(binding, is_denied("the index \"later\""));
  must({"grant", "sub", "write", "--index", "later"});
  binding();
}

TEST_F(LastingRights, ARestoreUndoesNoUngrant) {
  must({"grant", "sub", "write", "secret"});
  must({"group", "add", "welders", "sub"});
  must({"grant", "welders", "write", "secret"});
  must({"backup", backup});
  const auto until = admin.update_numbered([&](Transaction& tx) { tx.add(total, 0, 1); }).commit;
  everyday_edit(sub);
  must({"ungrant", "sub", "write", "secret"});
  must({"group", "remove", "welders", "sub"});
  must({"grant", "sub", "write", "totals"});

  const Ran ran = restore({"--until", std::to_string(until.value())});
  EXPECT_THAT(ran.out + ran.err,
              testing::AllOf(HasSubstr("kept: sub lost write on file"),
                             HasSubstr("sub left the group welders"),
                             HasSubstr("undone: sub was granted write on file")));
  expect_rights_kept();
}

TEST_F(LastingRights, TheRestoredTrailListsWhatTheRestoreKeepsAway) {
  std::ignore = server.add_user("leaver", "limited");
  must({"group", "add", "welders", "sub"});
  must({"backup", backup});
  const std::string until = commit_something();
  std::vector<std::string> expected = events();
  std::ignore = commit_something();
  must({"ungrant", "sub", "add", "totals"});
  must({"group", "drop", "welders"});
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "leaver"}), succeeds());
  const std::string listed = ask({"grants"}).out;

  std::ignore = restore({"--until", until});
  const auto totals = admin.view([](View& view) { return view.file("totals").value(); });
  expected.insert(expected.end(), {"the account leaver is revoked",
                                   fmt::format("sub lost add on file {}", fmt::underlying(totals)),
                                   "sub left the group welders", "the group welders was dropped"});
  EXPECT_EQ(events(), expected);
  server.restart();
  EXPECT_EQ(events(), expected);
  EXPECT_EQ(ask({"grants"}).out, listed);
}

TEST_F(LastingRights, ABackupsTrailEndsWithItsOwnAccounts) {
  bool changed = false;
  const auto client = api::connect(server.url(), {});
  backup::take(*client, *client, backup, [&](std::uint64_t /*done*/, std::uint64_t /*total*/) {
    if (!std::exchange(changed, true)) must({"ungrant", "sub", "write", "deck"});
  });
  const std::vector<std::string> after = events();
  const std::filesystem::path alone = home.path() / "alone";
  ASSERT_THAT(run_strake({"restore", backup, alone, "--trial"}), succeeds());
  std::ignore = restore({});
  EXPECT_EQ(events(), after);

  server.stop();
  std::filesystem::remove_all(server.folder());
  std::filesystem::rename(alone, server.folder());
  server.set_flags({});
  server.start();
  const std::string url = run_strake({"url", server.folder()}).out;
  EXPECT_THAT(run_at(url, {"grants"}).out, HasSubstr("write file  deck"));
  EXPECT_THAT(run_at(url, {"commits"}).out,
              testing::AllOf(HasSubstr("sub is granted"), testing::Not(HasSubstr("loses"))));
}

class SecondRestore : public LastingRights {
 public:
  // The first restore goes back to before these grants.
  SecondRestore() {
    must({"backup", backup});
    const std::string too_early = commit_something();
    std::ignore = commit_something();
    must({"grant", "sub", "read", "secret"});
    must({"group", "add", "welders", "sub"});
    must({"grant", "welders", "read", "totals"});
    later = commit_something();
    listed = rights();
    std::ignore = restore({"--until", too_early});
  }

  [[nodiscard]] std::string rights() const {
    return ask({"grants"}).out + ask({"group", "list"}).out;
  }

  std::string later;
  std::string listed;
};

TEST_F(SecondRestore, HasTheRightsThatTheFirstNeverHad) {
  EXPECT_THAT(restore({"--until", later}).err, testing::Not(HasSubstr("kept")));
  EXPECT_EQ(rights(), listed);
}

TEST_F(SecondRestore, LacksThoseThatWereTakenAwayAfterTheFirst) {
  must({"ungrant", "sub", "write", "deck"});
  must({"grant", "sub", "read", "secret"});
  must({"ungrant", "sub", "read", "secret"});
  must({"backup", home.path() / "which begins a file of the archive"});
  std::ignore = restore({"--until", later});
  EXPECT_EQ(rights(),
            "sub                      add   file  totals\n"
            "sub                      write index deck\n"
            "welders                  read  file  totals\n"
            "welders                  sub\n");
}

}  // namespace
}  // namespace strake::test
