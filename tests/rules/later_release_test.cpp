// The real client and server, each hearing additions that a later release of the other might send.
#include "support/later_release.hpp"

#include "rules/stage.hpp"

namespace strake::sim {
namespace {

using protocol::ClientMessage;
using protocol::ServerMessage;
using testing::HasSubstr;
using testing::ThrowsMessage;
namespace later = test::later;

class LaterRelease : public Stage {
 protected:
  using Bytes = std::optional<std::string>;

  // From now on, frames of a's session are replaced by what `rewrite` makes of them, if anything.
  void intercept(Direction direction, std::function<Bytes(const Buffer&)> rewrite) {
    Connection::Receiver& receiver = a.station.route.connection()->receivers[direction];
    receiver = [this, honest = receiver, rewrite = std::move(rewrite)](Connection& connection,
                                                                       Packet packet) {
      if (packet.kind == Packet::Kind::frame && active) {
        if (const Bytes bytes = rewrite(packet.frame)) {
          packet.frame = later::frame(*bytes);
          ++rewritten;
        }
      }
      honest(connection, packet);
    };
  }

  // `rewrite` gives the bytes of the whole variant.
  template <class Kind>
  void rewrite_requests(std::function<std::string(const protocol::Request&)> rewrite) {
    intercept(to_server, [rewrite = std::move(rewrite)](const Buffer& frame) -> Bytes {
      const auto message = decode<ClientMessage>(frame.bytes());
      if (!std::holds_alternative<Kind>(message.request)) return std::nullopt;
      return later::replacing(message, &ClientMessage::request, rewrite(message.request));
    });
  }

  void rewrite_messages(std::function<Bytes(const ServerMessage&)> rewrite) {
    intercept(to_client, [rewrite = std::move(rewrite)](const Buffer& bytes) -> Bytes {
      const auto frame = decode<protocol::ServerFrame>(bytes.bytes());
      const Bytes message = rewrite(std::get<ServerMessage>(frame));
      return message ? Bytes(later::holding(frame, *message)) : std::nullopt;
    });
  }

  template <class Kind>
  void rewrite_replies(std::function<std::string(const protocol::Reply&)> rewrite) {
    rewrite_messages([rewrite = std::move(rewrite)](const ServerMessage& message) -> Bytes {
      if (message.answers.size() != 1) return std::nullopt;
      const protocol::Answer& answer = message.answers.front();
      if (!std::holds_alternative<Kind>(answer.reply)) return std::nullopt;
      return later::replacing(
          message, &ServerMessage::answers,
          '\1' + later::replacing(answer, &protocol::Answer::reply, rewrite(answer.reply)));
    });
  }

  template <template <class> class Field, class Kind>
  static constexpr auto add_field = [](const auto& variant) {
    return later::holding(variant, later::with_field<Field>(std::get<Kind>(variant)));
  };

  void expect_sessions(std::uint64_t count) {
    EXPECT_GT(rewritten, 0);
    active = false;
    b.write({r}, "from b");
    a.write({q}, a.read(r));
    EXPECT_EQ(truth(q), "from b");
    EXPECT_EQ(a.db.counters().sessions, count);
  }

