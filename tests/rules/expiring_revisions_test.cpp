// The server drops a revision by itself once it has expired.
#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using testing::ElementsAre;

class ExpiringRevisions : public Stage {
 protected:
  // For both of the server's clocks.
  void pass_time(Duration span) {
    server.disk().step_clock(span);
    pass(span + 1s);
  }

  std::vector<std::string> names() {
    std::vector<std::string> all;
    for (const RevisionInfo& info : c.db.revisions()) all.push_back(info.revision.name);
    return all;
  }

  void save() {
    b.db.update([&](Transaction& txn) { txn.write(p, bytes_of("1")); });
  }
};

TEST_F(ExpiringRevisions, EachGoesAtItsTimeAndFreesWhatItKept) {
  a.db.create_revision("late", 10min);
  const Revision early = a.db.create_revision("early", 2min);
  a.db.create_revision("as early", 2min);
  save();
  a.db.create_revision("for good");
  pass_time(119s);
  EXPECT_EQ(names().size(), 4);
  pass_time(1s);
  EXPECT_THAT(names(), ElementsAre("late", "for good"));
  EXPECT_THROW(std::ignore = a.db.begin_view(early), NotFound);
  pass_time(8min);
  EXPECT_THAT(names(), ElementsAre("for good"));
  EXPECT_EQ(status().at("store").at("revision_bytes"), 0);
  EXPECT_THAT(status().at("sessions").dump(), testing::Not(testing::HasSubstr("(server)")));
}

TEST_F(ExpiringRevisions, ARestartedServerDropsOneOnlyOnceAClientHasCommitted) {
  a.db.create_revision("nightly", 2min);
  restart_server();
  pass_time(5min);
  EXPECT_THAT(names(), ElementsAre("nightly"));
  save();
  pass(1s);
  restart_server();
  EXPECT_THAT(names(), ElementsAre());
}

TEST_F(ExpiringRevisions, ARestartedServerDropsOneOnceAFullDiskHasRefusedASave) {
  a.db.create_revision("nightly", 2min);
  server.disk().set_capacity(server.disk().used_bytes());
  const std::string large(300'000, 'x');
  const auto grow = [&] {
    b.db.update([&](Transaction& txn) { txn.create(file, bytes_of(large)); });
  };
  const auto fill = [&] {
    for (int i = 0; i < 1000; ++i) grow();
  };
  ASSERT_THROW(fill(), StorageFull);
  restart_server();
  pass_time(5min);
  EXPECT_THAT(names(), ElementsAre("nightly"));
  ASSERT_THROW(grow(), StorageFull);
  pass(1s);
  EXPECT_THAT(names(), ElementsAre());
}

TEST_F(ExpiringRevisions, OneThatHasExpiredNeverKeepsANewOneFromItsName) {
  const Revision first = a.db.create_revision("nightly", 2min);
  EXPECT_THROW(a.db.create_revision("nightly", 2min), AlreadyExists);
  restart_server();
  pass_time(5min);
  EXPECT_NE(a.db.create_revision("nightly"), first);
  pass_time(5min);
  EXPECT_THAT(names(), ElementsAre("nightly"));
}

TEST_F(ExpiringRevisions, TheDropWaitsOutAStalledDisk) {
  a.db.create_revision("one", 1min);
  a.db.create_revision("other", 1min);
  stall_disk();
  pass_time(1min);
  resume_disk();
  pass(1s);
  EXPECT_THAT(names(), ElementsAre());
}

TEST_F(ExpiringRevisions, ATimeOutOfRangeIsMisuse) {
  for (const auto time : {0ms, -1ms, std::chrono::milliseconds::max()}) {
    EXPECT_THROW(a.db.create_revision("never", time), Misuse);
  }
}

}  // namespace
}  // namespace strake::sim
