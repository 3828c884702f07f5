#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using NumberedUpdate = Stage;

TEST_F(NumberedUpdate, IsGivenNoNumberRatherThanAWrongOne) {
  stall_disk();
  auto update = b.start(
      [&] { return b.db.update_numbered([&](Transaction& txn) { set(txn, p, "1"); }).commit; });
  b.isolate();
  resume_disk();
  for (int i = 0; i < 200; ++i) a.write({q}, std::string(1500, static_cast<char>(i)));
  pass(10s);  // Its receipt has left memory for a file.
  restart_server();
  server.before_disk = [](const SimDisk::Operation& operation) {
    return operation.kind == SimDisk::Operation::Kind::read &&
           operation.name.starts_with("state/receipts");
  };
  b.rejoin();
  EXPECT_EQ(update.get(), std::nullopt);
  EXPECT_EQ(truth(p), "1");
}

}  // namespace
}  // namespace strake::sim
