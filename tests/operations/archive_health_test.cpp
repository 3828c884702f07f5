// While health is ok, a restore reaches every confirmed commit.
#include <sys/stat.h>

#include "api/connect/connect.hpp"
#include "archive/mark.hpp"
#include "archive/state.hpp"
#include "engine/writing/work.hpp"
#include "operations/archive_fixture.hpp"

namespace strake::test {
namespace {

void copy_folder(const fs::path& from, const fs::path& to) {
  fs::copy(from, to, fs::copy_options::recursive);
}

std::int64_t inode_of(const fs::path& file) {
  struct stat status{};
  EXPECT_EQ(stat(file.c_str(), &status), 0);
  return static_cast<std::int64_t>(status.st_ino);
}

std::string time_in(const Ran& restore) {
  const std::size_t time = restore.out.find(" of ") + 4;
  return restore.out.substr(time, restore.out.find(' ', time) - time);
}

TEST_F(Archive, E51HasEveryCommitThatWasConfirmedWhileItWasHealthy) {
  const fs::path folder = history_folder();
  for (int i = 0; i < 10; ++i) {
    ASSERT_TRUE(healthy());
    const std::size_t logged = server.log().size();
    const std::string mark = "confirmed " + noise(16);
    set(db, parts[0], mark);
    if (read_file(newest_file_in(folder)).find(mark) != std::string::npos) continue;
    ASSERT_TRUE(
        eventually([&] { return server.log().find("behind", logged) != std::string::npos; }));
  }
}

TEST_F(FaultyArchive, E46ThatStallsIsReportedBeforeACommitGoesWithoutIt) {
  faults.turn_on("stall");
  write("alone");
  EXPECT_THAT(get("/health"), HasSubstr("the archive is behind"));
  const CommitNumber last = write("also alone");
  faults.turn_off("stall");
  ASSERT_TRUE(healthy());
  server.kill();
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(FaultyArchive, E4ABadSectorIsNotTheEndAndCutsNothing) {
  ASSERT_TRUE(caught_up());
  back_up_again();
  write(noise(2 << 20));
  const CommitNumber last = write("past the sector");
  const fs::path folder = history_folder();
  server.stop();
  const fs::path file = newest_file_in(folder);
  fs::remove(folder / archive_file_name(0));  // It came before the backup, and has that byte too.
  const std::string whole = read_file(file);
  faults.turn_on("bad-sector");
  const auto names_the_place = fails(disk_error, "byte 1048576 of " + file.string());
  EXPECT_THAT(restore({}, faults.wrapper()), names_the_place);
  Command verify = faults.wrapper();
  verify.insert(verify.end(), {strake_command({}).front(), "verify", archive});
  EXPECT_THAT(run(verify), names_the_place);

  server.start();
  EXPECT_TRUE(reports("byte 1048576"));
  EXPECT_TRUE(read_file(file) == whole);
  faults.turn_off("bad-sector");
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(FaultyArchive, E57APassingErrorCutsNothing) {
  outrun_the_log();
  const CommitNumber last = write("last");
  server.stop();
  faults.turn_on("vanish");
  server.start();
  ASSERT_TRUE(eventually([&] { return !faults.is_on("vanish"); }));
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(FaultyArchive, W15WritesAgainWhatAFailedForceCovered) {
  ASSERT_TRUE(caught_up());
  const auto forced = static_cast<std::int64_t>(fs::file_size(newest_file_in(history_folder())));
  faults.turn_on("failed-force");
  faults.turn_on("unwritten", forced);
  const CommitNumber last = write("in doubt");
  ASSERT_TRUE(eventually([&] { return !faults.is_on("failed-force"); }));
  EXPECT_TRUE(eventually([&] { return !faults.is_on("unwritten"); }));
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(FaultyArchive, WithNoTailCountsNothingThatAFailedForceCoveredUntilItIsWrittenAgain) {
  server.stop();
  faults.turn_on("no-tail");
  server.start();
  ASSERT_TRUE(caught_up());
  const auto forced = static_cast<std::int64_t>(fs::file_size(newest_file_in(history_folder())));
  faults.turn_on("failed-force");
  faults.turn_on("unwritten", forced);
  const CommitNumber last = write("in doubt");
  ASSERT_TRUE(caught_up());
  EXPECT_FALSE(faults.is_on("unwritten"));
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(FaultyArchive, TakesACommitAgainWhoseForceOfTheTailFailed) {
  faults.turn_on("failed-tail");
  const CommitNumber last = write("in doubt");
  ASSERT_TRUE(caught_up());
  EXPECT_FALSE(faults.is_on("failed-tail"));
  EXPECT_THAT(server.log(), HasSubstr("the archive is stuck"));
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(Archive, W15ThatHasLostItsEndNeitherVerifiesNorRestores) {
  const CommitNumber good = write("good");
  ASSERT_TRUE(caught_up());
  const fs::path file = newest_file_in(history_folder());
  const std::uintmax_t size = fs::file_size(file);
  write("lost");
  server.stop();
  fs::resize_file(file, size);
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, file));
  EXPECT_THAT(restore(), fails(corrupt, "--until " + std::to_string(good)));
  EXPECT_THAT(restore_until(std::to_string(good)), reaches(good));
}

// The power fails during a force of the file, and garbles every block that was being written.
TEST_F(FaultyArchive, C1APowerCutTearsNothingThatWasForcedAndC3IsItsEnd) {
  server.stop();
  faults.turn_on("no-tail");
  server.start();
  const CommitNumber last = write("forced");
  ASSERT_TRUE(caught_up());
  const fs::path file = newest_file_in(history_folder());
  const std::uintmax_t forced = fs::file_size(file);
  faults.turn_on("stall");
  write("torn");
  ASSERT_TRUE(eventually([&] { return fs::file_size(file) > forced; }));
  ASSERT_TRUE(
      eventually([&] { return ArchiveMark::read(Directory(history_folder())).commit > last; }));
  server.kill();
  faults.turn_off("stall");
  std::string bytes = read_file(file);
  const std::size_t torn = forced / block_size * block_size;
  write_file(file, bytes.replace(torn, bytes.size(), noise(bytes.size() - torn)));

  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  const Ran restored = restore();
  EXPECT_EQ(restored.code, 23) << "the torn commit was confirmed";
  EXPECT_THAT(restored.out, testing::StartsWith(fmt::format("Restored commit {} ", last)));
  flip_byte(file, torn - 1);
  EXPECT_THAT(restore(), fails(corrupt, file)) << "rot in what was forced is no tear";
  flip_byte(file, torn - 1);
  faults.turn_on("unwritten", static_cast<std::int64_t>(torn) - 1);
  server.start();
  EXPECT_TRUE(healthy());
  EXPECT_TRUE(faults.is_on("unwritten")) << "nor does a start write to a forced block";
  EXPECT_THAT(restore(), reaches(last + 1));
}

TEST_F(Archive, C5KeepsOnlyTheBytesThatItCutsOff) {
  ASSERT_TRUE(caught_up());
  fs::path file = newest_file_in(history_folder());
  const std::uintmax_t sound = fs::file_size(file);
  write("rotten");
  server.stop();
  flip_byte(file, sound + 20);
  const std::string cut = read_file(file).substr(sound);
  server.start();
  ASSERT_TRUE(caught_up());
  EXPECT_TRUE(read_file(file.replace_extension("damaged")) == cut);
}

TEST_F(Archive, E5FollowsACopyThatTakesItsPlace) {
  ASSERT_TRUE(caught_up());
  const fs::path copy = scratch.path() / "copy";
  server.freeze();
  copy_folder(archive, copy);
  fs::rename(archive, scratch.path() / "former");
  fs::rename(copy, archive);
  server.thaw();
  const CommitNumber last = write("after the move");
  ASSERT_TRUE(caught_up());
  ASSERT_TRUE(healthy());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(Archive, AC2TheOldFilesCanBeCopiedOverANewFolder) {
  write("old");
  ASSERT_TRUE(caught_up());
  const fs::path folder = history_folder();
  const fs::path old = scratch.path() / "old";
  server.stop();
  fs::rename(folder, old);
  const fs::path new_disk = scratch.path() / "new-disk";
  server.set_archive(new_disk, /*code=*/23);
  server.start();
  const CommitNumber last = write("new");
  ASSERT_TRUE(caught_up());
  server.stop();

  fs::remove_all(archive);
  fs::rename(new_disk, archive);
  for (const CommitNumber after : archived_files(Directory(old))) {
    fs::copy(old / archive_file_name(after), folder, fs::copy_options::overwrite_existing);
  }
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(FaultyArchive, AC3ABackupNeedsNothingThatWasArchivedBeforeIt) {
  write("rotten " + noise(2 << 20));
  ASSERT_TRUE(caught_up());
  const fs::path rotten = newest_file_in(history_folder());
  flip_byte(rotten, fs::file_size(rotten) - (64 << 10));
  back_up_again();
  const CommitNumber last = write("later");
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore(), reaches(last));
  faults.turn_on("bad-sector");
  EXPECT_THAT(restore({}, faults.wrapper()), reaches(last));
}

TEST_F(FaultyArchive, AU3ABadSectorFromBeforeTheBackupStopsNoRestoreByTime) {
  write(noise(2 << 20));
  ASSERT_TRUE(caught_up());
  back_up_again();
  const CommitNumber good = write("good");
  ASSERT_TRUE(caught_up());
  const std::string time = time_in(restore());
  write("a mistake");
  ASSERT_TRUE(caught_up());
  faults.turn_on("bad-sector");
  EXPECT_THAT(restore({"--until", time}, faults.wrapper()), reaches(good));
}

TEST_F(FaultyArchive, AU3ABackupGetsItPastABadSectorThatAStartHasMet) {
  write(noise(2 << 20));
  ASSERT_TRUE(caught_up());
  const fs::path unreadable = newest_file_in(history_folder());
  server.stop();
  const std::string bytes = read_file(unreadable);
  faults.turn_on("bad-sector");
  server.start();
  write("before the backup");
  ASSERT_TRUE(reports("is stuck"));
  back_up_again();
  const CommitNumber last = write("later");
  ASSERT_TRUE(caught_up());
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore({}, faults.wrapper()), reaches(last));
  EXPECT_TRUE(read_file(unreadable) == bytes);
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
}

TEST_F(FaultyArchive, BC1ASlowBadSectorIsLeftAloneUntilABackupHasFinished) {
  write(noise(2 << 20));
  ASSERT_TRUE(caught_up());
  const fs::path end = history_folder() / archive_end_name;
  server.stop();
  faults.turn_on("bad-sector");
  faults.turn_on("slow-sector");
  server.start();
  ASSERT_TRUE(reports("byte 1048576"));
  const auto before_the_survey = std::chrono::steady_clock::now();
  ASSERT_NO_FATAL_FAILURE(fail_a_backup());
  ASSERT_TRUE(reports("may have a gap"));

  faults.turn_on("held-sector");
  faults.turn_on("sector-unread");
  ASSERT_TRUE(eventually([&] { return !faults.is_on("sector-unread"); }));
  // The read and its rest, which a stall of the machine can only make longer.
  EXPECT_GE(std::chrono::steady_clock::now() - before_the_survey, std::chrono::seconds(2 + 10));

  faults.turn_on("sector-unread");
  write("while the retry waits");
  ASSERT_TRUE(caught_up());
  // With no commits, only a survey forces the end, and only then does its other block change.
  for (int surveys = 0; surveys < 3; ++surveys) {
    const std::string before = read_file(end);
    ASSERT_TRUE(eventually([&] {
      const std::string now = read_file(end);
      return now.substr(0, block_size) != before.substr(0, block_size) &&
             now.substr(block_size) != before.substr(block_size);
    }));
  }
  EXPECT_TRUE(faults.is_on("sector-unread"));
  EXPECT_TRUE(reports("may have a gap"));
  faults.turn_off("held-sector");
  back_up_again();
  const CommitNumber last = write("later");
  ASSERT_TRUE(caught_up());
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore({}, faults.wrapper()), reaches(last));
}

TEST_F(FaultyArchive, NoCommitWaitsForASurvey) {
  write(noise(2 << 20));
  ASSERT_TRUE(caught_up());
  const fs::path earlier = newest_file_in(history_folder());
  ASSERT_NO_FATAL_FAILURE(fail_a_backup());  // It begins a file, and the earlier is still needed.
  ASSERT_TRUE(eventually([&] { return newest_file_in(history_folder()) != earlier; }));
  for (const char* fault : {"held-sector", "sector-unread", "bad-sector"}) faults.turn_on(fault);
  fs::resize_file(earlier, fs::file_size(earlier) + 1);  // So a survey has to read it.
  ASSERT_TRUE(eventually([&] { return !faults.is_on("sector-unread"); }));

  write("while the survey waits");
  EXPECT_TRUE(caught_up());
  faults.turn_off("held-sector");
}

TEST_F(FaultyArchive, BF4ASlowReadErrorThatHasPassedIsNoLongerReported) {
  write(noise(2 << 20));
  ASSERT_TRUE(caught_up());
  server.stop();
  faults.turn_on("bad-sector");
  faults.turn_on("slow-sector");
  server.start();
  ASSERT_TRUE(reports("byte 1048576"));
  ASSERT_NO_FATAL_FAILURE(fail_a_backup());
  ASSERT_TRUE(reports("may have a gap"));
  faults.turn_off("bad-sector");
  EXPECT_TRUE(healthy());
}

TEST_F(FaultyArchive, BK3ABadSectorAfterAFilesLastCommitStopsNoRestore) {
  write(noise(2 << 20));
  ASSERT_TRUE(caught_up());
  const fs::path file = newest_file_in(history_folder());
  const std::uintmax_t after_commits = fs::file_size(file);
  server.restart();
  ASSERT_TRUE(eventually([&] { return fs::file_size(file) > after_commits; }));
  server.stop();
  faults.turn_on("sector-at", static_cast<std::int64_t>(after_commits));
  faults.turn_on("bad-sector");
  EXPECT_THAT(restore({}, faults.wrapper()), fails(disk_error, file)) << "it may hide a commit";
  server.start();
  ASSERT_TRUE(reports("is stuck"));
  ASSERT_NO_FATAL_FAILURE(fail_a_backup());
  const CommitNumber last = write("later");
  ASSERT_TRUE(caught_up());
  ASSERT_TRUE(healthy());
  server.stop();

  EXPECT_THAT(restore({}, faults.wrapper()), reaches(last));
  const Command by_time{"--until", time_in(restore())};
  EXPECT_THAT(restore(by_time, faults.wrapper()), reaches(last));
  faults.turn_off("sector-at");  // Now it is within a commit.
  EXPECT_THAT(restore({}, faults.wrapper()), fails(disk_error, file));
  EXPECT_THAT(restore(by_time, faults.wrapper()), fails(disk_error, file));
}

TEST_F(FaultyArchive, BK2VerifyReadsTheSmallFilesOfADatabase) {
  server.stop();
  Command verify = faults.wrapper();
  verify.insert(verify.end(), {strake_command({}).front(), "verify", server.folder()});
  EXPECT_THAT(run(verify), succeeds());
  for (const char* name : {"archive-state", "archive-link", "address"}) {
    faults.turn_on("bad-start", inode_of(server.folder() / name));
    EXPECT_THAT(run(verify), fails(disk_error, server.folder() / name));
    faults.turn_off("bad-start");
  }
  const fs::path state = server.folder() / "archive-state";
  write_file(state, std::string(2 * block_size, '\0'));
  EXPECT_THAT(run(verify), fails(corrupt, state));
}

TEST_F(FaultyArchive, BK2ABadSectorInItsStateOrLinkDoesNotStopIt) {
  for (const char* name : {"archive-state", "archive-link"}) {
    SCOPED_TRACE(name);
    server.stop();
    const fs::path file = server.folder() / name;
    fs::create_hard_link(file, scratch.path() / name);  // So that no other file gets its inode.
    faults.turn_on("bad-start", inode_of(file));
    server.start();
    write("before the backup");
    ASSERT_TRUE(caught_up());
    back_up_again();
    const CommitNumber last = write("later");
    ASSERT_TRUE(healthy());
    server.stop();
    EXPECT_FALSE(fs::equivalent(file, scratch.path() / name));
    EXPECT_THAT(restore(), reaches(last));
    faults.turn_off("bad-start");
    server.start();
  }
}

TEST_F(Archive, BQ4EitherBlockOfItsStateKnowsTheNewestBackup) {
  const std::uint64_t history = std::stoull(history_folder().filename(), nullptr, 16);
  write("earlier");
  back_up_again();
  const CommitNumber newest = status().at("commit");
  const Directory database(server.folder());
  ASSERT_TRUE(
      eventually([&] { return ArchiveState::read(database, history).needed_from == newest; }));
  server.stop();
  const ArchiveState state = ArchiveState::read(database, history);
  for (const std::size_t block : {std::size_t{0}, block_size}) {
    flip_byte(server.folder() / "archive-state", block + 20);
    EXPECT_TRUE(ArchiveState::read(database, history) == state) << block;
    flip_byte(server.folder() / "archive-state", block + 20);
  }
}

TEST_F(FaultyArchive, BK4AListThatCannotBeRemovedFailsNoFinishedCommand) {
  const CommitNumber last = write("last");
  faults.turn_on("list-stays");
  fs::remove_all(backup);
  Command backing_up = faults.wrapper();
  backing_up.insert(backing_up.end(),
                    {strake_command({}).front(), "backup", backup, "--url", server.url()});
  EXPECT_THAT(run(backing_up), succeeds());
  server.stop();
  EXPECT_THAT(restore({}, faults.wrapper()), reaches(last));
  for (const fs::path& folder : {backup, target}) {
    EXPECT_TRUE(fs::exists(folder / "unfinished"));
    EXPECT_NE(run_strake({"restore", backup, folder}).code, 0) << "nor is it cleared away";
    EXPECT_THAT(run_strake({"verify", folder}), succeeds());
  }
}

TEST_F(Archive, BK4ARestoreThatItsDiskFailsDoesNotBlockTheNext) {
  const Faults faults;  // Not the server's, which renames files of its own at any time.
  for (const bool removable : {true, false}) {
    faults.turn_on("failed-rename");
    if (!removable) faults.turn_on("no-removal");
    ASSERT_THAT(restore({}, faults.wrapper()), fails(disk_error, "rename"));
    EXPECT_EQ(fs::exists(target), !removable);
    EXPECT_THAT(run_strake({"restore", backup, target}), succeeds());
  }
}

TEST_F(FaultyArchive, BQ8ABackupHidesNoUnreadableFileFromARestore) {
  const fs::path folder = history_folder();
  const CommitNumber last = write(noise(2 << 20));
  ASSERT_TRUE(caught_up());
  server.stop();
  fs::remove(folder / archive_end_name);  // As in format 1, nothing says how far the files go.
  const fs::path unreadable = newest_file_in(folder);
  faults.turn_on("bad-sector");
  faults.turn_on("stall");  // So nothing can take that file's place.
  server.start_unchecked();
  ASSERT_TRUE(reports(unreadable));
  ASSERT_THAT(ask({"backup", scratch.path() / "later"}), succeeds());
  // It has got as far as it can.
  ASSERT_TRUE(eventually([&] {
    const fs::path newest = newest_file_in(folder);
    return newest != unreadable && fs::file_size(newest) > 0;
  }));
  server.kill();
  faults.turn_off("stall");
  EXPECT_THAT(restore({}, faults.wrapper()), fails(disk_error, unreadable));
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(FaultyArchive, BQ2ABackupDuringAReadOutageCostsNoFile) {
  const Directory folder(history_folder());
  write("earlier");
  ASSERT_THAT(ask({"backup", scratch.path() / "second"}), succeeds());
  write("later");
  ASSERT_TRUE(caught_up());
  server.stop();
  const std::vector<CommitNumber> files = archived_files(folder);
  folder.remove(archive_end_name);  // The outage would leave it blank.
  faults.turn_on("sector-at", 0);
  faults.turn_on("bad-sector");
  server.start_unchecked();
  ASSERT_TRUE(reports("is stuck"));
  ASSERT_THAT(ask({"backup", scratch.path() / "third"}), succeeds());
  ASSERT_TRUE(caught_up());
  ASSERT_THAT(archived_files(folder), testing::IsSupersetOf(files));
  faults.turn_off("bad-sector");
  const CommitNumber last = write("after the outage");
  ASSERT_TRUE(caught_up());
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(FaultyArchive, BC4ATornEndIsNoDamageInAFileThatABackupHasPassed) {
  write(noise(2 << 20));
  ASSERT_TRUE(caught_up());
  const fs::path torn = newest_file_in(history_folder());
  server.stop();
  write_file(torn, read_file(torn) + noise(block_size));
  faults.turn_on("bad-sector");
  server.start();
  ASSERT_TRUE(reports("byte 1048576"));
  back_up_again();
  write("later");
  ASSERT_TRUE(caught_up());
  server.stop();
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  flip_byte(torn, 1 << 20);
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, torn.string() + " is damaged"));
}

TEST_F(FaultyArchive, BC3ABadSectorInItsEndStopsNeitherANamedCommitNorABackup) {
  const CommitNumber good = write("good");
  const fs::path end = history_folder() / archive_end_name;
  server.stop();
  fs::create_hard_link(end, scratch.path() / "kept");  // So that no other file gets its inode.
  faults.turn_on("bad-start", inode_of(end));
  EXPECT_THAT(restore({}, faults.wrapper()), fails(disk_error, end));
  EXPECT_THAT(restore({"--until", std::to_string(good)}, faults.wrapper()), reaches(good));

  server.start();
  ASSERT_TRUE(reports(end));
  back_up_again();
  const CommitNumber last = write("later");
  ASSERT_TRUE(caught_up());
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore({}, faults.wrapper()), reaches(last));
}

TEST_F(Archive, AU1ACopyInTheOrderOfNamesIsWholeWhileOthersCommit) {
  back_up_again();
  write("in a later file");
  ASSERT_TRUE(caught_up());
  const fs::path folder = history_folder();
  const fs::path copy = scratch.path() / "copy" / folder.filename();
  fs::create_directories(copy);
  for (const fs::path& file : std::set<fs::path>(fs::directory_iterator(folder), {})) {
    fs::copy(file, copy);
    write("meanwhile");
    ASSERT_TRUE(caught_up());
  }
  EXPECT_THAT(run_strake({"verify", copy.parent_path()}), succeeds());
  EXPECT_THAT(run_strake({"restore", backup, target, "--archive", copy.parent_path()}), succeeds());

  fs::copy(folder / archive_end_name, copy, fs::copy_options::overwrite_existing);
  EXPECT_THAT(run_strake({"verify", copy.parent_path()}), fails(corrupt, "order of their names"));
}

TEST_F(Archive, AU1ACopyWhoseEndCameFirstMayHaveLaterFiles) {
  const fs::path folder = history_folder();
  const fs::path copy = scratch.path() / "copy" / folder.filename();
  fs::create_directories(copy);
  fs::copy(folder / archive_end_name, copy);
  write("meanwhile");
  back_up_again();
  write("in a later file");
  ASSERT_TRUE(caught_up());
  server.stop();
  fs::copy(folder, copy, fs::copy_options::recursive | fs::copy_options::skip_existing);
  EXPECT_THAT(run_strake({"verify", copy.parent_path()}), succeeds());
}

TEST_F(Archive, AC3AFileWithNoCommitDoesNotServeTheNextBackup) {
  const fs::path empty = history_folder() / archive_file_name(write("earlier"));
  ASSERT_TRUE(caught_up());
  back_up_again();
  ASSERT_TRUE(eventually([&] { return fs::exists(empty) && fs::file_size(empty) > 0; }));
  flip_byte(empty, 50);
  back_up_again();
  const CommitNumber last = write("later");
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(Archive, AV1ABackupOfAnIdleServerNeedsNoEarlierFile) {
  const Directory folder(history_folder());
  const CommitNumber idle = write("earlier");
  ASSERT_TRUE(caught_up());
  back_up_again();
  ASSERT_TRUE(eventually([&] { return archived_files(folder).back() == idle; }));
  const std::vector<CommitNumber> earlier = archived_files(folder);
  back_up_again();
  ASSERT_TRUE(eventually([&] { return archived_files(folder) != earlier; }));
  const CommitNumber last = write("later");
  server.stop();
  for (const CommitNumber after : earlier) {  // So that any read of it fails.
    ASSERT_TRUE(folder.remove(archive_file_name(after)));
    fs::create_directory(folder.path() / archive_file_name(after));
  }
  EXPECT_THAT(restore(), reaches(last));
  for (const CommitNumber after : earlier) fs::remove(folder.path() / archive_file_name(after));
  EXPECT_THAT(restore(), reaches(last));
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
}

TEST_F(Archive, AC4WithoutItsEndRestoresOnlyToACommitThatIsNamed) {
  const CommitNumber last = write("last");
  const fs::path end = history_folder() / archive_end_name;
  server.stop();
  fs::remove(end);
  EXPECT_THAT(restore(), fails(corrupt, end));
  EXPECT_THAT(restore_until(std::to_string(last)), reaches(last));
}

TEST_F(Archive, AfterARestoreLacksABackupUntilOneFinishes) {
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_THAT(get("/health"), testing::EndsWith("503"));
  write("in the new history");
  ASSERT_NO_FATAL_FAILURE(fail_a_backup());
  server.restart();
  EXPECT_TRUE(reports("no backup"));
  back_up_again();
  const CommitNumber last = write("later");
  server.restart();
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(Operations, AnArchiveThatIsBegunLacksABackupUntilOneFinishes) {
  ASSERT_THAT(ask({"backup", backup}), succeeds());
  server.set_flags({"--archive", archive});
  server.restart();
  EXPECT_TRUE(eventually([&] { return get("/health").find("no backup") != std::string::npos; }));
  ASSERT_THAT(ask({"backup", target}), succeeds());
  EXPECT_TRUE(eventually([&] { return get("/health") == "ok\n200"; }));
}

TEST_F(Archive, ABackupGetsItPastDamageToBothBlocksOfItsState) {
  server.stop();
  for (const std::size_t block : {std::size_t{0}, block_size}) {
    flip_byte(server.folder() / "archive-state", block + 20);
  }
  server.start();
  ASSERT_TRUE(reports("is stuck"));
  back_up_again();
  const CommitNumber last = write("later");
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(Archive, TakesNoNoteOfABackupOfAnotherHistoryOrCopy) {
  const auto client = api::connect(server.url(), {});
  const auto [inventory, epoch] = [&] {
    client::Work view(*client);
    return std::pair(view.inventory(false), view.note_backup(protocol::BackupStage::begun).epoch);
  }();
  const auto& [history, commit] = std::pair(inventory.history, inventory.commit);
  EXPECT_THROW(client->note_finished({history + 1, commit, epoch}), HistoryDiscarded);
  EXPECT_THROW(client->note_finished({history, commit + 1, epoch}), HistoryDiscarded);
  EXPECT_THROW(client->note_finished({history, commit, epoch + 1}), HistoryDiscarded);
  EXPECT_THROW(api::connect(server.add_user("ann", "read-write"), {})
                   ->note_finished({history, commit, epoch}),
               Denied);
  EXPECT_NO_THROW(client->note_finished({history, commit, epoch}));
}

class EmptiedArchive : public Archive {
 public:
  EmptiedArchive() {
    outrun_the_log();
    server.stop();
    fs::rename(archive, away);
    fs::create_directory(archive);
  }

  const fs::path away = scratch.path() / "away";
};

TEST_F(EmptiedArchive, W9IsLeftAloneUntilItsFilesAreBack) {
  server.start_unchecked();
  write("kept");
  server.kill();
  server.start();
  const CommitNumber last = write("kept too");
  EXPECT_TRUE(reports("is its disk mounted?"));
  ASSERT_TRUE(fs::is_empty(archive));
  fs::rename(away, archive);
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(EmptiedArchive, W9IsBegunAfreshByABackup) {
  server.start_waiting();
  server.set_archive(archive);
  server.await_ready();
  EXPECT_TRUE(reports("take a new backup"));
  back_up_again();
  const CommitNumber last = write("afresh");
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(EmptiedArchive, KA15IsNotBegunAfreshByABackupAlone) {
  ASSERT_THAT(run_strake({"archive", "skip", server.folder()}), succeeds());
  server.start();
  back_up_again();
  const CommitNumber last = write("kept");
  EXPECT_TRUE(reports("is its disk mounted?"));
  ASSERT_TRUE(fs::is_empty(archive));
  fs::rename(away, archive);
  EXPECT_TRUE(healthy());
  EXPECT_THAT(restore(), reaches(last));
}

TEST_F(Archive, KA15ANewHistoryTakesNoBareMountPointForIt) {
  const fs::path away = scratch.path() / "away";
  for (const bool restored : {true, false}) {
    SCOPED_TRACE(restored);
    server.stop();
    if (restored) fs::remove_all(server.folder());
    ASSERT_THAT(restored ? run_strake({"restore", backup, server.folder(), "--archive", archive})
                         : run_strake({"adopt", server.folder(), "--new-history"}),
                succeeds());
    fs::rename(archive, away);
    fs::create_directory(archive);
    server.start_unchecked();
    back_up_again();
    const CommitNumber last = write("confirmed");
    EXPECT_TRUE(reports("is its disk mounted?"));
    ASSERT_TRUE(fs::is_empty(archive));
    fs::rename(away, archive);
    EXPECT_TRUE(healthy());
    EXPECT_THAT(restore(), reaches(last));
  }
}

TEST_F(Archive, MF8IsMissedAtItsUsualPlaceAfterARestoreFromElsewhere) {
  server.stop();
  fs::rename(archive, target);
  fs::create_directory(archive);
  fs::remove_all(server.folder());
  ASSERT_THAT(run_strake({"restore", backup, server.folder(), "--archive", target}), succeeds());
  server.start_unchecked();
  back_up_again();
  EXPECT_TRUE(reports("is its disk mounted?"));
  EXPECT_TRUE(fs::is_empty(archive));
}

TEST_F(Archive, IsNotMissedIfItWasOnlyPrunedAfterARestore) {
  const fs::path earlier = history_folder();
  server.stop();
  ASSERT_THAT(restore(), succeeds());
  for (const fs::path& gone : {earlier, server.folder()}) fs::remove_all(gone);
  fs::rename(target, server.folder());
  server.start();
  back_up_again();
  EXPECT_TRUE(healthy());
}

TEST_F(Archive, ANewHistoryWithoutItIsAProblemUntilItIsStopped) {
  server.stop();
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--new-history"}), succeeds());
  server.set_flags({});
  server.start();
  back_up_again();
  ASSERT_THAT(get("/health"), HasSubstr("running without its archive"));
  ASSERT_THAT(run_strake({"archive", "stop", server.folder()}), succeeds());
  EXPECT_TRUE(healthy());
}

TEST_F(EmptiedArchive, E5OnANewDiskRestoresWithTheOldOnesFiles) {
  const fs::path new_disk = scratch.path() / "new-disk";
  server.set_archive(new_disk, /*code=*/23);
  fs::remove(server.folder() / "archives-to-mark");  // The old disk is gone for good.
  server.start();
  const CommitNumber last = write("on the new disk");
  EXPECT_TRUE(reports("gap"));
  const fs::path folder = history_folder().filename();
  const fs::path old_file = newest_file_in(away / folder);
  fs::copy(old_file, new_disk / folder / old_file.filename());
  EXPECT_TRUE(healthy());

  fs::remove(archive);
  fs::create_directory_symlink(new_disk, archive);
  EXPECT_THAT(run_strake({"verify", archive}), succeeds());
  EXPECT_THAT(restore(), reaches(last));
}

}  // namespace
}  // namespace strake::test
