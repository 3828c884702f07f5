#include <csignal>
#include <set>

#include <gmock/gmock.h>

#include "cluster/machines.hpp"
#include "cluster/own_network.hpp"
#include "cluster/sick_log.hpp"
#include "faults/records/records.hpp"
#include "folder/membership.hpp"

namespace strake::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

// Client processes work throughout. At the end the whole history is checked, and each member in
// turn must serve the same contents.
class ClusterUnderLoad : public testing::Test {
 protected:
  ClusterUnderLoad() {
    records_.populate(cluster.url());
    for (faults::Recorder& client : clients_) records_.start(client, cluster.url(), {"work"});
    await_commits();
  }

  void TearDown() override {
    if (HasFailure()) return;
    cluster.await_health();
    await_commits();
    for (const faults::Recorder& client : clients_) client.process->signal(SIGTERM);
    for (const faults::Recorder& client : clients_) faults::require_exit(*client.process, 0);
    EXPECT_THAT(records_.audit(cluster.url()).breaches, IsEmpty());

    std::set<std::string> dumps;
    for (const Machine& machine : cluster.all()) {
      cluster.switch_to(machine);
      const Ran dumped = run_strake({"dump", "--url", cluster.url()});
      EXPECT_EQ(dumped.code, 0) << dumped.err;
      dumps.insert(dumped.out.substr(dumped.out.find('\n')));
    }
    EXPECT_EQ(dumps.size(), 1);
  }

  void await_commits() { faults::await_commits({&clients_.front(), &clients_.back()}); }

  [[nodiscard]] bool comes_to_have(const Machine& machine, const std::string& trouble) const {
    return eventually([&] { return cluster.status_of(machine)["trouble"] == trouble; });
  }

  // Far longer than a takeover needs.
  void expect_nobody_to_serve() const {
    const Ran ran = run_strake({"status", "--timeout", "4", "--url", cluster.url()});
    EXPECT_EQ(ran.code, 4) << ran.out;
    EXPECT_TRUE(cluster.status()["primary"].is_null());
  }

  Machines cluster;

 private:
  faults::Records records_{1};
  std::array<faults::Recorder, 2> clients_;
};

TEST_F(ClusterUnderLoad, EachPrimaryInTurnIsKilledAndRejoins) {
  for (int round = 0; round < 3; ++round) {
    Machine& lost = cluster.primary();
    lost.kill();
    await_commits();
    lost.start();
    cluster.await_in_sync(3);
  }
}

TEST_F(ClusterUnderLoad, APrimaryThatWakesAfterItWasDeposedBecomesAStandby) {
  Machine& sleeper = cluster.primary();
  sleeper.freeze();
  cluster.primary(&sleeper);
  await_commits();
  sleeper.thaw();
}

TEST_F(ClusterUnderLoad, EachMemberInTurnLosesItsFolderAndIsReplaced) {
  for (Machine& machine : cluster.all()) {
    const std::string name = machine.name();
    machine.kill();
    fs::remove_all(machine.folder());
    await_commits();
    cluster.replace(name, machine);
    cluster.await_health();
  }
  EXPECT_EQ(cluster.all().back().name(), "server-6");
}

TEST_F(ClusterUnderLoad, TheLeadGoesRoundBySwitchoverAndByStopping) {
  for (const Machine& machine : cluster.all()) {
    cluster.switch_to(machine);
    await_commits();
  }
  cluster.await_health();
  Machine& stopped = cluster.primary();
  const std::size_t logged = stopped.log().size();
  stopped.stop();
  EXPECT_THAT(stopped.log().substr(logged), HasSubstr("handing over"));
  await_commits();
  stopped.start();
}

TEST_F(ClusterUnderLoad, ItServesWithoutEtcdAndFailsOverOnceThatIsBack) {
  std::vector<pid_t> etcd;
  for (const Machine& machine : cluster.all()) etcd.push_back(machine.etcd_pid());
  for (const pid_t process : etcd) kill(process, SIGSTOP);
  EXPECT_TRUE(eventually([&] { return cluster.status()["etcd_answers"] == false; }));
  await_commits();

  Machine& lost = cluster.primary();
  lost.kill();
  expect_nobody_to_serve();
  for (const Machine& machine : cluster.all()) {
    if (machine.running()) kill(machine.etcd_pid(), SIGKILL);  // Its server runs it again.
  }
  await_commits();
  lost.start();
}

TEST_F(ClusterUnderLoad, H22APrimaryRestartsWhileCommitsAwaitAStandby) {
  auto [primary, late, other] = cluster.by_role();
  late.freeze();
  primary.kill();
  primary.start();
  await_commits();
  late.thaw();
  cluster.await_health();
  Machine& lost = cluster.primary();
  lost.kill();
  await_commits();
  lost.start();
}

