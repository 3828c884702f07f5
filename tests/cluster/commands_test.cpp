#include <gmock/gmock.h>
#include <strake/strake.hpp>

#include "cluster/machines.hpp"
#include "etcd/register.hpp"
#include "folder/membership.hpp"

namespace strake::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;

void expect_refusal(const Command& arguments, int code, const std::string& words) {
  const Ran ran = run_strake(arguments);
  EXPECT_EQ(ran.code, code) << ran.err;
  EXPECT_THAT(ran.err, HasSubstr(words));
}

std::string fetch(const std::string& address, const std::string& path) {
  return run({"curl", "-s", "--noproxy", "*", "http://" + address + path}).out;
}

class ClusterCommands : public testing::Test {
 protected:
  Machines cluster;
  const std::string& url = cluster.url();
};

TEST_F(ClusterCommands, H21AMemberThatWasLeftBehindServesOnlyWhenForcedAndWithANewHistory) {
  auto [a, b, c] = cluster.by_role();
  put_text(url, "early", "keel");
  c.kill();
  const std::string lost = put_text(url, "late", "mast");
  a.kill();
  b.kill();
  c.start();
  EXPECT_EQ(run_strake({"get", "early", "--timeout", "4", "--url", url}).code, 4);
  expect_refusal({"cluster", "force", c.folder()}, 16, "stop it first");

  c.stop();
  ask_strake({"cluster", "force", c.folder()});
  c.start();
  EXPECT_EQ(get_text(url, "early"), "keel");
  EXPECT_EQ(run_strake({"get", "late", "--url", url}).code, 3);
  EXPECT_EQ(run_strake({"outcome", lost, "--url", url}).code, 13);

  for (Machine* machine : {&a, &b}) {
    fs::remove_all(machine->folder());
    ask_strake(
        {"cluster", "join", machine->folder(), "--address", machine->address(), "--url", url});
    machine->start();
  }
  cluster.await_health();
  c.kill();
  EXPECT_EQ(get_text(url, "early"), "keel");
}

TEST_F(ClusterCommands, H21AMemberThatWasLeftBehindIsJoinedByOneThatWasNot) {
  auto [a, b, c] = cluster.by_role();
  c.kill();
  put_text(url, "late", "mast");
  a.kill();
  b.kill();
  c.start();
  b.start();
  // B has restarted, so only A can vouch for its disk.
  EXPECT_EQ(run_strake({"get", "late", "--timeout", "4", "--url", url}).code, 4);
  EXPECT_THAT(cluster.status()["problems"].dump(), HasSubstr("waiting for " + a.name()));
  a.start();
  EXPECT_EQ(get_text(url, "late"), "mast");
}

TEST_F(ClusterCommands, AccountsFollowTheLogToAMemberThatWasAway) {
  auto [primary, present, away] = cluster.by_role();
  const std::string revoked = ask_strake({"user", "add", primary.folder(), "olga"});
  put_text(revoked, "note", "hers");
  away.kill();
  const std::string added = ask_strake({"user", "add", present.folder(), "piet"});
  ask_strake({"user", "revoke", present.folder(), "olga"});
  EXPECT_EQ(get_text(added, "note"), "hers");
  EXPECT_EQ(run_strake({"get", "note", "--url", revoked}).code, 5);

  away.start();
  cluster.switch_to(away);
  EXPECT_EQ(get_text(added, "note"), "hers");
  EXPECT_EQ(run_strake({"get", "note", "--url", revoked}).code, 5);
  EXPECT_THAT(run_strake({"user", "list", away.folder()}).out, HasSubstr("piet"));
}

