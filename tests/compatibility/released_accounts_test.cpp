// Restores the accounts of an archive that release 0.2 wrote, and carries on in it. See README.md.
#include "archive/state.hpp"
#include "folder/folder.hpp"
#include "operations/accounts_fixture.hpp"

namespace strake::test {
namespace {

class ReleasedAccounts : public testing::Test {
 public:
  void SetUp() override {
    const fs::path packed = fs::path(STRAKE_FIXTURES) / "format-3-archive.tar.xz";
    ASSERT_THAT(run({"tar", "-C", copy.path(), "-xf", packed}), succeeds());
    server.stop();
    server.set_flags({});
  }

  [[nodiscard]] Ran restore(const fs::path& from, const Command& more = {}) const {
    fs::remove_all(target);
    Command command{"restore", copy.path() / "backup", target, "--archive", from};
    command.insert(command.end(), more.begin(), more.end());
    return run_strake(command);
  }

  void serve(const fs::path& folder) {
    fs::remove_all(server.folder());
    fs::rename(folder, server.folder());
    server.start();
  }

  // With the server's key from after the rekey.
  [[nodiscard]] std::string url(const std::string& name) const {
    net::Url handed_out = net::Url::parse(read_file(copy.path() / "urls/rekeyed-admin"));
    const net::Url own = net::Url::parse(read_file(copy.path() / "urls" / name));
    handed_out.account = own.account;
    handed_out.secret = own.secret;
    handed_out.address.port = server.port().number();
    return handed_out.to_string();
  }

  [[nodiscard]] fs::path accounts_file() const {
    return archive / history_folder_name(archived_histories(Directory(archive)).at(0)) / "accounts";
  }

  static constexpr const char* at_the_end =
      "admin offline-joiner online-joiner second-leaver stayer";

  TempFolder copy;
  const fs::path archive = copy.path() / "first-archive";
  const fs::path with_second_history = copy.path() / "archive";
  const fs::path target = copy.path() / "restored";
  ServerProcess server;
};

TEST_F(ReleasedAccounts, AreRestoredWithAChangeThatNoServerLogged) {
  EXPECT_THAT(run_strake({"verify", with_second_history}), succeeds());
  EXPECT_THAT(restore(archive), is_silent());
  EXPECT_EQ(accounts_in(target), at_the_end);
  serve(target);
  EXPECT_THAT(run_at(url("rekeyed-admin"), {"get", "fifth"}), prints("fifth"));
}

TEST_F(ReleasedAccounts, KA16AnArchiveThatShowsNoBackupIsAProblemUntilOneFinishes) {
  // What that release records until its first backup has finished.
  const Directory database(copy.path() / "database");
  ArchiveState state = ArchiveState::read(database, archived_histories(Directory(archive)).at(0));
  state.needed_from = 0;
  state.write(database);
  ASSERT_THAT(run_strake({"adopt", database.path(), "--current"}), succeeds());
  server.set_flags({"--archive", archive});
  serve(database.path());
  const auto says = [&](const char* words) {
    return run_at(url("rekeyed-admin"), {"status"}).out.find(words) != std::string::npos;
  };
  for (int run = 0; run < 2; ++run, server.restart()) {
    ASSERT_TRUE(eventually([&] { return says("has no backup"); }));
  }
  ASSERT_THAT(run_at(url("rekeyed-admin"), {"backup", target}), succeeds());
  for (int run = 0; run < 2; ++run, server.restart()) {
    EXPECT_TRUE(eventually([&] { return !says("PROBLEM"); }));
  }
}

TEST_F(ReleasedAccounts, KeepLaterRevocationsAndKeys) {
  EXPECT_THAT(restore(archive, {"--until", "2"}), warns("undone: offline-joiner was added\n"));
  EXPECT_EQ(accounts_in(target), "admin online-joiner second-leaver stayer");
  EXPECT_EQ(restore(archive, {"--until", "1"}).err,
            "strake: these later changes are kept: last-leaver was revoked, offline-leaver was "
            "revoked, online-leaver was revoked, the keys were replaced\n"
            "strake: these later changes are undone: offline-joiner was added, online-joiner was "
            "added\n"
            "strake: the backup does not record whether its accounts changed after that commit, so "
            "check `strake user list` and `strake grants`\n");
  EXPECT_EQ(accounts_in(target), "admin second-leaver stayer");
  serve(target);
  EXPECT_THAT(run_at(url("rekeyed-admin"), {"get", "first"}), prints("first"));
  EXPECT_THAT(run_at(url("admin"), {"status"}), fails(denied, "secret"));
}

TEST_F(ReleasedAccounts, KeepARevocationOfALaterHistory) {
  EXPECT_THAT(restore(with_second_history),
              testing::AllOf(ends_short("went on as history"),
                             ends_short("kept: second-leaver was revoked in history"),
                             ends_short("undone: second-joiner was added in history")));
  EXPECT_EQ(accounts_in(target), "admin offline-joiner online-joiner stayer");
}

TEST_F(ReleasedAccounts, NameWhatALaterHistoryLacksIfItsLogIsGone) {
  for (const fs::path& folder : fs::directory_iterator(with_second_history)) {
    if (!fs::exists(archive / folder.filename())) fs::remove(folder / "00000000000000000007.log");
  }
  EXPECT_THAT(restore(with_second_history),
              ends_short("second-leaver may have been revoked in history"));
}

TEST_F(ReleasedAccounts, ThatAreDamagedOrMissingAreReported) {
  const fs::path file = accounts_file();
  flip_byte(file, 100);
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, file));
  EXPECT_THAT(restore(archive), fails(corrupt, "remove that file"));
  EXPECT_THAT(restore(archive, {"--until", "5"}), fails(corrupt, "remove that file"));
  EXPECT_THAT(restore(archive, {"--until", "1"}),
              testing::AllOf(warns("cannot know"), warns("online-leaver was revoked")));
  fs::remove(file);
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, file.string() + " is missing"));
  EXPECT_THAT(restore(archive), testing::AllOf(warns("cannot know"), warns(file)));
}

