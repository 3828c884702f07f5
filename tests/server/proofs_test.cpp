// What it takes to stop a running server with a list: docs/internals/copies.md.
#include "core/sessions/proofs.hpp"

#include "folder/folder.hpp"
#include "folder/lineage_file.hpp"
#include "server/commands.hpp"
#include "server/guarded_server.hpp"
#include "server/raw_client.hpp"

namespace strake::test {
namespace {

using protocol::Cause;
using testing::HasSubstr;
using testing::Optional;

// The Hello of a client that another history has served.
protocol::Hello hello_with(const std::string& url, protocol::SignedLineage lineage) {
  protocol::Hello hello = RawClient(url, RawClient::Stage::connected).hello();
  hello.witness = {.history = 1};
  hello.lineage = std::move(lineage);
  return hello;
}

class ListThatReplaces : public GuardedServer {
 protected:
  std::optional<protocol::Failure> answer_to(const protocol::Hello& hello) {
    RawClient caller(server.url(), RawClient::Stage::encrypted);
    caller.send_frame(encode(hello));
    return caller.last_words();
  }

  const Lineage successor = lineage_of(Directory(server.folder())).successor(1);
};

TEST_F(ListThatReplaces, StopsNothingWithoutAnAccount) {
  for (const bool quorum : {false, true}) {
    const std::string key = Folder(server.folder()).keys().tls;  // As a backup has it.
    protocol::Hello hello = hello_with(server.url(), core::sign_lineage(successor, quorum, key));
    hello.secret.front() = hello.secret.front() == '0' ? '1' : '0';
    EXPECT_THAT(answer_to(hello), Optional(is_failure(Cause::denied, "secret is wrong")));
  }
  expect_bystander_served();
}

TEST_F(ListThatReplaces, StopsNothingUnlessThisDatabaseSignedIt) {
  const std::string others_key = new_keys().tls;
  for (const bool quorum : {false, true}) {
    for (const protocol::SignedLineage& claim :
         {protocol::SignedLineage{successor, quorum},
          protocol::SignedLineage{successor, quorum, std::string(64, 'x')},
          core::sign_lineage(successor, quorum, others_key)}) {
      EXPECT_THAT(answer_to(hello_with(server.url(), claim)),
                  Optional(is_failure(Cause::denied, "forged")));
    }
  }
  expect_bystander_served();
}

TEST(ClientOfARestore, StopsTheFolderThatWasReplacedForGood) {
  ServerProcess server;
  const TempFolder spare;
  const auto swap_folders = [&] {
    std::filesystem::rename(server.folder(), spare.path() / "moving");
    std::filesystem::rename(spare.path() / "other", server.folder());
    std::filesystem::rename(spare.path() / "moving", spare.path() / "other");
    move_to_another_machine();
  };
  Database database = Database::connect(server.url(), {.timeout = std::chrono::minutes(1)});
  ASSERT_THAT(run_at(server.url(), {"backup", spare.path() / "backup"}), succeeds());
  server.stop();
  move_to_another_machine();
  ASSERT_THAT(run_strake({"restore", spare.path() / "backup", spare.path() / "other"}), succeeds());
  swap_folders();
  server.start();
  database.update([](Transaction& edit) { edit.create_file(edit.id().to_string()); });
  server.stop();

  swap_folders();
  server.start();
  EXPECT_EQ(server.wait(), halted);
  EXPECT_THAT(server.log(), HasSubstr("a client has seen this database go on as generation"));
  move_to_another_machine();
  EXPECT_THAT(run_serve(server.folder()), fails(halted, "strake adopt"));

  swap_folders();
  server.start();
  database.update([](Transaction& edit) { edit.create_file(edit.id().to_string()); });
}

}  // namespace
}  // namespace strake::test
