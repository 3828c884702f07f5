// Standbys serve the clients that prefer one: rules F22 to F25.
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

using cluster::Append;
using cluster::StateShown;

// Each of the parts has a page of its own, and holds "old" in the revision.
class Readers : public ClusterStage {
 protected:
  explicit Readers(ServerOptions options = {}) : ClusterStage(std::move(options)) {
    user.db.update([&](Transaction& txn) {
      parts.clear();
      while (parts.size() < 8) {
        parts.push_back(txn.create(txn.create_file(std::to_string(parts.size())), bytes_of("old")));
      }
    });
    user.db.create_revision(revision.name);
    for (const ObjectId id : parts) user.write({id}, "new");
  }

  static std::size_t sessions_of(Node& node) {
    std::size_t count = 0;
    if (node.running() && node.store() != nullptr)
      node.process().store()->each_connection([&](Connection& /*open*/) { ++count; });
    return count;
  }
  // The one that has the only reader.
  Node& standby_in_use() {
    pass(100ms);  // The reader hangs up on the others.
    const auto has_it = [](Node& node) {
      return node.role() == cluster::Role::standby && sessions_of(node) > 0;
    };
    EXPECT_EQ(std::ranges::count_if(members(), has_it), 1);
    const auto found = std::ranges::find_if(cluster.nodes, has_it);
    return found != cluster.nodes.end() ? *found : a;
  }
  void hold_log_to(const Node& node) {
    intercept<Append>(a, node,
                      [](const Append& it) { return it.stream != 0 ? Fate::hold : Fate::pass; });
  }

  const Revision revision{"R"};
  Actor& user = client();
  std::vector<ObjectId> parts;
};

TEST_F(Readers, AreServedByAStandbyAndSeeEachCommitOnceItIsAcknowledged) {
  Actor& checker = reader();
  EXPECT_NE(&standby_in_use(), &a);
  for (int i = 0; i < 20; ++i) {
    user.write({p}, std::to_string(i));
    ASSERT_EQ(checker.read(p), std::to_string(i));
  }
  EXPECT_EQ(checker.db.view([&](View& view) { return get(view, parts[0]); }, revision), "old");
  EXPECT_EQ(checker.db.counters().sessions, 1);
}

TEST_F(Readers, FindFilesAndRevisionsThatAreMadeWhileTheyAreConnected) {
  Actor& checker = reader(&b);
  const FileId file = user.db.update([](Transaction& txn) {
    const FileId made = txn.create_file("later");
    for (int i = 0; i < 300; ++i) txn.create(made, bytes_of(std::string(5000, 'x')));
    return made;
  });
  user.db.create_revision("later");
  View view = checker.db.begin_view(Revision{"later"});
  EXPECT_EQ(std::ranges::distance(view.scan(file)), 300);
  EXPECT_EQ(std::ranges::distance(view.changes(revision, file)), 300);
}

TEST_F(Readers, F22_WaitForWhatTheirStandbyLacks) {
  Actor& checker = reader(&b);
  hold_log_to(b);
  user.db.create_revision("later");
  ASSERT_EQ(in_sync(), (Names{"a", "c"}));
  auto listed = checker.start([&] { return checker.db.revisions().size(); });
  EXPECT_FALSE(listed.done_within(5s));
  heal();
  EXPECT_EQ(listed.get(), 2);
}

TEST_F(Readers, F22_GetNothingStaleFromAStandbyThatIsCutOffAndHearsOldAnswers) {
  Actor& checker = reader(&b);
  std::vector<StateShown> answers;
  intercept<StateShown>(a, b, [&](const StateShown& shown) {
    answers.push_back(shown);
    return Fate::pass;
  });
  ASSERT_EQ(checker.read(p), "0");
  isolate(b);
  user.write({p}, "1");
  auto read = checker.start_read(p);
  b.process().post([&](cluster::Member& member, Time now) {
    for (const StateShown& again : answers) member.on_message(a.name, again, now);
  });
  EXPECT_FALSE(read.done_within(5s));
  heal();
  EXPECT_EQ(read.get(), "1");
}

TEST_F(Readers, F22_ARevocationThatHasReturnedBindsAStandbyThatIsCutOff) {
  Actor& editor = reader(&b, "editor");
  View view = editor.db.begin_view(revision);
  ASSERT_EQ(get(view, parts[0]), "old");
  hold_log_to(b);
  bool returned = false;
  a.process().store()->change_accounts({.revision = 1, .change = AccountRevoked{"yard"}},
                                       [&](Admission) { returned = true; });
  ASSERT_TRUE(soon([&] { return returned; }));
  auto read = editor.start([&] { return get(view, parts[1]); });
  EXPECT_FALSE(read.done_within(500ms));
  heal();
  EXPECT_THROW(read.get(), Denied);
}

TEST_F(Readers, F22_SoDoesADrop) {
  Actor& checker = reader(&b);
  View view = checker.db.begin_view(revision);
  isolate(b);
  user.db.drop_revision(revision);
  auto read = checker.start([&] { return get(view, parts[1]); });
  EXPECT_FALSE(read.done_within(5s));
  heal();
  EXPECT_THROW(read.get(), SnapshotExpired);
}

