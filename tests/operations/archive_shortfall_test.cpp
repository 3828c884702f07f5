// What an archive lacks is known: to health while its server runs, and to a restore afterwards.
#include "operations/archive_fixture.hpp"

namespace strake::test {
namespace {

TEST_F(Archive, NC6ReportsRotInASealedFileUntilItIsMendedOrNotNeeded) {
  write(noise(100'000));
  ASSERT_TRUE(caught_up());
  const fs::path sealed = newest_file_in(history_folder());
  fail_a_backup();  // It begins a file.
  ASSERT_TRUE(eventually([&] { return newest_file_in(history_folder()) != sealed; }));
  const auto rot = [&] { flip_byte(sealed, fs::file_size(sealed) / 2); };
  for (const bool mended : {true, false}) {
    server.stop();
    rot();
    server.start();
    ASSERT_TRUE(reports(sealed.filename().string() + " is damaged"));
    mended ? rot() : back_up_again();
    EXPECT_TRUE(healthy());
  }
}

}  // namespace
}  // namespace strake::test
