// Revisions on the members that did not make them.
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

// Revision B has pages of "b", and C of "c".
class ClusterRevisions : public ClusterStage {
 protected:
  ClusterRevisions() {
    const FileId file = user.db.update([](Transaction& txn) { return txn.create_file("parts"); });
    while (parts.size() < 200) {
      parts.push_back(
          user.db.update([&](Transaction& txn) { return txn.create(file, bytes_of(all('b'))); }));
    }
    user.db.create_revision("B");
    rewrite('c');
    user.db.create_revision("C");
    pass(10s);
  }

  static std::string all(char letter) { return fmt::format("{:1500}", letter); }
  void rewrite(char letter) {
    for (const ObjectId id : parts) user.write({id}, all(letter));
  }
  void expect_all(char letter, const auto&... revision) {
    const auto check = [&](View& view) {
      for (const ObjectId id : parts) ASSERT_TRUE(get(view, id) == all(letter));
    };
    Actor(world, "newcomer").db.view(check, revision...);
  }
  void switch_to(Node& node) {
    expect_recovery();  // Writing without rest may have left it behind.
    ASSERT_EQ(cluster.primary()->switch_over(node.name), std::nullopt);
    ASSERT_TRUE(soon([&] { return serves(node) && cluster.whole(); }));
  }
  static std::uint64_t room_of(const Node& node) {
    return node.store()->replica().log().room().pages;
  }

  Actor& user = client();
  std::vector<ObjectId> parts;
};

TEST_F(ClusterRevisions, AViewOfOneReadsOnAfterASwitchoverAndATakeover) {
  Actor& reader = client();
  View view = reader.db.begin_view(Revision{"B"});
  View present = reader.db.begin_view();
  ASSERT_TRUE(get(present, parts[0]) == all('c'));
  for (std::size_t i = 0; i < parts.size(); ++i) {
    if (i == 50) switch_to(b);
    if (i == 100) b.stop(Crash::power_loss);  // The next read is lost on its way.
    ASSERT_TRUE(get(view, parts[i]) == all('b')) << i;
  }
  EXPECT_EQ(reader.db.counters().sessions, 3);
  EXPECT_THROW(std::ignore = get(present, parts.back()), Unavailable);
}

TEST_F(ClusterRevisions, AScanAndAComparisonOfThemGoOnThroughATakeover) {
  const FileId file = user.db.view([](View& view) { return view.file("parts").value(); });
  View view = client().db.begin_view(Revision{"C"});
  std::size_t scanned = 0;
  for (const auto& object : view.scan(file)) {
    if (++scanned == 1) a.stop(Crash::power_loss);
    ASSERT_TRUE(text_of(object.bytes) == all('c'));
  }
  EXPECT_EQ(scanned, parts.size());

  a.start();
  expect_recovery();
  auto changes = view.changes(Revision{"B"});
  cluster.primary()->stop(Crash::power_loss);
  std::size_t changed = 0;
  for ([[maybe_unused]] const Difference& change : changes) ++changed;
  EXPECT_EQ(changed, parts.size());
}

TEST_F(ClusterRevisions, AViewOfOneThatIsDroppedAndMadeAgainDuringAFailoverExpires) {
  View view = client().db.begin_view(Revision{"B"});
  ASSERT_TRUE(get(view, parts[0]) == all('b'));
  switch_to(b);
  user.db.drop_revision({"B"});
  user.db.create_revision("B");
  EXPECT_THROW(std::ignore = get(view, parts.back()), SnapshotExpired);
}

TEST_F(ClusterRevisions, AViewOfOneFailsForGoodOnceNobodyHasServedForItsTimeout) {
  View view = client().db.begin_view(Revision{"B"});
  stop_all();
  EXPECT_THROW(std::ignore = get(view, parts[0]), Unavailable);
  const Duration failed = scheduler.now();
  EXPECT_THROW(std::ignore = get(view, parts[0]), Unavailable);
  EXPECT_EQ(scheduler.now(), failed);
}

