#include <linux/filter.h>

#include <atomic>
#include <deque>
#include <filesystem>
#include <numeric>

#include <gmock/gmock.h>

#include "link/dial.hpp"
#include "model/limits.hpp"
#include "net/channel.hpp"
#include "net/crypto.hpp"
#include "net/intake.hpp"
#include "net/url.hpp"
#include "support/server_process.hpp"
#include "tls/server_tls.hpp"

namespace strake::net {
namespace {

using asio::ip::tcp;
using protocol::Cause;
using test::eventually;

// Sends every frame back, and hangs up on an empty one.
class EchoServer {
 public:
  EchoServer() {
    accept();
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~EchoServer() { context_.stop(); }

  [[nodiscard]] Url url() const {
    return {"ann", random_hex(secret_bytes), {.port = port_}, public_key_of(key_)};
  }

 private:
  void accept() {
    acceptor_.async_accept(context_.get_executor(), [this](auto /*error*/, Socket socket) {
      serve(std::make_shared<Channel>(tls_, std::move(socket)), std::make_shared<Intake>(), false);
      accept();
    });
  }

  static void serve(const std::shared_ptr<Channel>& channel, const std::shared_ptr<Intake>& intake,
                    bool shaken) {
    try {
      shaken = shaken || channel->handshake();
      while (auto frame = shaken ? channel->receive_frame(limits::client_frame) : std::nullopt) {
        intake->add(std::move(*frame), LeaseClock::now());
        if (auto message = intake->next()) {
          if (message->size() == 0) return;
          channel->queue(std::move(*message));
        }
        if (auto ack = intake->ack(LeaseClock::now(), false)) channel->queue(*ack);
      }
    } catch (const Disconnected&) {
      return;
    }
    const auto again = [channel, intake, shaken] { serve(channel, intake, shaken); };
    if (channel->flush() == Channel::Flow::idle) {
      channel->when_readable(again);
    } else {
      channel->when_writable(again);
    }
  }

  asio::io_context context_;
  std::string key_ = random_hex(key_bytes);
  TlsContext tls_ = server::server_tls(key_);
  tcp::acceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  std::uint16_t port_ = acceptor_.local_endpoint().port();
  std::jthread thread_;
};

class Recorder final : public client::Link::Listener {
 public:
  explicit Recorder(const Url& url) : link(dial(url.to_string()).link) {
    link->start(*this);
    link->connect(1, {});
  }
  ~Recorder() override { link->stop(); }

  void on_connected(client::Link::Attempt attempt) override { connected = attempt; }
  void on_frame(client::Link::Attempt /*attempt*/, Bytes frame) override {
    frames.push_back(Buffer::copy(frame));
    reader = std::this_thread::get_id();
    ++received;
    link->wake(wakeup);
    const std::scoped_lock wait(pause);
  }
  void on_heard(client::Link::Attempt /*attempt*/, Time when) override { heard = when; }
  void on_receiving(client::Link::Attempt /*attempt*/, Time when) override { receiving = when; }
  void on_closed(client::Link::Attempt attempt, const protocol::Failure& why) override {
    failure = why;
    closed = attempt;
  }
  void on_tick() override { ++ticks; }

  // Waits as a client does.
  template <class Condition>
  void wait_until(Condition holds) const {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    while (!holds()) link->wait(lock, link->now() + std::chrono::milliseconds(100), wakeup);
  }

