#include <gmock/gmock.h>

#include "faults/site.hpp"

namespace strake::faults {
namespace {

namespace fs = std::filesystem;
using testing::IsEmpty;

class UnderLoad : public testing::Test {
 protected:
  void TearDown() override {
    if (HasFatalFailure()) return;
    site.await_commits();
    EXPECT_THAT(site.finish().breaches, IsEmpty());
  }

  // Serves from `folder` at the usual address until the server gives up.
  int serve_from(const fs::path& folder) {
    return test::run_strake({"serve", folder, "--listen", server.port().address()}).code;
  }

  Site site{3};
  test::ServerProcess& server = site.server();
  test::TempFolder other_disk;
};

TEST_F(UnderLoad, AServerThatFreezesPastEveryLeaseResumesUnaided) {
  server.freeze();
  std::this_thread::sleep_for(10s);
  server.thaw();
}

TEST_F(UnderLoad, AServerOnAnEmptyDiskDoesNotStart) {
  server.kill();
  EXPECT_EQ(serve_from(other_disk.path()), 15);
  EXPECT_TRUE(fs::is_empty(other_disk.path()));
  server.start();
}

TEST_F(UnderLoad, AServerOnADiskFromAnEarlierRunAnswersNobodyAndStops) {
  test::do_without_anchors();
  server.kill();
  fs::copy(server.folder(), other_disk.path(), fs::copy_options::recursive);
  server.start();
  site.await_commits();
  server.kill();
  EXPECT_EQ(serve_from(other_disk.path()), 22);
  ASSERT_EQ(test::run_strake({"adopt", other_disk.path(), "--current"}).code, 0);  // It is not.
  EXPECT_EQ(serve_from(other_disk.path()), 19);
  // Where no client finds it, it must remember by itself.
  EXPECT_EQ(test::run_strake({"serve", other_disk.path(), "--listen", "127.0.0.1:0"}).code, 19);
  server.start();
}

TEST_F(UnderLoad, AServerOnADiskFromEarlierInItsRunAnswersNobodyAndStops) {
  test::do_without_anchors();
  server.freeze();
  fs::copy(server.folder(), other_disk.path(), fs::copy_options::recursive);
  server.thaw();
  // The first commit may have been in the log that was copied.
  site.await_commits();
  site.await_commits();
  server.kill();
  ASSERT_EQ(test::run_strake({"adopt", other_disk.path(), "--current"}).code, 0);
  EXPECT_EQ(serve_from(other_disk.path()), 19);
  server.start();
}

}  // namespace
}  // namespace strake::faults