TEST_F(ClusterUnderLoad, H23APrimaryRestartsAtOnceOnAnEmptyDisk) {
  Machine& primary = cluster.primary();
  primary.kill();
  primary.lose_store();
  primary.start();
  await_commits();
}

TEST_F(ClusterUnderLoad, H23AStandbyReturnsOnAnOldCopyAsThePrimaryIsCutOff) {
  Machine& old = std::get<1>(cluster.by_role());
  const TempFolder shelf;
  old.kill();
  fs::copy(old.folder(), shelf.path(), fs::copy_options::recursive);
  old.start();
  cluster.await_health();
  await_commits();

  Machine& cut_off =
      &cluster.primary() == &old ? std::get<1>(cluster.by_role()) : cluster.primary();
  cluster.switch_to(cut_off);
  old.kill();
  cut_off.freeze();
  fs::remove_all(old.folder());
  fs::copy(shelf.path(), old.folder(), fs::copy_options::recursive);
  old.start();
  cluster.primary(&cut_off);
  await_commits();
  cut_off.thaw();
}

TEST_F(ClusterUnderLoad, H24TailsThatReachedNobodyAreDropped) {
  for (int round = 0; round < 2; ++round) {
    auto [alone, second, third] = cluster.by_role();
    second.freeze();
    third.freeze();
    EXPECT_TRUE(eventually([&] { return cluster.status()["primary"].is_null(); }));
    for (Machine* machine : {&alone, &second, &third}) machine->kill();
    second.start();
    third.start();
    await_commits();
    alone.start();
    for (Machine* machine : {&alone, &second, &third}) {
      machine->kill();
      machine->start();
    }
    cluster.await_health();
    await_commits();
  }
}

TEST_F(ClusterUnderLoad, H25AStoppedStandbyIsReportedAndCatchesUp) {
  Machine& stopped = std::get<1>(cluster.by_role());
  stopped.freeze();
  cluster.await_in_sync(2);
  for (int i = 0; i < 8; ++i) await_commits();
  const nlohmann::json status = cluster.status_of(stopped);
  EXPECT_EQ(status.at("trouble"), "it does not answer");
  EXPECT_GT(status.at("lag_bytes"), 0);
  stopped.thaw();
}

TEST_F(ClusterUnderLoad, H26CommitsResumeWhenAPrimarysLogFreezesAndThenAStandbys) {
  for (const bool is_primary : {true, false}) {
    cluster.await_health();
    auto [primary, standby, other] = cluster.by_role();
    Machine& sick = is_primary ? primary : standby;
    const SickLog frozen(sick.pid(), hang_time * 10);
    if (!frozen) GTEST_SKIP() << "this machine allows no ptrace";
    EXPECT_TRUE(comes_to_have(sick, "its disk is frozen")) << cluster.status();
    cluster.primary(&sick);
    await_commits();
  }
}

TEST_F(ClusterUnderLoad, H26CommitsMoveAwayFromAPrimarysSlowLogAndThenAStandbys) {
  for (const bool is_primary : {true, false}) {
    cluster.await_health();
    auto [primary, standby, other] = cluster.by_role();
    Machine& sick = is_primary ? primary : standby;
    const std::size_t logged = sick.log().size();
    const SickLog slow(sick.pid(), std::chrono::milliseconds(400));
    if (!slow) GTEST_SKIP() << "this machine allows no ptrace";
    // A primary opens its store anew once it has handed over, and that ends its sickness.
    EXPECT_TRUE(eventually([&] {
      return sick.log().find("no longer the primary", logged) != std::string::npos ||
             cluster.status_of(sick)["trouble"] == "its disk is slow";
    })) << cluster.status();
    cluster.primary(&sick);
    await_commits();
  }
}

// The network must be there before the cluster is.
class PartitionedCluster : protected OwnNetwork, public ClusterUnderLoad {
 protected:
  void SetUp() override {
    if (!is_own()) GTEST_SKIP() << "this user cannot make a network";
  }

  // From the other members and their etcd. Clients still reach it.
  void deafen(const Machine& machine) { drop_all_to(machine.port() + 1, ports_of_a_member - 1); }
};

TEST_F(PartitionedCluster, H24EachPrimaryInTurnHearsNoMemberWhileItsClientsReachIt) {
  for (int round = 0; round < 2; ++round) {
    const Machine& deaf = cluster.primary();
    deafen(deaf);
    cluster.primary(&deaf);
    await_commits();
    heal();
    cluster.await_health();
  }
}

TEST_F(PartitionedCluster, H25AStandbyThatHearsNoMemberIsDroppedAndCatchesUp) {
  const Machine& deaf = std::get<1>(cluster.by_role());
  deafen(deaf);
  EXPECT_TRUE(eventually([&] { return cluster.status_of(deaf)["in_sync"] == false; }));
  await_commits();
  heal();
}

}  // namespace
}  // namespace strake::test
