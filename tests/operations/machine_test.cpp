// The server on machines that are unlike a developer's.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>

#include "folder/archive.hpp"
#include "operations/fixture.hpp"
#include "store/frame.hpp"
#include "store/posix_disk.hpp"

namespace strake::test {
namespace {

// Runs `work` on a thread for which one system call fails with `error`.
void with_failing_call(std::uint32_t call, std::uint32_t error, const std::function<void()>& work) {
  const std::jthread thread([&] {
    std::array<sock_filter, 4> filter = {{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
                                          BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1),
                                          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
                                          BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog program{filter.size(), filter.data()};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
    EXPECT_NO_THROW(work());
  });
}

void grow_write_and_read() {
  const TempFolder folder;
  PosixDisk disk(folder.path());
  const auto file = disk.create("log/file");
  storage::Blocks memory;
  const auto blocks = memory.get(2 * block_size);
  std::ranges::fill(blocks, std::byte{7});
  ASSERT_TRUE(file->reserve(block_size));
  file->write(0, blocks.first(block_size));
  ASSERT_TRUE(file->reserve(700 * block_size));
  EXPECT_EQ(file->size(), 700 * block_size);
  file->read(std::array{File::Read{699 * block_size, blocks.first(block_size)},
                        File::Read{0, blocks.last(block_size)}});
  EXPECT_EQ(blocks.front(), std::byte{0});
  EXPECT_EQ(blocks.back(), std::byte{7});
}

TEST(Machine, NeedsNoFallocate) {
  with_failing_call(SYS_fallocate, EOPNOTSUPP, grow_write_and_read);
}
TEST(Machine, NeedsNoAsynchronousReads) {
  with_failing_call(SYS_io_setup, EAGAIN, grow_write_and_read);
}

TEST(Machine, RootLeavesEveryFileToTheFoldersOwner) {
  if (geteuid() != 0) GTEST_SKIP() << "it needs root";
  constexpr uid_t owner = 12345;
  const TempFolder backups;
  ServerProcess server({.flags = {"--archive", backups.path() / "archive"}});
  server.stop();
  fs::remove_all(backups.path() / "archive");
  fs::remove(server.folder() / "archived-to");
  ASSERT_THAT(run({"chown", "-R", std::to_string(owner), server.folder(), backups.path()}),
              succeeds());

  server.start();
  ASSERT_THAT(run_at(server.url(), {"put", "large"}, std::string(40 << 20, 'x')), succeeds());
  server.stop();
  EXPECT_THAT(run({"find", server.folder(), backups.path(), "-not", "-uid", std::to_string(owner)}),
              prints(""));
}

// Opening a pipe that has no writer blocks as a dead mount does.
TEST(Machine, AnArchiveThatHangsDoesNotKeepTheServerFromStopping) {
  const TempFolder archive;
  ServerProcess server({.flags = {"--archive", archive.path()}});
  server.stop();
  const fs::path end =
      history_folder(archive.path(), archived_histories(archive.path()).at(0)) / "end";
  fs::remove(end);
  ASSERT_EQ(mkfifo(end.c_str(), 0600), 0);
  server.start();
  ASSERT_THAT(run_at(server.url(), {"put", "note"}, "kept"), succeeds());
  kill(server.pid(), SIGTERM);
  EXPECT_EQ(server.wait(), disk_error);
  EXPECT_THAT(server.log(), HasSubstr("is not answering"));

  fs::remove(end);
  server.start();
  EXPECT_THAT(run_at(server.url(), {"get", "note"}), prints("kept"));
}

}  // namespace
}  // namespace strake::test
