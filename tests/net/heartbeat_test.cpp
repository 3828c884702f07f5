// Both ends of a connection, over a link with simulated time and buffers of any depth.
#include <deque>

#include <gmock/gmock.h>
#include <strake/strake.hpp>

#include "base/codec.hpp"
#include "link/uplink.hpp"
#include "net/intake.hpp"
#include "net/trickle.hpp"

namespace strake::net {
namespace {

using namespace std::chrono_literals;
using protocol::Frame;

constexpr Duration lease = 8s;

class Heartbeats : public testing::Test {
 protected:
  struct Pipe {
    void add(Frame frame, Time now) {
      free = std::max(free, now) + Duration(1s) * frame.bytes.size() / bytes_per_second;
      if (!cut) frames.emplace_back(free + 10ms, std::move(frame));
    }
    std::optional<Frame> take(Time now) {
      if (frames.empty() || frames.front().first > now) return std::nullopt;
      Frame frame = frames.front().second;
      frames.pop_front();
      return frame;
    }

    std::size_t bytes_per_second = 100'000'000;
    bool cut = false;
    Time free;
    std::deque<std::pair<Time, Frame>> frames;
  };

  Heartbeats() {
    uplink.add({});
    std::ignore = uplink.next(client_clock());  // The door takes the Hello.
    run(1s);
  }

  [[nodiscard]] Time client_clock() const {
    return now + 1000h + (now - fast_since.value_or(now)) / 100;
  }
  void send(std::size_t size) { uplink.add(Buffer::copy(bytes_of(std::string(size, 'x')))); }

  void run(Duration span) {
    for (const Time end = now + span; now < end; now += 5ms) {
      while (const auto frame = down.take(now)) {
        uplink.hear(client_clock());
        uplink.take(decode<protocol::LinkAck>(frame->bytes.bytes()), client_clock());
      }
      while (auto frame = alive ? uplink.next(client_clock()) : std::nullopt) up.add(*frame, now);
      while (const auto frame = up.take(now)) intake.add(*frame, now);
      while (const auto message = ready ? intake.next() : std::nullopt) {
        received.push_back(message->size());
      }
      if (const auto ack = intake.ack(now, false)) down.add(*ack, now);
      renewed = intake.take_heard().value_or(renewed);
      longest_silence = std::max(longest_silence, now - renewed);
    }
  }

  Time now = Time{} + 1h;
  Uplink uplink;
  Intake intake;
  Pipe up;
  Pipe down;
  bool alive = true;
  std::optional<Time> fast_since;  // The client's clock, by 1%.
  bool ready = true;
  std::vector<std::size_t> received;
  Time renewed = now;
  Duration longest_silence{};
};

TEST_F(Heartbeats, KeepTheLeaseAt32KilobitsASecond) {
  up.bytes_per_second = 4000;
  send(400'000);
  send(1);
  run(110s);
  EXPECT_THAT(received, testing::ElementsAre(400'000, 1));
  EXPECT_LT(longest_silence, lease);
}

TEST_F(Heartbeats, KeepTheLeaseWhenALinkSlowsDownInMidMessage) {
  send(limits::client_frame);
  run(150ms);
  ASSERT_TRUE(received.empty());
  up.bytes_per_second = 125'000;
  run(70s);
  EXPECT_THAT(received, testing::ElementsAre(limits::client_frame));
  EXPECT_LT(longest_silence, lease);
}

TEST_F(Heartbeats, PassMessagesThatTheServerIsNotReadyFor) {
  send(limits::client_frame);
  run(1s);
  ready = false;
  for (int i = 0; i < 100'000; ++i) send(1);
  run(60s);
  EXPECT_TRUE(intake.has_room());
  ready = true;
  run(10s);
  EXPECT_EQ(received.size(), 100'001);
  EXPECT_LT(longest_silence, lease);
}

TEST_F(Heartbeats, T2ShowHeadwayOnlyForWhatHasYetToArrive) {
  up.bytes_per_second = 4000;
  send(100);
  send(12'000);
  run(1s);
  EXPECT_FALSE(uplink.take_link_progress());
  intake.note_arriving();
  run(100ms);
  EXPECT_THAT(uplink.take_link_progress(),
              testing::Optional(testing::Field(&Uplink::LinkProgress::message, 2)));
  run(20s);
  EXPECT_FALSE(uplink.take_link_progress());
}

TEST_F(Heartbeats, AP3TellWhichMessagesHaveYetToLeave) {
  up.bytes_per_second = 4000;
  send(100);
  send(100'000);
  send(1);
  run(10ms);
  EXPECT_EQ(uplink.first_waiting(), 2);
  run(10s);
  EXPECT_EQ(uplink.first_waiting(), 2);
  run(30s);
  EXPECT_EQ(uplink.first_waiting(), std::nullopt);
}

TEST_F(Heartbeats, T2ShowNoHeadwayWhileTheServerIsNotReady) {
  ready = false;
  send(100);
  run(1s);
  intake.note_arriving();
  run(20s);
  EXPECT_FALSE(uplink.take_link_progress());
}

TEST(Trickle, IsOnlyOfBytesThatKeepComingForOneFrame) {
  Trickle trickle;
  const Time start = Time{} + 1h;
  EXPECT_FALSE(trickle.note(100, false, start));
  EXPECT_FALSE(trickle.note(200, true, start + 1s));
  EXPECT_FALSE(trickle.note(300, true, start + 1001ms));
  EXPECT_FALSE(trickle.note(300, true, start + 2s));
  EXPECT_TRUE(trickle.note(400, true, start + 3s));
  EXPECT_TRUE(trickle.note(500, false, start + 4s));
  EXPECT_FALSE(trickle.note(600, false, start + 5s));
}

TEST_F(Heartbeats, RenewNothingPastTheClientsDeath) {
  up.bytes_per_second = 20'000;
  send(limits::client_frame);
  run(5s);
  alive = false;
  const Time death = now;
  ASSERT_FALSE(up.frames.empty());
  run(20s);
  EXPECT_LE(renewed, death);
}

TEST_F(Heartbeats, RenewNothingOnceTheClientIsDeaf) {
  run(5s);
  down.frames.clear();
  down.cut = true;
  const Time cut = now;
  run(20s);
  EXPECT_LE(renewed, cut);
}

TEST_F(Heartbeats, N3NorWithAClockThatHasLongBeenFast) {
  fast_since = now;
  run(2h);
  down.frames.clear();
  down.cut = true;
  const Time cut = now;
  run(20s);
  EXPECT_LE(renewed, cut + 50ms);
}

TEST_F(Heartbeats, CannotRenewIntoTheFuture) {
  intake.add({encode(protocol::Heartbeat{never}), Frame::Kind::heartbeat}, now);
  EXPECT_EQ(intake.take_heard(), now);
}

TEST_F(Heartbeats, PiecesAreHeldToTheLimitOfAMessage) {
  send(limits::client_frame + 1);
  EXPECT_THROW(run(10s), Malformed);
}

}  // namespace
}  // namespace strake::net
