#include <deque>

#include <fmt/format.h>
#include <strake/strake.hpp>

#include "net/url.hpp"
#include "server/commands.hpp"
#include "server/guarded_server.hpp"
#include "server/raw_client.hpp"

namespace strake::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class Accounts : public testing::Test {
 protected:
  Ran user(const std::string& verb, Command arguments = {}) {
    arguments.insert(arguments.begin(), {"user", verb, server.folder()});
    return run_strake(arguments);
  }

  ServerProcess server;
};

TEST_F(Accounts, WorkAtOnceAndOnlyWithinTheirRoles) {
  const std::string writer = user("add", {"ann"}).out;
  const std::string reader = user("add", {"bob", "--role", "read-only"}).out;
  EXPECT_THAT(run_at(writer, {"put", "keel"}, "steel"), succeeds());
  EXPECT_THAT(run_at(reader, {"put", "keel"}, "wood"), fails(denied, "read"));
  EXPECT_THAT(run_at(reader, {"put", "mast"}, "wood"), fails(denied, "read"));
  EXPECT_THAT(run_at(reader, {"get", "keel"}), prints("steel"));
  EXPECT_THAT(user("list"),
              prints(ContainsRegex("admin +administrator\nann +read-write\nbob +read-only\n")));
  EXPECT_THAT(run_strake({"url", server.folder(), "--account", "bob"}), prints(reader));
}

TEST_F(Accounts, RevokingEndsLiveSessionsAndNoOthers) {
  const std::string url = server.add_user("ann", "read-write");
  RawClient live(url);
  RawClient other(server.url());
  Database database = Database::connect(url);
  ASSERT_THAT(user("revoke", {"ann"}), succeeds());

  EXPECT_THROW(std::ignore = Database::connect(url), Denied);
  EXPECT_THAT(live.last_words(), testing::Optional(is_failure(protocol::Cause::denied, "revoked")));
  EXPECT_THROW(database.update([](Transaction& edit) { edit.create_file("parts"); }), Denied);
  EXPECT_THAT(other.ask({.request = protocol::Ping{}}),
              testing::VariantWith<protocol::Done>(testing::_));
}

TEST_F(Accounts, AddingARevokedNameAgainDoesNotReviveItsUrlOrSessions) {
  const std::string old_url = server.add_user("ann", "read-write");
  RawClient live(old_url);
  server.freeze();  // So that it sees both changes at once.
  ASSERT_THAT(user("revoke", {"ann"}), succeeds());
  const std::string new_url = server.add_user("ann", "read-write");
  server.thaw();
  EXPECT_THAT(live.last_words(), testing::Optional(is_failure(protocol::Cause::denied, "revoked")));
  EXPECT_THAT(run_at(old_url, {"status"}), fails(denied, "revoked"));
  EXPECT_THAT(run_at(new_url, {"status"}), succeeds());
}

TEST_F(Accounts, CanBeChangedWhileTheServerIsDown) {
  server.kill();
  const std::string url = server.add_user("chief", "administrator");
  ASSERT_THAT(user("revoke", {"admin"}), succeeds());
  server.start();
  EXPECT_THAT(run_at(url, {"status"}), succeeds());
  EXPECT_THAT(run_at(server.url(), {"status"}), fails(denied, "revoked"));
}

TEST_F(Accounts, ChangesAtTheSameMomentAreAllKept) {
  std::deque<Process> adders;
  for (int i = 0; i < 12; ++i) {
    const std::string name = fmt::format("u{}", i);
    adders.emplace_back(strake_command({"user", "add", server.folder(), name}));
  }
  for (const Process& adder : adders) ASSERT_EQ(adder.wait(), 0) << adder.err();
  for (const Process& adder : adders) EXPECT_NO_THROW(RawClient{adder.out()});
}

TEST_F(Accounts, MistakesAreRefusedAndChangeNothing) {
  EXPECT_THAT(user("add", {"admin"}), fails(already_exists, "admin"));
  EXPECT_THAT(user("add", {"a@b"}), fails(misuse, "letters"));
  EXPECT_THAT(user("add", {"ann", "--role", "king"}), fails(misuse, "read-only"));
  EXPECT_THAT(user("add", {"ann", "--address", "127.0.0.1:x"}), fails(misuse, "port"));
  EXPECT_THAT(user("revoke", {"ann"}), fails(not_found, "ann"));
  EXPECT_THAT(user("list"), prints(testing::MatchesRegex("admin +administrator\n")));
}

TEST_F(Accounts, ADamagedFileIsReportedAndLocksNobodyOutOfARunningServer) {
  write_file(server.folder() / "accounts.json", "{");
  EXPECT_THAT(run_at(server.url(), {"status"}), succeeds());
  EXPECT_TRUE(eventually([&] { return server.log().find("accounts.json") != std::string::npos; }));
  EXPECT_THAT(user("add", {"ann"}), fails(corrupt, "accounts.json"));
  server.stop();
  EXPECT_THAT(run_serve(server.folder()), fails(corrupt, "accounts.json"));
}

TEST_F(Accounts, SecretsAreInNoLogStatusOrFile) {
  const std::string secret = net::Url::parse(server.url()).secret;
  EXPECT_THAT(run_at(server.url(), {"status", "--json"}), prints(Not(HasSubstr(secret))));
  server.stop();
  EXPECT_THAT(server.log(), Not(HasSubstr(secret)));
  EXPECT_EQ(run({"grep", "-rqF", secret, server.folder()}).code, 1);
}

}  // namespace
}  // namespace strake::test
