// The server's program, and a client or command of a later release.
#include <nlohmann/json.hpp>

#include "accounts/account_request.hpp"
#include "folder/folder.hpp"
#include "server/guarded_server.hpp"
#include "server/raw_client.hpp"
#include "support/later_release.hpp"

namespace strake::test {
namespace {

class LaterClient : public GuardedServer {
 protected:
  protocol::Reply next_reply() {
    for (;;) {
      const auto message = std::get<protocol::ServerMessage>(client.receive().value());
      if (!message.answers.empty()) return message.answers.front().reply;
    }
  }

  RawClient client{server.url(), RawClient::Stage::encrypted};
};

TEST_F(LaterClient, LearnsWhatTheServerKnowsAndIsShownInTheStatus) {
  protocol::Hello hello = client.hello();
  hello.release = {"9.1.0\x1b[2J", protocol::minor_version + 3};
  client.send_frame(later::frame(later::with_field<Skippable>(hello)));
  const auto welcome = std::get<protocol::Welcome>(client.receive().value());
  EXPECT_EQ(welcome.release.minor, protocol::minor_version);
  EXPECT_THAT(run_strake({"--version"}).out, testing::HasSubstr(welcome.release.name));

  const auto status = nlohmann::json::parse(database.status_json());
  EXPECT_EQ(status.at("release"), welcome.release.name);
  for (const auto& session : status.at("sessions")) {
    const bool is_later = session.at("session") == welcome.session;
    EXPECT_EQ(session.at("release"), is_later ? hello.release.name : welcome.release.name);
  }
  const std::string text = run_strake({"status", "--url", server.url()}).out;
  EXPECT_THAT(text, testing::HasSubstr("9.1.0"));
  EXPECT_THAT(text, testing::Not(testing::HasSubstr("\x1b")));
}

TEST_F(LaterClient, IsRefusedIfItsHelloHasARequiredField) {
  client.send_frame(later::frame(later::with_field<Required>(client.hello())));
  EXPECT_THAT(client.last_words(),
              testing::Optional(is_failure(protocol::Cause::misuse, "a later release")));
}

TEST_F(LaterClient, KeepsItsSessionAfterARefusal) {
  using protocol::ClientMessage;
  client.send_frame(encode(client.hello()));
  ASSERT_TRUE(std::holds_alternative<protocol::Welcome>(client.receive().value()));
  const auto refused = testing::VariantWith<protocol::Failure>(
      is_failure(protocol::Cause::misuse, "upgrade the server"));
  client.send_frame(later::frame(later::replacing(ClientMessage{}, &ClientMessage::request,
                                                  later::new_alternative<protocol::Request>())));
  EXPECT_THAT(next_reply(), refused);

  // A commit must not go on without a part that was refused.
  const ObjectId id = create("old");
  RedoBuilder redo;
  redo.put(id, Kind::plain, bytes_of("new"));
  const ClientMessage leading{.disclosure = {.begun = {{.key = 1}}},
                              .request = protocol::CommitPart{.key = 1}};
  const auto part = later::with_field<Required>(std::get<protocol::CommitPart>(leading.request));
  client.send_frame(later::frame(
      later::replacing(leading, &ClientMessage::request, later::holding(leading.request, part))));
  EXPECT_THAT(next_reply(), refused);
  const auto reply = client.ask({.request = protocol::Commit{1, 1, redo.finish()}});
  EXPECT_TRUE(std::holds_alternative<protocol::Failure>(reply));
  EXPECT_EQ(read(id), "old");
  EXPECT_TRUE(std::holds_alternative<protocol::Done>(client.ask({.request = protocol::Ping{}})));
}

TEST_F(LaterClient, CommandIsReadWithoutItsSkippableField) {
  const CommandHello hello{.secret = command_secret(Folder(server.folder()).keys()),
                           .request = {AccountRequest::Kind::add, "ann", new_salt()}};
  client.send_frame(later::frame(later::with_field<Skippable>(hello)));
  EXPECT_TRUE(eventually([&] {
    return run_strake({"user", "list", server.folder()}).out.find("ann") != std::string::npos;
  }));
}

TEST_F(LaterClient, CommandOfAnEarlierReleaseIsToldWhichToUse) {
  client.send_frame(encode(CommandHello::earlier));
  EXPECT_THAT(client.last_words(),
              testing::Optional(is_failure(protocol::Cause::denied, "use that `strake`")));
}

}  // namespace
}  // namespace strake::test