TEST_F(ClusterCommands, HealthAndMetricsSayWhoIsOutAndWhy) {
  auto [primary, standby, lost] = cluster.by_role();
  for (const Machine& machine : cluster.all()) {
    EXPECT_TRUE(eventually([&] { return fetch(machine.metrics_url(), "/health") == "ok\n"; }));
  }
  lost.kill();
  const std::string problem = lost.name() + " is out of sync: it does not answer";
  for (const Machine* machine : {&primary, &standby}) {
    EXPECT_TRUE(eventually([&] {
      return fetch(machine->metrics_url(), "/health").find(problem) != std::string::npos;
    }));
    const std::string metrics = fetch(machine->metrics_url(), "/metrics");
    EXPECT_THAT(metrics, HasSubstr("\nstrake_cluster_in_sync 2\n"));
    EXPECT_THAT(metrics, HasSubstr("\nstrake_member_in_sync{member=\"" + lost.name() + "\"} 0\n"));
  }
  EXPECT_THAT(run_strake({"status", "--url", url}).out, HasSubstr("PROBLEM: " + problem));
  EXPECT_THAT(run_strake({"cluster", "status", standby.folder()}).out, HasSubstr(problem));
}

TEST_F(ClusterCommands, AMemberWhoseEtcdCannotRunSaysSoAndOneWithBadDataJoinsAfresh) {
  Machine& machine = std::get<1>(cluster.by_role());
  machine.stop();
  {
    const auto port = port_of(Membership::required_of(machine.folder()).member(), Port::etcd_peers);
    ServerProcess in_the_way({.flags = {"--metrics", port.to_string()}});
    machine.start();
    cluster.await_in_sync(3);
    EXPECT_THAT(cluster.status()["problems"].dump(),
                HasSubstr(machine.name() + ": this member's etcd has no vote"));
  }
  cluster.await_health();

  machine.stop();
  write_file(machine.folder() / "etcd/data/member/snap/db", std::string(65'536, 'x'));
  machine.start();
  cluster.await_health();
}

TEST_F(ClusterCommands, MistakesAreRefusedAndChangeNothing) {
  auto [primary, standby, stopped] = cluster.by_role();
  const Machine spare;
  const auto joining = [&](Command command, const std::string& address, const std::string& as) {
    command.insert(command.begin(), "cluster");
    command.insert(command.end(), {spare.folder(), "--address", address, "--url", as});
    return command;
  };
  const std::string user = ask_strake({"user", "add", primary.folder(), "olga"});
  expect_refusal(joining({"join"}, spare.address(), user), 5, "administrators");
  expect_refusal({"cluster", "switchover", "--url", user}, 5, "administrators");
  expect_refusal(joining({"join"}, spare.address(), url), 2, "all its members");
  expect_refusal(joining({"join"}, standby.address(), url), 17, "in use");
  expect_refusal(joining({"join"}, "127.0.0.1:65534", url), 2, "ports in a row");
  expect_refusal(joining({"replace", "server-9"}, spare.address(), url), 3, "no member");
  expect_refusal(joining({"replace", standby.name()}, spare.address(), url), 2, "stop it first");
  expect_refusal({"cluster", "switchover", "--to", "server-9", "--url", url}, 4, "not a member");

  stopped.stop();
  expect_refusal(joining({"join"}, stopped.address(), url), 9, "replace " + stopped.name());
  expect_refusal({"cluster", "init", stopped.folder(), "--address", spare.address()}, 15,
                 "already");
  expect_refusal({"cluster", "start", stopped.folder()}, 15, "one member's");
  expect_refusal({"adopt", stopped.folder(), "--new-history"}, 15, "cluster");
  expect_refusal({"repair", stopped.folder()}, 15, "cluster");
  cluster.await_in_sync(2);
  expect_refusal({"cluster", "force", stopped.folder()}, 2, "is serving");
  stopped.start();
  cluster.await_health();
}

TEST_F(ClusterCommands, OnlyTheClustersOwnCertificatesOpenTheRegister) {
  const Machine& machine = cluster.primary();
  Membership membership = Membership::required_of(machine.folder());
  const net::Address etcd = port_of(membership.member(), Port::etcd_clients);
  const fs::path own = machine.folder() / "etcd";
  const auto write_with = [&](const Command& identity) {
    Command command{
        "curl", "-sf", "--insecure",        "--noproxy",
        "*",    "-d",  R"({"key":"eA=="})", "https://" + etcd.to_string() + "/v3/kv/put"};
    command.insert(command.end(), identity.begin(), identity.end());
    return run(command).code;
  };
  const auto identity_in = [](const fs::path& folder) -> Command {
    return {"--cert", folder / "certificate.pem", "--key", folder / "key.pem"};
  };
  const Machine stranger;
  ask_strake({"cluster", "init", stranger.folder(), "--address", stranger.address()});
  EXPECT_NE(write_with({}), 0);
  EXPECT_NE(write_with(identity_in(stranger.folder() / "etcd")), 0);
  EXPECT_TRUE(eventually([&] { return write_with(identity_in(own)) == 0; }));

  // A cluster that is founded anew keeps the database's keys, and must not reach the old register.
  membership.cluster += "0";
  etcd::Gateway gateway(membership.secret(Folder(machine.folder()).keys()), {etcd});
  EXPECT_THROW(std::ignore = etcd::read_register(gateway, 500ms), Unavailable);
}

TEST_F(ClusterCommands, AMemberThatReturnsAfterItWasReplacedTakesNoPart) {
  auto [primary, standby, old] = cluster.by_role();
  const std::string name = old.name();
  old.kill();
  Machine fresh;
  cluster.replace(name, fresh);
  EXPECT_TRUE(eventually([&] { return cluster.status_of(fresh)["in_sync"] == true; }));
  old.start();
  EXPECT_TRUE(eventually([&] {
    return fetch(old.metrics_url(), "/health").find("removed from the cluster") !=
           std::string::npos;
  })) << fetch(old.metrics_url(), "/health");
  put_text(url, "note", "deck");
  EXPECT_TRUE(cluster.status_of(old).is_null());
  fresh.stop();
}

TEST(ClusterArchive, ABackupIsCarriedAcrossFailoversByASharedArchive) {
  const TempFolder shelf;
  const fs::path archive = shelf.path() / "archive";
  Machines cluster({"--archive", archive});
  ask_strake({"backup", shelf.path() / "backup", "--url", cluster.url()});
  // One of them is the archive's writer.
  for (Machine& machine : cluster.all()) {
    cluster.switch_to(machine);
    put_text(cluster.url(), machine.name(), "before");
    machine.kill();
    put_text(cluster.url(), machine.name(), "after");
    machine.start();
    cluster.await_health();
  }
  EXPECT_TRUE(eventually([&] {
    auto status = nlohmann::json::parse(ask_strake({"status", "--json", "--url", cluster.url()}));
    return status["archive"]["commit"] == status["commit"] && status["problems"].empty();
  }));

  ServerProcess restored;
  restored.stop();
  fs::remove_all(restored.folder());
  ask_strake({"restore", shelf.path() / "backup", restored.folder(), "--archive", archive});
  restored.start();
  const std::string url = ask_strake({"url", restored.folder()});
  for (const Machine& machine : cluster.all()) EXPECT_EQ(get_text(url, machine.name()), "after");
}

TEST(ClusterInit, ASingleServersDatabaseAndUrlCarryOn) {
  Machine machine;
  ask_strake({"init", machine.folder()});
  machine.flags = {"--listen", machine.address()};
  machine.start();
  const std::string url = ask_strake({"url", machine.folder()});
  const std::string id = put_text(url, "note", "keel");
  expect_refusal({"cluster", "status", "--timeout", "1", "--url", url}, 4, "single server");
  expect_refusal({"cluster", "init", machine.folder(), "--address", machine.address()}, 16, "stop");
  machine.stop();

  ask_strake({"cluster", "init", machine.folder(), "--address", machine.address()});
  machine.start();
  EXPECT_EQ(get_text(url, "note"), "keel");
  EXPECT_THAT(ask_strake({"outcome", id, "--url", url}), testing::StartsWith("committed"));
  EXPECT_THAT(cluster_status(url)["problems"].dump(), HasSubstr("1 of 3 members"));
  machine.stop();
}

}  // namespace
}  // namespace strake::test
