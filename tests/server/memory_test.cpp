#include <fstream>
#include <thread>

#include <gmock/gmock.h>
#include <strake/strake.hpp>

#include "runtime/frame_pool.hpp"
#include "runtime/memory_plan.hpp"
#include "support/server_process.hpp"

namespace strake::test {
namespace {

using limits::mib;
using server::choose_memory;

class Cgroups : public testing::Test {
 protected:
  void write(const std::string& name, const std::string& text) {
    const auto path = root.path() / name;
    create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  }
  TempFolder root;
};

TEST_F(Cgroups, TheTightestAboveTheProcessCounts) {
  const std::size_t machine = server::usable_memory(root.path());
  write("proc/self/cgroup", "0::/system.slice/strake.service");
  write("sys/fs/cgroup/system.slice/strake.service/memory.max", "max");
  EXPECT_EQ(server::usable_memory(root.path()), machine);
  write("sys/fs/cgroup/system.slice/memory.max", "2000000");
  EXPECT_EQ(server::usable_memory(root.path()), 2'000'000);
  write("sys/fs/cgroup/memory.high", "1000000");
  EXPECT_EQ(server::usable_memory(root.path()), 1'000'000);
}

TEST_F(Cgroups, OfTheFirstVersionCountToo) {
  write("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/box\n0::/");
  write("sys/fs/cgroup/memory/box/memory.limit_in_bytes", "3000000");
  EXPECT_EQ(server::usable_memory(root.path()), 3'000'000);
}

TEST(MemoryBound, FollowsWhatIsUsable) {
  EXPECT_EQ(choose_memory({}, 4096 * mib), 2048 * mib);
  EXPECT_EQ(choose_memory({}, 700 * mib), server::least_memory);
  EXPECT_EQ(choose_memory(3000 * mib, 4096 * mib), 3000 * mib);
  EXPECT_EQ(choose_memory(8192 * mib, 4096 * mib), 3584 * mib);
  EXPECT_THROW(std::ignore = choose_memory({}, 512 * mib), Misuse);
}

TEST(MemoryBound, ThatCannotHoldIsRefusedAtTheStart) {
  const TempFolder folder;
  const Ran ran = run_strake({"serve", folder.path(), "--memory", "256MiB"});
  EXPECT_NE(ran.code, 0);
  EXPECT_THAT(ran.err, testing::HasSubstr("--memory must be at least 512MiB"));
}

TEST(MemoryBound, U4HoldsUnderManyLargeCommits) {
  if (STRAKE_SANITIZED) GTEST_SKIP() << "sanitizers bring their own allocator";
  const ServerProcess server({.memory = "512MiB", .bound = "512MiB"});
  constexpr std::size_t piece_bytes = 25'000'000;
  const std::string piece(piece_bytes, 'x');
  constexpr int client_count = 8;
  std::vector<std::jthread> clients;
  clients.reserve(client_count);
  for (int i = 0; i < client_count; ++i) {
    clients.emplace_back([&, i] {
      Database db = Database::connect(server.url(), {.timeout = std::chrono::minutes(5)});
      const FileId file =
          db.update([&](Transaction& edit) { return edit.create_file(std::to_string(i)); });
      Transaction edit = db.begin();
      for (int pieces = 0; pieces < 5; ++pieces) edit.create(file, bytes_of(piece));
      EXPECT_NO_THROW(edit.commit());
    });
  }
  clients.clear();
  EXPECT_LE(server.peak_memory(), 512 * mib);
}

TEST(FramePool, OustsTheGreedyConnectionAndNotTheOneThatAsks) {
  server::FramePool pool(10 * mib);
  int ousted = 0;
  server::FramePool::Use greedy(pool, 1, {"guest"}, [&] { ++ousted; });
  server::FramePool::Use modest(pool, 2, {"yard", Role::read_write}, [] { FAIL(); });
  EXPECT_TRUE(greedy.keep(10 * mib));
  EXPECT_TRUE(pool.scarce());
  EXPECT_TRUE(modest.keep(mib));
  EXPECT_EQ(ousted, 1);
  EXPECT_FALSE(pool.scarce());
  EXPECT_FALSE(greedy.keep(11 * mib));
  EXPECT_TRUE(modest.keep(10 * mib));
}

}  // namespace
}  // namespace strake::test
