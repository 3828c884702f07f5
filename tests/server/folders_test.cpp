// Whose files a server uses: folders that are copied, moved, swapped or shared.
#include <sys/stat.h>
#include <unistd.h>

#include <strake/strake.hpp>

#include "server/commands.hpp"
#include "store/disk/posix_disk.hpp"

namespace strake::test {
namespace {

namespace fs = std::filesystem;

class Folders : public testing::Test {
 protected:
  void put(const std::string& value) const {
    ASSERT_THAT(run_at(server.url(), {"put", "keel"}, value), succeeds());
  }
  void expect_served(const std::string& value) {
    server.start();
    EXPECT_THAT(run_at(server.url(), {"get", "keel"}), prints(value));
  }
  static void copy_all(const fs::path& from, const fs::path& to) {
    ASSERT_THAT(run({"cp", "-aT", from, to}), succeeds());
  }
  [[nodiscard]] static Ran adopt(const fs::path& folder, const std::string& as) {
    return run_strake({"adopt", folder, as});
  }
  // Leaves the server stopped.
  void link_log() {
    server.stop();
    fs::rename(db / "log", aside);
    fs::create_directory_symlink(aside, db / "log");
  }

  TempFolder elsewhere;
  ServerProcess server;
  const fs::path db = server.folder();
  const fs::path other = elsewhere.path() / "other";
  const fs::path aside = elsewhere.path() / "aside";
};

TEST_F(Folders, E1AServerKeepsToTheFolderThatItOpened) {
  ASSERT_THAT(run_strake({"init", other}), succeeds());
  const std::string untouched = read_file(other / "state/root");
  fs::rename(db, aside);
  fs::rename(other, db);
  const std::string value(20 << 20, 'x');  // It takes new files of log.
  put(value);
  server.stop();
  EXPECT_TRUE(read_file(db / "state/root") == untouched);
  EXPECT_THAT(run_strake({"verify", db}), prints("ok: a database at commit 0\n"));

  fs::rename(db, other);
  fs::rename(aside, db);
  server.start();
  EXPECT_TRUE(run_at(server.url(), {"get", "keel"}).out == value);
}

TEST_F(Folders, E2ACopyThatSharesTheLogIsRefusedBesideTheOriginalAndInTurn) {
  put("steel");
  link_log();
  copy_all(db, other);
  expect_served("steel");
  EXPECT_THAT(run_serve(other), fails(folder_in_use, other / "log"));
  server.stop();
  EXPECT_THAT(adopt(other, "--new-history"), fails(copied_folder, "belongs to another"));
  EXPECT_THAT(run_serve(other), fails(copied_folder, "belongs to another"));
  expect_served("steel");
}

TEST_F(Folders, E2AFolderThatMovedToAnotherDiskCanKeepItsLinkedLog) {
  put("steel");
  link_log();
  copy_all(db, other);
  fs::remove_all(db);
  fs::rename(other, db);
  for (const auto& entry : fs::directory_iterator(aside)) {
    if (!entry.path().filename().string().starts_with("log-owner-")) continue;
    EXPECT_THAT(adopt(db, "--current"), fails(copied_folder, entry.path().filename()));
    fs::remove(entry);
  }
  EXPECT_THAT(adopt(db, "--current"), succeeds());
  expect_served("steel");
}

TEST_F(Folders, D1ACopyWhoseFilesAreLinksIsNotAdopted) {
  put("steel");
  server.stop();
  for (const char* links : {"-al", "-as"}) {
    ASSERT_THAT(run({"cp", links, db, other}), succeeds());
    EXPECT_THAT(adopt(other, "--new-history"), fails(copied_folder, "is a link"));
    expect_served("steel");
    server.stop();
    fs::remove_all(other);
  }
}

TEST_F(Folders, W7AnOlderCopyIsNotServedHoweverItIsPutBack) {
  put("wood");
  server.stop();
  copy_all(db, other);
  server.start();
  put("steel");
  server.kill();
  EXPECT_THAT(run_serve(other), fails(copied_folder, "strake adopt"));
  copy_all(other, db);
  EXPECT_THAT(run_serve(db), fails(copied_folder, "strake adopt"));
  fs::remove_all(db);
  copy_all(other, db);
  EXPECT_THAT(run_serve(db), fails(copied_folder, "strake adopt"));
}

TEST_F(Folders, W7ACopyAdoptedAsANewHistoryMisleadsNoClient) {
  put("wood");
  server.stop();
  copy_all(db, other);
  server.start();
  Database database = Database::connect(server.url());
  const TransactionId lost = database.update([](Transaction& edit) {
    edit.create_file("lost");
    return edit.id();
  });
  EXPECT_THAT(adopt(db, "--new-history"), fails(folder_in_use, "another server"));
  server.stop();
  copy_all(other, db);
  EXPECT_EQ(run_strake({"adopt", db}).code, misuse);
  EXPECT_THAT(adopt(db, "--new-history"), succeeds());
  expect_served("wood");
  EXPECT_THROW(database.outcome(lost), HistoryDiscarded);
}

TEST_F(Folders, W7RenamesAndNewPermissionsNeedNoAdoption) {
  put("steel");
  server.kill();
  fs::rename(db, other);
  fs::create_directory(db);
  for (const char* name : {"log", "pages", "state", "keys.json"}) {
    fs::rename(other / name, db / name);
  }
  ASSERT_THAT(run({"chmod", "-R", "g+r", db}), succeeds());
  expect_served("steel");
  link_log();
  expect_served("steel");
}

TEST_F(Folders, E49AFailedInitDoesNotBlockTheNext) {
  EXPECT_EQ(run({"prlimit", "--fsize=65536", strake_command({}).front(), "init", other}).code,
            storage_full);
  EXPECT_THAT(run_strake({"init", other}), succeeds());
}

TEST_F(Folders, E49AServerThatHasYetToAnnounceItselfKeepsOthersOut) {
  server.stop();
  const PosixDisk starting(db);
  EXPECT_THAT(run_serve(db), fails(folder_in_use, "another server"));
}

TEST_F(Folders, E49VerifyNamesMissingKeysOrAccounts) {
  server.stop();
  for (const char* name : {"keys.json", "state/journal-0000000000000000"}) {
    fs::rename(db / name, aside);
    EXPECT_THAT(run_strake({"verify", db}), fails(corrupt, db / name));
    fs::rename(aside, db / name);
  }
}

TEST_F(Folders, M3WhatRootMakesGoesToTheFoldersOwner) {
  constexpr uid_t service = 12345;
  server.stop();
  if (geteuid() != 0 || run({"chown", "-R", std::to_string(service), db}).code != 0) {
    GTEST_SKIP() << "only root can give files away";
  }
  server.start();
  put(std::string(20 << 20, 'x'));
  server.stop();
  for (const auto& entry : fs::recursive_directory_iterator(db)) {
    struct stat status{};
    ASSERT_EQ(stat(entry.path().c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, service) << entry;
  }
}

}  // namespace
}  // namespace strake::test