// Its primary makes nothing visible while `held`, as if its archive were slow.
class ReadersOfASlowPrimary : public Readers {
 protected:
  struct Brake : Follower {
    explicit Brake(ServerProcess& owner) : process(owner) {}
    void start() override {}
    void await(CommitNumber /*forced*/) override {
      while (held) process.rest(1ms);
    }
    void leave() override {}
    void on_end() override {}
    ServerProcess& process;
  };

  ReadersOfASlowPrimary()
      : Readers({.follower = [](ServerProcess& owner) { return std::make_unique<Brake>(owner); }}) {
  }

  static inline bool held = false;
};

TEST_F(ReadersOfASlowPrimary, F23_SeeNoCommitBeforeThePrimarysClientsCan) {
  Actor& checker = reader(&b);
  const CommitNumber before = b.store()->newest().commit();
  held = true;
  auto written = user.start_write(p, "1");
  EXPECT_TRUE(soon([&] { return b.store()->newest().commit() > before; }));
  EXPECT_EQ(checker.read(p), "0");
  held = false;
  written.get();
  EXPECT_EQ(checker.read(p), "1");
}

TEST_F(ReadersOfASlowPrimary, F23_NorAreTheyToldSoonerThatARevisionHasGone) {
  Actor& checker = reader(&b);
  held = true;
  auto dropped = user.start([&] { user.db.drop_revision(revision); });
  EXPECT_TRUE(soon([&] { return b.store()->revisions().all.empty(); }));
  EXPECT_EQ(checker.db.revisions().size(), 1);
  EXPECT_THROW(std::ignore = checker.db.begin_view(revision), Unavailable);
  held = false;
  dropped.get();
  EXPECT_THROW(std::ignore = checker.db.begin_view(revision), NotFound);
}

TEST_F(Readers, F24_AViewOfARevisionOutlastsEachFailoverAndTheLossOfItsStandby) {
  Actor& checker = reader();
  View view = checker.db.begin_view(revision);
  auto next = parts.begin();
  const auto reads_on_within = [&](Duration limit) {
    const Duration began = scheduler.now();
    EXPECT_EQ(get(view, *next++), "old");
    EXPECT_LT(scheduler.now() - began, limit);
    expect_recovery();
    std::ignore = standby_in_use();
  };
  standby_in_use().stop(Crash::kill);
  reads_on_within(1s);
  standby_in_use().stop(Crash::power_loss);
  reads_on_within(4s);
  isolate(standby_in_use());
  reads_on_within(4s);
  cluster.primary()->stop(Crash::power_loss);
  reads_on_within(3s);
  Node& heir = standby_in_use();
  ASSERT_EQ(cluster.primary()->switch_over(heir.name), std::nullopt);
  ASSERT_TRUE(soon([&] { return serves(heir); }, 200ms));
  reads_on_within(1s);
}

TEST_F(Readers, F24_KeepTheirSessionWhileTheOtherStandbyIsDropped) {
  Actor& checker = reader(&b);
  View view = checker.db.begin_view();
  ASSERT_EQ(get(view, parts[0]), "new");
  c.stop(Crash::power_loss);
  for (const ObjectId id : parts) user.write({id}, "newer");
  EXPECT_EQ(get(view, parts[1]), "new");
}

TEST_F(Readers, F24_LeaveNoServiceBehind) {
  std::ignore = Actor(world, "reader", {.timeout = 60s, .prefers_standby = true}).read(p);
  pass(11s);
  EXPECT_EQ(notes(b, "no longer serving readers") + notes(c, "no longer serving readers"),
            notes(b, "now serving readers") + notes(c, "now serving readers"));
  EXPECT_FALSE(b.process().store()->has_readers() || c.process().store()->has_readers());
}

TEST_F(Readers, F25_AreServedByThePrimaryIfTheyReachNoStandby) {
  EXPECT_EQ(reader(&a).read(parts[0]), "new");
}

TEST_F(Readers, F25_MayOnlyViewWhoeverServesThem) {
  for (const Node* server : {&a, &b}) {
    Database& db = reader(server).db;
    EXPECT_THROW(db.update([&](Transaction& txn) { set(txn, p, "1"); }), Misuse);
    EXPECT_THROW(std::ignore = db.claim(p), Misuse);
    EXPECT_THROW(std::ignore = db.watch(p), Misuse);
    EXPECT_THROW(std::ignore = db.check_out(p), Misuse);
    EXPECT_THROW(std::ignore = db.check_outs(), Misuse);
    EXPECT_THROW(db.create_revision("mine"), Misuse);
    EXPECT_THROW(db.drop_revision(revision), Misuse);
    EXPECT_THROW(db.outcome(user.db.new_transaction_id()), Misuse);
    EXPECT_THROW(std::ignore = db.upload(), Misuse);
    EXPECT_THROW(db.view([](View& view) { return view.share(); }), Misuse);
    View shared = user.db.begin_view();
    EXPECT_THROW(std::ignore = db.begin_view(shared.share()), Misuse);
    EXPECT_EQ(db.view([&](View& view) { return get(view, p); }), "0");
    EXPECT_EQ(db.counters().sessions, 1);
  }
}

}  // namespace
}  // namespace strake::sim
