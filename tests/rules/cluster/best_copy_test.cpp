// Which member's folder is the database.
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

class BestCopy : public ClusterStage {};

TEST_F(BestCopy, LA13IsNotADeposedPrimarysThoughThatHasMoreCommits) {
  Actor& user = client(&a);
  std::array unconfirmed{user.db.begin(), user.db.begin()};
  set(unconfirmed[0], p, "unconfirmed");
  set(unconfirmed[1], q, "unconfirmed");
  const CommitNumber before = log_of(a).commit;
  isolate(a);
  const std::array commits{user.start_commit(unconfirmed[0]), user.start_commit(unconfirmed[1])};
  ASSERT_TRUE(soon([&] { return log_of(a).commit == before + 2; }));
  pass(10ms);
  a.stop(Crash::power_loss);
  write(p, "confirmed");
  pass(5s);
  stop_all();
  heal();
  restart_on(c, {c.disk().copy(), c.membership});
  a.start();
  pass(1s);
  ASSERT_GT(log_of(a).commit, log_of(c).commit);
  EXPECT_THAT(a.status().waiting_for, testing::HasSubstr("force` on c"));
}

TEST_F(BestCopy, KA8IsNotADiskThatARunningMemberHasKnownNewer) {
  DiskImage old = b.image();
  cut_register(c);
  intercept<cluster::Append>(a, c, [](const auto& /*append*/) { return Fate::lose; });
  write(p, "confirmed");
  pass(200ms);
  a.stop(Crash::power_loss);
  restart_on(b, std::move(old));
  heal();
  pass(2s);
  EXPECT_THAT(b.vouch(), testing::Optional(testing::HasSubstr("older than when c last heard it")));
  for (Node* node : {&b, &c}) {
    EXPECT_THAT(node->status().waiting_for, testing::Not(testing::HasSubstr("vouch")));
  }
  expect_recovery();
  EXPECT_EQ(truth(p), "confirmed");
}

TEST_F(BestCopy, LD5IsTakenByAFullStandbyOnceItFits) {
  c.disk().set_capacity(c.disk().used_bytes("pages") + 256 * limits::kib, "pages");
  Actor& user = client();
  const FileId file = user.db.update([](Transaction& txn) { return txn.create_file("import"); });
  for (int i = 0; i < 1000; ++i) {
    user.db.update([&](Transaction& txn) { txn.create(file, bytes_of(std::string(1500, 'x'))); });
  }
  ASSERT_TRUE(soon([&] { return trouble(a, c) == Trouble::disk_full; }));
  pass(15s);
  EXPECT_EQ(copies(c), 0);
  user.db.update([](Transaction& txn) { txn.drop_file("import"); });
  EXPECT_TRUE(soon([&] { return cluster.whole(); }, 60s));
  EXPECT_EQ(copies(c), 1);
}

}  // namespace
}  // namespace strake::sim
