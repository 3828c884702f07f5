#include "runtime/vitals.hpp"

#include <gtest/gtest.h>

#include "store/posix_disk.hpp"
#include "support/server_process.hpp"

namespace strake::test {
namespace {

TEST(Vitals, AD2AGoodReadDoesNotHideOneThatHasJustFailed) {
  ServerProcess process;
  process.kill();
  const Folder folder(process.folder());
  PosixDisk disk(folder.directory());
  server::WatchedDisk watched(disk);
  server::Vitals vitals(folder, watched);

  const Time began = LeaseClock::now();
  vitals.on_read("cannot read the log");
  vitals.on_read(std::nullopt);
  const auto problems = vitals.report().problems;
  // It is forgotten after ten seconds, which only a stalled machine lets pass.
  EXPECT_TRUE(problems.size() == 1 || LeaseClock::now() - began > std::chrono::seconds(5));
}

}  // namespace
}  // namespace strake::test
