// A commit that a required archive lacks may become visible, but nothing confirms it.
#include "rules/stage.hpp"
#include "store/commit/log_tail.hpp"

namespace strake::sim {
namespace {

class RequiredArchive : public Stage, private storage::LogTail::Listener {
 public:
  RequiredArchive(const RequiredArchive&) = delete;
  RequiredArchive& operator=(const RequiredArchive&) = delete;
  ~RequiredArchive() override { server.store().tail().feed(nullptr); }

 protected:
  RequiredArchive() { require_archive(); }
  void require_archive() {
    server.store().tail().feed(this);
    server.store().tail().require_follower(true);
  }
  void catch_up() { archived_ = server.store().newest().commit(); }

 private:
  void on_news() override {}
  void on_force_ended() override {}
  CommitNumber stored() override { return archived_; }

  CommitNumber archived_ = server.store().newest().commit();
};

TEST_F(RequiredArchive, AnUpdateReturnsOnlyOnceTheArchiveHasItsCommit) {
  auto saving = a.start([&] { a.increment(p); });
  EXPECT_FALSE(saving.done_within(20s));
  EXPECT_EQ(b.read(p), "1");
  catch_up();
  saving.get();
  EXPECT_EQ(a.read(p), "1");
}

TEST_F(RequiredArchive, ACommitThatItLacksStaysInDoubtAcrossARestart) {
  Transaction txn = a.db.begin();
  set(txn, p, "1");
  const TransactionId id = txn.id();
  EXPECT_THROW(txn.commit(), OutcomeUnknown);
  restart_server();
  require_archive();
  EXPECT_THROW(std::ignore = b.db.outcome(id), Unavailable);
  catch_up();
  EXPECT_EQ(b.db.outcome(id).outcome, Outcome::committed);
}

TEST_F(RequiredArchive, OnceItIsNoLongerRequiredTheCommitIsConfirmed) {
  auto saving = a.start([&] { a.increment(p); });
  EXPECT_FALSE(saving.done_within(1s));
  server.store().tail().require_follower(false);
  EXPECT_TRUE(saving.done_within(1s));
  saving.get();
}

}  // namespace
}  // namespace strake::sim
