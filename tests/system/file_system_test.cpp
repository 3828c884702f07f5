// File systems that lack something, fail in part, or forget what was not forced.
#include <fcntl.h>
#include <sys/mman.h>

#include <set>

#include <gmock/gmock.h>

#include "backup/verify.hpp"
#include "folder/errors.hpp"
#include "folder/folder.hpp"
#include "store/disk/frame.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/pages/page_file.hpp"
#include "support/process.hpp"
#include "system/calls.hpp"

namespace strake::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class FileSystem : public testing::Test {
 protected:
  static constexpr std::size_t size = 4 * block_size;

  // A file of `size` sevens.
  std::unique_ptr<File> make_file() {
    disk.emplace(folder.path());
    disk->make_folder("log");
    auto file = disk->create("log/file");
    EXPECT_TRUE(file->reserve(size));
    std::ranges::fill(memory.get(size), std::byte{7});
    file->write(0, memory.get(size));
    std::ranges::fill(memory.get(size), std::byte{});
    return file;
  }

  std::function<void(int)> note_path() {
    return [this](int file) {
      paths.insert(fs::read_symlink("/proc/self/fd/" + std::to_string(file)));
    };
  }

  TempFolder folder;
  const fs::path home = fs::canonical(folder.path());
  std::optional<PosixDisk> disk;
  storage::Blocks memory;
  std::set<fs::path> paths;
  SystemCalls calls;
};

TEST_F(FileSystem, E4AShortReadIsNotTheEndOfTheFile) {
  const auto file = make_file();
  for (const std::size_t given : {0, 512, 5000}) {
    calls.bytes_to_read = [given, first = true](off_t, std::size_t all) mutable {
      return std::exchange(first, false) ? given : all;
    };
    const Bytes bytes = memory.read(*file, 0, size + block_size);
    EXPECT_EQ(std::ranges::count(bytes.first(size), std::byte{7}), size) << given;
    EXPECT_EQ(std::ranges::count(bytes.subspan(size), std::byte{}), block_size);
  }
}

TEST_F(FileSystem, E4AReadThatStaysShortIsReportedWithItsPlace) {
  const auto file = make_file();
  calls.bytes_to_read = [](off_t offset, std::size_t) { return 4608 - offset; };
  EXPECT_THAT([&] { std::ignore = memory.read(*file, 0, size); },
              ThrowsMessage<DiskError>(HasSubstr("log/file at byte 4608")));
}

TEST_F(FileSystem, E56WithoutDirectIoTheCacheIsDroppedBeforeRecovery) {
  calls.refuse_direct_io = true;
  make_file();
  disk.reset();
  calls.on_dropping_cache = note_path();
  disk.emplace(folder.path());
  EXPECT_THAT(paths, testing::Contains(home / "log/file"));
}

TEST_F(FileSystem, BU1TheCacheIsDroppedBeforeRecoveryThoughDirectIoIsAccepted) {
  make_file();
  disk.reset();
  calls.on_dropping_cache = note_path();
  disk.emplace(folder.path());
  EXPECT_THAT(paths, testing::Contains(home / "log/file"));
}

// A page file of sevens, which is read through the kernel's cache.
class CachedPageFile : public FileSystem {
 protected:
  CachedPageFile() {
    calls.refuse_direct_io = true;
    make_file()->force();
    disk->make_folder("pages");
    fs::rename(home / "log/file", home / storage::PageFile::name);
    pages.emplace(*disk, storage::Identity{.slab_bytes = size}, size);
  }

  // The kernel does not drop what is mapped.
  [[nodiscard]] std::shared_ptr<void> pin() const {
    const Descriptor file = Directory(home / "pages").open("images", O_RDONLY);
    void* mapped = mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file.get(), 0);
    EXPECT_NE(mapped, MAP_FAILED);
    return {mapped, [](void* at) { munmap(at, size); }};
  }

  std::optional<storage::PageFile> pages;
  const storage::ImageAddress last{1, 1, {size - block_size, block_size}};
};

TEST_F(CachedPageFile, BU1ACachedBlockDoesNotShowThatTheDiskWorks) {
  bool cached = true;
  calls.on_dropping_range = [&](off_t offset, off_t) { cached = cached && offset != 0; };
  calls.bytes_to_read = [&](off_t at, std::size_t all) { return cached && at == 0 ? all : 0; };
  EXPECT_THROW(std::ignore = pages->read_again(last), DiskError);
}

