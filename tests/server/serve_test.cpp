// Making a database, and starting and stopping its server.
#include <atomic>
#include <csignal>

#include <strake/strake.hpp>

#include "net/url.hpp"
#include "server/commands.hpp"
#include "server/guarded_server.hpp"
#include "server/raw_client.hpp"
#include "support/patiently.hpp"

namespace strake::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

TEST(Init, MakesItsFolderAndKeepsEverythingPrivate) {
  const TempFolder home;
  const fs::path folder = home.path() / "a new" / "database";
  ASSERT_THAT(run_strake({"init", folder}), succeeds());
  const auto shared = fs::perms::group_all | fs::perms::others_all;
  for (const fs::path& path :
       {folder, folder / "keys.json", folder / "state/journal-0000000000000000"}) {
    EXPECT_EQ(fs::status(path).permissions() & shared, fs::perms::none) << path;
  }
  EXPECT_THAT(run_strake({"url", folder}), prints(HasSubstr("@127.0.0.1:7461/")));
  EXPECT_THAT(run_strake({"url", folder, "--address", "[::1]:9"}), prints(HasSubstr("@[::1]:9/")));
}

TEST(Init, RefusesADatabaseEvenOneThatHasLostItsKeys) {
  ServerProcess server;
  ASSERT_THAT(run_at(server.url(), {"put", "keel"}, "steel"), succeeds());
  EXPECT_THAT(run_strake({"init", server.folder()}), fails(wrong_folder, "holds a database"));
  server.stop();
  fs::rename(server.folder() / "keys.json", server.folder() / "aside");
  EXPECT_THAT(run_strake({"init", server.folder()}), fails(wrong_folder, "database"));
  fs::rename(server.folder() / "aside", server.folder() / "keys.json");
  server.start();
  EXPECT_THAT(run_at(server.url(), {"get", "keel"}), prints("steel"));
}

TEST(Init, RefusesAFile) {
  const TempFolder home;
  write_file(home.path() / "file", "text");
  EXPECT_THAT(run_strake({"init", home.path() / "file"}), fails(wrong_folder, "cannot make"));
}

TEST(Serve, AgreesOnKeysTheCheapWayWhateverOpenSslPrefers) {
  const TempFolder folder;
  const fs::path settings = folder.path() / "openssl.cnf";
  write_file(settings,
             "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\nGroups = P-384\n");
  const ServerProcess server({.wrapper = {"env", "OPENSSL_CONF=" + settings.string()}});
  EXPECT_THAT(run_at(server.url(), {"status"}), succeeds());
}

TEST(Serve, NeverCreatesADatabase) {
  const TempFolder empty;
  EXPECT_THAT(run_serve(empty.path()), fails(wrong_folder, "strake init"));
  EXPECT_THAT(run_serve(empty.path() / "absent"), fails(wrong_folder, "strake init"));
  EXPECT_THAT(run_strake({"url", empty.path()}), fails(wrong_folder, "no database"));
  EXPECT_TRUE(fs::is_empty(empty.path()));
}

TEST(Serve, RefusesADatabaseWhoseLogIsGone) {
  ServerProcess server;
  ASSERT_THAT(run_at(server.url(), {"put", "keel"}, "steel"), succeeds());
  server.kill();
  fs::remove_all(server.folder() / "log");
  EXPECT_THAT(run_serve(server.folder()), fails(corrupt, server.folder() / "log"));
}

// Commits, lets `end` end the server, and damages that commit in the log.
void expect_damage_to_the_last_commit_to_be_named(auto end) {
  ServerProcess server;
  const std::string value = "the last acknowledged commit";
  ASSERT_THAT(run_at(server.url(), {"put", "keel"}, value), succeeds());
  const fs::path segment = server.folder() / "log/segment-0000000000000000";
  std::string log = read_file(segment);
  const std::size_t place = log.find(value);
  ASSERT_NE(place, std::string::npos);
  end(server, [&] { return read_file(segment).at((place / 4096 + 2) * 4096 + 8) != 0; });
  log = read_file(segment);
  log[place] ^= 1;
  write_file(segment, log);
  const Ran ran = run_strake({"verify", server.folder()});
  ASSERT_THAT(ran, fails(corrupt, segment.string() + " is damaged at byte"));
  EXPECT_THAT(run_serve(server.folder()), fails(corrupt, segment));
}

TEST(Serve, NamesDamageToTheLastCommitBeforeAStop) {
  expect_damage_to_the_last_commit_to_be_named([](ServerProcess& server, auto) { server.stop(); });
}

TEST(Serve, NamesDamageToTheLastCommitOfAnIdleServerThatCrashed) {
  expect_damage_to_the_last_commit_to_be_named([](ServerProcess& server, auto group_follows) {
    EXPECT_TRUE(eventually(group_follows));
    server.kill();
  });
}

