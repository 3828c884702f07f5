// An archive's files, written with no server.
#include <unistd.h>

#include <set>

#include "backup/until_time.hpp"
#include "folder/archive_place.hpp"
#include "folder/archive_writer.hpp"
#include "operations/fixture.hpp"
#include "store/disk.hpp"

namespace strake::test {
namespace {

// As in Linux, a failed force forgets that bytes are unwritten, though they can still be read.
struct LossyCache {
  using Byte = std::pair<std::string, off_t>;

  static std::string path_of(int descriptor) {
    return fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  }

  void on_write(int descriptor, off_t offset, ssize_t size) {
    const std::string path = path_of(descriptor);
    if (!path.ends_with(".log")) return;
    for (off_t at = offset; at < offset + size; ++at) dirty.emplace(path, at);
  }

  bool force(int descriptor) {
    const bool works = forces_before_failure-- != 0;
    std::erase_if(dirty, [&, path = path_of(descriptor)](const Byte& byte) {
      if (byte.first != path) return false;
      works ? void(lost.erase(byte)) : void(lost.insert(byte));
      return true;
    });
    return works;
  }

  int forces_before_failure = 0;
  std::set<Byte> dirty;
  std::set<Byte> lost;
};

thread_local std::optional<LossyCache> lossy_cache;

}  // namespace

// The linker sends the library's calls here.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __real_fsync(int descriptor);
extern "C" int __wrap_fsync(int descriptor) {
  if (!lossy_cache || lossy_cache->force(descriptor)) return __real_fsync(descriptor);
  errno = EIO;
  return -1;
}

extern "C" ssize_t __real_pwrite(int descriptor, const void* bytes, size_t size, off_t offset);
extern "C" ssize_t __wrap_pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  const ssize_t wrote = __real_pwrite(descriptor, bytes, size, offset);
  if (lossy_cache) lossy_cache->on_write(descriptor, offset, wrote);
  return wrote;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace {

using backup::WallTime;
using testing::ThrowsMessage;

WallTime minute(int number) { return WallTime(std::chrono::minutes(number)); }

class ArchiveFiles : public testing::Test {
 public:
  static constexpr std::uint64_t history = 7;

  ArchiveFiles() { fs::create_directory(history_folder(folder.path(), history)); }

  // As a server would that has just started.
  [[nodiscard]] ArchiveWriter open(CommitNumber newest) const {
    return {folder.path(), {history, epochs, newest}, /*file_bytes=*/250};
  }

  void append(CommitNumber after, CommitNumber through) const {
    ArchiveWriter writer = open(through);
    for (; after < through; ++after) {
      const WallTime time = minute(after < minutes.size() ? minutes[after] : 0);
      writer.append({after, {}, {{after + 1, time, {Redo()}}}});
    }
  }

  [[nodiscard]] Ran verify() const { return run_strake({"verify", folder.path()}); }
  [[nodiscard]] auto files() const { return archived_files(folder.path(), history); }

  // For a backup of commit 1.
  [[nodiscard]] std::optional<CommitNumber> commit_at(int time) const {
    return backup::commit_at(minute(time), {{.history = history, .commit = 1}},
                             {folder.path(), history, {1}}, [](auto... /*progress*/) {});
  }

  TempFolder folder;
  std::vector<Epoch> epochs = {{11, 0}};
  std::vector<int> minutes;  // The time of each commit.
};

TEST_F(ArchiveFiles, CarryOnFromWhereverACrashCutTheLastOne) {
  append(0, 10);
  ASSERT_LT(files().back().after, 10);
  const fs::path last = files().back().path;
  const std::string whole = read_file(last);
  for (std::size_t size = 0; size < whole.size(); size += 5) {
    for (const std::string& garbage : {std::string(), std::string(64, '\0')}) {
      write_file(last, whole.substr(0, size) + garbage);
      append(3, 10);
      ASSERT_EQ(read_file(last), whole) << size;
    }
  }
  EXPECT_THAT(verify(), prints(HasSubstr("from commit 0 to commit 10")));
}

TEST_F(ArchiveFiles, ThatAreDamagedOrMissingAreNamed) {
  append(0, 20);
  const fs::path second = files().at(1).path;
  const std::string sound = read_file(second);
  flip_byte(second, 50);
  EXPECT_THAT(verify(), fails(corrupt, second));
  write_file(second, sound.substr(0, sound.size() - 16));
  EXPECT_THAT(verify(), fails(corrupt, second));
  fs::remove(second);
  EXPECT_THAT(verify(), fails(corrupt, "lacks commits"));
}

TEST_F(ArchiveFiles, CarryOnAcrossEpochs) {
  for (CommitNumber through = 3; through < 30; through += 3) {
    append(std::max<CommitNumber>(through, 5) - 5, through);
    epochs.push_back({100 + through, through});  // A run with no commits.
    epochs.push_back({200 + through, through});
  }
  EXPECT_THAT(verify(), prints(HasSubstr("from commit 0 to commit 27")));
}

// W15a, wherever the other copy's log now begins.
TEST_F(ArchiveFiles, NeverTakeCommitsOfAnotherTimeline) {
  append(0, 11);
  epochs.push_back({12, 8});
  for (const CommitNumber after : {0, 8, 11, 15}) {
    EXPECT_THAT([&] { append(after, 20); }, ThrowsMessage<Error>(HasSubstr("an old copy")));
  }
  EXPECT_THAT(verify(), prints(HasSubstr("to commit 11")));
  while (files().back().after > 4) fs::remove(files().back().path);
  EXPECT_THAT([&] { append(0, 20); }, ThrowsMessage<Error>(HasSubstr("an old copy")));
}

TEST_F(ArchiveFiles, HaveOneWriterAtATime) {
  const ArchiveWriter first = open(0);
  EXPECT_THAT([&] { append(0, 1); }, ThrowsMessage<Error>(HasSubstr("another server")));
}

// W15b, for each force in turn.
TEST_F(ArchiveFiles, AreWrittenAgainAfterAFailedForce) {
  for (int failing = 0; failing < 25; ++failing) {
    fs::remove_all(history_folder(folder.path(), history));
    fs::create_directory(history_folder(folder.path(), history));
    lossy_cache = LossyCache{failing};
    EXPECT_THROW(append(0, 9), DiskError);
    append(0, 9);
    const LossyCache cache = std::exchange(lossy_cache, std::nullopt).value();
    for (const auto& [path, offset] : cache.lost) flip_byte(path, offset);
    ASSERT_THAT(verify(), prints(HasSubstr("to commit 9"))) << failing;
  }
}

// W15c.
TEST_F(ArchiveFiles, ThatHaveLostTheirEndSaySoUntilItIsBack) {
  append(0, 11);
  ASSERT_EQ(files().back().after, 11);
  const fs::path empty = files().back().path;
  fs::remove(empty);
  EXPECT_THAT(verify(), fails(corrupt, empty));
  fs::resize_file(files().back().path, fs::file_size(files().back().path) - 20);
  EXPECT_THAT(verify(), fails(corrupt, "lacks commits 11 to 11"));
  while (!files().empty()) {
    fs::remove(files().back().path);
    EXPECT_THAT(verify(), fails(corrupt, "lacks commits"));
  }
  open(11).append({});
  EXPECT_THAT(verify(), fails(corrupt, "lacks commits 1 to 11"));
  append(0, 11);
  EXPECT_THAT(verify(), succeeds());
  fs::remove(history_folder(folder.path(), history) / "end");
  EXPECT_THAT(verify(), fails(corrupt, "end is missing"));
}

// W16b.
TEST_F(ArchiveFiles, NameTheCommitsThatAStepOfTheClockLeavesToChooseFrom) {
  minutes = {10, 20, 90, 30, 40, 50, 100, 110, 25, 120};
  append(0, 8);
  const auto refuses = [&](int time, const std::string& words) {
    EXPECT_THAT([&] { return commit_at(time); }, ThrowsMessage<Misuse>(testing::EndsWith(words)));
  };
  refuses(5, "use an older backup");
  EXPECT_EQ(commit_at(10), 1);
  EXPECT_EQ(commit_at(25), 2);
  refuses(45, "commit 2 or 5");
  EXPECT_EQ(commit_at(95), 6);
  EXPECT_EQ(commit_at(200), std::nullopt);
  append(8, 9);
  refuses(95, "commit 6 or 9");
  append(9, 10);
  refuses(45, "commit 2 or 5 or 9");
  EXPECT_EQ(commit_at(115), 9);
}

// W16a.
TEST_F(ArchiveFiles, ThatLackTheCommitOfAFormat1BackupDoNotDateIt) {
  minutes = {10, 20, 30};
  append(1, 3);
  EXPECT_THAT([&] { return commit_at(15); }, ThrowsMessage<Misuse>(HasSubstr("does not date it")));
}

// Before anything has been archived.
TEST(ArchivePlace, KnowsADiskThatShouldBeMounted) {
  const TempFolder tables;
  const auto missing = [&](const fs::path& path) {
    return missing_mount(path, tables.path() / "fstab", tables.path() / "mounts");
  };
  write_file(tables.path() / "fstab", "a / ext4 rw 0 1\nb /yard/far\\040disk/ xfs nofail 0 2\n");
  write_file(tables.path() / "mounts", "a / ext4 rw 0 0\n");
  EXPECT_EQ(missing("/yard/far disk/archive"), "/yard/far disk");
  EXPECT_EQ(missing("/yard/far disks"), std::nullopt);
  write_file(tables.path() / "mounts", "b /yard/far\\040disk xfs rw 0 0\n");
  EXPECT_EQ(missing("/yard/far disk/archive"), std::nullopt);
}

}  // namespace
}  // namespace strake::test