TEST_F(CachedPageFile, BU1NorDoBlocksThatCannotBeDropped) {
  const auto pinned = pin();
  calls.bytes_to_read = [&](off_t at, std::size_t all) {
    return std::cmp_less(at, last.location.offset()) ? all : 0;
  };
  EXPECT_THROW(std::ignore = pages->read_again(last), DiskError);
}

TEST_F(CachedPageFile, BU1ABadChecksumIsDamageThoughNothingCanBeDropped) {
  const auto pinned = pin();
  EXPECT_FALSE(pages->read_again(last).has_value());
}

TEST_F(FileSystem, M2SpaceIsReservedWhereItCannotBeAllocatedAhead) {
  calls.refuse_allocation = true;
  const auto file = make_file();
  ASSERT_TRUE(file->reserve(2 * size));
  EXPECT_EQ(file->size(), 2 * size);
  const Bytes bytes = memory.read(*file, 0, 2 * size);
  EXPECT_EQ(std::ranges::count(bytes.first(size), std::byte{7}), size);
  EXPECT_EQ(std::ranges::count(bytes.last(size), std::byte{}), size);
}

TEST_F(FileSystem, M2ReadsWorkWithoutAsynchronousIo) {
  const auto file = make_file();
  calls.refuse_asynchronous_io = true;
  const auto into = memory.get(size);
  const std::array reads{File::Read{0, into.first(size / 2)},
                         File::Read{size / 2, into.last(size / 2)}};
  std::async(std::launch::async, [&] { file->read(reads); }).get();  // A thread has its own queue.
  EXPECT_EQ(std::ranges::count(into, std::byte{7}), size);
}

TEST_F(FileSystem, E17InitForcesEveryNameOnTheWay) {
  fs::create_directories(home / "made/before");
  fs::create_directories(home / "other/disk/log");
  fs::create_directories(home / "linked");
  fs::create_directory_symlink(home / "other/disk/log", home / "linked/log");
  calls.on_force = note_path();
  Folder::create(home / "a/b/db");
  Folder::create(home / "made/before");
  Folder::create(home / "linked");
  EXPECT_THAT(paths, testing::IsSupersetOf({home, home / "a", home / "a/b", home / "made",
                                            home / "other", home / "other/disk"}));
}

TEST_F(FileSystem, E49AnInitThatRunsOutOfRoomAtAnyFileDoesNotBlockTheNext) {
  for (int files = 0;; ++files) {
    const fs::path path = home / std::to_string(files);
    calls.no_room_for_name = [left = files]() mutable { return left-- <= 0; };
    try {
      Folder::create(path);
      EXPECT_GT(files, 8);
      return;
    } catch (const Error&) {
      calls.no_room_for_name = nullptr;
    }
    ASSERT_NO_THROW(Folder::create(path)) << files;
  }
}

TEST_F(FileSystem, C5ADatabaseVerifiesOnAReadOnlyMount) {
  Folder::create(home);
  calls.read_only = true;
  EXPECT_THAT(backup::verify(home, [](auto, auto) {}), HasSubstr("ok: a database"));
}

TEST_F(FileSystem, C5AnAccountIsRevokedThoughTheDiskIsFull) {
  Folder::create(home);
  PosixDisk disk(home);
  calls.no_room_for_name = [] { return true; };
  Store store(disk, {}, 1);
  ASSERT_EQ(store.write_accounts({.revision = 1, .change = AccountRevoked{"admin"}}),
            Admission::granted);
  EXPECT_FALSE(Folder(home).accounts().by_name.contains("admin"));
}

TEST_F(FileSystem, E55AnOldDiskIsMarkedThoughItIsFull) {
  Folder::create(home);
  const Folder database(home);
  calls.no_room_for_name = [] { return true; };
  database.mark_behind("a client says so");
  calls.no_room_for_name = nullptr;
  EXPECT_THROW(database.require_current(), Halted);
  database.adopt(false);
  EXPECT_NO_THROW(database.require_current());
}

}  // namespace
}  // namespace strake::test
