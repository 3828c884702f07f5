// Acts as another thread could, while a commit is building its redo.
#include "allocation/failing_new.hpp"
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using OvertakenCommit = Stage;

TEST_F(OvertakenCommit, IsCheckedAgainstAClaimThatIsReleasedAfterItBegan) {
  const std::string mesh(100'000, 'm');
  Claim claim = a.db.claim(p);
  restart_server();
  b.write({p}, "B");
  Transaction txn = a.db.begin();
  set(txn, p, "draft");
  set(txn, q, mesh);

  bool released = false;
  before_allocation = [&](std::size_t size) {
    if (size >= mesh.size() && !std::exchange(released, true)) claim.release();
  };
  EXPECT_THROW(txn.commit(), ClaimLost);
  before_allocation = nullptr;
  EXPECT_TRUE(released);
  EXPECT_EQ(truth(p), "B");
  a.write({p}, a.read(p) + ", merged");
}

}  // namespace
}  // namespace strake::sim
