// `strake grant`, `ungrant`, `grants` and `group`.
#include <nlohmann/json.hpp>

#include "rights/yard.hpp"

namespace strake::test {
namespace {

using GrantCommands = Yard;

TEST_F(GrantCommands, GrantsAreListedByName) {
  EXPECT_THAT(ask({"grants"}), prints("sub                      write file  deck\n"
                                      "sub                      add   file  totals\n"
                                      "sub                      write index deck\n"));
  EXPECT_EQ(
      nlohmann::json::parse(ask({"grants", "sub", "--json"}).out).at(2),
      nlohmann::json::parse(R"({"account":"sub","right":"write","index":"deck","dropped":false})"));
  EXPECT_THAT(server.log(), HasSubstr("sub is granted write on the index \"deck\""));
}

TEST_F(GrantCommands, TheTrailHasEvenTheFirstChangeToTheAccounts) {
  const auto listing = [&] { return ask({"commits"}); };
  EXPECT_THAT(listing(), prints(HasSubstr("the account sub is added")));
  server.restart();
  EXPECT_THAT(listing(), prints(HasSubstr("the account sub is added")));
}

TEST_F(GrantCommands, AGroupsMembersHaveItsRights) {
  Database bob = Database::connect(server.add_user("bob", "limited"));
  const auto saving = [&] { write(bob, secret.parts[1], "bob's"); };
  must({"group", "add", "welders"});
  must({"grant", "welders", "write", "secret"});
  EXPECT_THAT(saving, is_denied("\"secret\""));
  must({"group", "add", "welders", "bob", "sub"});
  saving();
  EXPECT_THAT(ask({"group", "list"}), prints("welders                  bob sub\n"));
  EXPECT_THAT(ask({"grants", "bob"}), prints("welders                  write file  secret\n"));
  EXPECT_THAT(ask({"ungrant", "bob", "read", "secret"}).err,
              HasSubstr("member of the group welders"));
  must({"group", "remove", "welders", "bob"});
  EXPECT_THAT(saving, is_denied("\"secret\""));

  must({"group", "drop", "welders"});
  must({"group", "add", "welders", "bob"});
  EXPECT_THAT(saving, is_denied("\"secret\""));
  EXPECT_THAT([&] { write(sub, secret.parts[1], "sub's"); }, is_denied("\"secret\""));
}

TEST_F(GrantCommands, TakingReadAwayTakesWriteToo) {
  must({"ungrant", "sub", "read", "deck"});
  EXPECT_THAT([&] { write(sub, deck.parts[0], "late"); }, is_denied("\"deck\""));
  EXPECT_THAT(ask({"ungrant", "sub", "read", "deck"}).err, HasSubstr("Nothing has changed"));
}

TEST_F(GrantCommands, AReusedNameInheritsNothing) {
  must({"group", "add", "welders", "sub"});
  must({"grant", "welders", "write", "secret"});
  ASSERT_THAT(run_strake({"user", "revoke", server.folder(), "sub"}), succeeds());
  Database successor = Database::connect(server.add_user("sub", "limited"));
  EXPECT_THAT([&] { write(successor, deck.parts[0], "mine"); }, is_denied("\"deck\""));
  EXPECT_THAT([&] { write(successor, secret.parts[0], "mine"); }, is_denied("\"secret\""));
  EXPECT_THAT(ask({"grants", "sub"}), prints(""));
}

TEST_F(GrantCommands, AFileThatIsMadeAgainHasNoGrants) {
  const ObjectId id = admin.update([](Transaction& tx) {
    tx.drop_file("deck");
    return tx.create(tx.create_file("deck"), bytes_of("new"));
  });
  EXPECT_THAT([&] { write(sub, id, "mine"); }, is_denied("\"deck\""));
  const std::string dropped = fmt::format("#{}", fmt::underlying(deck.file));
  EXPECT_THAT(ask({"grants"}), prints(HasSubstr(dropped + " (dropped)")));
  must({"ungrant", "sub", "write", dropped});
  EXPECT_THAT(ask({"grants"}), prints(testing::Not(HasSubstr("dropped"))));
}

TEST_F(GrantCommands, MistakesAreRefused) {
  const std::string ann = server.add_user("ann", "read-write");
  must({"group", "add", "welders"});
  const std::string before = ask({"grants"}).out;
  EXPECT_THAT(ask({"grant", "nobody", "read", "deck"}), fails(not_found, "no account or group"));
  EXPECT_THAT(ask({"ungrant", "nobody", "read", "deck"}), fails(not_found, "no account or group"));
  EXPECT_THAT(ask({"grant", "sub", "read", "hull"}), fails(not_found, "no file named \"hull\""));
  EXPECT_THAT(ask({"grant", "sub", "read", "--index", "totals"}), fails(not_found, "no index"));
  EXPECT_THAT(ask({"grant", "sub", "own", "deck"}), fails(misuse, "read, add or write"));
  EXPECT_THAT(ask({"grant", "sub", "read"}), fails(misuse, "either a file"));
  EXPECT_THAT(ask({"grant", "sub", "add", "--index", "deck"}), fails(misuse, "no totals"));
  EXPECT_THAT(ask({"grant", "ann", "read", "deck"}), fails(misuse, "only to a limited one"));
  EXPECT_THAT(ask({"group", "add", "welders", "sub", "ann"}), fails(misuse, "only to a limited"));
  EXPECT_THAT(ask({"group", "add", "ann"}), fails(already_exists, "an account named ann"));
  EXPECT_THAT(ask({"group", "add", "a\nb"}), fails(misuse, "letters, digits"));
  EXPECT_THAT(ask({"group", "drop", "riggers"}), fails(not_found, "no group named riggers"));
  EXPECT_THAT(run_strake({"user", "add", server.folder(), "welders"}),
              fails(already_exists, "a group"));
  for (const std::string& url : {ann, sub_url}) {
    EXPECT_THAT(run_at(url, {"grant", "sub", "write", "secret"}), fails(denied, "administ"));
    EXPECT_THAT(run_at(url, {"group", "add", "welders", "sub"}), fails(denied, "administ"));
  }
  EXPECT_THAT(ask({"grants"}), prints(before));
  EXPECT_THAT(ask({"group", "list", "--json"}), prints(HasSubstr("\"accounts\": []")));
}

}  // namespace
}  // namespace strake::test
