// A database that its archive proves to be old is not served.
#include <sys/stat.h>

#include "operations/archive_fixture.hpp"

namespace strake::test {
namespace {

// The folder is as it was before the last confirmed commit, and nothing in it shows that.
class OldDisk : public FaultyArchive {
 public:
  OldDisk() {
    write("old");
    own_archive = history_folder();
    server.stop();
    fs::copy(server.folder(), older, fs::copy_options::recursive);
    server.start();
    last = write("confirmed");
    EXPECT_TRUE(caught_up());
    server.stop();
    std::ignore = Database(std::move(db));  // What it has seen would stop the copy.
    fs::rename(server.folder(), current);
    fs::rename(older, server.folder());
    EXPECT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  }

  [[nodiscard]] std::map<fs::path, std::string> archived() const {
    std::map<fs::path, std::string> files;
    for (const fs::path& path : fs::directory_iterator(own_archive)) files[path] = read_file(path);
    return files;
  }

  void expect_refusal() {
    const auto before = archived();
    ASSERT_THROW(server.start(), std::runtime_error);
    expect_halt();
    EXPECT_TRUE(archived() == before);
  }

  void expect_halt() {
    ASSERT_TRUE(eventually([&] { return !server.running(); }));
    EXPECT_EQ(server.wait(), halted);
    for (const char* words : {"old disk", "Serve the current one", "restor", "--new-history"}) {
      EXPECT_THAT(server.log(), HasSubstr(words));
    }
  }

  [[nodiscard]] std::string served(bool checked = true) {
    checked ? server.start() : server.start_unchecked();
    db = connect();
    return text(db, parts[0]);
  }

  // Serves the old disk, and has a backup get the archive past the file that would prove it old.
  void pass_the_proof() {
    fs::remove(own_archive / archive_end_name);
    faults.turn_on("sector-at", 0);
    faults.turn_on("bad-sector");
    ASSERT_EQ(served(/*checked=*/false), "old");
    ASSERT_TRUE(reports("is stuck"));
    for (const char* name : {"second", "third"}) {
      ASSERT_THAT(ask({"backup", scratch.path() / name}), succeeds());
      ASSERT_TRUE(caught_up());
    }
  }

