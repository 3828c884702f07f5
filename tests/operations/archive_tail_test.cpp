// What a power cut or damage does to an archive whose newest records are forced only in its tail.
#include "archive/writer.hpp"
#include "backup/archive_reader.hpp"
#include "operations/excerpts.hpp"
#include "operations/fixture.hpp"

namespace strake::test {
namespace {

using testing::ThrowsMessage;

class ArchiveWithATail : public testing::Test {
 protected:
  static constexpr std::uint64_t history = 7;
  static constexpr std::uint64_t tail_bytes = 8 << 20;

  ArchiveWithATail() { start(0); }

  // As a server does that has recovered this commit.
  void start(CommitNumber recovered) {
    writer.reset();
    source.epochs.push_back({100 + source.epochs.size(), recovered});
    writer.emplace(directory, source, /*file_bytes=*/1 << 30);
    writer->append({through = recovered});
    writer->use_tail(tail_bytes);
  }

  void commit(std::size_t size, const std::function<void()>& await_log = [] {}) {
    writer->append(excerpt_after(through, size), await_log);
    ++through;
  }

  [[nodiscard]] CommitNumber restorable() const {
    return backup::ArchiveReader::open(folder.path(), history)->verify([](auto, auto) {}).second;
  }

  ArchiveSource source{history};
  TempFolder folder;
  const Directory directory = Directory(folder.path()).make_child(history_folder_name(history));
  const fs::path file = directory.path() / archive_file_name(0);
  const fs::path tail = directory.path() / archive_tail_name;
  const fs::path end = directory.path() / archive_end_name;
  std::optional<ArchiveWriter> writer;
  CommitNumber through = 0;
};

TEST_F(ArchiveWithATail, SurvivesTheLossOfAnyBlocksThatItsFileHadNotForced) {
  const std::size_t forced = fs::file_size(file);
  for (const std::size_t size : {10, 9000, 10}) commit(size);
  writer.reset();
  const std::string whole = read_file(file);
  const std::string its_end = read_file(end);
  const std::size_t blocks = (whole.size() - forced) / block_size;
  for (unsigned lost = 0; lost < 1U << blocks; ++lost) {
    std::string left = whole;
    for (std::size_t i = 0; i < blocks; ++i) {
      if ((lost >> i & 1) != 0) left.replace(forced + i * block_size, block_size, block_size, '\0');
    }
    left.resize(whole.size() - lost % (blocks + 1) * block_size);
    write_file(file, left);
    write_file(end, its_end);
    ASSERT_EQ(restorable(), 3) << lost;

    start(3);  // The log may have let those commits go.
    writer.reset();
    ASSERT_EQ(read_file(file), whole) << lost;
  }
  EXPECT_EQ(directory.list().size(), 3) << "nothing was put aside as damaged";
}

TEST_F(ArchiveWithATail, ACommitThatTheLogNeverForcedCountsForNothing) {
  commit(10);
  const std::string before = read_file(tail);
  EXPECT_THROW(commit(5000, [] { throw DiskError("the power fails"); }), DiskError);
  ASSERT_NE(read_file(tail), before);
  EXPECT_EQ(restorable(), 1);
  for (std::size_t offset = 20; offset < fs::file_size(end); offset += block_size) {
    flip_byte(end, offset);
    EXPECT_EQ(restorable(), 1) << "with damage at " << offset;
    flip_byte(end, offset);
  }

  start(1);  // Nor is it taken for proof of an old disk.
  EXPECT_EQ(restorable(), 1);
  commit(10);
  EXPECT_EQ(restorable(), 2);
}

TEST_F(ArchiveWithATail, NoDamageToItsTailAndEndMakesAPowerCutLoseACommitUnnoticed) {
  const std::size_t forced = fs::file_size(file);
  commit(10);
  commit(10);
  writer.reset();
  fs::resize_file(file, forced);
  for (const std::size_t offset : {std::size_t{20}, block_size + 20}) {
    flip_byte(end, offset);
    EXPECT_EQ(restorable(), 2) << offset;
    flip_byte(tail, forced + block_size + 20);
    EXPECT_THAT([&] { std::ignore = restorable(); }, ThrowsMessage<Corrupt>(HasSubstr("lacks")));
    flip_byte(tail, forced + block_size + 20);
    flip_byte(end, offset);
    flip_byte(tail, forced + offset);
    EXPECT_THAT([&] { std::ignore = restorable(); }, ThrowsMessage<Corrupt>(HasSubstr("lacks")));
    flip_byte(tail, forced + offset);
  }
  fs::remove(tail);
  EXPECT_THAT([&] { std::ignore = restorable(); }, ThrowsMessage<Corrupt>(HasSubstr("lacks")));
}

TEST_F(ArchiveWithATail, ProvesADiskOldAfterAPowerCutThoughItsEndIsDamaged) {
  const std::size_t forced = fs::file_size(file);
  commit(10);
  commit(10);
  writer.reset();
  source.epochs.push_back({200, 1});
  const std::string its_end = read_file(end);
  for (std::size_t offset = 20; offset < its_end.size(); offset += block_size) {
    fs::resize_file(file, forced);
    write_file(end, its_end);
    flip_byte(end, offset);
    EXPECT_THROW(ArchiveWriter(directory, source, 1 << 30), ForeignArchive) << offset;
  }
}

TEST_F(ArchiveWithATail, KeepsAllThatItsFileMayLoseAsTheRingGoesRound) {
  for (bool tidies = false; fs::file_size(file) < 5 * tail_bytes / 2;) {
    commit(250'000);
    tidies |= through > 40;  // Until then the ring fills.
    if (tidies) writer->tidy();
    const std::string whole = read_file(file);
    fs::resize_file(file, SlotFile::read<ArchiveEnd>(directory, archive_end_name)->forced->offset);
    ASSERT_EQ(restorable(), through);
    write_file(file, whole);
  }
}

TEST_F(ArchiveWithATail, OneThatCannotBeReadIsReportedAndCostsNothingOnceItCan) {
  const std::size_t forced = fs::file_size(file);
  commit(10);
  commit(10);
  writer.reset();
  const std::string whole = read_file(file);
  const auto is_named = ThrowsMessage<DiskError>(HasSubstr(tail.string()));
  fs::rename(tail, folder.path() / "sound");
  fs::create_directories(tail / "unreadable");
  for (const std::string& rest : {std::string(), std::string(whole.size() - forced, '\0')}) {
    write_file(file, whole.substr(0, forced) + rest);
    EXPECT_THAT([&] { std::ignore = restorable(); }, is_named);
    EXPECT_THAT([&] { start(2); }, is_named);
  }
  fs::remove_all(tail);
  fs::rename(folder.path() / "sound", tail);
  start(2);
  EXPECT_EQ(restorable(), 2);
}

TEST_F(ArchiveWithATail, OneThatCannotBeReadStopsNoServerWhoseFileIsWhole) {
  commit(10);
  writer.reset();
  fs::remove(tail);
  fs::create_directories(tail / "unreadable");
  EXPECT_THROW(std::ignore = restorable(), DiskError) << "verify reads everything";
  EXPECT_EQ(ArchiveWriter(directory, source, 1 << 30).through(), 1);
}

TEST_F(ArchiveWithATail, GivesItsCommitsWithoutTheEndAndNamesThemAsUnsure) {
  commit(10);
  const std::string forced = read_file(file);
  commit(10);
  commit(10);
  writer.reset();
  fs::remove(end);
  for (const std::string& rest : {std::string(), std::string(block_size, '\0')}) {
    write_file(file, forced + rest);
    CommitNumber reached = 0;
    const auto note = [&](const ArchiveRecord& record) {
      if (const auto* whole = std::get_if<WholeCommit>(&record)) reached = whole->number;
      return true;
    };
    const auto reader = backup::ArchiveReader::open(folder.path(), history);
    EXPECT_THAT([&] { reader->read({}, note, [](auto, auto) {}); },
                ThrowsMessage<Corrupt>(HasSubstr("Commits 2 to 3 are only in its tail")));
    EXPECT_EQ(reached, 3);
  }
}

TEST_F(ArchiveWithATail, NeedsNoneOnceItIsClosed) {
  commit(10);
  writer->close();
  EXPECT_FALSE(fs::exists(tail));
  EXPECT_EQ(restorable(), 1);
}

}  // namespace
}  // namespace strake::test