  mutable client::Link::Wakeup wakeup;
  // The atomics publish the fields above them.
  std::thread::id reader;
  std::deque<Buffer> frames;
  protocol::Failure failure;
  std::atomic<std::uint64_t> connected = 0, closed = 0, received = 0, ticks = 0;
  std::atomic<Time> heard, receiving;
  std::mutex pause;  // Whoever holds it stops the link after its next frame.
  std::unique_ptr<client::Link> link;
};

Buffer patterned(std::size_t size) {
  return Buffer::build(size, [size](std::byte* to) {
    for (std::size_t i = 0; i < size; ++i) to[i] = static_cast<std::byte>((size + i) % 251);
  });
}

TEST(Link, CarriesFramesOfEverySizeInOrder) {
  const EchoServer server;
  Recorder client(server.url());
  ASSERT_TRUE(eventually([&] { return client.connected == 1; }));

  std::vector<std::size_t> sizes = {1, limits::client_frame, 2, limits::client_frame};
  for (const std::size_t edge :
       {Channel::slice / 4, Channel::slice, 2 * Channel::slice, 5 * Channel::slice}) {
    for (std::size_t size = edge - 9; size <= edge + 9; ++size) sizes.push_back(size);
  }
  for (const std::size_t size : sizes) client.link->send(1, patterned(size));

  ASSERT_TRUE(eventually([&] { return client.received == sizes.size(); }));
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    ASSERT_TRUE(std::ranges::equal(client.frames[i].bytes(), patterned(sizes[i]).bytes())) << i;
  }
}

// A large frame takes long enough that the wait has begun before its echo is whole.
TEST(Link, AThreadThatWaitsReadsForItselfAndThenHandsBack) {
  const EchoServer server;
  Recorder client(server.url());
  ASSERT_TRUE(eventually([&] { return client.connected == 1; }));
  std::uint64_t sent = 0;
  ASSERT_TRUE(eventually([&] {
    client.link->send(1, patterned(4 * Channel::slice));
    client.wait_until([&, wanted = ++sent] { return client.received == wanted; });
    return client.reader == std::this_thread::get_id();
  }));

  client.link->send(1, patterned(10));
  ASSERT_TRUE(eventually([&] { return client.received == sent + 1; }));
  EXPECT_NE(client.reader, std::this_thread::get_id());
}

TEST(Link, ThreadsThatWaitTogetherGetEveryFrameInOrder) {
  const EchoServer server;
  Recorder client(server.url());
  ASSERT_TRUE(eventually([&] { return client.connected == 1; }));
  constexpr std::size_t count = 2000;
  {
    std::array<std::jthread, 3> waiters;
    for (std::jthread& waiter : waiters) {
      waiter = std::jthread([&] { client.wait_until([&] { return client.received == count; }); });
    }
    for (std::size_t i = 1; i <= count; ++i) client.link->send(1, patterned(i));
  }
  for (std::size_t i = 1; i <= count; ++i) {
    ASSERT_TRUE(std::ranges::equal(client.frames[i - 1].bytes(), patterned(i).bytes())) << i;
  }
}

TEST(Link, TicksOnlyOnceItsRestIsOver) {
  const EchoServer server;
  Recorder resting(server.url());
  const Recorder witness(server.url());
  const auto pass_ticks = [&] {
    return eventually([&, until = witness.ticks + 4] { return witness.ticks >= until; });
  };
  resting.link->rest_until(never);
  ASSERT_TRUE(pass_ticks());
  const std::uint64_t ticks = resting.ticks;
  ASSERT_TRUE(pass_ticks());
  EXPECT_EQ(resting.ticks, ticks);

  resting.link->rest_until(resting.link->now());
  EXPECT_TRUE(eventually([&] { return resting.ticks > ticks; }));
}

TEST(Link, AA6DatesBytesByWhenTheyCame) {
  constexpr std::chrono::milliseconds span(200);
  const EchoServer server;
  Recorder client(server.url());
  ASSERT_TRUE(eventually([&] { return client.connected == 1; }));
  std::uint64_t sent = 0;
  // A stall may spoil a round. Dating by the read would spoil all of them.
  EXPECT_TRUE(eventually([&] {
    std::unique_lock paused(client.pause);
    client.link->send(1, patterned(1));
    EXPECT_TRUE(eventually([&, wanted = ++sent] { return client.received == wanted; }));
    std::this_thread::sleep_for(span);
    const Time came = LeaseClock::now();
    client.link->send(1, patterned(1));
    std::this_thread::sleep_for(span);
    paused.unlock();
    EXPECT_TRUE(eventually([&, wanted = ++sent] { return client.received == wanted; }));
    EXPECT_TRUE(eventually([&, ticks = client.ticks + 2] { return client.ticks >= ticks; }));
    return std::chrono::abs(client.heard.load() - came) < span / 2;
  }));
}

// From now on, this process's sockets drop the packets from `port` that are longer than `size`.
bool drop_long_packets(std::uint16_t port, std::uint32_t size) {
  std::array<sock_filter, 4> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                                    BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, size, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, size)}};
  const sock_fprog filter{rules.size(), rules.data()};
  bool attached = false;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int socket = std::stoi(entry.path().filename());
    tcp::endpoint peer;
    auto length = static_cast<socklen_t>(peer.capacity());
    if (getpeername(socket, peer.data(), &length) != 0 || peer.port() != port) continue;
    attached |= setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0;
  }
  return attached;
}