  const fs::path older = scratch.path() / "older";
  const fs::path current = scratch.path() / "current";
  fs::path own_archive;
  CommitNumber last = 0;
};

TEST_F(OldDisk, IsRefusedAndTheCurrentOneIsStillServed) {
  expect_refusal();
  fs::remove_all(server.folder());
  fs::rename(current, server.folder());
  EXPECT_EQ(served(), "confirmed");
  EXPECT_TRUE(healthy());
}

TEST_F(OldDisk, IsRefusedAndARestoreLosesNothing) {
  expect_refusal();
  fs::remove_all(server.folder());
  EXPECT_THAT(run_strake({"restore", backup, server.folder(), "--archive", archive}),
              reaches(last));
  EXPECT_EQ(served(), "confirmed");
}

TEST_F(OldDisk, IsRefusedUntilItIsAdoptedAsANewHistory) {
  expect_refusal();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  expect_refusal();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--new-history"}), succeeds());
  EXPECT_EQ(served(), "old");
  EXPECT_TRUE(reports("no backup"));
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(OldDisk, CanBeKeptWithANewArchive) {
  expect_refusal();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  const fs::path new_archive = scratch.path() / "new-archive";
  ASSERT_THAT(run_strake({"archive", "set", server.folder(), new_archive}),
              fails(halted, "strake archive skip"));
  ASSERT_THAT(run_strake({"archive", "skip", server.folder()}), succeeds());
  server.set_archive(new_archive);
  ASSERT_EQ(served(), "old");
  back_up_again();
  const CommitNumber later = write("later");
  EXPECT_TRUE(healthy());
  EXPECT_THAT(run_strake({"restore", backup, target, "--archive", new_archive}), reaches(later));
}

TEST_F(OldDisk, KA1IsRefusedByAnArchiveThatTheStartDoesNotName) {
  server.set_flags({});
  expect_refusal();
}

TEST_F(OldDisk, KA1IsRefusedThoughTheStartNamesANewArchive) {
  server.set_flags({"--archive", scratch.path() / "other"});
  ASSERT_THROW(server.start(), std::runtime_error);
  EXPECT_EQ(server.wait(), Exit::wrong_folder);
  EXPECT_THAT(server.log(), HasSubstr("was set at " + archive.string()));
}

TEST_F(Archive, KA1IsAwaitedThoughTheStartDoesNotNameIt) {
  server.stop();
  fs::rename(archive, scratch.path() / "away");
  server.set_flags({});
  server.start_waiting();
  server.stop();
  server.start_waiting();
  fs::rename(scratch.path() / "away", archive);
  server.await_ready();
}

TEST_F(OldDisk, KA2ServesNobodyUntilItsArchiveIsMounted) {
  fs::rename(archive, scratch.path() / "away");
  fs::create_directory(archive);
  const ReservedPort metrics;
  server.set_flags({"--archive", archive, "--metrics", metrics.address()});
  server.start_waiting();
  EXPECT_TRUE(eventually([&] {
    return run({"curl", "--silent", "--noproxy", "*", "--write-out", "%{http_code}",
                metrics.address() + "/health"})
        .out.ends_with("archive skip " + server.folder().string() + "`\n503");
  }));
  fs::rename(scratch.path() / "away", archive);
  expect_halt();
  EXPECT_THAT(server.log(), testing::Not(HasSubstr(" ready ")));
}

TEST_F(OldDisk, KA2ServesNobodyUntilItsArchiveAnswers) {
  fs::remove(own_archive / archive_end_name);
  faults.turn_on("sector-at", 0);
  for (const char* fault : {"bad-sector", "held-sector"}) faults.turn_on(fault);
  server.start_waiting();
  for (const char* fault : {"bad-sector", "held-sector"}) faults.turn_off(fault);
  expect_halt();
  EXPECT_THAT(server.log(), testing::Not(HasSubstr(" ready ")));
}

TEST_F(OldDisk, KA12IsJudgedAlikeByVerifyAndServe) {
  expect_refusal();
  EXPECT_THAT(run_strake({"verify", server.folder()}), fails(Exit::halted, "old disk"));
  fs::remove_all(server.folder());
  fs::rename(current, server.folder());
  write_file(server.folder() / "address", read_file(server.folder() / "archive-state"));
  EXPECT_THAT(run_strake({"verify", server.folder()}), succeeds());
  EXPECT_EQ(served(), "confirmed");
}

TEST_F(OldDisk, StaysRefusedWithoutTheArchive) {
  expect_refusal();
  server.set_flags({});
  expect_refusal();
}

TEST_F(OldDisk, IsRefusedAfterItHasMadeCommitsOfItsOwn) {
  fs::rename(archive, scratch.path() / "away");
  ASSERT_EQ(served(/*checked=*/false), "old");
  for (int i = 0; i < 5; ++i) write("astray " + std::to_string(i));
  server.stop();
  fs::rename(scratch.path() / "away", archive);
  expect_refusal();
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(OldDisk, IsRefusedByAnArchiveThatItCannotWrite) {
  const PrivateFile other_server(Directory(own_archive), archive_end_name, O_RDWR);
  other_server.lock();
  expect_refusal();
}

TEST_F(OldDisk, IsRefusedByAnArchiveThatHasLostItsEnd) {
  fs::remove(own_archive / archive_end_name);
  expect_refusal();
}

TEST_F(OldDisk, IsRefusedByAnArchiveWhoseFilesCannotBeRead) {
  faults.turn_on("sector-at", 0);
  faults.turn_on("bad-sector");
  expect_refusal();
}

// A backup gets the archive past its newest file, and nothing else says how far that goes.
class OldDiskWithAnUnreadFile : public OldDisk {
 public:
  void SetUp() override {
    fs::remove(own_archive / archive_end_name);
    struct stat newest{};
    ASSERT_EQ(stat(newest_file_in(own_archive).c_str(), &newest), 0);
    faults.turn_on("bad-start", static_cast<std::int64_t>(newest.st_ino));
    ASSERT_EQ(served(/*checked=*/false), "old");
    ASSERT_THAT(ask({"backup", later_backup}), succeeds());
    ASSERT_TRUE(healthy());
  }

  void expect_restores_to_lose_nothing() {
    for (const fs::path& from : {backup, later_backup}) {
      fs::remove_all(target);
      EXPECT_THAT(run_strake({"restore", from, target, "--archive", archive}), reaches(last));
    }
  }

  const fs::path later_backup = scratch.path() / "later";
};

TEST_F(OldDiskWithAnUnreadFile, StopsOnceThatCanBeRead) {
  faults.turn_off("bad-start");
  expect_halt();
  expect_restores_to_lose_nothing();
}

TEST_F(OldDiskWithAnUnreadFile, IsRefusedAtALaterStart) {
  server.stop();
  faults.turn_off("bad-start");
  expect_restores_to_lose_nothing();
  ASSERT_THROW(server.start(), std::runtime_error);
  expect_halt();
}

TEST_F(OldDisk, StopsOnceAMissingArchiveIsBack) {
  fs::rename(archive, scratch.path() / "away");
  ASSERT_EQ(served(/*checked=*/false), "old");
  write("astray");
  EXPECT_TRUE(reports("is its disk mounted?"));
  fs::rename(scratch.path() / "away", archive);
  expect_halt();
  EXPECT_THAT(restore(), reaches(last));
  server.set_flags({});
  expect_refusal();
}

TEST_F(OldDisk, StopsOnceAFileThatABackupPassedCanBeRead) {
  pass_the_proof();
  faults.turn_off("bad-sector");
  expect_halt();
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(OldDisk, IsRefusedByAFileThatAnEarlierRunPassed) {
  pass_the_proof();
  server.stop();
  faults.turn_off("bad-sector");
  EXPECT_THAT(restore(), reaches(last));
  EXPECT_THAT(run_strake({"restore", scratch.path() / "third", scratch.path() / "other",
                          "--archive", archive}),
              reaches(last));
  try {
    server.start();
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): unless its disk is slow.
  }
  expect_halt();
}

TEST_F(OldDisk, HidesNoPassedCommitBehindItsOwn) {
  pass_the_proof();
  for (int i = 0; i < 3; ++i) write("astray " + std::to_string(i));
  ASSERT_TRUE(caught_up());
  server.stop();
  faults.turn_off("bad-sector");
  EXPECT_THAT(run_strake({"restore", scratch.path() / "third", scratch.path() / "other",
                          "--archive", archive}),
              fails(corrupt, "another copy"));
  EXPECT_THAT(restore_until(std::to_string(last)), reaches(last));
}

TEST_F(OldDisk, StopsOnceAnArchiveThatHungAnswers) {
  fs::remove(own_archive / archive_end_name);  // Only the other files can be made to hang.
  faults.turn_on("sector-at", 0);
  faults.turn_on("bad-sector");
  faults.turn_on("held-sector");
  ASSERT_EQ(served(/*checked=*/false), "old");
  EXPECT_TRUE(reports("the archive is"));
  faults.turn_off("bad-sector");
  faults.turn_off("held-sector");
  expect_halt();
}

}  // namespace
}  // namespace strake::test
