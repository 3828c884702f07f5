// Carries on with an archive that an earlier version wrote. See README.md.
#include "archive/state.hpp"
#include "archive/writer.hpp"
#include "net/url.hpp"
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

class OldArchive : public testing::Test {
 public:
  void SetUp() override {
    do_without_anchors();
    const fs::path packed = fs::path(STRAKE_FIXTURES) / "format-1-archive.tar.xz";
    ASSERT_THAT(
        run({STRAKE_CMAKE, "-E", "chdir", copy.path(), STRAKE_CMAKE, "-E", "tar", "xf", packed}),
        succeeds());
    net::Url handed_out = net::Url::parse(read_file(copy.path() / "url"));
    handed_out.address.port = server.port().number();
    url = handed_out.to_string();
    server.stop();
    server.set_flags({"--archive", archive});
  }

  void serve(const std::string& folder, bool checked = true) {
    fs::remove_all(server.folder());
    fs::rename(copy.path() / folder, server.folder());
    checked ? server.start() : server.start_unchecked();
  }

  [[nodiscard]] Ran restore(const Command& more = {}) const {
    fs::remove_all(copy.path() / "restored");
    Command command{"restore", copy.path() / "backup", copy.path() / "restored", "--archive",
                    archive};
    command.insert(command.end(), more.begin(), more.end());
    return run_strake(command);
  }

  void put(const std::string& name) const {
    ASSERT_THAT(run_at(url, {"put", name}, name), succeeds());
  }

  [[nodiscard]] Contents contents() const {
    Database db = Database::connect(url);
    return contents_of(db);
  }

  void expect_refusal_with_the_archive() {
    server.stop();
    server.set_flags({"--archive", archive});
    ASSERT_THROW(server.start(), std::runtime_error);
    EXPECT_THAT(server.log(), HasSubstr("old disk"));
  }

  TempFolder copy;
  const fs::path archive = copy.path() / "archive";
  ServerProcess server;
  std::string url;
};

TEST_F(OldArchive, RestoresWhole) {
  EXPECT_THAT(run_strake({"verify", archive}), prints(HasSubstr("from commit 0 to commit 4")));
  EXPECT_THAT(restore({"--until", "2020-01-01T00:00Z"}), fails(misuse, "older backup"));
  EXPECT_THAT(restore({"--until", "2199-01-01T00:00Z"}), fails(misuse, "ends at commit 4"));
  EXPECT_THAT(restore(), prints(HasSubstr("commit 4 ")));
  serve("restored");
  for (const char* name : {"first", "second", "archived"}) {
    EXPECT_THAT(run_at(url, {"get", name}), prints(name));
  }
  EXPECT_THAT(run_at(url, {"get", "large"}), prints(testing::EndsWith("\n99999\n100000\n")));
}

TEST_F(OldArchive, TakesANewHistoryOfItsDatabase) {
  ASSERT_THAT(run_strake({"adopt", copy.path() / "database", "--new-history"}), succeeds());
  serve("database");
  put("later");
  server.stop();
  EXPECT_THAT(server.log(), testing::Not(HasSubstr("no longer has its files")));
  EXPECT_EQ(archived_histories(Directory(archive)).size(), 2);
}

// A power cut has left the file's new size, but not all of its blocks.
TEST_F(OldArchive, AF7BlocksThatWereNeverWrittenAreItsEndAndRotIsNot) {
  const Directory folder(archive /
                         history_folder_name(archived_histories(Directory(archive)).at(0)));
  const fs::path file = folder.path() / archive_file_name(archived_files(folder).back());
  const std::string sound = read_file(file);
  write_file(file, sound + std::string(5000, '\0'));
  EXPECT_THAT(run_strake({"verify", archive}), prints(HasSubstr("to commit 4")));
  EXPECT_THAT(restore(), prints(HasSubstr("commit 4 ")));

  for (const std::size_t rotten : {sound.size() / 2, sound.size() - 1}) {
    write_file(file, sound + std::string(5000, '\0'));
    flip_byte(file, rotten);
    EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, file));
  }
}

// A record may end in zeros by right, so they do not show that it was never forced.
TEST_F(OldArchive, AJ3ZerosWithinARecordOrFromTheStartAreDamage) {
  const Directory folder(archive /
                         history_folder_name(archived_histories(Directory(archive)).at(0)));
  const fs::path file = folder.path() / archive_file_name(archived_files(folder).back());
  const std::string sound = read_file(file);
  for (const std::size_t kept : {sound.size() / 2 / block_size * block_size, std::size_t{0}}) {
    write_file(file, sound.substr(0, kept) + std::string(sound.size() - kept, '\0'));
    EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, file));
    EXPECT_THAT(restore(), fails(corrupt, "--until"));
  }
}

