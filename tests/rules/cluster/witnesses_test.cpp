// Members judge what clients and other generations show them: docs/internals/copies.md, and the
// rules F20 and F21 in replication.md.
#include "rules/cluster/stage.hpp"

namespace strake::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

class WitnessStage : public ClusterStage {
 protected:
  [[nodiscard]] bool stays_down() {
    return !soon([&] { return anyone_serves(); }, 20s);
  }
  void kill_all() {
    for (Node& node : members()) node.stop(Crash::kill);
  }
  void reach_only(const Node* node) {
    cluster.reaches = [node](const std::string& /*client*/, const Node& it) { return &it == node; };
  }
  void reach_all() { cluster.reaches = nullptr; }
};

// Only `a` has the last commit, and no member runs. A client that has seen it is waiting.
class LostCommit : public WitnessStage {
 protected:
  LostCommit() {
    DiskImage old = b.image();
    drop(c);
    witness.write({p}, "1");
    kill_all();
    b.replace_disk(std::move(old));
  }
  void expect_no_vouch() {
    for (Node* node : {&b, &c}) {
      EXPECT_THAT(node->vouch(), Optional(HasSubstr("which no running member has")));
    }
    EXPECT_THAT(b.status().waiting_for, HasSubstr("a to return"));
    EXPECT_THAT(b.status().waiting_for, testing::Not(HasSubstr("vouch")));
    EXPECT_TRUE(stays_down());
  }

  Actor& witness = client();
};

using F20 = LostCommit;
using F21 = LostCommit;

TEST_F(F20, AVouchThatComesBeforeTheClientIsRefusedAndTheThirdBringsTheCommit) {
  b.start();
  c.start();
  pass(100ms);
  expect_no_vouch();
  expect_recovery();
  EXPECT_EQ(witness.read(p), "1");
}

TEST_F(F20, OneCallToEitherMemberIsEnough) {
  for (Node* called : {&b, &c}) {
    kill_all();
    reach_only(called);
    b.start();
    c.start();
    ASSERT_TRUE(soon([&] { return called->process().report().unmet.has_value(); }, 30s));
    reach_only(nullptr);
    pass(1s);
    restart(*called);
    pass(100ms);
    expect_no_vouch();
  }
  reach_all();
}

TEST_F(F21, NobodyCutsItForAPrimaryThatHasHalted) {
  reach_only(nullptr);
  b.start();
  c.start();
  pass(100ms);
  for (Node* node : {&b, &c}) ASSERT_EQ(node->vouch(), std::nullopt);
  ASSERT_TRUE(soon([&] { return anyone_serves(); }));
  cluster.referee.breaches.clear();
  reach_all();
  ASSERT_TRUE(soon([&] { return !b.process().report().halted.empty(); }, 30s));

  a.start();
  ASSERT_TRUE(soon([&] { return a.store() != nullptr; }));
  ASSERT_LT(log_of(a).durable.address, log_of(a).appended.address)
      << "its last commit is undecided";
  EXPECT_TRUE(stays_down());
  kill_all();
  cluster.force(a);
  EXPECT_EQ(witness.read(p), "1");
  cluster.referee.breaches.clear();
}

using OldDisks = WitnessStage;

TEST_F(OldDisks, OfAllThreeFoundNothingOnceAClientHasCalled) {
  std::array old{a.image(), b.image(), c.image()};
  client().write({p}, "1");
  kill_all();
  for (std::size_t i = 0; i < old.size(); ++i) cluster.nodes[i].replace_disk(std::move(old.at(i)));
  a.start();
  pass(3s);
  b.start();
  c.start();
  EXPECT_TRUE(stays_down());
  EXPECT_THAT(c.status().waiting_for, HasSubstr("a client has seen commit"));
  EXPECT_EQ(c.process().report().revision, 0U) << "it has read no register";
}

TEST_F(OldDisks, OfAllThreeServeNobodyIfAClientCallsAfterTheFounding) {
  std::array old{a.image(), b.image(), c.image()};
  Actor& witness = client();
  witness.write({p}, "1");
  for (const auto& [name, route] : witness.station.routes) route->hold(to_server);
  kill_all();
  for (std::size_t i = 0; i < old.size(); ++i) {
    cluster.nodes[i].notes.clear();
    restart_on(cluster.nodes[i], std::move(old.at(i)));
  }
  const auto opens = [](const Node& node) { return node.role() == cluster::Role::opening; };
  ASSERT_TRUE(soon([&] { return std::ranges::any_of(members(), opens); }));
  for (const auto& [name, route] : witness.station.routes) route->release(to_server);
  EXPECT_TRUE(stays_down());
  for (const Node& node : members()) EXPECT_EQ(notes(node, "serving as the primary"), 0);
  EXPECT_THAT(c.status().waiting_for, HasSubstr("Commits have been lost: a client has seen"));
  cluster.referee.breaches.clear();
}

