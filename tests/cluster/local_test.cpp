#include <csignal>

#include <gmock/gmock.h>

#include "cluster/machines.hpp"

namespace strake::test {
namespace {

namespace fs = std::filesystem;

class LocalCluster : public testing::Test {
 protected:
  void TearDown() override {
    EXPECT_EQ(run_strake({"cluster", "stop", top}).code, 0);
    for (const fs::path& path : fs::directory_iterator(top)) {
      if (path.extension() != ".log") continue;
      const std::string log = read_file(path);
      EXPECT_THAT(log, testing::Not(testing::HasSubstr("Sanitizer")));
      if (HasFailure()) std::cerr << path << ":\n" << log;
    }
  }

  void start() {
    ask_strake(
        {"cluster", "start", top, "--port", std::to_string(ports_.number()), "--memory", "1GiB"});
    url = ask_strake({"url", top});
  }

  [[nodiscard]] pid_t pid_of(const std::string& name) const {
    return std::stoi(read_file(top / (name + ".pid")));
  }

  void destroy(const std::string& name) const {
    kill(pid_of(name), SIGKILL);
    for (std::error_code error; fs::exists(top / name);) fs::remove_all(top / name, error);
  }

  [[nodiscard]] std::string healthy_primary() const {
    nlohmann::json status;
    EXPECT_TRUE(eventually([&] {
      status = cluster_status(url);
      return status["problems"] == nlohmann::json::array();
    })) << status;
    EXPECT_EQ(status["in_sync"].dump(), R"(["server-1","server-2","server-3"])");
    return status["primary"];
  }

  TempFolder home;
  const fs::path top = home.path() / "vessel";
  std::string url;

 private:
  ReservedPort ports_{15};
};

TEST_F(LocalCluster, StartsOnlyWhatIsNotRunningAndALostFolderRejoinsEmpty) {
  start();
  EXPECT_EQ(std::ranges::count(url, ','), 2);
  put_text(url, "note", "keel");
  for (const char* etcd : {"etcd-1", "etcd-2"}) {
    const std::string lost = healthy_primary();
    const std::string kept = lost == "server-3" ? "server-1" : "server-3";
    const pid_t before = pid_of(kept);
    destroy(lost);
    destroy(etcd);
    EXPECT_EQ(get_text(url, "note"), "keel");
    start();
    EXPECT_EQ(pid_of(kept), before);
  }
  kill(pid_of(healthy_primary()), SIGKILL);
  start();
  std::ignore = healthy_primary();

  ask_strake({"cluster", "stop", top});
  EXPECT_TRUE(cluster_status(url).is_null());
  start();
  EXPECT_EQ(get_text(url, "note"), "keel");
}

TEST_F(LocalCluster, GrowsFromADatabaseWhoseAccountsItKeeps) {
  {
    ServerProcess single;
    put_text(single.add_user("olga", "read-write"), "note", "hers");
    single.stop();
    fs::rename(single.folder(), top);
  }
  start();
  const std::string hers = ask_strake({"url", top, "--account", "olga"});
  destroy(healthy_primary());
  EXPECT_EQ(get_text(hers, "note"), "hers");
  ask_strake({"user", "revoke", top, "olga"});
  EXPECT_EQ(run_strake({"get", "note", "--url", hers}).code, 5);
  EXPECT_EQ(run_strake({"serve", top}).code, 15);
  EXPECT_EQ(run_strake({"cluster", "start", top, "--port", "1"}).code, 2);
}

TEST_F(LocalCluster, IsForcedAfterTheLossOfTwoServersWhileItsEtcdLives) {
  start();
  put_text(url, "note", "keel");
  std::ignore = healthy_primary();
  ask_strake({"cluster", "stop", top});
  for (const char* lost : {"server-1", "server-2"}) fs::remove_all(top / lost);
  EXPECT_EQ(run_strake({"cluster", "force", top / "server-3"}).code, 4);

  const Process starting(strake_command({"cluster", "start", top}));
  ASSERT_TRUE(eventually([&] { return cluster_status(url)["etcd_answers"] == true; }));
  starting.signal(SIGKILL);
  std::ignore = starting.wait();
  // That has started the servers too, and by now the third may have refilled the others.
  for (const char* lost : {"server-1", "server-2"}) destroy(lost);
  kill(pid_of("server-3"), SIGKILL);
  EXPECT_TRUE(
      eventually([&] { return run_strake({"cluster", "force", top / "server-3"}).code == 0; }));
  start();
  EXPECT_EQ(get_text(url, "note"), "keel");
  std::ignore = healthy_primary();
}

}  // namespace
}  // namespace strake::test