  int rewritten = 0;
  bool active = true;
};

TEST_F(LaterRelease, RequestIsRefusedAlone) {
  rewrite_requests<protocol::AskStatus>(
      [](const auto& /*request*/) { return later::new_alternative<protocol::Request>(); });
  Transaction open = a.db.begin();
  set(open, p, "1");
  EXPECT_THAT([&] { a.exchange(); }, ThrowsMessage<Misuse>(HasSubstr("upgrade the server")));
  open.commit();
  EXPECT_EQ(truth(p), "1");
  expect_sessions(1);
}

TEST_F(LaterRelease, SkippableFieldsOfRequestsAreSkipped) {
  rewrite_requests<protocol::Fetch>(add_field<Skippable, protocol::Fetch>);
  rewrite_requests<protocol::Commit>(add_field<Skippable, protocol::Commit>);
  a.increment(p);
  EXPECT_EQ(truth(p), "1");
  EXPECT_EQ(rewritten, 2);
  expect_sessions(1);
}

TEST_F(LaterRelease, RequiredFieldOfACommitAbortsIt) {
  rewrite_requests<protocol::Commit>(add_field<Required, protocol::Commit>);
  Transaction txn = a.db.begin();
  set(txn, p, "1");
  const TransactionId id = txn.id();
  EXPECT_THAT([&] { txn.commit(); }, ThrowsMessage<Misuse>(HasSubstr("upgrade the server")));
  EXPECT_EQ(truth(p), "0");
  EXPECT_LT(timed([&] { b.write({p}, "2"); }), 50ms) << "it has kept its lock";
  EXPECT_EQ(b.db.outcome(id).outcome, Outcome::aborted);
  expect_sessions(1);
}

TEST_F(LaterRelease, RequiredFieldOfAFetchFailsThatRead) {
  rewrite_requests<protocol::Fetch>(add_field<Required, protocol::Fetch>);
  EXPECT_THAT([&] { a.read(p); }, ThrowsMessage<Misuse>(HasSubstr("upgrade the server")));
  expect_sessions(1);
  EXPECT_EQ(a.read(p), "0");
}

TEST_F(LaterRelease, ReplyFailsOnlyItsCall) {
  rewrite_replies<protocol::Status>(
      [](const auto& /*reply*/) { return later::new_alternative<protocol::Reply>(); });
  rewrite_replies<protocol::Pages>(add_field<Required, protocol::Pages>);
  const auto refused = ThrowsMessage<Misuse>(HasSubstr("upgrade the client library"));
  EXPECT_THAT([&] { a.exchange(); }, refused);
  EXPECT_THAT([&] { a.read(p); }, refused);
  expect_sessions(1);
  b.write({p}, "1");
  EXPECT_EQ(a.read(p), "1");
}

TEST_F(LaterRelease, SkippableFieldsOfRepliesAreSkipped) {
  rewrite_replies<protocol::Pages>(add_field<Skippable, protocol::Pages>);
  rewrite_replies<protocol::Committed>(add_field<Skippable, protocol::Committed>);
  a.increment(p);
  EXPECT_EQ(truth(p), "1");
  EXPECT_EQ(rewritten, 2);
  expect_sessions(1);
}

TEST_F(LaterRelease, UnreadableAnswerToACommitIsNoAbort) {
  rewrite_replies<protocol::Committed>(add_field<Required, protocol::Committed>);
  a.increment(p);
  EXPECT_EQ(a.read(p), "1");
  expect_sessions(2);
}

TEST_F(LaterRelease, CauseOfFailureIsAPlainErrorWithItsMessage) {
  rewrite_replies<protocol::Status>([](const auto& /*reply*/) {
    return later::bytes(protocol::Reply(protocol::Failure{protocol::Cause{200}, "out of quota"}));
  });
  EXPECT_THAT([&] { a.exchange(); }, ThrowsMessage<Error>(HasSubstr("out of quota")));
  expect_sessions(1);
}

TEST_F(LaterRelease, NoticeIsSkippedAndTheOthersCount) {
  a.retain({p});
  rewrite_messages([](const ServerMessage& message) {
    return later::replacing(message, &ServerMessage::notices,
                            later::with_field<Skippable>(message.notices));
  });
  b.write({p}, "1");
  EXPECT_EQ(a.read(p), "1");
  expect_sessions(1);
}

TEST_F(LaterRelease, RequiredNoticeEndsTheSessionRatherThanBeMissed) {
  rewrite_messages([](const ServerMessage& message) {
    return later::replacing(message, &ServerMessage::notices,
                            later::with_field<Required>(message.notices));
  });
  a.exchange();
  expect_sessions(2);
}

TEST_F(LaterRelease, KindOfFrameIsPassedOver) {
  Connection& connection = *a.station.route.connection();
  connection.receivers[to_client](
      connection, {.frame = later::frame(later::new_alternative<protocol::ServerFrame>())});
  ++rewritten;
  expect_sessions(1);
}

}  // namespace
}  // namespace strake::sim