// As a full disk or a power cut leaves it at the upgrade, whose first file is named past its start.
TEST_F(OldArchive, BK1AFirstFileThatWasNeverWrittenLeavesNoGap) {
  const Directory folder(archive /
                         history_folder_name(archived_histories(Directory(archive)).at(0)));
  const fs::path old = folder.path() / archive_file_name(archived_files(folder).back());
  const fs::path first = folder.path() / archive_file_name(6);
  write_file(first, "");
  EXPECT_THAT(restore(), fails(corrupt, "lacks commits 5 to 6")) << "in 0.1 a name is a start";

  std::ignore = SlotFile(folder, archive_end_name, encode(ArchiveEnd{}));
  for (const std::string& torn :
       {std::string(), std::string(block_size, '\0'), std::string(block_size, 'x')}) {
    write_file(first, torn);
    EXPECT_THAT(run_strake({"verify", archive}), prints(HasSubstr("to commit 4")));
    EXPECT_THAT(restore(), prints(HasSubstr("commit 4 ")));
  }
  write_file(first, read_file(old));
  EXPECT_THAT(restore(), fails(corrupt, "lacks commits 5 to 6"));
}

TEST_F(OldArchive, AF8ARevocationSaysSoUntilAServerHasReachedTheArchive) {
  const auto warns = fails(Exit{}, "a restore will undo it");
  for (const char* account : {"ann", "bob"}) {
    EXPECT_THAT(run_strake({"user", "add", copy.path() / "database", account}), warns);
  }
  fs::rename(archive, copy.path() / "away");
  serve("database", /*checked=*/false);
  server.stop();
  EXPECT_THAT(run_strake({"user", "revoke", server.folder(), "ann"}), warns);

  fs::rename(copy.path() / "away", archive);
  server.start();
  server.stop();
  const Ran revoked = run_strake({"user", "revoke", server.folder(), "bob"});
  EXPECT_EQ(revoked.err, "");
  ASSERT_THAT(restore(), succeeds());
  EXPECT_THAT(run_strake({"user", "list", copy.path() / "restored"}),
              prints(testing::MatchesRegex("admin[^\n]*\n")));
}

TEST_F(OldArchive, AN1AChangeSaysSoAfterRunsWithoutTheArchive) {
  server.set_flags({});
  serve("database");
  server.restart();
  server.stop();
  EXPECT_THAT(run_strake({"user", "revoke", server.folder(), "admin"}),
              fails(Exit{}, "strake archive stop"));
  EXPECT_THAT(restore(), fails(Exit{}, "cannot know of all later changes"));
  ASSERT_THAT(run_strake({"archive", "stop", server.folder()}), succeeds());
  server.start();
  EXPECT_EQ(run_strake({"user", "add", server.folder(), "ann"}).err, "");
}

TEST_F(OldArchive, CatchesUpAndCarriesOnAcrossTheUpgrade) {
  serve("database");
  put("upgraded");
  server.restart();
  put("restarted");
  const Contents before = contents();
  ASSERT_TRUE(before.contains("name behind"));
  // Release 0.1 recorded no backup. The restore below is still of the one that it took.
  EXPECT_TRUE(eventually([&] { return server.log().find("has no backup") != std::string::npos; }));
  EXPECT_THAT(server.log(), testing::Not(HasSubstr(" gap")));
  ASSERT_THAT(run_at(url, {"backup", copy.path() / "later"}), succeeds());
  EXPECT_TRUE(
      eventually([&] { return run_at(url, {"status"}).out.find("PROBLEM") == std::string::npos; }));
  server.stop();
  EXPECT_THAT(read_file(server.folder() / "keys.json"), HasSubstr("checksum"));
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  ASSERT_THAT(restore(), succeeds());
  serve("restored");
  EXPECT_EQ(contents(), before);
}

TEST_F(OldArchive, W9IsMissedIfItsDiskIsNotMountedAtTheUpgrade) {
  fs::rename(archive, copy.path() / "away");
  fs::create_directory(archive);
  serve("database", /*checked=*/false);
  EXPECT_TRUE(eventually([&] { return server.log().find("mounted?") != std::string::npos; }));
  EXPECT_TRUE(fs::is_empty(archive));
}

class UnmountedOldArchive : public OldArchive {
 public:
  void SetUp() override {
    OldArchive::SetUp();
    fs::rename(archive, away);
    fs::create_directory(archive);
  }