TEST_F(OldDisks, AWaitingClientHoldsUpNoVouchForALogThatHasItsCommit) {
  Actor& witness = client();
  drop(c);
  witness.write({p}, "1");
  kill_all();
  b.start();
  c.start();
  ASSERT_TRUE(soon([&] { return c.process().report().unmet.has_value(); }, 30s));
  for (Node* node : {&b, &c}) EXPECT_EQ(node->vouch(), std::nullopt);
  EXPECT_EQ(witness.read(p), "1");
}

// A restore lists the cluster, and a client has been served by it.
class StrayRestore : public WitnessStage {
 protected:
  StrayRestore() {
    Server& stray = world.server();
    stray.options.core.lineage = restored;
    Store::adopt(stray.disk(), 77);
    stray.start();
    pass(1s);
    const auto add_members = world.on_workstation;
    world.on_workstation = [&](Workstation& station) {
      add_members(station);
      station.routes["stray"] = &station.route;
    };
    reach_only(nullptr);
    follower = &client();
    world.on_workstation = add_members;
    stray.stop(Crash::kill);
  }

  const Lineage restored = cluster.lineage.successor(9);
  Actor* follower = nullptr;
};

TEST_F(StrayRestore, ItsClientStopsNoQuorumAndNoTakeover) {
  reach_all();
  EXPECT_THAT([&] { follower->read(p); },
              testing::ThrowsMessage<Unavailable>(HasSubstr("--replaces 8000000000000009")));
  a.stop(Crash::kill);
  pass(5s);
  EXPECT_EQ(truth(p), "0");
  expect_recovery();
  for (const Node& node : members()) {
    EXPECT_EQ(node.why_replaced, "");
    EXPECT_EQ(cluster.node(node.name).process().report().unmet, std::nullopt);
  }
}

TEST_F(StrayRestore, ItsClientBarsAColdStartUntilItHasGone) {
  kill_all();
  reach_all();
  a.start();
  pass(30s);
  b.start();
  c.start();
  EXPECT_TRUE(stays_down());
  EXPECT_THAT(b.vouch(), Optional(HasSubstr("generation 8000000000000009")));

  kill_all();
  reach_only(nullptr);
  expect_recovery();
}

TEST_F(StrayRestore, ItsClientStopsAMemberThatServesAlone) {
  kill_all();
  cluster.init(a);
  reach_all();
  ASSERT_TRUE(soon([&] { return !a.running(); }, 30s));
  EXPECT_THAT(a.why_replaced, HasSubstr("a client has seen this database go on"));
}

// What a primary of another generation says, or a quorum answers to this one's.
class OtherQuorum : public WitnessStage {
 protected:
  [[nodiscard]] static bool gives_way(Node& node, const Lineage& other) {
    node.call(
        [&](cluster::Member& member, Time now) { member.on_witness({other, {}, true}, now); });
    return !node.running() && !node.why_replaced.empty();
  }
};

TEST_F(OtherQuorum, OutranksAForcedMemberThatListsIt) {
  const Lineage before = cluster.lineage;
  kill_all();
  cluster.force(c);
  EXPECT_TRUE(gives_way(c, before));
}

TEST_F(OtherQuorum, OutranksAMemberThatDoesNotServe) {
  kill_all();
  c.start();
  EXPECT_FALSE(gives_way(c, cluster.lineage)) << "that is its own";
  EXPECT_TRUE(gives_way(c, {.generation = 12}));
}

TEST_F(OtherQuorum, IsJudgedByTheListsIfThisIsOneToo) {
  const Lineage before = cluster.lineage;
  kill_all();
  cluster.force(a);
  cluster.join(b);
  ASSERT_TRUE(soon([&] { return in_sync().size() == 2; }, 30s));
  pass(1s);
  for (Node* node : {&a, &b}) {
    EXPECT_FALSE(gives_way(*node, before));
    EXPECT_FALSE(gives_way(*node, before.successor(40))) << "neither lists the other";
  }
  EXPECT_TRUE(gives_way(a, cluster.lineage.successor(41)));
}

}  // namespace
}  // namespace strake::sim
