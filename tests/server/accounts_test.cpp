#include <deque>

#include <fmt/format.h>
#include <strake/strake.hpp>

#include "accounts/account_request.hpp"
#include "folder/folder.hpp"
#include "net/url.hpp"
#include "server/commands.hpp"
#include "server/guarded_server.hpp"
#include "server/raw_client.hpp"

namespace strake::test {
namespace {

namespace fs = std::filesystem;
using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

class Accounts : public testing::Test {
 protected:
  Ran user(const std::string& verb, Command arguments = {}) {
    arguments.insert(arguments.begin(), {"user", verb, server.folder()});
    return run_strake(arguments);
  }

  [[nodiscard]] Command user_command(const std::string& verb, const std::string& name) const {
    return strake_command({"user", verb, server.folder(), name});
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
  ASSERT_THAT(user("revoke", {"ann"}), succeeds());
  const std::string new_url = server.add_user("ann", "read-write");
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

TEST_F(Accounts, CanBeChangedWithNoAdministratorLeft) {
  ASSERT_THAT(user("revoke", {"admin"}), succeeds());
  EXPECT_THAT(user("list"), prints(""));
  EXPECT_THAT(run_at(server.add_user("admin", "administrator"), {"status"}), succeeds());
}

TEST_F(Accounts, ChangesSurviveAKillAsSoonAsTheyAreConfirmed) {
  const std::string url = server.add_user("ann", "read-write");
  server.restart();
  EXPECT_THAT(run_at(url, {"status"}), succeeds());
  ASSERT_THAT(user("revoke", {"ann"}), succeeds());
  server.restart();
  EXPECT_THAT(run_at(url, {"status"}), fails(denied, "revoked"));
}

TEST_F(Accounts, OfTwoEqualCommandsExactlyOneSucceeds) {
  for (const bool running : {true, false}) {
    if (!running) server.stop();
    for (const auto& [verb, code] : {std::pair("add", already_exists), {"revoke", not_found}}) {
      const Process one(user_command(verb, "ann"));
      const Process other(user_command(verb, "ann"));
      EXPECT_THAT((std::array{one.wait(), other.wait()}), testing::UnorderedElementsAre(0, code));
    }
  }
}

TEST_F(Accounts, CommandsAndAServersStartsAndStopsDoNotFailEachOther) {
  std::deque<Process> adders;
  std::deque<Process> readers;
  for (int round = 0; round < 6; ++round) {
    const auto launch = [&] {
      for (int i = 0; i < 2; ++i) {
        adders.emplace_back(user_command("add", fmt::format("u{}", adders.size())));
      }
      readers.emplace_back(strake_command({"url", server.folder()}));
    };
    launch();
    round % 2 == 0 ? server.stop() : server.kill();
    launch();
    server.start();
  }
  for (const Process& reader : readers) EXPECT_EQ(reader.wait(), 0) << reader.err();
  for (const Process& adder : adders) {
    ASSERT_EQ(adder.wait(), 0) << adder.err();
    net::Url url = net::Url::parse(adder.out());
    url.address = net::Url::parse(server.url()).address;
    EXPECT_NO_THROW(RawClient{url.to_string()});
  }
}

TEST_F(Accounts, AFrozenServerHoldsChangesUpButNotReaders) {
  const std::string url = server.add_user("ann", "read-write");
  server.freeze();
  const Process revoking(user_command("revoke", "ann"));
  EXPECT_THAT(run_strake({"url", server.folder(), "--account", "ann"}), prints(HasSubstr(url)));
  EXPECT_THAT(user("list"), prints(HasSubstr("ann")));
  EXPECT_TRUE(revoking.running());
  server.thaw();
  ASSERT_EQ(revoking.wait(), 0) << revoking.err();
  EXPECT_THAT(run_at(url, {"status"}), fails(denied, "revoked"));
}

TEST_F(Accounts, AServerThatNeverAnswersIsSaidToHaveChangedNothing) {
  server.freeze();
  EXPECT_THAT(user("revoke", {"admin"}), fails(unavailable, "Nothing was changed"));
  server.thaw();
  ASSERT_THAT(user("add", {"ann"}), succeeds());
  EXPECT_THAT(user("list"), prints(HasSubstr("admin")));
}

TEST_F(Accounts, AreReadFromAStoppedDatabaseWithoutChangingIt) {
  const std::string url = server.add_user("ann", "read-write");
  server.kill();
  const auto files = [&] { return run({"find", server.folder(), "-printf", "%p %s %C@\n"}).out; };
  const std::string before = files();
  EXPECT_THAT(user("list"), prints(HasSubstr("ann")));
  EXPECT_THAT(run_strake({"url", server.folder(), "--account", "ann", "--address",
                          server.port().address()}),
              prints(HasSubstr(url)));
  EXPECT_EQ(files(), before);
}

TEST_F(Accounts, OfAFolderThatIsMarkedAsOldAreNotChangedUntilItIsAdopted) {
  server.stop();
  Folder(server.folder()).mark_behind("a client says so");
  EXPECT_THAT(user("revoke", {"admin"}), fails(halted, "adopt"));
  EXPECT_THAT(user("list"), prints(HasSubstr("admin")));
  ASSERT_THAT(run_strake({"adopt", server.folder(), "--current"}), succeeds());
  EXPECT_THAT(user("revoke", {"admin"}), succeeds());
}

class AccountCommands : public Accounts {
 protected:
  [[nodiscard]] std::optional<protocol::Failure> refusal_of(const CommandHello& hello) const {
    RawClient client(server.url(), RawClient::Stage::encrypted);
    client.send_frame(encode(hello));
    return client.last_words();
  }
};

TEST_F(AccountCommands, NeedTheFoldersKeysAndASoundRequest) {
  const AccountRequest request{AccountRequest::Kind::add, "ann", new_salt(), Role::administrator};
  for (const std::string& secret :
       {std::string(), net::Url::parse(server.url()).secret, command_secret(new_keys())}) {
    EXPECT_THAT(refusal_of({.secret = secret, .request = request}),
                testing::Optional(is_failure(protocol::Cause::denied, "keys")));
  }
  CommandHello hello{.secret = command_secret(Folder(server.folder()).keys()), .request = request};
  hello.request.role = Role{9};
  EXPECT_THAT(refusal_of(hello), testing::Optional(is_failure(protocol::Cause::misuse, "role")));
  EXPECT_THAT(user("list"), prints(Not(HasSubstr("ann"))));
}

TEST_F(Accounts, DamagedKeysAreReportedAndLockNobodyOutOfARunningServer) {
  write_file(server.folder() / "keys.json", "{");
  EXPECT_TRUE(eventually([&] { return server.log().find("keys.json") != std::string::npos; }));
  EXPECT_THAT(run_at(server.url(), {"status"}), succeeds());
  EXPECT_THAT(user("add", {"ann"}), fails(corrupt, "keys.json"));
  server.stop();
  EXPECT_THAT(run_serve(server.folder()), fails(corrupt, "keys.json"));
}

TEST_F(Accounts, AFileOfThemThatIsPutBackIsAProblemUntilItIsRemoved) {
  const auto reported = [&] {
    return run_at(server.url(), {"status"}).out.find("no longer counts") != std::string::npos;
  };
  write_file(server.folder() / "accounts.json", "{}");
  EXPECT_TRUE(eventually(reported));
  fs::remove(server.folder() / "accounts.json");
  EXPECT_TRUE(eventually([&] { return !reported(); }));
}

TEST_F(Accounts, DamageToThemIsNamedAndStopsAStart) {
  server.stop();
  const fs::path journal = server.folder() / "state/journal-0000000000000000";
  std::string text = read_file(journal);
  text.at(text.find("admin")) = 'b';
  write_file(journal, text);
  for (const Ran& ran : {user("list"), user("add", {"ann"}), run_serve(server.folder()),
                         run_strake({"verify", server.folder()})}) {
    EXPECT_THAT(ran, fails(corrupt, journal));
  }
}

TEST_F(Accounts, KeysFromBeforeARekeyAreRefusedUntilTheyAreReplaced) {
  server.stop();
  const fs::path file = server.folder() / "keys.json";
  const std::string older = read_file(file);
  ASSERT_THAT(run_strake({"rekey", server.folder()}), succeeds());
  write_file(file, older);
  for (const Ran& ran : {run_strake({"url", server.folder()}), user("add", {"ann"}),
                         run_serve(server.folder()), run_strake({"verify", server.folder()})}) {
    EXPECT_THAT(ran, fails(corrupt, file));
  }
  ASSERT_THAT(run_strake({"rekey", server.folder()}), succeeds());
  server.start();
  EXPECT_THAT(run_at(run_strake({"url", server.folder()}).out, {"status"}), succeeds());
}

TEST_F(Accounts, SecretsAreInNoLogStatusOrFile) {
  const std::string added = net::Url::parse(server.add_user("ann", "read-only")).secret;
  const Keys keys = Folder(server.folder()).keys();
  const std::string status = run_at(server.url(), {"status", "--json"}).out;
  server.stop();
  for (const std::string& secret : {net::Url::parse(server.url()).secret, added, keys.accounts,
                                    keys.signing, command_secret(keys)}) {
    EXPECT_THAT(status, testing::AllOf(HasSubstr("counters"), Not(HasSubstr(secret))));
    EXPECT_THAT(server.log(), Not(HasSubstr(secret)));
    EXPECT_EQ(run({"grep", "-rqF", "--exclude=keys.json", secret, server.folder()}).code, 1);
  }
}

}  // namespace
}  // namespace strake::test
