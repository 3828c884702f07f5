// Those who have not proved an account hurt only themselves.
#include <deque>

#include "server/guarded_server.hpp"
#include "server/raw_client.hpp"

namespace strake::test {
namespace {

using protocol::Cause;
using testing::HasSubstr;
using testing::Not;
using testing::Optional;
using Stage = RawClient::Stage;

class Strangers : public GuardedServer {
 protected:
  std::optional<protocol::Failure> answer_to(Buffer first_frame) {
    RawClient stranger(server.url(), Stage::encrypted);
    stranger.send_frame(std::move(first_frame));
    return stranger.last_words();
  }

  protocol::Hello good_hello() { return RawClient(server.url(), Stage::connected).hello(); }
};

TEST_F(Strangers, WhoDoNotSpeakTlsAreDropped) {
  const Buffer hello = encode(good_hello());
  for (const std::string& bytes : {std::string("GET / HTTP/1.1\r\n\r\n"), std::string(100, '\0'),
                                   std::string(100, '\xFF'), std::string(text_of(hello.bytes()))}) {
    RawClient stranger(server.url(), Stage::connected);
    stranger.send_plain(bytes);
    stranger.await_hang_up();
  }
  EXPECT_TRUE(eventually([&] { return server.log().find("http request") != std::string::npos; }));
  EXPECT_THAT(server.log(), Not(HasSubstr("in time")));
}

TEST_F(Strangers, WithAMalformedHelloAreToldSo) {
  const Buffer hello = encode(good_hello());
  for (std::size_t size = 0; size < hello.size(); ++size) {
    EXPECT_THAT(answer_to(Buffer::copy(hello.bytes().first(size))),
                Optional(is_failure(Cause::misuse, "ends too soon")));
  }
}

TEST_F(Strangers, MayNotSendALargeFrame) {
  RawClient stranger(server.url(), Stage::encrypted);
  stranger.begin_frame(Buffer::copy(bytes_of(std::string(1 << 20, 'x'))));
  EXPECT_THAT(stranger.last_words(), Optional(is_failure(Cause::misuse, "the limit is 9216")));
}

TEST_F(Strangers, OfAnotherVersionAreToldBothVersions) {
  EXPECT_THAT(answer_to(encode(std::uint32_t{99})),
              Optional(is_failure(Cause::denied, "version 99 of the protocol and the server")));
}

TEST_F(Strangers, WithTheFirstReleasesLibraryAreToldToUpgrade) {
  auto hello = good_hello();
  hello.protocol = 2;
  EXPECT_THAT(answer_to(encode(hello)),
              Optional(is_failure(Cause::denied, "upgrade the client library")));
}

// Those libraries show a refusal only if it is in these bytes.
TEST_F(Strangers, WithAnEarlierLibraryAreToldToRebuildInAFormThatItReads) {
  struct OldRefusal {
    std::uint8_t frame = 0;
    std::uint8_t cause = 8;
    std::string message;
    std::uint64_t object = 0;
    std::string holder;
  };
  for (const std::uint32_t version : {2U, 4U, 5U}) {
    auto hello = good_hello();
    hello.protocol = version;
    const protocol::Failure refusal = answer_to(encode(hello)).value();
    EXPECT_THAT(refusal.message, testing::HasSubstr("rebuild the program"));
    EXPECT_EQ(text_of(encode(protocol::ServerFrame(refusal)).bytes()),
              text_of(encode(OldRefusal{.message = refusal.message}).bytes()));
  }
}

TEST_F(Strangers, CannotTellAWrongSecretFromAWrongAccount) {
  auto wrong_secret = good_hello();
  wrong_secret.secret.back() ^= 1;
  auto no_secret = good_hello();
  no_secret.secret.clear();
  auto wrong_account = good_hello();
  wrong_account.account = "nobody\x1b[2J";
  for (const auto& hello : {wrong_secret, no_secret, wrong_account}) {
    EXPECT_THAT(answer_to(encode(hello)),
                Optional(is_failure(Cause::denied, "unknown or revoked, or its secret is wrong")));
  }
  ASSERT_TRUE(eventually([&] { return server.log().find("unknown") != std::string::npos; }));
  EXPECT_THAT(server.log(), Not(HasSubstr(good_hello().secret.substr(0, 16))));
  EXPECT_THAT(server.log(), Not(HasSubstr("\x1b")));
}

TEST_F(Strangers, WhoNeverFinishTheHandshakeAreDropped) {
  std::deque<RawClient> strangers;
  for (int i = 0; i < 100; ++i) {
    strangers.emplace_back(server.url(), Stage::connected);
    strangers.emplace_back(server.url(), Stage::connected).send_plain("\x16\x03\x01\x02");
    strangers.emplace_back(server.url(), Stage::encrypted);
  }
  EXPECT_EQ(run_strake({"status", "--url", server.url()}).code, 0);
  for (RawClient& stranger : strangers) stranger.await_hang_up();
}

TEST_F(Strangers, CannotFloodTheLog) {
  for (int i = 0; i < 2000; ++i) RawClient(server.url(), Stage::connected).send_plain("nonsense");
  expect_bystander_served();
  EXPECT_LT(std::ranges::count(server.log(), '\n'), 200);
}

TEST_F(Strangers, WhoArriveInACrowdAreAllLetIn) {
  std::vector<std::jthread> crowd;
  crowd.reserve(20);
  for (int group = 0; group < 20; ++group) {
    crowd.emplace_back([this] {
      for (int i = 0; i < 50; ++i) EXPECT_NO_THROW(RawClient{server.url()});
    });
  }
}

class FewFiles : public GuardedServer {
 protected:
  FewFiles() : GuardedServer({"--nofile=256"}) {}
};

TEST_F(FewFiles, SilentConnectionsCannotBlockTheDoor) {
  std::deque<RawClient> strangers;
  for (int i = 0; i < 600; ++i) strangers.emplace_back(server.url(), Stage::connected);
  EXPECT_EQ(run_strake({"put", "name", "--url", server.url()}, "text").code, 0);
}

TEST_F(FewFiles, AFullServerSaysSoAndRecovers) {
  std::deque<RawClient> clients;
  const auto fill = [&] {
    while (clients.size() < 256) {
      clients.emplace_back(server.url());
      for (RawClient& client : clients) client.send({});  // Keeps its lease, and so its seat.
    }
  };
  EXPECT_THAT(fill, testing::ThrowsMessage<Unavailable>(HasSubstr("limit on open files")));
  expect_bystander_served();
  EXPECT_EQ(run_strake({"user", "add", server.folder(), "ann"}).code, 0);
  EXPECT_EQ(run_strake({"user", "revoke", server.folder(), "ann"}).code, 0);
  clients.clear();
  EXPECT_EQ(run_strake({"status", "--url", server.url()}).code, 0);
}

TEST(Door, Q4ALimitOnFilesThatClientsCouldUseUpRefusesTheStart) {
  const TempFolder folder;
  ASSERT_EQ(run_strake({"init", folder.path()}).code, 0);
  Command command =
      strake_command({"serve", folder.path(), "--listen", "127.0.0.1:0", "--memory", "64MiB"});
  command.insert(command.begin(), {"prlimit", "--nofile=100"});
  const Ran ran = run(command);
  EXPECT_EQ(ran.code, 2);
  EXPECT_THAT(ran.err, HasSubstr("limit on open files is 100"));
}

// Something other than clients has used the files up, so accepting fails.
TEST(Door, SurvivesRunningOutOfFiles) {
  const ServerProcess server;
  const auto set_limit = [&](const std::string& limit) {
    ASSERT_EQ(run({"prlimit", "--pid", std::to_string(server.pid()), "--nofile=" + limit}).code, 0);
  };
  set_limit("3:");
  const Process waiting(strake_command({"status", "--url", server.url(), "--timeout", "60"}));
  ASSERT_TRUE(eventually([&] { return server.log().find("a new client") != std::string::npos; }));
  set_limit("1024:");
  EXPECT_EQ(waiting.wait(), 0) << waiting.err();
}

}  // namespace
}  // namespace strake::test