TEST(Link, AK3HearsPacketsThatWaitBehindALostOne) {
  constexpr std::chrono::milliseconds span(20);
  const EchoServer server;
  bool permitted = true;
  // A stall may spoil a round, by letting the two echoes share a packet.
  EXPECT_TRUE(eventually([&] {
    Recorder client(server.url());
    const auto tick = [&] {
      EXPECT_TRUE(eventually([&, ticks = client.ticks + 2] { return client.ticks >= ticks; }));
    };
    EXPECT_TRUE(eventually([&] { return client.connected == 1; }));
    client.link->send(1, patterned(1));
    EXPECT_TRUE(eventually([&] { return client.received == 1; }));
    const Time delivered = LeaseClock::now();
    tick();
    permitted = drop_long_packets(server.url().address.port, 400);
    if (!permitted) return true;
    client.link->send(1, patterned(500));
    std::this_thread::sleep_for(span);
    client.link->send(1, patterned(1));
    std::this_thread::sleep_for(span);
    const Time came = LeaseClock::now();
    tick();
    EXPECT_EQ(client.received, 1U);
    const Time heard = client.heard;
    return heard > delivered + span && heard < came && client.receiving.load() == heard;
  }));
  if (!permitted) GTEST_SKIP() << "this process may not filter packets";
}

TEST(Link, DeniesAServerWithAnotherKey) {
  const EchoServer server;
  Url url = server.url();
  url.server_key = public_key_of(random_hex(key_bytes));
  const Recorder client(url);
  ASSERT_TRUE(eventually([&] { return client.closed == 1; }));
  EXPECT_EQ(client.failure.cause, Cause::denied);
  EXPECT_EQ(client.connected, 0);
}

TEST(Link, ReportsAServerThatIsNotThere) {
  const test::ReservedPort port;
  Url url = EchoServer().url();
  url.address.port = port.number();
  const Recorder client(url);
  ASSERT_TRUE(eventually([&] { return client.closed == 1; }));
  EXPECT_EQ(client.failure.cause, Cause::unavailable);
  EXPECT_THAT(client.failure.message, testing::HasSubstr(port.address()));
}

TEST(Link, NoticesAServerThatLostPowerBeforeItsHandshake) {
  asio::io_context context;
  tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  Url url = EchoServer().url();
  url.address.port = acceptor.local_endpoint().port();
  const Recorder client(url);
  tcp::socket socket = acceptor.accept();
  socket.wait(tcp::socket::wait_read);
  // It acknowledges what has come, and then closes without a word.
  const int on = 1;
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &on, sizeof on);
  if (setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_REPAIR, &on, sizeof on) != 0) {
    GTEST_SKIP() << "it needs CAP_NET_ADMIN";
  }
  socket.close();
  ASSERT_TRUE(eventually([&] { return client.closed == 1; }));
  EXPECT_THAT(client.failure.message, testing::HasSubstr("reset"));
}

TEST(Link, ResolvesNames) {
  const EchoServer server;
  Url url = server.url();
  url.address.host = "localhost";
  const Recorder client(url);
  EXPECT_TRUE(eventually([&] { return client.connected == 1; }));
}

// The writes after the hang-up would raise SIGPIPE.
TEST(Link, SurvivesAHangUpAndConnectsAgain) {
  const EchoServer server;
  Recorder client(server.url());
  for (client::Link::Attempt attempt = 1; attempt <= 20; ++attempt) {
    ASSERT_TRUE(eventually([&] { return client.connected == attempt; }));
    client.link->send(attempt, {});
    while (client.closed != attempt) client.link->send(attempt, patterned(10));
    EXPECT_EQ(client.failure.cause, Cause::unavailable);
    client.link->connect(attempt + 1, {});
  }
}

TEST(Link, IsSilentOnceStopped) {
  const EchoServer server;
  Recorder stopped(server.url());
  ASSERT_TRUE(eventually([&] { return stopped.connected == 1 && stopped.ticks > 1; }));
  stopped.link->send(1, patterned(limits::client_frame));
  stopped.link->stop();
  const std::uint64_t calls = stopped.ticks + stopped.received + stopped.closed;

  const Recorder witness(server.url());
  ASSERT_TRUE(eventually([&] { return witness.ticks > 3; }));
  EXPECT_EQ(stopped.ticks + stopped.received + stopped.closed, calls);
}

TEST(Link, ManyShareAFewThreads) {
  const EchoServer server;
  std::deque<Recorder> clients;
  for (int i = 0; i < 200; ++i) clients.emplace_back(server.url());
  for (Recorder& client : clients) {
    ASSERT_TRUE(eventually([&] { return client.connected == 1; }));
    client.link->send(1, patterned(100));
  }
  for (Recorder& client : clients) ASSERT_TRUE(eventually([&] { return client.received == 1; }));
  EXPECT_LT(std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}), 20);
}

}  // namespace
}  // namespace strake::net
