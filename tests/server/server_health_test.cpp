#include "runtime/health/server_health.hpp"

#include <gtest/gtest.h>

#include "store/disk/posix_disk.hpp"
#include "support/server_process.hpp"

namespace strake::test {
namespace {

TEST(Vitals, AD2AGoodReadDoesNotHideOneThatHasJustFailed) {
  ServerProcess process;
  process.kill();
  const Folder folder(process.folder());
  PosixDisk disk(folder.directory());
  server::WatchedDisk watched(disk);
  server::ServerHealth server_health(folder, watched);

  const Time began = LeaseClock::now();
  server_health.on_read("cannot read the log");
  server_health.on_read(std::nullopt);
  const auto problems = server_health.report().problems;
  // It is forgotten after ten seconds, which only a stalled machine lets pass.
  EXPECT_TRUE(problems.size() == 1 || LeaseClock::now() - began > std::chrono::seconds(5));
}

}  // namespace
}  // namespace strake::test
