#include <ranges>

#include <fmt/core.h>

#include "archive/mark.hpp"
#include "archive/survey.hpp"
#include "archive/writer.hpp"
#include "backup/archive_reader.hpp"
#include "operations/archive_fixture.hpp"
#include "operations/excerpts.hpp"

namespace strake::test {
namespace {

TEST_F(Archive, CarriesABackupForwardAcrossACrash) {
  db.update([&](Transaction& tx) { tx.create(tx.create_file("later"), bytes_of(noise(900'000))); });
  server.restart();
  const std::vector<ObjectId> used = use_up_ids();
  write("after the crash");
  const Contents before = contents_of(db);
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(contents_of(db), before);
  expect_fresh_ids(db, used);
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(run_strake({"verify", archive}), prints(StartsWith("ok: an archive")));
  EXPECT_EQ(archived_histories(Directory(archive)).size(), 2);
}

TEST_F(Archive, StopsAtACommit) {
  const CommitNumber good = write("good");
  write("bad");
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(restore_until(std::to_string(good + 5)), fails(misuse, "the archive ends at commit"));
  EXPECT_THAT(restore_until("0"), fails(misuse, "older backup"));
  EXPECT_THAT(restore_until("2031-02-30 10:00"), fails(misuse, "--until takes"));
  replace_database({"restore", "--archive", archive, "--until", std::to_string(good), backup});
  EXPECT_EQ(text(db, parts[0]), "good");
}

class StuckArchive : public Archive {
 public:
  StuckArchive() {
    server.stop();
    fs::rename(archive, away);
    write_file(archive, "in the way");
    server.start_unchecked();
    EXPECT_TRUE(eventually([&] { return get("/health").starts_with("the archive is stuck"); }));
  }

  void free() const {
    fs::remove(archive);
    fs::rename(away, archive);
    EXPECT_TRUE(caught_up());
  }

  const fs::path away = scratch.path() / "away";
};

TEST_F(StuckArchive, IsReportedAndLosesNothingWithinItsLimit) {
  write(noise(8 << 20));
  server.kill();
  server.start();
  write("kept");
  EXPECT_TRUE(eventually([&] { return server.log().find("is stuck") != std::string::npos; }));
  free();
  EXPECT_THAT(get("/health"), testing::Not(HasSubstr("stuck")));
  EXPECT_TRUE(healthy());
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(text(db, parts[0]), "kept");
}

TEST_F(StuckArchive, LeavesAGapRatherThanFillTheDisk) {
  const std::string large = noise(8 << 20);
  for (int i = 0; i < 12; ++i) write(std::to_string(i) + large);
  EXPECT_TRUE(eventually([&] { return status().at("store").at("log_bytes") < 64 << 20; }));
  const std::size_t before = archived_files(Directory(away / history_folder().filename())).size();
  free();
  EXPECT_THAT(get("/health"), HasSubstr("take a new backup\n503"));
  // The cleaner may overtake the archive again while that catches up. Each gap begins a file.
  EXPECT_EQ(status().at("archive").at("gaps"),
            archived_files(Directory(history_folder())).size() - before);
  EXPECT_THAT(run_strake({"verify", archive}), fails(corrupt, "lacks commits"));
  EXPECT_THAT(run_strake({"restore", backup, target, "--archive", archive}),
              fails(corrupt, "--until"));

  // W15d. Neither a restart nor a backup that fails ends the alarm. Nor does an upgrade, after
  // which the database remembers nothing of its archive (D4).
  server.kill();
  ASSERT_TRUE(fs::remove(server.folder() / "archive-state"));
  server.start();
  Command cramped = strake_command({"backup", target, "--url", server.url()});
  cramped.insert(cramped.begin(), {"prlimit", "--fsize=4096"});
  ASSERT_NE(run(cramped).code, 0);
  ASSERT_TRUE(caught_up());
  EXPECT_THAT(get("/health"), HasSubstr("take a new backup\n503"));

  const auto began = std::chrono::steady_clock::now();
  back_up_again();
  // The server waits only this long for the archive to note a backup, and a stall may use that up.
  if (std::chrono::steady_clock::now() - began < std::chrono::seconds(3)) {
    EXPECT_THAT(get("/health"), testing::Not(HasSubstr("take a new backup")));
  }
  EXPECT_TRUE(healthy());
  write("after the gap");
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(text(db, parts[0]), "after the gap");
}

TEST_F(StuckArchive, E57LosesNoGrantWithTheLogThatItSkips) {
  // Each grant takes a block of the log, and no commit is among them.
  ObjectId reserved{};
  for (int i = 0; status().at("store").at("log_bytes_written") < 20 << 20; ++i) {
    Transaction tx = db.begin();
    if (i == 1) reserved = tx.reserve(file, 2000);
    for (int j = 0; j < 200; ++j) tx.create_file(std::to_string(j));
    tx.abort();
  }
  ASSERT_TRUE(eventually([&] { return status().at("store").at("log_bytes") < 16 << 20; }));
  free();
  db.update([&](Transaction& tx) {
    tx.create_at(reserved, bytes_of("reserved"));
    tx.create(tx.create_file("later"), bytes_of("later"));
  });
  EXPECT_TRUE(healthy());
  const Contents before = contents_of(db);
  replace_database({"restore", "--archive", archive, backup});
  EXPECT_EQ(contents_of(db), before);
}

class ArchiveFiles : public testing::Test {
 public:
  static constexpr std::uint64_t history = 7;

  // As a server would that has just started.
  void append(CommitNumber after, CommitNumber through) const {
    ArchiveWriter writer(directory(), source, /*file_bytes=*/5 * block_size);
    for (; after < through; ++after) writer.append(excerpt_after(after));
  }
  [[nodiscard]] Ran verify() const { return run_strake({"verify", folder.path()}); }
  [[nodiscard]] Directory directory() const {
    return Directory(folder.path()).make_child(history_folder_name(history));
  }
  [[nodiscard]] std::vector<fs::path> files() const {
    std::vector<fs::path> paths;
    for (const CommitNumber after : archived_files(directory())) {
      paths.push_back(directory().path() / archive_file_name(after));
    }
    return paths;
  }

  ArchiveSource source{history, {{.id = 100}}};
  TempFolder folder;
};

TEST_F(ArchiveFiles, CarryOnFromWhereverACrashCutTheLastOne) {
  append(0, 11);
  const fs::path last = files().back();
  const std::string whole = read_file(last);
  for (std::size_t size = 0; size < whole.size(); size += 5) {
    if (size % block_size > 150 && size % 500 != 0) continue;  // The rest is padding.
    for (const std::string& garbage : {std::string(), std::string(64, '\0')}) {
      write_file(last, whole.substr(0, size) + garbage);
      append(3, 11);
      ASSERT_EQ(read_file(last), whole) << size;
    }
  }
  EXPECT_THAT(verify(), prints(HasSubstr("from commit 0 to commit 11")));
}

TEST_F(ArchiveFiles, O5OneThatIsCutBetweenTwoWritesIsNoticed) {
  ArchiveWriter writer(directory(), source, /*file_bytes=*/100 * block_size);
  const auto add = [&](CommitNumber after) { writer.append(excerpt_after(after)); };
  add(0);
  const std::string earlier = read_file(files().back());
  add(1);
  write_file(files().back(), earlier);
  EXPECT_THROW(add(2), DiskError);
}

TEST_F(ArchiveFiles, MF10SayThatTheyAreBehindWhileCommitsOutrunThem) {
  ArchiveMark{.commit = 2}.write(directory());
  ArchiveWriter writer(directory(), source, /*file_bytes=*/100 * block_size);
  writer.append(excerpt_after(0));
  EXPECT_THAT(verify(), prints(HasSubstr("was behind")));
  ArchiveMark{.commit = 1}.write(directory());  // As a primary may that has been replaced.
  EXPECT_THAT(verify(), prints(HasSubstr("was behind")));
  writer.append(excerpt_after(1));
  EXPECT_THAT(verify(), prints(testing::Not(HasSubstr("was behind"))));
}

TEST_F(ArchiveFiles, ThatAreDamagedOrMissingAreNamed) {
  append(0, 20);
  const fs::path second = files().at(1);
  const std::string sound = read_file(second);
  flip_byte(second, 50);
  EXPECT_THAT(verify(), fails(corrupt, second));
  write_file(second, sound.substr(0, sound.size() - 16));
  EXPECT_THAT(verify(), fails(corrupt, second));
  fs::remove(second);
  EXPECT_THAT(verify(), fails(corrupt, "lacks commits"));
}

TEST_F(ArchiveFiles, W15TheNewestIsMissedToo) {
  append(0, 20);
  const fs::path newest = files().back();
  fs::remove(newest);
  EXPECT_THAT(verify(), fails(corrupt, newest));
  fs::remove(directory().path() / archive_end_name);
  EXPECT_THAT(verify(), fails(corrupt, newest));
}

// It lists a file that `end` does not name yet, and the server seals that before it is read.
TEST_F(ArchiveFiles, AV2AReaderMissesNoneThatAServerHasJustBegun) {
  append(0, 2);
  const fs::path end = directory().path() / archive_end_name;
  const std::string earlier = read_file(end);
  const std::size_t count = files().size();
  CommitNumber last = 2;
  for (; files().size() == count; ++last) append(last, last + 1);
  const std::string later = read_file(end);
  write_file(end, earlier);
  const auto reader = backup::ArchiveReader::open(folder.path(), history).value();
  write_file(end, later);
  append(last, 20);
  EXPECT_GT(reader.verify([](std::uint64_t, std::uint64_t) {}).second, last);
}

TEST_F(ArchiveFiles, AServerNoticesWhichAreMissingSinceItsBackup) {
  append(0, 20);
  const std::vector<CommitNumber> afters = archived_files(directory());
  ArchiveSurvey survey(directory(), history);
  EXPECT_EQ(survey.last_gap(0, afters.back()), std::nullopt);
  const fs::path second = files().at(1);
  const std::string sound = read_file(second);
  fs::remove(second);
  EXPECT_EQ(survey.last_gap(0, afters.back()), afters.at(2));
  EXPECT_EQ(survey.last_gap(afters.at(2), afters.back()), std::nullopt);
  write_file(second, sound.substr(0, sound.size() / 2));
  EXPECT_EQ(survey.last_gap(0, afters.back()), afters.at(2));
  write_file(second, sound);
  EXPECT_EQ(survey.last_gap(0, afters.back()), std::nullopt);
}

// The log may reach back to before the old folder's newest file, to its start, or to within it.
TEST_F(ArchiveFiles, AC2ThoseOfANewFolderAreNamedAfterAllTheOldOnes) {
  append(0, 10);
  const CommitNumber newest = archived_files(directory()).back();
  const TempFolder old;
  fs::rename(directory().path(), old.path() / "files");
  fs::remove(old.path() / "files" / archive_end_name);
  source.epochs.push_back({.id = 101, .after = 10});
  for (const auto remembered : {std::optional(newest), std::optional<CommitNumber>()}) {
    for (CommitNumber log = 0; log <= 10; ++log) {
      SCOPED_TRACE(log);
      fs::remove_all(directory().path());
      source.newest_file = remembered;
      append(log, 11);
      append(log, 20);
      ASSERT_GT(archived_files(directory()).front(), newest);
      EXPECT_THAT(verify(), prints(HasSubstr(fmt::format("from commit {} to commit 20", log))));
      const CommitNumber live = archived_files(directory()).back();
      ArchiveSurvey survey(directory(), history);
      EXPECT_EQ(survey.last_gap(0, live).value_or(0), log);

      fs::copy(old.path() / "files", directory().path());
      EXPECT_EQ(survey.last_gap(0, live), std::nullopt);
      EXPECT_THAT(verify(), prints(HasSubstr("from commit 0 to commit 20")));
    }
  }
}

TEST_F(ArchiveFiles, AC2NorIsTheNameOfOneThatIsMissingUsedAgain) {
  append(0, 10);
  const fs::path newest = files().back();
  const std::string bytes = read_file(newest);
  fs::remove(newest);
  append(0, 20);
  EXPECT_FALSE(fs::exists(newest));
  EXPECT_THAT(verify(), prints(HasSubstr("from commit 0 to commit 20")));
  write_file(newest, bytes);
  EXPECT_THAT(verify(), prints(HasSubstr("from commit 0 to commit 20")));
}

TEST_F(ArchiveFiles, AC1AServerNoticesOneThatIsNamedAfterItsOwn) {
  append(0, 20);
  ArchiveSurvey survey(directory(), history);
  EXPECT_THROW(std::ignore = survey.last_gap(0, archived_files(directory()).at(1)), Error);
}

// An old folder's files, and after them a new folder's, which reach back to its first.
class OverlappingFiles : public ArchiveFiles {
 protected:
  void SetUp() override {
    append(0, 20);
    ASSERT_GT(files().size(), 3);
    fs::remove(directory().path() / archive_end_name);
    const TempFolder old;
    fs::rename(directory().path(), old.path() / "files");
    source.epochs.push_back({.id = 101, .after = 20});
    append(1, 25);
    fs::copy(old.path() / "files", directory().path());
  }

  [[nodiscard]] CommitNumber commits_restored() const {
    CommitNumber reached = 0;
    const auto count = [&](const ArchiveRecord& record) {
      reached += std::holds_alternative<WholeCommit>(record) ? 1 : 0;
      return true;
    };
    const auto reader = backup::ArchiveReader::open(folder.path(), history).value();
    reader.read({}, count, [](std::uint64_t, std::uint64_t) {});
    return reached;
  }
};

TEST_F(OverlappingFiles, AC1ARestorePassesAGapThatAnyLaterOneCovers) {
  fs::remove(files().at(1));
  EXPECT_EQ(commits_restored(), 25);
}

TEST_F(OverlappingFiles, AC1ARestorePassesDamageThatAnyLaterOneCovers) {
  flip_byte(files().at(1), block_size + 10);
  ASSERT_THAT(verify(), fails(corrupt, files().at(1)));
  EXPECT_EQ(commits_restored(), 25);
}

TEST_F(ArchiveFiles, AnEndThatSaysNothingOfAccountsIsRead) {
  append(0, 10);
  const Buffer whole = encode(SlotFile::read<ArchiveEnd>(directory(), archive_end_name).value());
  fs::remove(directory().path() / archive_end_name);
  std::ignore = SlotFile(directory(), archive_end_name, whole.part(0, 40)).file();
  EXPECT_THAT(verify(), prints(HasSubstr("to commit 10")));
  append(10, 12);
  EXPECT_THAT(verify(), prints(HasSubstr("to commit 12")));
}

TEST_F(ArchiveFiles, AU1AnEndUnderItsEarlierNameCountsAndIsRenamed) {
  append(0, 10);
  const fs::path earlier = directory().path() / "end";
  fs::rename(directory().path() / archive_end_name, earlier);
  EXPECT_THAT(verify(), prints(HasSubstr("to commit 10")));
  const fs::path newest = files().back();
  const std::string bytes = read_file(newest);
  fs::remove(newest);
  EXPECT_THAT(verify(), fails(corrupt, newest));
  write_file(newest, bytes);

  const std::string stale = read_file(earlier);
  append(10, 22);
  EXPECT_FALSE(fs::exists(earlier));
  write_file(earlier, stale);  // As in a copy that is brought up to date, and never loses a file.
  EXPECT_THAT(verify(), prints(HasSubstr("to commit 22")));
  fs::resize_file(files().back(), block_size);
  EXPECT_THAT(verify(), fails(corrupt, "it ends too soon"));
}

TEST_F(ArchiveFiles, AC4NoCopyThatWasCutShortVerifies) {
  append(0, 10);
  fs::remove(directory().path() / archive_end_name);
  for (const std::vector<fs::path> all = files(); const fs::path& last : std::views::reverse(all)) {
    for (const std::size_t size : {fs::file_size(last), block_size, std::size_t{40}}) {
      fs::resize_file(last, size);
      EXPECT_THAT(verify(), fails(corrupt, "is missing")) << last << ' ' << size;
    }
    fs::remove(last);
  }
}

// E47. The archive reads what is forced, which may be more than the store has made readable.
TEST_F(ArchiveFiles, OnlyAnotherEpochsCommitsAreTakenForAnotherCopys) {
  append(0, 5);
  EXPECT_NO_THROW(append(5, 6));
  source.epochs.push_back({.id = 101, .after = 6});
  EXPECT_NO_THROW(append(2, 8));
  source.epochs.back() = {.id = 102, .after = 4};
  EXPECT_THROW(append(4, 20), Error);
  source.epochs.push_back({.id = 103, .after = 20});
  EXPECT_THROW(append(20, 21), Error);
}

}  // namespace
}  // namespace strake::test