TEST_F(ClusterRevisions, AJoinerHasThoseMadeBeforeAndDuringItsCopy) {
  user.db.create_revision("dropped");
  c.stop(Crash::power_loss);
  c.empty_disk();
  intercept<cluster::Copy>(
      b, c, [&](const cluster::Copy& copy) { return copy.number < 2 ? Fate::pass : Fate::hold; });
  c.start();
  ASSERT_TRUE(soon([&] { return copies(c) == 1; }));
  user.write({p}, "in D");
  user.db.create_revision("D");
  user.write({p}, "later");
  user.db.drop_revision({"dropped"});
  expect_recovery();
  EXPECT_EQ(copies(c), 1);
  rewrite('e');
  switch_to(c);
  a.stop(Crash::power_loss);

  EXPECT_EQ(user.db.revisions().size(), 3);
  expect_all('b', Revision{"B"});
  expect_all('c', Revision{"C"});
  EXPECT_EQ(user.db.view([&](View& view) { return get(view, p); }, Revision{"D"}), "in D");
  EXPECT_EQ(user.db.update([](Transaction& txn) { return txn.revert("parts", {"B"}); }),
            (Reverted{.rewritten = parts.size()}));
  expect_all('b');
  EXPECT_EQ(notes(c, "pages mended"), 0);
}

TEST_F(ClusterRevisions, KeptImagesThatRotOnAStandbyAreMendedThoughNobodyReadsThem) {
  rewrite('d');
  pass(10s);
  c.stop(Crash::kill);
  std::ranges::fill(c.disk().contents("pages/images"), std::byte{1});
  cluster.options.store.scrub_period = 10s;
  c.start();
  pass(60s);
  EXPECT_EQ(c.store()->status().damage, "");
  const auto mended = notes(c, "pages mended");
  switch_to(c);
  expect_all('b', Revision{"B"});
  expect_all('c', Revision{"C"});
  EXPECT_EQ(notes(c, "pages mended"), mended);
  EXPECT_EQ(copies(c), 0);
}

TEST_F(ClusterRevisions, AStandbyKeepsRoomForWhatAGroupLeavesBehindUntilThatIsCut) {
  constexpr std::uint64_t left_behind = 20 * 1500;
  const std::uint64_t before = room_of(b);
  Transaction erasing = client(&a).db.begin();
  for (const ObjectId id : std::span(parts).first(20)) erasing.erase(id);
  cut(a, c);
  lose_swaps(a);
  stall_disk(a);
  const std::uint64_t logged = log_of(b).forced.address;
  auto commit = user.start_commit(erasing);
  ASSERT_TRUE(soon([&] { return log_of(b).forced.address > logged; }));
  ASSERT_EQ(log_of(b).visible.address, logged);
  EXPECT_LE(room_of(b) + left_behind, before);

  a.stop(Crash::power_loss);
  silence(b);
  lose_swaps(b);
  wires.set(a.name, c.name, Fate::pass);
  mend_register(a);
  resume_disk(a);
  a.start();
  ASSERT_TRUE(soon([&] { return serves(c); }, 30s));
  expect_recovery();
  EXPECT_ANY_THROW(commit.get());
  pass(10s);
  EXPECT_GT(room_of(b) + (left_behind / 2), before);
}

TEST_F(ClusterRevisions, FullStandbysRefuseWhatARevisionWouldKeepButNotItsDrop) {
  drop(c);
  b.disk().set_capacity(b.disk().used_bytes());
  const auto keep_more = [&] {
    for (std::size_t round = 0; round < 5; ++round) {
      user.db.update([&](Transaction& txn) {  // It adds no bytes, and changes every page.
        for (std::size_t i = round; i < parts.size(); i += 5) txn.erase(parts[i]);
      });
      user.db.create_revision(std::to_string(round));
    }
  };
  EXPECT_THROW(keep_more(), StorageFull);
  pass(10s);
  EXPECT_EQ(b.store()->status().backlog_bytes, 0) << "it took more than it could fold";
  for (const RevisionInfo& info : user.db.revisions()) user.db.drop_revision(info.revision);
  pass(10s);
  user.write({p}, all('!'));
  EXPECT_EQ(in_sync(), (Names{"a", "b"}));
}

}  // namespace
}  // namespace strake::sim