  [[nodiscard]] bool missed() const {
    return eventually([&] { return server.log().find("mounted?") != std::string::npos; });
  }

  const fs::path away = copy.path() / "away";
};

TEST_F(UnmountedOldArchive, AC9IsMissedAfterARekey) {
  EXPECT_THAT(run_strake({"rekey", copy.path() / "database"}),
              fails(Exit{}, "a restore will undo it"));
  serve("database", /*checked=*/false);
  EXPECT_TRUE(missed());
  EXPECT_TRUE(fs::is_empty(archive));
}

TEST_F(UnmountedOldArchive, AC9IsMissedAfterARunWithoutIt) {
  server.set_flags({});
  serve("database");
  server.set_flags({"--archive", archive});
  server.stop();
  server.start_unchecked();
  EXPECT_TRUE(missed());
  EXPECT_TRUE(fs::is_empty(archive));
}

TEST_F(UnmountedOldArchive, AC9IsMissedIfNothingCanBeRecorded) {
  fs::create_directory(copy.path() / "database" / draft_of("archive-state"));
  serve("database", /*checked=*/false);
  EXPECT_TRUE(missed());
  EXPECT_TRUE(fs::is_empty(archive));
}

TEST_F(UnmountedOldArchive, AC1BegunAfreshTakesTheOldFilesBack) {
  serve("database", /*checked=*/false);
  ASSERT_TRUE(missed());
  server.set_archive(archive);
  ASSERT_THAT(run_at(url, {"backup", copy.path() / "afresh"}), succeeds());
  put("upgraded");
  const Contents before = contents();
  server.stop();
  fs::copy(away, archive, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  ASSERT_THAT(restore(), succeeds());
  serve("restored");
  EXPECT_EQ(contents(), before);
}

TEST_F(OldArchive, O6IsStillMissedInANewFolder) {
  serve("database");
  ASSERT_THAT(run_at(url, {"put", "model"}, std::string(80 << 20, 'm')), succeeds());
  ASSERT_TRUE(eventually([&] {
    const auto status = nlohmann::json::parse(run_at(url, {"status", "--json"}).out);
    return status.at("store").at("log_bytes") < 48 << 20;
  }));
  server.stop();
  // As the first start after the upgrade leaves it, if the archive is gone.
  const Directory database(server.folder());
  const std::uint64_t history = archived_histories(Directory(archive)).at(0);
  fs::remove(server.folder() / "archive-state");
  ArchiveState{history, 1}.write(database);

  server.set_archive(copy.path() / "quicker");
  server.start();
  EXPECT_TRUE(eventually([&] { return server.log().find("has a gap") != std::string::npos; }));
}

TEST_F(OldArchive, KeysThatAreKeptElsewhereAreNotCopiedIn) {
  const fs::path keys = copy.path() / "database/keys.json";
  fs::rename(keys, copy.path() / "vault");
  fs::create_symlink(copy.path() / "vault", keys);
  serve("database");
  put("upgraded");
  EXPECT_TRUE(fs::is_symlink(server.folder() / "keys.json"));
}

TEST_F(OldArchive, RefusesAnOlderCopy) {
  EXPECT_THROW(serve("older"), std::runtime_error);
  EXPECT_THAT(server.log(), HasSubstr("old disk"));
  EXPECT_THAT(restore(), prints(HasSubstr("commit 4 ")));
}

// W15a, where the archive has only its commits to compare.
TEST_F(OldArchive, RefusesAnOlderCopyThatHasPassedItsEnd) {
  server.set_flags({});
  serve("older");
  for (int i = 0; i < 5; ++i) put("astray " + std::to_string(i));
  expect_refusal_with_the_archive();
  EXPECT_THAT(run_strake({"user", "add", server.folder(), "astray"}),
              fails(Exit::halted, "old disk"));
  EXPECT_THAT(restore(), prints(HasSubstr("commit 4 ")));
}

TEST_F(OldArchive, CarriesNoBackupOfAnotherCopy) {
  serve("database");
  put("upgraded");
  put("later");
  server.stop();
  server.set_flags({});
  serve("older");
  for (int i = 0; i < 4; ++i) put("astray " + std::to_string(i));
  fs::remove_all(copy.path() / "backup");
  ASSERT_THAT(run_at(url, {"backup", copy.path() / "backup"}), succeeds());
  expect_refusal_with_the_archive();
  EXPECT_THAT(restore(), fails(corrupt, "another copy of the database"));
}

}  // namespace
}  // namespace strake::test