TEST(Serve, NamesDamagedKeysWithoutShowingThem) {
  const TempFolder folder;
  ASSERT_THAT(run_strake({"init", folder.path()}), succeeds());
  const fs::path file = folder.path() / "keys.json";
  std::string keys = read_file(file);
  write_file(file, keys.substr(0, keys.size() - 10));
  const Ran ran = run_serve(folder.path());
  EXPECT_THAT(ran, fails(corrupt, file));
  EXPECT_THAT(ran.err, testing::Not(HasSubstr(keys.substr(keys.size() - 40, 20))));

  const std::string format = "\"format\": 3";
  write_file(file, keys.replace(keys.find(format), format.size(), "\"format\": 2"));
  EXPECT_THAT(run_serve(folder.path()), fails(corrupt, "format 2"));
}

TEST(Serve, RefusesAFolderOrPortInUseAndLeavesItsServerAlone) {
  const ServerProcess first;
  EXPECT_THAT(run_serve(first.folder()), fails(folder_in_use, first.port().address()));
  const TempFolder other;
  ASSERT_THAT(run_strake({"init", other.path()}), succeeds());
  const Ran second = run_strake({"serve", other.path(), "--listen", first.port().address()});
  EXPECT_THAT(second, fails(cannot_listen, "in use"));
  EXPECT_THAT(second.err, testing::Not(HasSubstr("ready")));
  EXPECT_THAT(run_at(first.url(), {"put", "keel"}, "steel"), succeeds());
}

TEST(Serve, OnPortZeroTellsItsRealPortAndStopsOnAnInterrupt) {
  const TempFolder folder;
  ASSERT_THAT(run_strake({"init", folder.path()}), succeeds());
  const Process server(
      strake_command({"serve", folder.path(), "--listen", "127.0.0.1:0", "--memory", "64 MB"}));
  ASSERT_TRUE(eventually([&] { return server.err().find("ready") != std::string::npos; }));
  const std::string url = run_strake({"url", folder.path()}).out;
  ASSERT_THAT(server.err(), HasSubstr("ready on " + net::Url::parse(url).address.to_string()));
  EXPECT_THAT(run_at(url, {"status"}), succeeds());
  server.signal(SIGINT);
  EXPECT_EQ(server.wait(), 0);
}

TEST(Serve, StopsUnderLoadWithAWordToEachClientAndLosesNothing) {
  ServerProcess server;
  Database database = Database::connect(server.url());
  const ObjectId id = database.update(
      [](Transaction& edit) { return edit.create(edit.create_file("parts"), bytes_of("0")); });
  std::atomic<int> edits = 0;
  const std::jthread editor([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++edits) {
      database.update([&](Transaction& edit) {
        EXPECT_EQ(text_of(edit.read(id)), std::to_string(edits));
        edit.write(id, bytes_of(std::to_string(edits + 1)));
      });
    }
  });
  for (int round = 0; round < 3; ++round) {
    RawClient idle(server.url());
    server.stop();
    EXPECT_THAT(idle.last_words(),
                testing::Optional(is_failure(protocol::Cause::unavailable, "stopping")));
    server.start();
    EXPECT_TRUE(eventually([&, goal = edits + 20] { return edits > goal; }));
  }
}

TEST(Serve, OnAnOldDiskExitsOnceAClientShowsIt) {
  do_without_anchors();
  ServerProcess server;
  const TempFolder old;
  server.stop();
  fs::copy(server.folder(), old.path(), fs::copy_options::recursive);
  server.start();
  Database database = patiently(
      [&] { return Database::connect(server.url(), {.timeout = std::chrono::seconds(3)}); });
  patiently(
      [&] { database.update([](Transaction& edit) { edit.create_file(edit.id().to_string()); }); });
  server.kill();
  fs::remove_all(server.folder());
  fs::rename(old.path(), server.folder());
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());  // It is not.

  server.start();
  EXPECT_THROW(database.update([](Transaction& edit) { edit.create_file("more"); }), Unavailable);
  EXPECT_EQ(server.wait(), halted);
  EXPECT_THAT(server.log(), HasSubstr("old disk"));
}

TEST(Serve, ExitsWithTheReasonWhenAForceFails) {
  ServerProcess server;
  ASSERT_THAT(run_at(server.url(), {"put", "keel"}, "steel"), succeeds());
  // The limit leaves room for the server's messages, and lies behind the log's end.
  ASSERT_THAT(run_at(server.url(), {"put", "plate"}, std::string(100'000, 'x')), succeeds());
  // Unlike `put`, this sends one commit, and never gives it up or repeats it.
  Database database = Database::connect(server.url(), {.timeout = std::chrono::minutes(1)});
  Transaction edit = database.begin();
  edit.write(edit.lookup("keel").value(), bytes_of("wood"));
  ASSERT_THAT(run({"prlimit", "--pid", std::to_string(server.pid()), "--fsize=8192"}), succeeds());
  EXPECT_THROW(edit.commit(), Error);  // A write in the background may be the first to fail.
  EXPECT_EQ(server.wait(), disk_error);
  EXPECT_THAT(server.log(), HasSubstr(server.folder()));
  server.start();
  EXPECT_THAT(run_at(server.url(), {"get", "keel"}), prints("steel"));
}

}  // namespace
}  // namespace strake::test