TEST_F(ReleasedAccounts, ThatAKilledCommandLeftUnfinishedAreReported) {
  write_file(accounts_file().replace_filename("unfinished-0123456789abcdef"), "");
  EXPECT_THAT(restore(archive), warns("did not finish"));
}

TEST_F(ReleasedAccounts, CarryOnAcrossTheUpgrade) {
  server.set_flags({"--archive", archive});
  ASSERT_THAT(run_strake({"adopt", copy.path() / "database", "--current"}), succeeds());
  serve(copy.path() / "database");
  const auto put = [&](const char* name) {
    ASSERT_THAT(run_at(url("rekeyed-admin"), {"put", name}, name), succeeds());
  };
  put("sixth");
  EXPECT_THAT(add(server.folder(), "upgraded"), is_silent());
  put("seventh");
  EXPECT_TRUE(eventually([&] {
    return run_at(url("rekeyed-admin"), {"status"}).out.find("PROBLEM") == std::string::npos;
  }));
  server.stop();
  EXPECT_THAT(revoke(server.folder(), "stayer"), is_silent());
  fs::remove(accounts_file());  // The log has superseded it.
  EXPECT_THAT(run_strake({"verify", archive}), prints(HasSubstr("from commit 0 to commit 7")));

  EXPECT_THAT(restore(archive, {"--until", "3"}), warns("stayer was revoked"));
  EXPECT_EQ(accounts_in(target), "admin offline-joiner online-joiner second-leaver");
  EXPECT_THAT(restore(archive, {"--until", "5"}), warns("undone: upgraded was added\n"));
  EXPECT_THAT(restore(archive), is_silent());
  EXPECT_EQ(accounts_in(target), "admin offline-joiner online-joiner second-leaver upgraded");
  server.set_flags({});
  serve(target);
  EXPECT_THAT(run_at(url("rekeyed-admin"), {"get", "seventh"}), prints("seventh"));
}

}  // namespace
}  // namespace strake::test
