// Both ends of a connection, over a link with simulated time and buffers of any depth.
#include <deque>

#include <gmock/gmock.h>
#include <strake/strake.hpp>

#include "base/codec.hpp"
#include "net/intake.hpp"
#include "net/trickle.hpp"
#include "net/uplink.hpp"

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
      if (!cut) frames.emplace_back(free + delay, std::move(frame));
    }
    std::optional<Frame> take(Time now) {
      if (frames.empty() || frames.front().first > now) return std::nullopt;
      Frame frame = frames.front().second;
      frames.pop_front();
      return frame;
    }

    std::size_t bytes_per_second = 100'000'000;
    Duration delay = 10ms;
    bool cut = false;  // What is already on its way still arrives.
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

  [[nodiscard]] std::size_t room() const {
    return intake.downlink() != nullptr ? intake.downlink()->room(now) : Downlink::unlimited;
  }
  void write(const Frame& frame) {
    written += frame.bytes.size();
    if (Downlink* downlink = intake.downlink()) downlink->note_written(written, now);
    down.add(frame, now);
  }

  void run(Duration span) {
    for (const Time end = now + span; now < end; now += 5ms) {
      while (const auto frame = down.take(now)) {
        uplink.hear(client_clock());
        uplink.note_read(read += frame->bytes.size());
        if (frame->kind != Frame::Kind::heartbeat) continue;
        uplink.take(decode<protocol::Receipt>(frame->bytes.bytes()), client_clock());
      }
      while (auto frame = alive ? uplink.next(client_clock()) : std::nullopt) up.add(*frame, now);
      while (const auto frame = up.take(now)) intake.add(*frame, now);
      while (const auto message = ready ? intake.next() : std::nullopt) {
        received.push_back(message->size());
      }
      if (const auto receipt = intake.receipt(now, false)) write(*receipt);
      while (const std::size_t size = std::min({unsent, room(), packet.size()})) {
        write({packet.part(0, size)});
        unsent -= size;
      }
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
  const Buffer packet = Buffer::copy(bytes_of(std::string(1400, 'x')));
  std::size_t unsent = 0;  // Of the server's replies.
  std::uint64_t written = 0;
  std::uint64_t read = 0;
};

// Of a client that has asked for a claim.
class PacedHeartbeats : public Heartbeats {
 protected:
  PacedHeartbeats() {
    intake.pace(written, now);
    run(100ms);
  }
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
  EXPECT_FALSE(uplink.take_headway());
  intake.note_arriving();
  run(100ms);
  EXPECT_THAT(uplink.take_headway(),
              testing::Optional(testing::Field(&Uplink::Headway::message, 2)));
  run(20s);
  EXPECT_FALSE(uplink.take_headway());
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
  EXPECT_FALSE(uplink.take_headway());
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

class CutAheadOfAQueue : public PacedHeartbeats,
                         public testing::WithParamInterface<std::tuple<std::size_t, int>> {};

TEST_P(CutAheadOfAQueue, AK3RenewsNothingThatWasOnItsWay) {
  down.bytes_per_second = std::get<0>(GetParam());
  down.delay = 1s * std::get<1>(GetParam());
  unsent = 20'000'000;
  run(30s);
  EXPECT_LT(longest_silence, lease);
  ASSERT_FALSE(down.frames.empty());
  down.cut = true;
  const Time cut = now;
  run(60s);
  EXPECT_LE(renewed, cut + 1s);
}

INSTANTIATE_TEST_SUITE_P(BytesASecondAndDelay, CutAheadOfAQueue,
                         testing::Combine(testing::Values(4000, 25'000, 250'000),
                                          testing::Values(0, 2, 4)));

TEST_F(PacedHeartbeats, AK3KeepTheLeaseWhenALinkSlowsDownInMidReply) {
  unsent = 100'000'000;
  run(2s);
  EXPECT_GT(read, 10'000'000);
  down.bytes_per_second = 125'000;
  run(60s);
  unsent = 0;
  run(4s);
  EXPECT_LT(std::exchange(longest_silence, {}), lease);
  down.bytes_per_second = 4000;
  unsent = 400'000;
  run(105s);
  EXPECT_EQ(unsent, 0);
  EXPECT_LT(longest_silence, lease - 4s);
}

TEST_F(Heartbeats, AK3AFirstClaimWaitsForWhatWasSentWithoutAWindow) {
  down.bytes_per_second = 10'000;
  unsent = 300'000;
  run(1s);
  intake.pace(written, now);
  run(100ms);
  unsent = 300'000;
  run(50s);
  EXPECT_FALSE(intake.downlink()->settled());
  run(15s);
  EXPECT_TRUE(intake.downlink()->settled());
  EXPECT_LT(longest_silence, lease - 4s);
}

TEST_F(PacedHeartbeats, CannotReportWhatWasNeverSent) {
  const protocol::Heartbeat beat{.read = written + 1};
  EXPECT_THROW(intake.add({encode(beat), Frame::Kind::heartbeat}, now), Malformed);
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
