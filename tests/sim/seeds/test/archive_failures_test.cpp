// An archive whose disk fails once or twice, at any steps, while its writer begins files.
#include <gmock/gmock.h>

#include "archive/writer.hpp"
#include "backup/archive_reader.hpp"
#include "operations/excerpts.hpp"
#include "sim/seeds/frail_folder.hpp"

namespace strake::sim {
namespace {

struct FailingArchive {
  explicit FailingArchive(std::uint64_t seed) : dice(seed) {}

  void open(bool for_backup = false) {
    writer.emplace(folder, source, /*file_bytes=*/1 << 30, for_backup);
  }
  // As the archiver does after a failure, and a server after a kill.
  void retry(const std::function<void()>& step) {
    for (;;) {
      try {
        if (!writer) open();
        return step();
      } catch (const DiskError&) {
        writer.reset();
        on_failure();
      }
    }
  }
  [[nodiscard]] CommitNumber restorable() const {
    const auto reader = backup::ArchiveReader::open(frail.path(), source.history);
    return reader ? reader->verify([](auto, auto) {}).second : 0;
  }

  Dice dice;
  FrailFolder frail{dice};
  ArchiveSource source{.history = 7, .epochs = {{100}}, .extents = {Extent{}}};
  Directory folder = Directory(frail.path()).make_child(history_folder_name(source.history));
  std::optional<ArchiveWriter> writer;
  std::function<void()> on_failure = [] {};
};

// Runs `work` once for each pair of its disk operations, which fail.
void fail_each_pair(const std::function<void(FailingArchive&)>& work) {
  for (int first = 1, second = 2; !testing::Test::HasFailure(); ++second) {
    SCOPED_TRACE(testing::Message() << "operations " << first << " and " << second);
    FailingArchive archive(first * 100 + second);
    archive.retry([&] { archive.writer->append(test::excerpt_after(0, 10)); });
    int steps = 0;
    archive.frail.before = [&](const auto&) {
      ++steps;
      return steps == first || steps == second;
    };
    EXPECT_NO_THROW(work(archive));
    if (steps < first) return;
    if (steps < second) second = ++first;
  }
}

TEST(ArchiveFailures, NoTwoLeaveAHoleThatAPowerCutShows) {
  fail_each_pair([](FailingArchive& archive) {
    try {
      std::ignore = archive.writer->begin_afresh({1});
    } catch (const DiskError&) {
      archive.writer.reset();  // The server dies, and the backup with it.
    }
    archive.retry([&] { archive.writer->append(test::excerpt_after(1, 50'000)); });
    archive.retry([&] { archive.writer->append(test::excerpt_after(2, 10)); });
    archive.writer.reset();
    archive.frail.cut_power();
    EXPECT_EQ(archive.restorable(), 3);
  });
}

TEST(ArchiveFailures, NoTwoMakeARestoreAskForAFileThatNeverWas) {
  fail_each_pair([](FailingArchive& archive) {
    archive.on_failure = [&] { EXPECT_EQ(archive.restorable(), 1); };
    archive.retry([&] { std::ignore = archive.writer->begin_afresh({1}); });
  });
}

TEST(ArchiveFailures, KF2NoPowerCutLeavesASealedFileThatTheEndDoesNotName) {
  fail_each_pair([](FailingArchive& archive) {
    for (const CommitNumber backup : {1, 5}) {  // The second is past a gap, so nothing is appended.
      try {
        if (!archive.writer) archive.open();
        std::ignore = archive.writer->begin_afresh(test::excerpt_after(backup, 10));
      } catch (const DiskError&) {
        archive.writer.reset();  // The server dies.
      }
    }
    archive.writer.reset();
    archive.frail.cut_power();
    try {
      EXPECT_GE(archive.restorable(), 1);
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("lacks commits 2 to 5"));
    }
  });
}

TEST(ArchiveFailures, ABackupGetsPastAFileThatCanNeverBeWrittenAndLosesNoneOfIt) {
  FailingArchive archive(1);
  archive.open();
  archive.writer->append({});
  archive.writer->use_tail(64 * block_size);
  archive.writer->append(test::excerpt_after(0, 50'000));
  archive.writer.reset();
  archive.frail.make_unwritable(archive.folder.open(archive_file_name(0), O_RDONLY));
  EXPECT_THROW(archive.open(), DiskError);

  archive.open(/*for_backup=*/true);
  ASSERT_TRUE(archive.writer->begin_afresh({1}));
  archive.writer->append(test::excerpt_after(1, 10));
  archive.writer.reset();
  archive.frail.cut_power();
  EXPECT_EQ(archive.restorable(), 2);
}

TEST(ArchiveFailures, ATornFileThatWasPassedUnreadBeforeAGapIsReportedAsThatGap) {
  FailingArchive archive(1);
  archive.open();
  archive.writer->append(test::excerpt_after(0, 10));
  archive.writer.reset();
  {
    const PrivateFile file(archive.folder, archive_file_name(0), O_RDWR);
    file.write(std::string(block_size, 'x'), file.size());
    file.force();
  }
  archive.frail.make_unwritable(archive.folder.open(archive_file_name(0), O_RDONLY));
  int opening_reads = 0;
  while (!archive.writer) try {
      archive.frail.before_read = [left = opening_reads++]() mutable { return left-- <= 0; };
      archive.open(/*for_backup=*/true);
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it needs to read the end, at least.
    }
  archive.frail.before_read = nullptr;
  ASSERT_TRUE(archive.writer->begin_afresh(test::excerpt_after(5, 10)));
  EXPECT_THAT(
      [&] { std::ignore = archive.restorable(); },
      testing::ThrowsMessage<Corrupt>(testing::StartsWith("the archive lacks commits 2 to 5")));
}

// Says how many reads there were.
int back_up_after_a_power_cut(int first_failure, int second_failure) {
  FailingArchive archive(first_failure * 100 + second_failure);
  archive.open();
  archive.writer->append({});
  archive.writer->use_tail(64 * block_size);
  archive.writer->append(test::excerpt_after(0, 50'000));
  archive.writer.reset();
  archive.frail.cut_power();
  int reads = 0;
  archive.frail.before_read = [&] {
    ++reads;
    return reads == first_failure || reads == second_failure;
  };
  while (!archive.writer) try {
      archive.open(/*for_backup=*/true);
    } catch (const DiskError&) {  // NOLINT(bugprone-empty-catch): the archiver tries again too.
    }
  archive.frail.before_read = nullptr;
  EXPECT_TRUE(archive.writer->begin_afresh({1}));
  EXPECT_NO_THROW(EXPECT_EQ(archive.restorable(), 1));
  return reads;
}

TEST(ArchiveFailures, NoTwoFailedReadsMakeABackupGiveUpWhatOnlyTheTailHas) {
  for (int first = 1, second = 2; !HasFailure(); ++second) {
    SCOPED_TRACE(testing::Message() << "reads " << first << " and " << second);
    const int reads = back_up_after_a_power_cut(first, second);
    if (reads < first) return;
    if (reads < second) second = ++first;
  }
}

TEST(ArchiveFailures, APowerCutThatTearsTheHeadersOfPassedFilesIsNoDamage) {
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    FailingArchive archive(seed);
    archive.open();
    archive.writer->append(test::excerpt_after(0, 10));
    // After a backup, the names run ahead of the commits.
    if (seed % 2 == 1) ASSERT_TRUE(archive.writer->begin_afresh({1}));
    archive.source.epochs.push_back({101, 1});
    const auto newest = [&] { return archive_file_name(archived_files(archive.folder).back()); };
    for (std::uint64_t passed = 0; passed <= seed / 2 % 2; ++passed) {
      const std::string last = newest();
      archive.frail.before = [&](const SimDisk::Operation& operation) {
        return operation.kind == SimDisk::Operation::Kind::force && newest() != last;
      };
      EXPECT_THROW(std::ignore = archive.writer->begin_afresh({1}), DiskError);
      archive.writer.reset();
      archive.frail.before = nullptr;
      archive.frail.make_unwritable(archive.folder.open(newest(), O_RDONLY));
      archive.open(/*for_backup=*/true);
    }
    ASSERT_TRUE(archive.writer->begin_afresh({1}));
    archive.writer->append(test::excerpt_after(1, 10, 101));
    archive.writer.reset();
    archive.frail.cut_power();
    EXPECT_NO_THROW(EXPECT_EQ(archive.restorable(), 2));
  }
}

void cut_the_power_as_a_file_begins_after_a_passed_one(std::size_t extents) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    FailingArchive archive(seed);
    archive.source.extents.resize(extents);
    archive.open();
    archive.writer->append(test::excerpt_after(0, 10));
    archive.source.epochs.push_back({101, 1});
    const auto newest = [&] { return archive_file_name(archived_files(archive.folder).back()); };
    for (const bool passes : {true, false}) {
      const std::string last = newest();
      archive.frail.before = [&](const SimDisk::Operation& operation) {
        return operation.kind == SimDisk::Operation::Kind::force && newest() != last;
      };
      EXPECT_THROW(std::ignore = archive.writer->begin_afresh({1}), DiskError);
      archive.writer.reset();
      archive.frail.before = nullptr;
      if (!passes) break;
      archive.frail.make_unwritable(archive.folder.open(newest(), O_RDONLY));
      archive.open(/*for_backup=*/true);
    }
    archive.frail.cut_power();
    EXPECT_NO_THROW(EXPECT_EQ(archive.restorable(), 1));
  }
}

TEST(ArchiveFailures, AFileThatIsJustBeginningAfterAPassedOneIsNoGap) {
  cut_the_power_as_a_file_begins_after_a_passed_one(/*extents=*/1);
}

TEST(ArchiveFailures, NorIsOneThatBeginsWithManyBlocksOfExtents) {
  cut_the_power_as_a_file_begins_after_a_passed_one(/*extents=*/2000);
}

TEST(ArchiveFailures, APowerCutThatTearsTheFirstHeaderIsNoDamage) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    FailingArchive archive(seed);
    archive.open();
    archive.frail.before = [](const SimDisk::Operation& operation) {
      return operation.kind == SimDisk::Operation::Kind::force;
    };
    EXPECT_THROW(archive.writer->append({}), DiskError);
    archive.writer.reset();
    archive.frail.cut_power();
    EXPECT_EQ(archive.restorable(), 0);
  }
}

}  // namespace
}  // namespace strake::sim
